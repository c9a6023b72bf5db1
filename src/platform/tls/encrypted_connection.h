#pragma once

#include <list>

#include "runtime/bulk_work.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"
#include "tls/frame_cipher.h"

namespace wutong::tls {

struct TrafficSecrets {
  std::string send_secret;
  std::string receive_secret;
};

// Encrypts and authenticates each frame. Receive also fails with kUnauthenticated. Large frames
// are bulk work, several at a time.
class EncryptedConnection final : public Connection {
 public:
  EncryptedConnection(std::unique_ptr<Connection> transport, TrafficSecrets secrets)
      : transport_(std::move(transport)),
        send_cipher_(FrameCipher::Direction::kEncrypt, std::move(secrets.send_secret)),
        receive_cipher_(FrameCipher::Direction::kDecrypt, std::move(secrets.receive_secret)) {}

  void Send(const Encoder& header, const Encoder& body) override;
  Task<Result<Buffer>> Receive(size_t max_size) override;
  Address GetPeerAddress() const override { return transport_->GetPeerAddress(); }

 private:
  void SendCiphertext(const Buffer& frame);
  Task<> SendQueuedFrames();
  void StartDecryption(Buffer frame);
  // Takes further frames from the transport while the latest is being decrypted.
  Task<> ReceiveAhead(size_t max_size);
  TaskScope& GetScope();

  std::unique_ptr<Connection> transport_;
  FrameCipher send_cipher_;
  FrameCipher receive_cipher_;
  // Each of these is empty unless a frame has been offloaded.
  std::list<BulkResult<Buffer>> unsent_frames_;
  std::list<BulkResult<Result<Buffer>>> received_frames_;
  bool is_receiving_ahead_ = false;
  Condition frame_received_;
  std::optional<TaskScope> tasks_;
};

}  // namespace wutong::tls
