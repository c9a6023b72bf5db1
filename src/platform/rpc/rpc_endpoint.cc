#include "rpc/rpc_endpoint.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "rpc/call_channel.h"
#include "rpc/connect_tracker.h"
#include "rpc/dispatcher.h"
#include "rpc/handshake.h"
#include "rpc/remote_channel.h"
#include "runtime/combinators.h"

namespace wutong::rpc {
namespace {

constexpr size_t kChannelCount = std::to_underlying(Channel::kPathProbe) + 1;
constexpr Duration kRejectionLogInterval = 10s;
// A connection is closed after one to two of these without a call. The foreground one stays longer,
// because opening it again delays a file operation.
constexpr Duration kForegroundIdleTime = 10min;
constexpr Duration kIdleTime = 15s;

struct PendingHandshake {
  TimePoint start_time;
  Event displaced;
};

class NetworkRpcEndpoint final : public RpcEndpoint {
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
        scope_(loop) {}

  void StartAccepting(std::unique_ptr<Listener> listener, Authenticator* authenticator) {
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

 private:
  Task<Result<Decoder>> CallEncoded(const Address& address, MethodId method, CallHeader header,
                                    const Encoder& body, CallOptions options) override {
    CO_TRY(ValidateMessageSize(body));
    const TimePoint deadline = loop_.ComputeDeadline(options.timeout);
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

  CallChannel& SelectChannel(const Address& address, Channel channel) {
    if (address == address_ && !address.empty()) {
      ++local_call_count_;
      return *local_channel_;
    }
    ++remote_call_count_;
    return GetRemoteChannel(address, channel);
  }

  static RemoteChannel* FindOpenChannel(const std::weak_ptr<RemoteChannel>& slot) {
    const std::shared_ptr<RemoteChannel> remote = slot.lock();
    return remote && !remote->IsClosed() ? remote.get() : nullptr;
  }

  RemoteChannel& GetRemoteChannel(const Address& address, Channel channel) {
    std::weak_ptr<RemoteChannel>& slot = peers_[address][std::to_underlying(channel)];
    if (RemoteChannel* remote = FindOpenChannel(slot)) return *remote;
    const auto remote = std::make_shared<RemoteChannel>(loop_, dispatcher_, send_window_);
    slot = remote;
    scope_.Spawn(OwnChannel(remote, RunOutgoingChannel(*remote, address, channel),
                            channel == Channel::kForeground ? kForegroundIdleTime : kIdleTime));
    return *remote;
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

  Task<> RunOutgoingChannel(RemoteChannel& remote, Address address, Channel channel) {
    ++loop_.GetMetrics().GetValue("rpc_connection_attempts_total");
    loop_.GetMetrics().GetValue("rpc_control_connection_attempts_total") +=
        channel == Channel::kControl;
    co_await Sleep(0ns);  // The first call is queued before the attempt can fail.
    Result<PeerLink> link = co_await OpenLink(address, channel);
    const bool is_established = link.has_value();
    Error error = is_established ? (co_await remote.ExchangeFrames(*std::move(link))).error()
                                 : std::move(link).error();
    error.message = fmt::format("connection to {} failed: {}", address, error.message);
    Log(LogLevel::kDebug, "{}", error.message);
    if (error.code == ErrorCode::kUnauthenticated) LogRejection(error.message);
    // Whoever holds the port of a stopped node can refuse, so callers must treat it as an outage.
    error.code = ErrorCode::kUnavailable;
    if (is_established) error.posix_errno = ECONNRESET;
    remote.Close(error);
  }

  Task<Result<std::unique_ptr<Connection>>> OpenConnection(Address address) {
    bool is_connected = false;
    connect_tracker_.BeginAttempt(address, loop_.GetTime());
    const absl::Cleanup end_attempt = [&] {
      connect_tracker_.EndAttempt(address, is_connected, loop_.GetTime());
    };
    Result<std::unique_ptr<Connection>> connection = co_await network_.Connect(address);
    is_connected = connection.has_value();
    co_return connection;
  }

  Task<Result<PeerLink>> OpenLink(Address address, Channel channel) {
    PeerLink link;
    link.connection = CO_TRY(co_await OpenConnection(address));
    if (authenticator_ != nullptr) link.session = authenticator_->CreateClientSession(address);
    if (channel == Channel::kForeground) link.return_address = address_;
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

  Task<> RunIncomingChannel(RemoteChannel& remote, PeerLink link) {
    const Address peer_address = link.connection->GetPeerAddress();
    const Result<> handshake = co_await AuthenticatePeer(link);
    if (handshake && !link.return_address.empty()) {
      // Replacing an open channel would reorder calls.
      auto& slot = peers_[link.return_address][std::to_underlying(Channel::kForeground)];
      if (FindOpenChannel(slot) == nullptr) slot = remote.weak_from_this();
    }
    const Error error =
        handshake ? (co_await remote.ExchangeFrames(std::move(link))).error() : handshake.error();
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
  boost::unordered_flat_map<Address, std::array<std::weak_ptr<RemoteChannel>, kChannelCount>>
      peers_;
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
