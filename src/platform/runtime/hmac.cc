#include "runtime/hmac.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

#include "base/log.h"

namespace wutong {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext CreateMacContext() {
  EVP_MAC* mac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  CHECK(mac != nullptr);
  MacContext context(EVP_MAC_CTX_new(mac), EVP_MAC_CTX_free);
  EVP_MAC_free(mac);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

const unsigned char* GetBytes(std::string_view text) {
  // OpenSSL takes a null key to mean the previous one.
  return reinterpret_cast<const unsigned char*>(text.empty() ? "" : text.data());
}

}  // namespace

std::string ComputeHmacSha256(std::string_view key, std::string_view message) {
  // Reused, because looking up the algorithm is slow and takes a process-wide lock.
  thread_local const MacContext context = CreateMacContext();
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  size_t digest_size = 0;
  CHECK(EVP_MAC_init(context.get(), GetBytes(key), key.size(), nullptr) == 1);
  CHECK(EVP_MAC_update(context.get(), GetBytes(message), message.size()) == 1);
  CHECK(EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(digest.data()), &digest_size,
                      digest.size()) == 1);
  return digest;
}

}  // namespace wutong
