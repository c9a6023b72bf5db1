#pragma once

#include <cstdint>
#include <string_view>

namespace wutong {

// Returns the CRC32C of `bytes` appended to the bytes whose CRC32C is `previous`.
uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous = 0);

}  // namespace wutong
