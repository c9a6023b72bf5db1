#include "config/byte_size.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <cstdlib>
#include <regex>

namespace wutong::config {
namespace {

constexpr std::string_view kUnits = "KMGTP";

int GetUnitShift(size_t unit_index) { return 10 * (unit_index + 1); }

}  // namespace

Result<ByteSize> ParseByteSize(std::string_view text) {
  const std::string normalized =
      absl::AsciiStrToUpper(absl::StripAsciiWhitespace(std::string(text)));
  const std::string number = normalized.substr(0, normalized.find_first_not_of("0123456789."));
  char* number_end = nullptr;
  // A long double holds every 63-bit integer exactly.
  long double byte_count = std::strtold(number.c_str(), &number_end);
  std::string_view suffix = std::string_view(normalized).substr(number.size());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  if (!suffix.empty() && kUnits.contains(suffix[0])) {
    byte_count = std::floor(std::ldexp(byte_count, GetUnitShift(kUnits.find(suffix[0]))));
    suffix.remove_prefix(suffix.substr(1).starts_with('I') ? 2 : 1);
  }
  if (number.empty() || *number_end != '\0' || (!suffix.empty() && suffix != "B") ||
      byte_count != std::floor(byte_count) || byte_count >= 0x1p63L) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"({:?} is not a size such as "512M", "16GB" or "1.5T")", text);
  }
  return ByteSize{static_cast<uint64_t>(byte_count)};
}

Result<> CheckDecimalPointIsUnambiguous(std::string_view text) {
  static const std::regex pattern(R"(^\s*[1-9]\d{0,2}\.\d{3}(?!\d))");
  if (!std::regex_search(text.begin(), text.end(), pattern)) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the point in {:?} could separate thousands or decimals; omit it, or write fewer "
      "or more than three decimals",
      text);
}

Result<ByteSize> ParseSizeArgument(std::string_view text) {
  TRY(CheckDecimalPointIsUnambiguous(text));
  return ParseByteSize(text);
}

std::string FormatByteSize(ByteSize size) {
  for (size_t index = kUnits.size(); size.bytes != 0 && index-- > 0;) {
    if (std::countr_zero(size.bytes) >= GetUnitShift(index)) {
      return fmt::format("{}{}", size.bytes >> GetUnitShift(index), kUnits[index]);
    }
  }
  return std::to_string(size.bytes);
}

std::string FormatApproximateBytes(uint64_t bytes) {
  for (size_t index = kUnits.size(); index-- > 0;) {
    if (const uint64_t unit = uint64_t{1} << GetUnitShift(index); bytes >= unit) {
      return fmt::format("{:.1f} {}iB", static_cast<double>(bytes) / unit, kUnits[index]);
    }
  }
  return fmt::format("{} B", bytes);
}

}  // namespace wutong::config
