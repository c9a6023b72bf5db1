#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "rpc/channel_pool.h"
#include "rpc/silence_monitor.h"
#include "rpc/token_bucket.h"

namespace wutong::rpc {

// Decides through which relay, if any, the connections to each peer go. See docs/relays.md.
//
// A route changes only if a new connection through a relay works while a new one on the present
// path does not. A busy, paused or dead peer fails on both, and a saturated link works on both.
class RouteTable {
 public:
  RouteTable(EventLoop& loop, ChannelPool& pool);

  // Returns an empty address for the direct path.
  Address GetRelay(const Address& peer) const;
  std::vector<Route> ListRoutes() const;
  Task<bool> ProbeDirectPath(Address peer);

  // Follows the start of a call on `remote`.
  void WatchChannel(RemoteChannel& remote) {
    (remote.GetPath().channel == Channel::kForeground ? foreground_monitor_ : other_monitor_)
        .WatchChannel(remote);
  }
  // For a channel with calls whose connection could not be opened.
  void RecordConnectFailure(const ChannelPath& path) { StartSearch(path, nullptr); }
  // For a peer that has changed its own route to this endpoint.
  void FollowRouteOfPeer(const Address& peer, const Address& relay);

 private:
  struct RouteState {
    Address relay;
    Condition direct_probe_requested;
  };
  struct Search {
    ChannelPath path;
    std::shared_ptr<RemoteChannel> silent_channel;  // Null after a failure to connect.
    uint64_t frame_count = 0;                       // Of that channel, at the start.
    Address old_relay;
    std::set<Address> probed_relays;  // By the present FindRelay.
    int token_count = 0;
    std::optional<Address> relay;  // The first that has reached the peer.
    Duration round_trip{};         // Of that probe.
    bool is_fallback = false;
    bool is_route_answered = false;  // A new connection on the present route has worked.
    Condition relay_found;
  };

  void StartSearch(const ChannelPath& path, std::shared_ptr<RemoteChannel> silent_channel);
  Task<> RunSearch(ChannelPath path, std::shared_ptr<RemoteChannel> silent_channel);
  static bool HasReceivedFrame(const Search& search);
  bool IsSearchObsolete(const Search& search);
  Task<> WaitForAnswer(std::shared_ptr<RemoteChannel> remote);
  Task<> WaitForAnswerOnRoute(const Search& search, size_t probe_size);
  Task<> ReplaceSilentPath(Search& search);
  Task<> FindRelay(Search& search, size_t probe_size);
  // Returns up to `count` of `relays` at random, but first those with an open `channel`.
  std::vector<Address> SelectRelays(const Search& search, const std::vector<Address>& relays,
                                    Channel channel, size_t count);
  Task<bool> AskRelay(const Search& search, Address relay, bool is_fallback, size_t probe_size);
  Task<> ProbeRelay(Search& search, Address relay, bool is_fallback, size_t probe_size);
  Task<Result<PeerLink>> OpenRouteAfterDelay(Search& search, Duration delay);

  // Fails the pending calls to `peer`.
  void ChangeRoute(const Address& peer, const Address& relay);
  Task<> ReturnToDirectPath(Address peer);
  Task<> CloseTunnel(std::shared_ptr<RemoteChannel> remote);

  EventLoop& loop_;
  ChannelPool& pool_;
  std::map<Address, RouteState> routes_;
  std::set<Address> searched_peers_;
  TokenBucket probe_tokens_;
  TimePoint next_log_time_;
  SilenceMonitor foreground_monitor_;
  SilenceMonitor other_monitor_;
  TaskScope scope_;
};

}  // namespace wutong::rpc
