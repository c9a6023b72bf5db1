#include "cli/token_input.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

namespace wutong::cli {
namespace {

using testing::HasSubstr;

std::string MakeTokenText() {
  return security::FormatJoinToken({.cluster_id = 7, .secrets = {{"a:1", std::string(99, 's')}}});
}

// Returns the token's text, or the error message.
std::string ExtractText(const std::string& contents) {
  std::istringstream input(contents);
  const Result<security::JoinToken> token = ExtractJoinToken(input);
  return token ? security::FormatJoinToken(*token) : token.error().message;
}

TEST(TokenInputTest, AcceptsTokenAsEditorsAndMailSaveIt) {
  const std::string text = MakeTokenText();
  for (const char* format : {"{}{}", "\ufeff{}{}\r\n", "\n{}{}\n", "{}\r\n{}\r\n", "\"{}{}\"",
                             "Welcome\nwutong-host\n{}{}\nRegards\n", "> {}\n> {}\n", "{}\r{}"}) {
    EXPECT_EQ(ExtractText(fmt::format(fmt::runtime(format), text.substr(0, 76), text.substr(76))),
              text)
        << format;
  }
}

TEST(TokenInputTest, ReadsNoLineAfterToken) {
  const std::string line = MakeTokenText() + "\n";
  std::istringstream input(line + "next command\n");
  ASSERT_TRUE(ExtractJoinToken(input));
  EXPECT_EQ(input.tellg(), std::ssize(line));
}

TEST(TokenInputTest, ErrorNamesCause) {
  EXPECT_THAT(ExtractText(""), HasSubstr("is empty"));
  EXPECT_THAT(ExtractText("\ufeff\r\n"), HasSubstr("is empty"));
  EXPECT_THAT(ExtractText("token.txt"), HasSubstr("< FILE"));
  EXPECT_THAT(ExtractText(MakeTokenText().substr(0, 76)), HasSubstr("incomplete or damaged"));
}

}  // namespace
}  // namespace wutong::cli
