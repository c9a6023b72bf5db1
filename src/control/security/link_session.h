// The part of authentication that does not depend on who the client claims to be.
#pragma once

#include <variant>

#include "rpc/authenticator.h"
#include "security/join_token.h"
#include "tls/psk_handshake.h"

namespace wutong::security {

struct NodeClaim {
  static constexpr size_t kBaseFieldCount = 3;

  std::string client_key;
  std::string server_key;
  Address server_address;  // Empty if the client's keyring lacks the address that it dialed.
  // The keyring version of an ephemeral client, which exits if its key is revoked. It only selects
  // the refusal: a server with an earlier keyring cannot know of a revocation.
  uint64_t ephemeral_keyring_version = 0;
};
struct SharedKeyClaim {};
// Selects the secret that both sides prove in the handshake.
using Claim = std::variant<NodeClaim, TokenClaim, SharedKeyClaim>;

struct ClientMessage {
  Claim claim;
  bool requires_encryption = true;
  std::string tls_flight;
};

struct ServerMessage {
  static constexpr size_t kBaseFieldCount = 3;

  std::string link_key;
  bool requires_encryption = true;
  std::string tls_flight;
  // With the refusal of a node's key: the server's keyring version, and a MAC of that and of the
  // client's message. Both are pseudorandom for a client that lacks the cluster's id.
  uint64_t masked_keyring_version = 0;
  std::string refusal_proof;
};

// Encrypts the connection if either side requires it.
class LinkSession : public rpc::PeerSession {
 public:
  explicit LinkSession(bool requires_encryption) : is_encrypted_(requires_encryption) {}

  Result<std::unique_ptr<Connection>> ProtectConnection(std::unique_ptr<Connection> connection,
                                                        std::string_view transcript) final;

 protected:
  bool IsStarted() const { return handshake_ != nullptr; }
  // The four steps of a handshake, in order. The client's steps return its messages.
  Result<std::string> StartClient(Claim claim, std::string secret);
  Result<> StartServer(const ClientMessage& client, std::string secret, ServerMessage& server);
  Result<std::string> FinishClient(const ServerMessage& server);
  Result<> FinishServer(std::string_view client_message);

 private:
  bool is_encrypted_;
  std::unique_ptr<tls::PskHandshake> handshake_;
};

}  // namespace wutong::security
