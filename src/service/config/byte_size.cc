#include "config/byte_size.h"

#include <fmt/format.h>

#include <bit>
#include <charconv>

namespace wutong::config {
namespace {

constexpr std::string_view kUnits = "KMGTP";

int GetUnitShift(size_t unit_index) { return 10 * (unit_index + 1); }

}  // namespace

Result<ByteSize> ParseByteSize(std::string_view text) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  std::string_view suffix(end, text.end());
  int shift = 0;
  if (suffix.size() == 3 && suffix.ends_with("iB")) suffix.remove_suffix(2);
  if (suffix.size() == 1 && kUnits.contains(suffix[0])) {
    shift = GetUnitShift(kUnits.find(suffix[0]));
    suffix = {};
  }
  if (error != std::errc() || !suffix.empty() || std::countl_zero(count) <= shift) {
    return MakeError(ErrorCode::kInvalidArgument, R"({:?} is not a size such as "512M" or "2G")",
                     text);
  }
  return ByteSize{count << shift};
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
