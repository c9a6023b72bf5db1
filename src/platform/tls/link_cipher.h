#pragma once

#include <openssl/evp.h>

#include "base/result.h"

namespace wutong::tls {

// Returns the algorithm of FrameCipher. Fails if OpenSSL's configuration excludes it.
inline Result<const EVP_CIPHER*> FetchLinkCipher() {
  // Fetched once, because the lookup is slow and takes a process-wide lock.
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-OCB", nullptr);
  if (cipher != nullptr) return cipher;
  return MakeError(ErrorCode::kInvalidArgument,
                   "OpenSSL does not provide AES-128-OCB, as in FIPS mode; set OPENSSL_CONF to a "
                   "file that enables its default provider");
}

}  // namespace wutong::tls
