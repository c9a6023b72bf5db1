#include "runtime/hmac.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/log.h"

namespace wutong {

std::string ComputeHmacSha256(std::string_view key, std::string_view message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), key.size(),
             reinterpret_cast<const unsigned char*>(message.data()), message.size(),
             reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return digest;
}

}  // namespace wutong
