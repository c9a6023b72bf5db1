#include "cli/token_input.h"

#include <absl/strings/str_replace.h>

#include "security/text_encoding.h"

namespace wutong::cli {

Result<security::JoinToken> ExtractJoinToken(std::istream& input) {
  std::string text;
  bool is_input_empty = true;
  for (std::string line; std::getline(input, line);) {
    // The token has none of these characters, and its checksum detects a wrong removal.
    absl::StrReplaceAll({{"\ufeff", ""}}, &line);
    std::erase_if(line, [](unsigned char character) {
      return std::isspace(character) || std::string_view("\"'`>").contains(character);
    });
    is_input_empty &= line.empty();
    if (line.starts_with(security::kTextPrefix)) {
      text = line;
    } else if (!text.empty() && text.size() < security::kMaxTextSize) {
      text += line;
    }
    if (security::DecodeText(text, "the join token")) break;
  }
  if (!text.empty()) return security::ParseJoinToken(text);
  if (is_input_empty) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the input for the join token is empty; run 'wutong token' on a controller");
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "no line of the input starts with {:?}, as a join token does; to read a UTF-8 "
                   "file, append '< FILE' to the command",
                   security::kTextPrefix);
}

}  // namespace wutong::cli
