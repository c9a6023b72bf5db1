#pragma once

#include <optional>
#include <string>

namespace wutong::fs {

// The name of one file of a numbered sequence, such as "beauty.1001.exr".
struct FrameName {
  friend bool operator==(const FrameName&, const FrameName&) = default;

  // Takes the last number, except one within the extension. Returns nullopt if there is none.
  static std::optional<FrameName> Parse(std::string_view name);
  // Keeps the leading zeros.
  FrameName MakeSuccessor() const;
  std::string Format() const { return prefix + digits + suffix; }

  std::string prefix;
  std::string digits;
  std::string suffix;
};

}  // namespace wutong::fs
