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
// After a search has asked relays about a path that was only slow.
constexpr Duration kSearchPause = 1s;

// The present path has this long to answer before relays are asked, and before one is used.
constexpr Duration kAnswerDelay = 125ms;
// A new connection needs three round trips, and those of a saturated link vary widely.
constexpr int kRoundTripsPerAnswerDelay = 8;
constexpr int kAnswerDelaysPerTimeout = 4;
// A path that answers a small probe in this time has no queue that could delay a large one.
constexpr Duration kMaxIdleAnswerTime = 20ms;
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

Duration ComputeAnswerDelay(Duration round_trip) {
  return std::max(kAnswerDelay, kRoundTripsPerAnswerDelay * round_trip);
}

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
    co_await RunUntil(ReplaceSilentPath(search), WaitForAnswer(silent_channel));
  } else {
    co_await ReplaceSilentPath(search);
  }
  const bool is_slow = search.is_route_answered || HasReceivedFrame(search);
  silent_channel = search.silent_channel = nullptr;
  if (is_slow && search.token_count > 0) co_await Sleep(kSearchPause);
  searched_peers_.erase(search.path.peer);
}

bool RouteTable::HasReceivedFrame(const Search& search) {
  return search.silent_channel &&
         search.silent_channel->GetReceivedFrameCount() != search.frame_count;
}

bool RouteTable::IsSearchObsolete(const Search& search) {
  return HasReceivedFrame(search) || GetRelay(search.path.peer) != search.old_relay ||
         !pool_.GetRelayDirectory().members.contains(search.path.peer);
}

// Never returns if the connection fails.
Task<> RouteTable::WaitForAnswer(std::shared_ptr<RemoteChannel> remote) {
  if (!co_await pool_.SendProbe(std::move(remote), {}, 0, Duration::max())) {
    co_await std::suspend_always();
  }
}

// On another connection, because a large frame can occupy the silent one for seconds.
Task<> RouteTable::WaitForAnswerOnRoute(const Search& search, size_t probe_size) {
  while (!co_await pool_.SendProbe(pool_.GetChannel(search.path.peer, Channel::kPathProbe), {},
                                   probe_size, Duration::max())) {
    co_await Sleep(kAnswerDelay / 2);
  }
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
      co_await RunWithTimeout(WaitForAnswerOnRoute(search, 0), 2 * kAnswerDelay)) {
    co_await Sleep(kResumeDelay);
    if (!IsSearchObsolete(search)) search.silent_channel->Close(MakeRouteChangeError());
    co_return;
  }

  // Small probes add little to a saturated link.
  co_await FindRelay(search, 0);
  if (!search.relay) co_return;
  co_await Sleep(kResumeDelay);
  if (IsSearchObsolete(search)) co_return;
  const TimePoint start_time = loop_.GetTime();
  std::optional<Result<PeerLink>> link =
      co_await RunUntil(OpenRouteAfterDelay(search, ComputeAnswerDelay(search.round_trip)),
                        WaitForAnswerOnRoute(search, 0));
  // Small packets pass, but the path may have a wrong MTU. A slow one gets no further load here.
  if (!link && search.relay && !IsSearchObsolete(search) &&
      loop_.GetTime() - start_time <= kMaxIdleAnswerTime) {
    link = co_await RunUntil(OpenRouteAfterDelay(search, kAnswerDelay),
                             WaitForAnswerOnRoute(search, RouteProbeRequest::kLargeSize));
  }
  search.is_route_answered = !link;
  if (!link || !*link) co_return;
  // A faulty node must replace many paths at once. The limit is for the searches that gain nothing.
  probe_tokens_.ReturnTokens(search.token_count);
  if (GetRelay(peer) != search.old_relay) co_return;
  ChangeRoute(peer, *search.relay);
  pool_.AdoptLink({peer, Channel::kForeground, *search.relay}, **std::move(link));
}

Task<> RouteTable::FindRelay(Search& search, size_t probe_size) {
  search.relay.reset();
  search.probed_relays.clear();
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
      probes.Spawn(ProbeRelay(search, relays[index], index < fallback_relays.size(), probe_size));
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

Task<bool> RouteTable::AskRelay(const Search& search, Address relay, bool is_fallback,
                                size_t probe_size) {
  ++loop_.GetMetrics().GetValue("rpc_relay_probes_total");
  // A large packet that is dropped would block the heartbeats behind it.
  const Channel fallback_channel = probe_size == 0 ? Channel::kControl : Channel::kPathProbe;
  return pool_.SendProbe(
      pool_.GetChannel(relay, is_fallback ? fallback_channel : Channel::kForeground),
      search.path.peer, probe_size, kProbeTimeout);
}

Task<> RouteTable::ProbeRelay(Search& search, Address relay, bool is_fallback, size_t probe_size) {
  const TimePoint start_time = loop_.GetTime();
  if (!co_await AskRelay(search, relay, is_fallback, probe_size) || search.relay) co_return;
  search.relay = std::move(relay);
  search.round_trip = loop_.GetTime() - start_time;
  search.is_fallback = is_fallback;
  search.relay_found.NotifyAll();
}

Task<Result<PeerLink>> RouteTable::OpenRouteAfterDelay(Search& search, Duration delay) {
  co_await Sleep(delay);
  if (!IsSearchObsolete(search) &&
      !(co_await RunWithTimeout(
            AskRelay(search, *search.relay, search.is_fallback, RouteProbeRequest::kLargeSize),
            ComputeAnswerDelay(search.round_trip)))
           .value_or(false)) {
    co_await FindRelay(search, RouteProbeRequest::kLargeSize);
  }
  if (!search.relay || IsSearchObsolete(search)) {
    co_return MakeError(ErrorCode::kUnavailable, "the search has ended without a relay");
  }
  const Address& relay = *search.relay;
  const Duration timeout = kAnswerDelaysPerTimeout * ComputeAnswerDelay(search.round_trip);
  // Only a foreground connection names its client, so that the peer can change its route too.
  std::optional<Result<PeerLink>> link = co_await RunWithTimeout(
      pool_.OpenNewRoute({search.path.peer, Channel::kForeground, relay}), timeout);
  if (link) co_return *std::move(link);
  co_return MakeError(ErrorCode::kTimeout, "no handshake through {} within {} ms", relay,
                      timeout / 1ms);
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
