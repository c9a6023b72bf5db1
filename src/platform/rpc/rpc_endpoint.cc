#include "rpc/rpc_endpoint.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "rpc/call_channel.h"
#include "rpc/connect_tracker.h"
#include "rpc/dispatcher.h"
#include "rpc/handshake.h"
#include "rpc/refusal.h"
#include "rpc/relay_service.h"
#include "rpc/remote_channel.h"
#include "rpc/route_table.h"
#include "runtime/combinators.h"
#include "runtime/priority.h"

namespace wutong::rpc {
namespace {

constexpr Duration kRejectionLogInterval = 10s;
// A connection is closed after one to two of these without a call. The foreground one stays longer,
// because opening it again delays a file operation.
constexpr Duration kForegroundIdleTime = 10min;
constexpr Duration kIdleTime = 15s;

struct PendingHandshake {
  TimePoint start_time;
  Event displaced;
};

class NetworkRpcEndpoint final : public RpcEndpoint, private ChannelPool {
 public:
  NetworkRpcEndpoint(EventLoop& loop, Network& network, Address address,
                     ClientAuthenticator* authenticator)
      : loop_(loop),
        network_(network),
        address_(std::move(address)),
        authenticator_(authenticator),
        remote_call_count_(loop.GetMetrics().GetValue("rpc_remote_calls_total")),
        local_call_count_(loop.GetMetrics().GetValue("rpc_local_calls_total")),
        connection_count_(loop.GetMetrics().GetValue("rpc_connections")),
        dispatcher_(loop.GetMetrics()),
        send_window_(loop),
        local_channel_(std::make_shared<LocalChannel>(loop, dispatcher_)),
        routes_(loop, *this),
        relay_service_(loop, network, *this,
                       [this](const Address& peer) { return !routes_.GetRelay(peer).empty(); }),
        scope_(loop) {}

  void StartAccepting(std::unique_ptr<Listener> listener, Authenticator* authenticator) {
    probe_registration_ =
        Serve<RouteProbeRequest>(scope_, [this](CallHeader /*header*/, RouteProbeRequest request) {
          return relay_service_.AnswerProbe(std::move(request));
        });
    scope_.Spawn(AcceptConnections(std::move(listener), authenticator));
  }

  const Address& GetAddress() const override { return address_; }

  void PrepareConnection(const Address& address) override {
    if (address != address_) GetRemoteChannel(address, Channel::kForeground).RecordActivity();
  }

  void Disconnect(const Address& address) override {
    const auto peer = peers_.find(address);
    if (peer == peers_.end()) return;
    for (const std::weak_ptr<RemoteChannel>& slot : peer->second) {
      const std::shared_ptr<RemoteChannel> remote = slot.lock();
      if (remote) remote->Close({ErrorCode::kUnavailable, "disconnected by the caller"});
    }
  }

  Duration GetConnectDelay(const Address& address) const override {
    return connect_tracker_.GetConnectDelay(address, loop_.GetTime());
  }

  void SetRelaySource(std::shared_ptr<RelaySource> source) override {
    relay_source_ = std::move(source);
  }

  std::vector<Route> ListRoutes() const override { return routes_.ListRoutes(); }

  Task<bool> ProbeDirectPath(Address address) override {
    return routes_.ProbeDirectPath(std::move(address));
  }

 private:
  const Address& GetOwnAddress() const override { return address_; }

  const RelayDirectory& GetRelayDirectory() override {
    static const RelayDirectory empty_directory;
    return relay_source_ ? relay_source_->GetDirectory() : empty_directory;
  }

  std::shared_ptr<RemoteChannel> FindChannel(const Address& peer, Channel channel) override {
    const auto slots = peers_.find(peer);
    RemoteChannel* remote = slots == peers_.end()
                                ? nullptr
                                : FindOpenChannel(slots->second[std::to_underlying(channel)]);
    return remote == nullptr ? nullptr : remote->shared_from_this();
  }

  std::shared_ptr<RemoteChannel> GetChannel(const Address& peer, Channel channel) override {
    return GetRemoteChannel(peer, channel).shared_from_this();
  }

  std::shared_ptr<RemoteChannel> OpenProbeChannel(const Address& peer) override {
    const ChannelPath path{peer, Channel::kPathProbe};
    return StartChannel(path, OpenLink(path, /*is_new_route=*/false));
  }

  Task<Result<PeerLink>> OpenNewRoute(ChannelPath path) override {
    return OpenLink(std::move(path), /*is_new_route=*/true);
  }

