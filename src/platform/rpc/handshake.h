// Negotiates the wire version of a new connection, and authenticates its peer.
#pragma once

#include "rpc/authenticator.h"
#include "rpc/wire_format.h"

namespace wutong::rpc {

struct PeerLink {
  std::unique_ptr<Connection> connection;
  std::unique_ptr<PeerSession> session;  // Null if the endpoint has no Authenticator.
  uint32_t wire_version = 0;             // The highest that both sides support.
  Address return_address;                // As in the client's HelloFrame.
  TunnelFields tunnel;                   // As in the client's FinishFrame.
};

// Both replace `link.connection` with the protected one. They fail with kUnavailable if the
// connection fails or kHandshakeTimeout expires, and otherwise with kUnauthenticated and a Refusal.
Task<Result<>> RunClientHandshake(PeerLink& link);
Task<Result<>> RunServerHandshake(PeerLink& link);

}  // namespace wutong::rpc
