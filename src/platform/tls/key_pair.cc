#include "tls/key_pair.h"

#include "base/log.h"
#include "tls/byte_casts.h"

namespace wutong::tls {

Result<OwnedKey> ImportPublicKey(KeyAlgorithm algorithm, std::string_view public_key) {
  if (public_key.size() != kKeySize) {
    return MakeError(ErrorCode::kInvalidArgument, "public key of {} bytes, expected {}",
                     public_key.size(), kKeySize);
  }
  OwnedKey key(EVP_PKEY_new_raw_public_key(std::to_underlying(algorithm), nullptr,
                                           CastToBytes(public_key), kKeySize),
               EVP_PKEY_free);
  CHECK(key != nullptr);
  return key;
}

KeyPair::KeyPair(KeyAlgorithm algorithm, std::string_view private_key)
    : key_(EVP_PKEY_new_raw_private_key(std::to_underlying(algorithm), nullptr,
                                        CastToBytes(private_key), private_key.size()),
           EVP_PKEY_free),
      public_key_(kKeySize, '\0') {
  size_t size = kKeySize;
  CHECK(key_ != nullptr);
  CHECK(EVP_PKEY_get_raw_public_key(key_.get(), CastToBytes(public_key_.data()), &size) == 1);
}

Result<std::string> KeyPair::ComputeSharedSecret(std::string_view peer_public_key) const {
  const OwnedKey peer_key = TRY(ImportPublicKey(KeyAlgorithm::kX25519, peer_public_key));
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      EVP_PKEY_CTX_new(key_.get(), nullptr), EVP_PKEY_CTX_free);
  CHECK(context && EVP_PKEY_derive_init(context.get()) == 1);
  std::string secret(kKeySize, '\0');
  size_t size = kKeySize;
  // OpenSSL refuses a point of small order, for which the secret would be predictable.
  if (EVP_PKEY_derive_set_peer(context.get(), peer_key.get()) != 1 ||
      EVP_PKEY_derive(context.get(), CastToBytes(secret.data()), &size) != 1) {
    return MakeError(ErrorCode::kInvalidArgument, "the public key is not a valid X25519 key");
  }
  return secret;
}

}  // namespace wutong::tls
