#pragma once

#include <string>
#include <string_view>

namespace wutong {

// Returns 32 bytes.
std::string ComputeHmacSha256(std::string_view key, std::string_view message);

}  // namespace wutong
