#include "tls/frame_cipher.h"

#include <array>

#include "runtime/hmac.h"
#include "tls/byte_casts.h"
#include "tls/link_cipher.h"

namespace wutong::tls {
namespace {

constexpr size_t kNonceSize = 12;

}  // namespace

FrameCipher::FrameCipher(Direction direction, std::string secret, uint64_t max_bytes_per_key)
    : direction_(direction), secret_(std::move(secret)), max_bytes_per_key_(max_bytes_per_key) {
  InstallNextKey();
}

FrameCipher::FrameCipher(Direction direction, std::string key, uint64_t frame_index,
                         std::in_place_t /*tag*/)
    : direction_(direction), key_(std::move(key)), frame_index_(frame_index) {
  InstallKey();
}

FrameCipher FrameCipher::DetachFrame(size_t plaintext_size) {
  const uint64_t frame_index = CountFrame(plaintext_size);
  return {direction_, key_, frame_index, std::in_place};
}

Buffer FrameCipher::EncryptFrame(const Encoder& header, const Encoder& body) {
  CHECK(direction_ == Direction::kEncrypt);
  const size_t size = header.GetSize() + body.GetSize();
  StartFrame(size);
  Buffer frame = Buffer::Allocate(size + kTagSize);
  char* output = frame.GetMutableData();
  const auto encrypt_segment = [&](const auto& segment) {
    output = TransformBytes({segment.data(), segment.size()}, output);
  };
  header.VisitSegments(encrypt_segment, encrypt_segment);
  body.VisitSegments(encrypt_segment, encrypt_segment);
  CHECK(FinishFrame(output));
  CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize,
                            frame.GetMutableData() + size) == 1);
  return frame;
}

Result<Buffer> FrameCipher::DecryptFrame(Buffer frame) {
  CHECK(direction_ == Direction::kDecrypt);
  if (frame.size() >= kTagSize) {
    const size_t size = frame.size() - kTagSize;
    char* const data = frame.GetMutableData();
    StartFrame(size);
    char* const output = TransformBytes({data, size}, data);
    CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, data + size) == 1);
    if (FinishFrame(output)) return frame.Slice(0, size);
  }
  return MakeError(ErrorCode::kUnauthenticated, "frame of {} bytes has a wrong authentication tag",
                   frame.size());
}

uint64_t FrameCipher::CountFrame(size_t plaintext_size) {
  // A detached cipher has no secret. Its second frame would repeat a nonce.
  CHECK(!secret_.empty() || key_byte_count_ == 0);
  if (key_byte_count_ >= max_bytes_per_key_) InstallNextKey();
  key_byte_count_ += plaintext_size + kTagSize;
  return frame_index_++;
}

void FrameCipher::StartFrame(size_t plaintext_size) {
  const uint64_t frame_index = CountFrame(plaintext_size);
  std::array<unsigned char, kNonceSize> nonce{};
  std::memcpy(nonce.data(), &frame_index, sizeof(frame_index));
  CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(),
                           std::to_underlying(direction_), nullptr) == 1);
}

void FrameCipher::InstallNextKey() {
  key_ = ComputeHmacSha256(secret_, "key");
  secret_ = ComputeHmacSha256(secret_, "next secret");
  key_byte_count_ = 0;
  InstallKey();
}

void FrameCipher::InstallKey() {
  CHECK(context_ != nullptr);
  CHECK(EVP_CipherInit_ex2(context_.get(), FetchLinkCipher().value(), CastToBytes(key_), nullptr,
                           std::to_underlying(direction_), nullptr) == 1);
}

char* FrameCipher::TransformBytes(std::string_view input, char* output) {
  if (input.empty()) return output;
  int output_size = 0;
  CHECK(EVP_CipherUpdate(context_.get(), CastToBytes(output), &output_size, CastToBytes(input),
                         input.size()) == 1);
  return output + output_size;
}

bool FrameCipher::FinishFrame(char* output) {
  int output_size = 0;
  return EVP_CipherFinal_ex(context_.get(), CastToBytes(output), &output_size) == 1;
}

}  // namespace wutong::tls
