#pragma once

#include <openssl/evp.h>

#include <memory>
#include <string>

#include "base/codec.h"

namespace wutong::tls {

inline constexpr size_t kTagSize = 16;
// Far below the 2^48 blocks that RFC 7253 allows for one key.
inline constexpr uint64_t kMaxBytesPerKey = 64 * kGiB;

// AES-128-OCB, which OpenSSL 3.0 runs over twice as fast as GCM, for one direction of a connection.
//
// A frame's nonce is its index, so a frame that was
// dropped, repeated or reordered fails like a modified one. The key and the nonce of a frame depend
// only on the sizes of the earlier frames.
class FrameCipher {
 public:
  enum class Direction : uint8_t { kDecrypt, kEncrypt };

  FrameCipher(Direction direction, std::string secret,
              uint64_t max_bytes_per_key = kMaxBytesPerKey);

  // Returns the ciphertext of `header` and `body`, and the tag. Reads each byte once.
  Buffer EncryptFrame(const Encoder& header, const Encoder& body);
  // Decrypts in place. Fails with kUnauthenticated, after which the cipher must not be used.
  Result<Buffer> DecryptFrame(Buffer frame);
  // Skips the next frame, which has `plaintext_size` bytes. Returns a cipher for only that frame,
  // which any thread may use.
  FrameCipher DetachFrame(size_t plaintext_size);

 private:
  FrameCipher(Direction direction, std::string key, uint64_t frame_index, std::in_place_t /*tag*/);

  // Returns the frame's index.
  uint64_t CountFrame(size_t plaintext_size);
  void StartFrame(size_t plaintext_size);
  void InstallKey();
  void InstallNextKey();
  // Returns the end of the output. An incomplete block is held back until the next call.
  char* TransformBytes(std::string_view input, char* output);
  bool FinishFrame(char* output);

  Direction direction_;
  std::string secret_;  // Of the next key.
  std::string key_;
  uint64_t max_bytes_per_key_ = kMaxBytesPerKey;
  uint64_t key_byte_count_ = 0;
  uint64_t frame_index_ = 0;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace wutong::tls
