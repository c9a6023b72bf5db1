#pragma once

#include <array>
#include <string_view>

namespace wutong::monitor {

struct WebAsset {
  std::string_view target;
  std::string_view content_type;
  std::string_view contents;
};

// The files of the directory web/.
extern const std::array<WebAsset, 3> kWebAssets;

}  // namespace wutong::monitor