  void AdoptLink(ChannelPath path, PeerLink link) override {
    CHECK(FindChannel(path.peer, path.channel) == nullptr);
    const auto return_link = [](PeerLink value) -> Task<Result<PeerLink>> { co_return value; };
    const std::shared_ptr<RemoteChannel> remote = StartChannel(path, return_link(std::move(link)));
    peers_[path.peer][std::to_underlying(path.channel)] = remote;
  }

  Task<bool> SendProbe(std::shared_ptr<RemoteChannel> remote, Address destination, size_t size,
                       Duration timeout) override {
    if (remote->IsClosed()) co_return false;
    ++loop_.GetMetrics().GetValue("rpc_route_probes_total");
    Encoder body;
    body.Write(RouteProbeRequest{std::move(destination), Buffer::CopyFrom(std::string(size, 0))});
    PendingCall call({++last_call_id_, RouteProbeRequest::kMethod, {}, remote->GetPath().channel},
                     body);
    // The channel is not watched: a search must not start further ones.
    std::exchange(remote, nullptr)->StartCall(call);
    if (!call.result) co_await call.completed.WaitUntil(loop_.ComputeDeadline(timeout));
    co_return call.result&& call.result->has_value();
  }

  Task<Result<Decoder>> CallEncoded(const Address& address, MethodId method, CallHeader header,
                                    const Encoder& body, CallOptions options) override {
    CO_TRY(ValidateMessageSize(body));
    const TimePoint deadline = loop_.ComputeDeadline(options.timeout);
    if (options.may_use_foreground && ReserveForegroundConnection(address, options.channel)) {
      options.channel = Channel::kForeground;
    }
    PendingCall call({++last_call_id_, method, header, options.channel}, body);
    SelectChannel(address, options.channel).StartCall(call);
    if (!call.result) co_await call.completed.WaitUntil(deadline);
    if (call.result) co_return *std::move(call.result);
    co_return MakeError(ErrorCode::kTimeout, "no response to method {} within {} ms", method,
                        options.timeout / 1ms);
  }

  std::shared_ptr<void> ServeEncoded(MethodId method, TaskScope& scope,
                                     EncodedHandler handler) override {
    return dispatcher_.Register(method, scope, std::move(handler));
  }

  // Returns whether a call of `channel` takes the foreground connection. A second call within
  // kIdleTime does not, because a connection of its own is then likely to be used again.
  bool ReserveForegroundConnection(const Address& address, Channel channel) {
    if (FindChannel(address, channel)) return false;
    const std::shared_ptr<RemoteChannel> foreground = FindChannel(address, Channel::kForeground);
    if (!foreground || loop_.GetTime() < foreground->next_shared_call_time) return false;
    foreground->next_shared_call_time = loop_.ComputeDeadline(kIdleTime);
    return true;
  }

  CallChannel& SelectChannel(const Address& address, Channel channel) {
    if (address == address_ && !address.empty()) {
      ++local_call_count_;
      return *local_channel_;
    }
    ++remote_call_count_;
    RemoteChannel& remote = GetRemoteChannel(address, channel);
    if (relay_source_) routes_.WatchChannel(remote);
    return remote;
  }

  static RemoteChannel* FindOpenChannel(const std::weak_ptr<RemoteChannel>& slot) {
    const std::shared_ptr<RemoteChannel> remote = slot.lock();
    return remote && !remote->IsClosed() ? remote.get() : nullptr;
  }

  RemoteChannel& GetRemoteChannel(const Address& address, Channel channel) {
    std::weak_ptr<RemoteChannel>& slot = peers_[address][std::to_underlying(channel)];
    if (RemoteChannel* remote = FindOpenChannel(slot)) return *remote;
    const ChannelPath path{address, channel, routes_.GetRelay(address)};
    const std::shared_ptr<RemoteChannel> remote =
        StartChannel(path, OpenLink(path, /*is_new_route=*/false));
    slot = remote;
    return *remote;
  }

  std::shared_ptr<RemoteChannel> StartChannel(const ChannelPath& path,
                                              Task<Result<PeerLink>> open_link) {
    auto remote = std::make_shared<RemoteChannel>(loop_, dispatcher_, send_window_, path);
    scope_.Spawn(
        OwnChannel(remote, RunOutgoingChannel(*remote, std::move(open_link)),
                   path.channel == Channel::kForeground ? kForegroundIdleTime : kIdleTime));
    return remote;
  }

  // Runs `task` until `remote` is closed, so that any task may close it.
  Task<> OwnChannel(std::shared_ptr<RemoteChannel> remote, Task<> task, Duration idle_time) {
    ++connection_count_;
    const absl::Cleanup decrement_count = [this] { --connection_count_; };
    TaskScope scope(loop_);
    scope.Spawn(std::move(task));
    while (!remote->IsClosed()) {
      co_await remote->WaitUntilClosed(loop_.ComputeDeadline(idle_time));
      if (!remote->CheckActivity()) remote->Close({ErrorCode::kUnavailable, "idle"});
    }
  }

