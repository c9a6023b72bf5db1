#include "tls/encrypted_connection.h"

namespace wutong::tls {
namespace {

constexpr size_t kMaxReceivedFrameCount = 4;

}  // namespace

void EncryptedConnection::Send(const Encoder& header, const Encoder& body) {
  if (const size_t size = header.GetSize() + body.GetSize(); ShouldOffload(size)) {
    unsent_frames_.emplace_back(size,
                                [cipher = send_cipher_.DetachFrame(size), header, body]() mutable {
                                  return cipher.EncryptFrame(header, body);
                                });
    if (unsent_frames_.size() == 1) GetScope().Spawn(SendQueuedFrames());
  } else if (unsent_frames_.empty()) {
    SendCiphertext(send_cipher_.EncryptFrame(header, body));
  } else {
    unsent_frames_.emplace_back(send_cipher_.EncryptFrame(header, body));
  }
}

void EncryptedConnection::SendCiphertext(const Buffer& frame) {
  // Reused, because constructing an Encoder allocates.
  thread_local Encoder ciphertext;
  thread_local const Encoder empty_body;
  // If this connection is the transport of another, the encoder holds the frame that it has just
  // encrypted.
  ciphertext.Clear();
  ciphertext.AppendBytes(frame);
  transport_->Send(ciphertext, empty_body);
  ciphertext.Clear();
}

Task<> EncryptedConnection::SendQueuedFrames() {
  for (; !unsent_frames_.empty(); unsent_frames_.pop_front()) {
    SendCiphertext(co_await unsent_frames_.front().TakeValue());
  }
}

Task<Result<Buffer>> EncryptedConnection::Receive(size_t max_size) {
  while (received_frames_.empty() && is_receiving_ahead_) co_await frame_received_.Wait();
  if (received_frames_.empty()) {
    Buffer frame = CO_TRY(co_await transport_->Receive(max_size + kTagSize));
    if (!ShouldOffload(frame.size())) co_return receive_cipher_.DecryptFrame(std::move(frame));
    StartDecryption(std::move(frame));
  }
  if (!is_receiving_ahead_) GetScope().Spawn(ReceiveAhead(max_size));
  Result<Buffer> frame = co_await received_frames_.front().TakeValue();
  received_frames_.pop_front();
  co_return frame;
}

void EncryptedConnection::StartDecryption(Buffer frame) {
  const size_t size = frame.size();
  if (!ShouldOffload(size)) {
    received_frames_.emplace_back(receive_cipher_.DecryptFrame(std::move(frame)));
    return;
  }
  received_frames_.emplace_back(
      size, [cipher = receive_cipher_.DetachFrame(size - kTagSize),
             frame = std::move(frame)]() mutable { return cipher.DecryptFrame(std::move(frame)); });
}

Task<> EncryptedConnection::ReceiveAhead(size_t max_size) {
  is_receiving_ahead_ = true;
  while (received_frames_.size() < kMaxReceivedFrameCount && !received_frames_.back().IsReady()) {
    if (Result<Buffer> frame = co_await transport_->Receive(max_size + kTagSize)) {
      StartDecryption(*std::move(frame));
    } else {
      received_frames_.emplace_back(std::move(frame));
    }
    frame_received_.NotifyAll();
  }
  is_receiving_ahead_ = false;
}

TaskScope& EncryptedConnection::GetScope() {
  if (!tasks_) tasks_.emplace(BulkExecutor::GetCurrent()->GetLoop());
  return *tasks_;
}

}  // namespace wutong::tls
