// The frames of a connection, as specified in docs/wire-format.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "rpc/rpc_endpoint.h"

namespace wutong {

// Covers these frames and the encoding of every request and response type.
inline constexpr uint32_t kWireVersion = 1;

inline constexpr size_t kNonceSize = 16;
inline constexpr size_t kMaxHandshakeFrameSize = 128;
inline constexpr Duration kHandshakeTimeout = 5s;
// Of accepted connections. At the limit, a new one displaces the oldest, once that has had
// kMinHandshakeTime, so that idle connections neither exhaust descriptors nor lock peers out.
inline constexpr size_t kMaxPendingHandshakeCount = 512;
inline constexpr Duration kMinHandshakeTime = 500ms;
inline constexpr size_t kMaxFrameSize = kMaxMessageSize + kKiB;

// The first frame of each side. `proof` is empty in that of the server, which sends first.
struct HelloFrame {
  uint32_t wire_version = kWireVersion;
  std::string nonce;
  std::string proof;
};

// The second frame of the server. `proof` is empty if it rejects the client's.
struct HandshakeResultFrame {
  std::string proof;
};

// Followed by the request.
struct RequestPrefix {
  uint64_t call_id = 0;
  MethodId method = 0;
  CallHeader header;
};

// Followed by the response, or by an Error if `is_error`.
struct ResponsePrefix {
  uint64_t call_id = 0;
  bool is_error = false;
};

inline Result<> ValidateMessageSize(const Encoder& message) {
  if (message.GetSize() <= kMaxMessageSize) return {};
  return MakeError(ErrorCode::kInvalidArgument, "message of {} bytes exceeds the limit of {}",
                   message.GetSize(), kMaxMessageSize);
}

// Sends frames without allocating for their prefixes.
class FrameWriter {
 public:
  void Send(Connection& connection, const auto& prefix, const Encoder& body) {
    encoder_.Clear();
    encoder_.Write(prefix);
    connection.Send(encoder_, body);
  }

 private:
  Encoder encoder_;
};

}  // namespace wutong
