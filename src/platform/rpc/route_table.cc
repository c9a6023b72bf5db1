#include "rpc/route_table.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "base/safety_rules.h"
#include "runtime/combinators.h"

namespace wutong::rpc {
namespace {

// A lock master holds a response for up to 200 ms.
constexpr Duration kForegroundSilenceInterval = 125ms;
constexpr int kForegroundSilenceCount = 2;
// The answers to heartbeats are up to 700 ms apart.
constexpr Duration kOtherSilenceInterval = 250ms;
constexpr int kOtherSilenceCount = 3;

// The present path has this long to answer before relays are asked, and before one is used.
constexpr Duration kAnswerDelay = 125ms;
constexpr int kRoundTripsPerAnswerDelay = 4;
// A peer that resumes answers its own connections first, and then needs no further handshake.
constexpr Duration kResumeDelay = 25ms;
constexpr Duration kProbeTimeout = 3s;

// Probes make busy nodes later, and late nodes cause probes, so their rate needs a limit.
constexpr Duration kProbeInterval = 50ms;
constexpr int kProbeBurstSize = 40;

struct SearchRound {
  size_t relay_count = 0;
  size_t fallback_relay_count = 0;
  Duration duration{};
};
constexpr std::array<SearchRound, 4> kSearchRounds{
    {{2, 0, 125ms}, {3, 0, 125ms}, {3, 1, 375ms}, {3, 4, 1s}}};

constexpr Duration kDirectProbeInterval = 2s;
// A watch of the map is always pending, so a tunnel may never become idle.
constexpr Duration kTunnelDrainTimeout = 2s;
constexpr Duration kTunnelDrainInterval = 20ms;
constexpr Duration kLogInterval = 10s;

Error MakeRouteChangeError() { return {ErrorCode::kUnavailable, "the route has changed"}; }

}  // namespace

RouteTable::RouteTable(EventLoop& loop, ChannelPool& pool)
    : loop_(loop),
      pool_(pool),
      probe_tokens_(kProbeInterval, kProbeBurstSize),
      foreground_monitor_(loop, kForegroundSilenceInterval, kForegroundSilenceCount,
                          [this](RemoteChannel& remote) {
                            StartSearch(remote.GetPath(), remote.shared_from_this());
                          }),
      other_monitor_(loop, kOtherSilenceInterval, kOtherSilenceCount,
                     [this](RemoteChannel& remote) {
                       StartSearch(remote.GetPath(), remote.shared_from_this());
                     }),
      scope_(loop) {}

Address RouteTable::GetRelay(const Address& peer) const {
  const auto route = routes_.find(peer);
  return route == routes_.end() ? Address() : route->second.relay;
}

std::vector<Route> RouteTable::ListRoutes() const {
  std::vector<Route> routes;
  routes.reserve(routes_.size());
  for (const auto& [peer, route] : routes_) routes.push_back({peer, route.relay});
  return routes;
}

void RouteTable::FollowRouteOfPeer(const Address& peer, const Address& relay) {
  const std::set<Address>& members = pool_.GetRelayDirectory().members;
  // If both ends have searched, each would close the other's new connection.
  if (routes_.contains(peer) || !members.contains(peer) || !members.contains(relay)) return;
  ChangeRoute(peer, relay);
}

void RouteTable::StartSearch(const ChannelPath& path,
                             std::shared_ptr<RemoteChannel> silent_channel) {
  if (pool_.GetRelayDirectory().members.contains(path.peer) &&
      searched_peers_.insert(path.peer).second) {
    scope_.Spawn(RunSearch(path, std::move(silent_channel)));
  }
}

Task<> RouteTable::RunSearch(ChannelPath path, std::shared_ptr<RemoteChannel> silent_channel) {
  Search search{std::move(path), silent_channel};
  search.old_relay = GetRelay(search.path.peer);
  if (silent_channel) {
    search.frame_count = silent_channel->GetReceivedFrameCount();
    co_await RunUntil(ReplaceSilentPath(search), WaitForAnswer(silent_channel, 0));
  } else {
    co_await ReplaceSilentPath(search);
  }
  searched_peers_.erase(search.path.peer);
}

bool RouteTable::IsSearchObsolete(const Search& search) {
  return (search.silent_channel &&
          search.silent_channel->GetReceivedFrameCount() != search.frame_count) ||
         GetRelay(search.path.peer) != search.old_relay ||
         !pool_.GetRelayDirectory().members.contains(search.path.peer);
}

// Never returns if the probe fails.
Task<> RouteTable::WaitForAnswer(std::shared_ptr<RemoteChannel> remote, size_t probe_size) {
  if (!co_await pool_.SendProbe(std::move(remote), {}, probe_size, Duration::max())) {
    co_await std::suspend_always();
  }
}

// On another connection, because a large frame can occupy the silent one for seconds.
Task<> RouteTable::WaitForAnswerOnRoute(const Search& search) {
  return WaitForAnswer(pool_.GetChannel(search.path.peer, Channel::kPathProbe),
                       RouteProbeRequest::kLargeSize);
}

Task<> RouteTable::ReplaceSilentPath(Search& search) {
  const Address& peer = search.path.peer;
  co_await Sleep(kAnswerDelay);
  if (IsSearchObsolete(search)) co_return;
  ++loop_.GetMetrics().GetValue("rpc_route_searches_total");
  if (const auto route = routes_.find(peer); route != routes_.end()) {
    route->second.direct_probe_requested.NotifyAll();
  }
  // The peer has opened this connection on a route of its own, or this endpoint's has ended.
  if (search.silent_channel && search.path.relay != search.old_relay &&
      co_await RunWithTimeout(WaitForAnswerOnRoute(search), 2 * kAnswerDelay)) {
    co_await Sleep(kResumeDelay);
    if (!IsSearchObsolete(search)) search.silent_channel->Close(MakeRouteChangeError());
    co_return;
  }

  co_await FindRelay(search);
  if (!search.relay) co_return;
  co_await Sleep(kResumeDelay);
  if (IsSearchObsolete(search)) co_return;
  std::optional<Result<PeerLink>> link =
      co_await RunUntil(OpenRouteAfterDelay(search), WaitForAnswerOnRoute(search));
  if (!link) {
    // The path works, so the channel is probably transferring a large frame.
    if (search.silent_channel)
      search.silent_channel->silent_interval_count = -4 * kOtherSilenceCount;
    co_return;
  }
  if (!*link) co_return;
  // A faulty node must replace many paths at once. The limit is for the searches that gain nothing.
  probe_tokens_.ReturnTokens(search.token_count);
  if (GetRelay(peer) != search.old_relay) co_return;
  ChangeRoute(peer, *search.relay);
  pool_.AdoptLink({peer, search.path.channel, *search.relay}, **std::move(link));
}

Task<> RouteTable::FindRelay(Search& search) {
  TaskScope probes(loop_);
  for (const SearchRound& round : kSearchRounds) {
    if (search.relay || IsSearchObsolete(search)) break;
    const RelayDirectory& directory = pool_.GetRelayDirectory();
    std::vector<Address> relays =
        SelectRelays(search, directory.relays, Channel::kForeground, round.relay_count);
    const bool has_fallback = !directory.members_without_fallback.contains(search.path.peer) &&
                              !directory.members_without_fallback.contains(pool_.GetOwnAddress());
    const size_t fallback_count =
        has_fallback ? std::max(round.fallback_relay_count, round.relay_count - relays.size()) : 0;
    const std::vector<Address> fallback_relays =
        SelectRelays(search, directory.fallback_relays, Channel::kControl, fallback_count);
    relays.insert(relays.begin(), fallback_relays.begin(), fallback_relays.end());
    for (size_t index = 0; index < relays.size(); ++index) {
      if (IsRuleEnabled("route_probes_are_limited") &&
          !probe_tokens_.TryTakeToken(loop_.GetTime())) {
        break;
      }
      ++search.token_count;
      search.probed_relays.insert(relays[index]);
      probes.Spawn(ProbeRelay(search, relays[index], index < fallback_relays.size()));
    }
    co_await search.relay_found.WaitUntil(loop_.GetTime() + round.duration);
  }
}

std::vector<Address> RouteTable::SelectRelays(const Search& search,
                                              const std::vector<Address>& relays, Channel channel,
                                              size_t count) {
  std::vector<Address> selected;
  std::vector<Address> unconnected;
  std::vector<size_t> indexes(count == 0 ? 0 : relays.size());
  for (size_t index = 0; index < indexes.size(); ++index) indexes[index] = index;
  for (; !indexes.empty() && selected.size() < count; indexes.pop_back()) {
    std::swap(indexes[loop_.GenerateRandom() % indexes.size()], indexes.back());
    const Address& relay = relays[indexes.back()];
    if (relay == search.path.peer || relay == pool_.GetOwnAddress() || relay == search.old_relay ||
        routes_.contains(relay) || search.probed_relays.contains(relay)) {
      continue;
    }
    const std::shared_ptr<RemoteChannel> remote = pool_.FindChannel(relay, channel);
    if (remote && remote->GetPath().relay.empty() && remote->GetReceivedFrameCount() > 0 &&
        !searched_peers_.contains(relay)) {
      selected.push_back(relay);
    } else if (unconnected.size() < count) {
      unconnected.push_back(relay);
    }
  }
  selected.insert(selected.end(), unconnected.begin(), unconnected.end());
  selected.resize(std::min(count, selected.size()));
  return selected;
}

Task<> RouteTable::ProbeRelay(Search& search, Address relay, bool is_fallback) {
  ++loop_.GetMetrics().GetValue("rpc_relay_probes_total");
  const Address& peer = search.path.peer;
  // A dead peer then costs a fallback relay no handshake. A large probe could block heartbeats.
  if (is_fallback && !co_await pool_.SendProbe(pool_.GetChannel(relay, Channel::kControl), peer, 0,
                                               kProbeTimeout)) {
    co_return;
  }
  const TimePoint start_time = loop_.GetTime();
  const Channel channel = is_fallback ? Channel::kPathProbe : Channel::kForeground;
  if (!co_await pool_.SendProbe(pool_.GetChannel(relay, channel), peer,
                                RouteProbeRequest::kLargeSize, kProbeTimeout) ||
      search.relay) {
    co_return;
  }
  search.relay = std::move(relay);
  search.round_trip = loop_.GetTime() - start_time;
  search.relay_found.NotifyAll();
}

Task<Result<PeerLink>> RouteTable::OpenRouteAfterDelay(const Search& search) {
  co_await Sleep(std::max(kAnswerDelay, kRoundTripsPerAnswerDelay * search.round_trip));
  if (IsSearchObsolete(search)) co_return std::unexpected(MakeRouteChangeError());
  std::optional<Result<PeerLink>> link = co_await RunWithTimeout(
      pool_.OpenNewRoute({search.path.peer, search.path.channel, *search.relay}),
      4 * std::max(kAnswerDelay, kRoundTripsPerAnswerDelay * search.round_trip));
  if (link) co_return *std::move(link);
  co_return MakeError(ErrorCode::kTimeout, "no handshake through {}", *search.relay);
}

void RouteTable::ChangeRoute(const Address& peer, const Address& relay) {
  const auto [route, is_new] = routes_.try_emplace(peer);
  route->second.relay = relay;
  for (const Channel channel : kChannels) {
    if (const auto remote = pool_.FindChannel(peer, channel)) remote->Close(MakeRouteChangeError());
  }
  ++loop_.GetMetrics().GetValue("rpc_route_changes_total");
  loop_.GetMetrics().GetValue("rpc_relayed_peers") = std::ssize(routes_);
  if (loop_.GetTime() >= next_log_time_) {
    next_log_time_ = loop_.GetTime() + kLogInterval;
    Log(LogLevel::kWarning, "the path to {} has failed; connecting through {}: relayed_peers={}",
        peer, relay, routes_.size());
  }
  if (is_new) scope_.Spawn(ReturnToDirectPath(peer));
}

Task<> RouteTable::ReturnToDirectPath(Address peer) {
  do {
    co_await routes_.at(peer).direct_probe_requested.WaitUntil(loop_.GetTime() +
                                                               kDirectProbeInterval);
  } while (pool_.GetRelayDirectory().members.contains(peer) && !co_await ProbeDirectPath(peer));
  routes_.erase(peer);
  loop_.GetMetrics().GetValue("rpc_relayed_peers") = std::ssize(routes_);
  for (const Channel channel : kChannels) {
    // The peer may need the connections that it has opened.
    const std::shared_ptr<RemoteChannel> remote = pool_.FindChannel(peer, channel);
    if (remote && !remote->GetPath().is_incoming) scope_.Spawn(CloseTunnel(remote));
  }
}

Task<bool> RouteTable::ProbeDirectPath(Address peer) {
  const std::shared_ptr<RemoteChannel> remote = pool_.OpenProbeChannel(peer);
  const absl::Cleanup close = [&] {
    remote->Close({ErrorCode::kUnavailable, "the probe has ended"});
  };
  co_return co_await pool_.SendProbe(remote, {}, RouteProbeRequest::kLargeSize, kProbeTimeout);
}

Task<> RouteTable::CloseTunnel(std::shared_ptr<RemoteChannel> remote) {
  const TimePoint deadline = loop_.GetTime() + kTunnelDrainTimeout;
  // Closing it fails the calls of both ends.
  while (!remote->IsClosed() && remote->HasCallsInProgress() && loop_.GetTime() < deadline) {
    co_await Sleep(kTunnelDrainInterval);
  }
  remote->Close(MakeRouteChangeError());
}

}  // namespace wutong::rpc