  Task<> RunOutgoingChannel(RemoteChannel& remote, Task<Result<PeerLink>> open_link) {
    const ChannelPath& path = remote.GetPath();
    if (path.channel == Channel::kControl) co_await RaisePriority();
    ++loop_.GetMetrics().GetValue("rpc_connection_attempts_total");
    loop_.GetMetrics().GetValue("rpc_control_connection_attempts_total") +=
        path.channel == Channel::kControl;
    co_await Sleep(0ns);  // The first call is queued before the attempt can fail.
    Result<PeerLink> link = co_await open_link;
    const bool is_established = link.has_value();
    Error error = is_established ? (co_await remote.ExchangeFrames(*std::move(link))).error()
                                 : std::move(link).error();
    if (!is_established && remote.is_linked() && !GetRefusal(error)) {
      routes_.RecordConnectFailure(path);
    }
    error.message = fmt::format("connection to {} failed: {}", path.peer, error.message);
    Log(LogLevel::kDebug, "{}", error.message);
    if (error.code == ErrorCode::kUnauthenticated) LogRejection(error.message);
    // Whoever holds the port of a stopped node can refuse, so callers must treat it as an outage.
    error.code = ErrorCode::kUnavailable;
    if (is_established) error.posix_errno = ECONNRESET;
    remote.Close(error);
  }

  // Records `attempt` for GetConnectDelay.
  template <typename T>
  Task<Result<T>> TrackConnect(Address address, Task<Result<T>> attempt) {
    bool is_connected = false;
    connect_tracker_.BeginAttempt(address, loop_.GetTime());
    const absl::Cleanup end_attempt = [&] {
      connect_tracker_.EndAttempt(address, is_connected, loop_.GetTime());
    };
    Result<T> result = co_await attempt;
    is_connected = result.has_value();
    co_return result;
  }

  Task<Result<PeerLink>> OpenLink(ChannelPath path, bool is_new_route) {
    PeerLink link{.tunnel = {.relay = path.relay, .is_new_route = is_new_route}};
    if (path.channel == Channel::kForeground) link.return_address = address_;
    if (!path.relay.empty()) {
      co_return co_await TrackConnect(path.peer, OpenTunnel(path.peer, std::move(link)));
    }
    // A probe of a path that calls do not use delays no call.
    const bool is_route = routes_.GetRelay(path.peer).empty();
    Task<Result<std::unique_ptr<Connection>>> connect = network_.Connect(path.peer);
    link.connection = CO_TRY(
        co_await (is_route ? TrackConnect(path.peer, std::move(connect)) : std::move(connect)));
    co_return co_await AuthenticateServer(path.peer, std::move(link));
  }

  // The peer's handshake runs inside the connection to the relay, which can only drop its frames.
  Task<Result<PeerLink>> OpenTunnel(Address peer, PeerLink link) {
    const Address relay = link.tunnel.relay;
    PeerLink outer{.tunnel = {.destination = peer}};
    outer.connection = CO_TRY(co_await network_.Connect(relay));
    Result<PeerLink> tunnel = co_await AuthenticateServer(relay, std::move(outer));
    // Callers would take a refusal for the peer's.
    if (!tunnel) {
      co_return MakeError(ErrorCode::kUnavailable, "relay {}: {}", relay, tunnel.error().message);
    }
    link.connection = std::move(tunnel->connection);
    co_return co_await AuthenticateServer(std::move(peer), std::move(link));
  }

  Task<Result<PeerLink>> AuthenticateServer(Address address, PeerLink link) {
    if (authenticator_ != nullptr) link.session = authenticator_->CreateClientSession(address);
    CO_TRY(co_await RunClientHandshake(link));
    co_return link;
  }

  Task<> AcceptConnections(std::unique_ptr<Listener> listener, Authenticator* authenticator) {
    while (true) {
      std::unique_ptr<Connection> connection = co_await listener->Accept();
      ++loop_.GetMetrics().GetValue(kAcceptedConnectionsMetric);
      while (handshakes_.size() >= kMaxPendingHandshakeCount) {
        TimePoint deadline = handshakes_.front().start_time + kMinHandshakeTime;
        if (loop_.GetTime() >= deadline) {
          handshakes_.front().displaced.Set();
          deadline = TimePoint::max();
        }
        co_await handshake_ended_.WaitUntil(deadline);
      }
      const auto remote = std::make_shared<RemoteChannel>(loop_, dispatcher_, send_window_);
      PeerLink link{std::move(connection)};
      if (authenticator != nullptr) link.session = authenticator->CreateServerSession(address_);
      scope_.Spawn(
          OwnChannel(remote, RunIncomingChannel(*remote, std::move(link)), Duration::max()));
    }
  }

