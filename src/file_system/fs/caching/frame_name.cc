#include "fs/caching/frame_name.h"

namespace wutong::fs {

std::optional<FrameName> FrameName::Parse(std::string_view name) {
  constexpr std::string_view kDigits = "0123456789";
  const size_t dot = name.rfind('.');
  const bool has_extension = dot != std::string_view::npos &&
                             name.find_first_not_of(kDigits, dot + 1) != std::string_view::npos;
  const size_t last = name.find_last_of(kDigits, has_extension ? dot : name.size());
  if (last == std::string_view::npos) return std::nullopt;
  const size_t first = name.find_last_not_of(kDigits, last) + 1;  // 0 after npos.
  return FrameName{std::string(name.substr(0, first)),
                   std::string(name.substr(first, last + 1 - first)),
                   std::string(name.substr(last + 1))};
}

FrameName FrameName::MakeSuccessor() const {
  FrameName next = *this;
  auto digit = next.digits.rbegin();
  for (; digit != next.digits.rend() && *digit == '9'; ++digit) *digit = '0';
  if (digit == next.digits.rend()) {
    next.digits.insert(0, 1, '1');
  } else {
    ++*digit;
  }
  return next;
}

}  // namespace wutong::fs
