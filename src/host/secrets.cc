#include "host/secrets.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/log.h"

namespace wutong {

std::string GenerateSecret() {
  std::string secret(kSecretSize, '\0');
  CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretSize) == 1);
  return secret;
}

std::string DeriveSecret(std::string_view secret, std::string_view purpose) {
  std::string derived(kSecretSize, '\0');
  CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(),
             reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
             reinterpret_cast<unsigned char*>(derived.data()), nullptr) != nullptr);
  return derived;
}

}  // namespace wutong
