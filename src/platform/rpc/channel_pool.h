#pragma once

#include <memory>

#include "rpc/relay_directory.h"
#include "rpc/remote_channel.h"

namespace wutong::rpc {

// Tests one path. The response has the size of the request.
struct RouteProbeRequest {
  static constexpr MethodId kMethod = 140;
  using Response = Buffer;  // `padding`.
  // Exceeds a jumbo frame.
  static constexpr size_t kLargeSize = 10 * kKiB;

  // If it is not empty, the receiver answers only if it can relay a connection to this address.
  Address destination;
  Buffer padding;
};

// The connections of an endpoint, as RouteTable and RelayService use them.
class ChannelPool {
 public:
  virtual ~ChannelPool() = default;

  virtual const Address& GetOwnAddress() const = 0;
  virtual const RelayDirectory& GetRelayDirectory() = 0;

  // Returns nullptr unless calls to `peer` on `channel` have an open connection, or one is being
  // opened.
  virtual std::shared_ptr<RemoteChannel> FindChannel(const Address& peer, Channel channel) = 0;
  // Otherwise starts to open one on the peer's route.
  virtual std::shared_ptr<RemoteChannel> GetChannel(const Address& peer, Channel channel) = 0;
  // Starts to open a direct connection that no call uses. The caller must close it.
  virtual std::shared_ptr<RemoteChannel> OpenProbeChannel(const Address& peer) = 0;
  // Returns a link on `path` that has passed its handshakes, and tells the peer to use that relay.
  virtual Task<Result<PeerLink>> OpenNewRoute(ChannelPath path) = 0;
  // Makes `link` carry the calls of `path`, which must have no open channel.
  virtual void AdoptLink(ChannelPath path, PeerLink link) = 0;

  // Returns whether `remote` carries a probe of `size` bytes and its response within `timeout`.
  virtual Task<bool> SendProbe(std::shared_ptr<RemoteChannel> remote, Address destination,
                               size_t size, Duration timeout) = 0;
};

}  // namespace wutong::rpc
