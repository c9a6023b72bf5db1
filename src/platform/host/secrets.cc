#include "host/secrets.h"

#include <openssl/rand.h>

#include "base/log.h"
#include "runtime/hmac.h"

namespace wutong::host {

std::string GenerateSecret() {
  std::string secret(kSecretSize, '\0');
  CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretSize) == 1);
  return secret;
}

std::string DeriveSecret(std::string_view secret, std::string_view purpose) {
  return ComputeHmacSha256(secret, purpose);
}

}  // namespace wutong::host
