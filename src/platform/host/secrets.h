#pragma once

#include <string>
#include <string_view>

namespace wutong::host {

inline constexpr size_t kSecretSize = 32;

// Returns kSecretSize bytes from the operating system's secure generator.
std::string GenerateSecret();
// Returns kSecretSize bytes (HMAC-SHA256) that reveal nothing of `secret` or of other purposes.
std::string DeriveSecret(std::string_view secret, std::string_view purpose);

}  // namespace wutong::host
