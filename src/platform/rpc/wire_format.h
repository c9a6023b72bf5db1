// The frames of a connection, as specified in docs/wire-format.md.
#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "rpc/rpc_endpoint.h"
#include "rpc/versions.h"

namespace wutong::rpc {

inline constexpr size_t kMaxHandshakeFrameSize = 4 * kKiB;
inline constexpr Duration kHandshakeTimeout = 5s;
// Of accepted connections. At the limit, a new one displaces the oldest, once that has had
// kMinHandshakeTime, so that idle connections neither exhaust descriptors nor lock peers out.
// The limit lets every node of the largest cluster open two connections at once.
inline constexpr size_t kMaxPendingHandshakeCount = 2048;
inline constexpr Duration kMinHandshakeTime = 500ms;
inline constexpr size_t kMaxFrameSize = kMaxMessageSize + kKiB;
// A request or response of at least this size passes the SendWindow, and is acknowledged.
inline constexpr size_t kLargeMessageSize = 128 * kKiB;

// The first frame of each side. The client sends first.
struct HelloFrame {
  VersionRange wire_versions = SupportedVersions::wire_versions;  // First in every wire version.
  // Of the client. If it is not empty, the server may send its own foreground calls to that address
  // on this connection.
  Address return_address;
  std::string authentication;    // The message of a PeerSession.
  std::optional<Error> refusal;  // Of the server, which then closes the connection.
};

struct TunnelFields {
  // For a relay. It connects to this address, and copies all later frames in both directions.
  Address destination;
  // For the destination: the relay through which this connection has come.
  Address relay;
  bool is_new_route = false;  // The client has just found its previous path broken.

  friend bool operator==(const TunnelFields&, const TunnelFields&) = default;
};

// The second frame of the client, which its requests follow at once.
struct FinishFrame {
  static constexpr size_t kBaseFieldCount = 1;

  std::string authentication;
  TunnelFields tunnel;  // From feature level 4 on.
};

// Followed by the request.
struct RequestPrefix {
  uint64_t call_id = 0;
  MethodId method = 0;
  CallHeader header;
  Channel channel = Channel::kForeground;
};

// Followed by the response, or by an Error if `is_error`.
struct ResponsePrefix {
  uint64_t call_id = 0;
  bool is_error = false;
};

// Says that the oldest unacknowledged large frame of the connection has arrived.
struct AcknowledgementPrefix {};

// Starts every frame after the handshake.
using CallPrefix = std::variant<RequestPrefix, ResponsePrefix, AcknowledgementPrefix>;

inline Result<> ValidateMessageSize(const Encoder& message) {
  if (message.GetSize() <= kMaxMessageSize) return {};
  return MakeError(ErrorCode::kInvalidArgument, "message of {} bytes exceeds the limit of {}",
                   message.GetSize(), kMaxMessageSize);
}

void SendFrame(Connection& connection, const auto& prefix, const Encoder& body = {}) {
  thread_local Encoder encoder;  // Reused, so that a frame allocates nothing for its prefix.
  encoder.Clear();
  encoder.Write(prefix);
  connection.Send(encoder, body);
}

}  // namespace wutong::rpc