  // Is cancelled only with the endpoint.
  Task<Result<>> AuthenticatePeer(PeerLink& link) {
    const auto handshake = handshakes_.emplace(handshakes_.end(), loop_.GetTime());
    std::optional<Result<>> result =
        co_await RunUntil(RunServerHandshake(link), handshake->displaced.Wait());
    handshakes_.erase(handshake);
    handshake_ended_.NotifyAll();
    if (result) co_return *std::move(result);
    co_return MakeError(ErrorCode::kUnauthenticated, "it is the oldest of {} pending handshakes",
                        kMaxPendingHandshakeCount);
  }

  // Runs until `link` fails.
  Task<Result<>> ServeLink(RemoteChannel& remote, PeerLink link) {
    CO_TRY(co_await AuthenticatePeer(link));
    if (!link.tunnel.destination.empty()) {
      co_return co_await relay_service_.RunTunnel(std::move(link));
    }
    if (const Address& peer = link.return_address; !peer.empty()) {
      remote.SetPath({peer, Channel::kForeground, link.tunnel.relay, /*is_incoming=*/true});
      if (link.tunnel.is_new_route) routes_.FollowRouteOfPeer(peer, link.tunnel.relay);
      // Replacing an open channel would reorder calls.
      auto& slot = peers_[peer][std::to_underlying(Channel::kForeground)];
      if (FindOpenChannel(slot) == nullptr) slot = remote.weak_from_this();
    }
    co_return co_await remote.ExchangeFrames(std::move(link));
  }

  Task<> RunIncomingChannel(RemoteChannel& remote, PeerLink link) {
    const Address peer_address = link.connection->GetPeerAddress();
    const Error error = (co_await ServeLink(remote, std::move(link))).error();
    remote.Close({ErrorCode::kUnavailable,
                  fmt::format("connection from {} failed: {}", peer_address, error.message),
                  ECONNRESET});
    if (error.code == ErrorCode::kUnavailable) co_return;
    ++loop_.GetMetrics().GetValue("rpc_rejected_connections_total");
    LogRejection(fmt::format("rejected the connection from {}: {}", peer_address, error.message));
  }

  void LogRejection(std::string_view message) {
    if (loop_.GetTime() < next_rejection_log_time_) return;
    next_rejection_log_time_ = loop_.GetTime() + kRejectionLogInterval;
    Log(LogLevel::kWarning, "{}", message);
  }

  EventLoop& loop_;
  Network& network_;
  Address address_;
  ClientAuthenticator* authenticator_;
  int64_t& remote_call_count_;
  int64_t& local_call_count_;
  int64_t& connection_count_;
  uint64_t last_call_id_ = 0;
  TimePoint next_rejection_log_time_;
  std::list<PendingHandshake> handshakes_;  // Oldest first.
  Condition handshake_ended_;
  Dispatcher dispatcher_;
  SendWindow send_window_;
  ConnectTracker connect_tracker_;
  std::shared_ptr<LocalChannel> local_channel_;
  boost::unordered_flat_map<Address, std::array<std::weak_ptr<RemoteChannel>, kChannels.size()>>
      peers_;
  std::shared_ptr<RelaySource> relay_source_;
  RouteTable routes_;
  RelayService relay_service_;
  std::shared_ptr<void> probe_registration_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<RpcEndpoint>> CreateRpcEndpoint(EventLoop& loop, Network& network,
                                                       const Address& listen_address,
                                                       Address advertised_address,
                                                       Authenticator* authenticator) {
  std::unique_ptr<Listener> listener = TRY(network.Listen(listen_address));
  if (advertised_address.empty()) {
    advertised_address =
        FormatAddress({TRY(ParseAddress(listen_address)).host, listener->GetPort()});
  }
  auto endpoint = std::make_unique<NetworkRpcEndpoint>(loop, network, std::move(advertised_address),
                                                       authenticator);
  endpoint->StartAccepting(std::move(listener), authenticator);
  return endpoint;
}

std::unique_ptr<RpcEndpoint> CreateRpcClient(EventLoop& loop, Network& network,
                                             ClientAuthenticator* authenticator) {
  return std::make_unique<NetworkRpcEndpoint>(loop, network, Address(), authenticator);
}

}  // namespace wutong::rpc
