#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace wutong::config {

struct ByteSize {
  uint64_t bytes = 0;
  friend auto operator<=>(const ByteSize&, const ByteSize&) = default;
};

// Parses a number with an optional unit: "4096", "64m", "16GB", "1.5 TiB". Every unit is binary.
Result<ByteSize> ParseByteSize(std::string_view text);
// Fails if `text` starts with a number such as "1.500", which means 1500 in much of the world.
Result<> CheckDecimalPointIsUnambiguous(std::string_view text);
// ParseByteSize with that check, for an argument of a command.
Result<ByteSize> ParseSizeArgument(std::string_view text);
// The exact inverse of ParseByteSize, in the largest unit that divides the size.
std::string FormatByteSize(ByteSize size);
// Rounded for display: "1.5 GiB".
std::string FormatApproximateBytes(uint64_t bytes);

}  // namespace wutong::config
