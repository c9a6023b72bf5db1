#include "tls/encrypted_connection.h"

namespace wutong::tls {

void EncryptedConnection::Send(const Encoder& header, const Encoder& body) {
  // Reused, because constructing an Encoder allocates.
  thread_local Encoder ciphertext;
  thread_local const Encoder empty_body;
  ciphertext.AppendBytes(send_cipher_.EncryptFrame(header, body));
  transport_->Send(ciphertext, empty_body);
  ciphertext.Clear();
}

Task<Result<Buffer>> EncryptedConnection::Receive(size_t max_size) {
  Buffer frame = CO_TRY(co_await transport_->Receive(max_size + kTagSize));
  co_return receive_cipher_.DecryptFrame(std::move(frame));
}

}  // namespace wutong::tls
