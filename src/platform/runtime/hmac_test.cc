#include "runtime/hmac.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <vector>

namespace wutong {
namespace {

std::string FormatHex(const std::string& bytes) {
  return fmt::format("{:02x}", fmt::join(std::vector<uint8_t>(bytes.begin(), bytes.end()), ""));
}

// The expected values are from Python's hmac module.
TEST(HmacTest, MatchesReferenceAndForgetsThePreviousKey) {
  EXPECT_EQ(FormatHex(ComputeHmacSha256("key", "message")),
            "6e9ef29b75fffc5b7abae527d58fdadb2fe42e7219011976917343065f58ed4a");
  EXPECT_EQ(FormatHex(ComputeHmacSha256({}, "message")),
            "eb08c1f56d5ddee07f7bdf80468083da06b64cf4fac64fe3a90883df5feacae4");
}

}  // namespace
}  // namespace wutong
