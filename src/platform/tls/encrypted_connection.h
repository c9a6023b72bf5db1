#pragma once

#include "runtime/network.h"
#include "tls/frame_cipher.h"

namespace wutong::tls {

struct TrafficSecrets {
  std::string send_secret;
  std::string receive_secret;
};

// Encrypts and authenticates each frame. Receive also fails with kUnauthenticated.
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
  std::unique_ptr<Connection> transport_;
  FrameCipher send_cipher_;
  FrameCipher receive_cipher_;
};

}  // namespace wutong::tls
