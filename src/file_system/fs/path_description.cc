#include "fs/path_description.h"

#include <charconv>

#include "fs/space/serial_numbers.h"

namespace wutong::fs {

std::optional<PartialPath> ParsePartialPath(std::string_view path) {
  constexpr std::string_view kPrefix = "<inode ";
  if (!path.starts_with(kPrefix)) return std::nullopt;
  PartialPath partial{.suffix = std::string(path.substr(path.find('>') + 1))};
  std::from_chars(path.data() + kPrefix.size(), path.data() + path.size(), partial.ancestor);
  return partial;
}

std::string ConvertToDisplayPath(std::string path) {
  const std::optional<PartialPath> partial = ParsePartialPath(path);
  if (!partial) return path;
  return fmt::format("<inode {}>{}", GetDisplayNumber(partial->ancestor), partial->suffix);
}

}  // namespace wutong::fs
