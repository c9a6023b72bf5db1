#pragma once

#include <string>

namespace wutong {

// The version of this program, such as "0.3.0".
std::string GetRelease();

}  // namespace wutong
