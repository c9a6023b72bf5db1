#include "config/path_syntax.h"

#include <array>

namespace wutong::config {

Result<host::Path> ParsePath(std::string_view text) {
  // Web pages and input methods insert the last four.
  constexpr auto kWhiteSpace = std::to_array<std::string_view>(
      {" ", "\t", "\n", "\v", "\f", "\r", "\u00a0", "\u200b", "\u3000", "\ufeff"});
  for (const std::string_view character : kWhiteSpace) {
    if (!text.starts_with(character) && !text.ends_with(character)) continue;
    return MakeError(ErrorCode::kInvalidArgument, "path {:?} starts or ends with white space",
                     text);
  }
  if (text.starts_with('~')) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "path {:?} starts with '~', which is not expanded; use an absolute path",
                     text);
  }
  return host::Path(text);
}

}  // namespace wutong::config
