#pragma once

#include <openssl/evp.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace wutong::tls {

// Of the public and the private keys of both algorithms.
inline constexpr size_t kKeySize = 32;

enum class KeyAlgorithm : uint16_t { kX25519 = EVP_PKEY_X25519, kEd25519 = EVP_PKEY_ED25519 };

using OwnedKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

// Fails with kInvalidArgument unless `public_key` has kKeySize bytes.
Result<OwnedKey> ImportPublicKey(KeyAlgorithm algorithm, std::string_view public_key);

class KeyPair {
 public:
  // `private_key` has kKeySize bytes.
  KeyPair(KeyAlgorithm algorithm, std::string_view private_key);

  const std::string& GetPublicKey() const { return public_key_; }
  EVP_PKEY* GetOpenSslKey() const { return key_.get(); }
  // For kX25519. Only the owners of this pair and of `peer_public_key` can compute the result.
  Result<std::string> ComputeSharedSecret(std::string_view peer_public_key) const;

 private:
  OwnedKey key_;
  std::string public_key_;
};

}  // namespace wutong::tls
