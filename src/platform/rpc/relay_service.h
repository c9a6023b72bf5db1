#pragma once

#include <map>
#include <memory>

#include "rpc/channel_pool.h"
#include "rpc/token_bucket.h"

namespace wutong::rpc {

// Carries the connections of peers whose own link is broken. It copies frames without reading them:
// both ends authenticate each other as on a direct connection.
class RelayService {
 public:
  static constexpr int64_t kMaxTunnelCount = 256;

  // `has_route` tells whether this endpoint's own calls to an address are relayed.
  RelayService(EventLoop& loop, Network& network, ChannelPool& pool,
               std::function<bool(const Address&)> has_route);

  ResponseTask<RouteProbeRequest> AnswerProbe(RouteProbeRequest request);
  // Connects `link`, which has passed its handshake, to its `tunnel.destination`, until either
  // connection fails.
  Task<Result<>> RunTunnel(PeerLink link);

 private:
  using ProbeKey = std::pair<Address, bool>;  // The destination, and whether the probe is large.
  struct SharedProbe {
    bool is_answered = false;
    Event completed;
  };

  Result<> CheckDestination(const Address& destination);
  Task<> RunSharedProbe(ProbeKey key, std::shared_ptr<SharedProbe> probe);
  Task<Result<>> CopyFrames(PeerSession* session, Connection& source, Connection& target);

  EventLoop& loop_;
  Network& network_;
  ChannelPool& pool_;
  std::function<bool(const Address&)> has_route_;
  int64_t tunnel_count_ = 0;
  TokenBucket probe_tokens_;
  // All callers of a dead node ask about it at once.
  std::map<ProbeKey, std::shared_ptr<SharedProbe>> probes_;
  TaskScope scope_;
};

}  // namespace wutong::rpc
