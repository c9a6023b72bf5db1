#include "security/link_session.h"

namespace wutong::security {

using Side = tls::PskHandshake::Side;

Result<std::unique_ptr<Connection>> LinkSession::ProtectConnection(
    std::unique_ptr<Connection> connection, std::string_view transcript) {
  // OpenSSL's state for a handshake is several times the size of a connection.
  tls::TrafficSecrets secrets = TRY(std::exchange(handshake_, nullptr)->ExportSecrets(transcript));
  if (!is_encrypted_) return connection;
  return std::make_unique<tls::EncryptedConnection>(std::move(connection), std::move(secrets));
}

Result<std::string> LinkSession::StartClient(Claim claim, std::string secret) {
  handshake_ = std::make_unique<tls::PskHandshake>(Side::kClient, std::move(secret));
  std::string flight = TRY(handshake_->ProcessFlight({}));
  return std::string(
      Encode(ClientMessage{std::move(claim), is_encrypted_, std::move(flight)}).GetView());
}

Result<> LinkSession::StartServer(const ClientMessage& client, std::string secret,
                                  ServerMessage& server) {
  is_encrypted_ |= client.requires_encryption;
  handshake_ = std::make_unique<tls::PskHandshake>(Side::kServer, std::move(secret));
  server.requires_encryption = is_encrypted_;
  server.tls_flight = TRY(handshake_->ProcessFlight(client.tls_flight));
  if (!server.tls_flight.empty()) return {};
  return MakeError(ErrorCode::kUnauthenticated, "the client's first TLS flight is incomplete");
}

Result<std::string> LinkSession::FinishClient(const ServerMessage& server) {
  is_encrypted_ |= server.requires_encryption;
  return handshake_->ProcessFlight(server.tls_flight);
}

Result<> LinkSession::FinishServer(std::string_view client_message) {
  TRY(handshake_->ProcessFlight(client_message));
  return {};
}

}  // namespace wutong::security
