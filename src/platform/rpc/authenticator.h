#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "rpc/rpc_endpoint.h"

namespace wutong::rpc {

// Authenticates the peer of one connection, and decides what it may send.
class PeerSession {
 public:
  virtual ~PeerSession() = default;

  // Authentication takes three messages, of which the client sends the first and the last. Sets
  // `next_message` from the peer's last one, which is empty at the client's start. A server's
  // message is sent even after a failure.
  virtual Result<> ProcessMessage(std::string_view peer_message, std::string& next_message) = 0;
  // Follows the last message. Frames pass only if both sides have the same `transcript`.
  virtual Result<std::unique_ptr<Connection>> ProtectConnection(
      std::unique_ptr<Connection> connection, std::string_view transcript) = 0;

  // Whether the authenticated peer is the node that listens on `address`.
  virtual bool IsPeerAddress(const Address& address) const = 0;
  // Runs for each received frame, and before requests are sent; `method` is set for a received
  // request. A failure closes the connection.
  virtual Result<> AuthorizeFrame(std::optional<MethodId> method) = 0;
};

// Must outlive its sessions.
class ClientAuthenticator {
 public:
  virtual ~ClientAuthenticator() = default;

  virtual std::unique_ptr<PeerSession> CreateClientSession(const Address& server_address) = 0;
};

class Authenticator : public ClientAuthenticator {
 public:
  virtual std::unique_ptr<PeerSession> CreateServerSession(const Address& own_address) = 0;
};

}  // namespace wutong::rpc
