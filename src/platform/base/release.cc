#include "base/release.h"

namespace wutong {

std::string GetRelease() { return WUTONG_VERSION; }

}  // namespace wutong
