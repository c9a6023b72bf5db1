// Reliable, ordered delivery of frames between processes.
#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <string>

#include "base/codec.h"
#include "base/result.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace wutong {

using Address = std::string;  // "host:port" or "[IPv6 address]:port"

// Precedes each frame in a byte stream.
using FrameSize = uint32_t;
static_assert(std::endian::native == std::endian::little);

inline constexpr Duration kConnectTimeout = 3s;
// A connection fails when the machine of its peer has acknowledged nothing for this long.
// It also bounds TCP's retransmission backoff, which outlasts a partition by up to its length.
inline constexpr Duration kDeadPeerTimeout = 4s;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

Result<HostAndPort> ParseAddress(const Address& address);
Address FormatAddress(const HostAndPort& address);

inline Result<> ValidateFrameSize(size_t size, size_t max_size) {
  if (size <= max_size) return {};
  return MakeError(ErrorCode::kCorrupt, "frame of {} bytes exceeds the limit of {}", size,
                   max_size);
}

// The peer receives a prefix of the frames that were sent. Destroying a connection closes it, and
// may discard queued frames. It must outlive its Receive task.
class Connection {
 public:
  virtual ~Connection() = default;

  // Queues `header` followed by `body` as one frame. A failure is reported by Receive.
  virtual void Send(const Encoder& header, const Encoder& body) = 0;
  // Returns the next frame. Fails with kUnavailable if the connection has ended, or with kCorrupt
  // if the frame is larger than `max_size`. One call at a time. After a failure or a cancellation,
  // the connection can only be destroyed.
  virtual Task<Result<Buffer>> Receive(size_t max_size) = 0;
  // For log messages.
  virtual Address GetPeerAddress() const = 0;
};

// Must outlive its Accept task.
class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<std::unique_ptr<Connection>> Accept() = 0;
  virtual uint16_t GetPort() const = 0;
};

// Belongs to one event loop, and must outlive its listeners and connections.
class Network {
 public:
  virtual ~Network() = default;

  // Port 0 selects a free port.
  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address) = 0;
  // Fails with kUnavailable if the peer refuses the connection or does not answer in time.
  virtual Task<Result<std::unique_ptr<Connection>>> Connect(Address address) = 0;
};

}  // namespace wutong
