#include "rpc/rpc_endpoint.h"

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "rpc/call_channel.h"
#include "rpc/dispatcher.h"
#include "rpc/handshake.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

constexpr size_t kChannelCount = std::to_underlying(Channel::kControl) + 1;
constexpr Duration kRejectionLogInterval = 10s;

struct AcceptedConnection final : ResponseSink {
  explicit AcceptedConnection(std::unique_ptr<Connection> accepted)
      : connection(std::move(accepted)) {}

  void SendResponse(uint64_t call_id, const Result<Encoder>& response) override {
    if (response) return writer.Send(*connection, ResponsePrefix{call_id}, *response);
    Encoder error;
    error.Write(response.error());
    writer.Send(*connection, ResponsePrefix{call_id, /*is_error=*/true}, error);
  }

  std::unique_ptr<Connection> connection;
  FrameWriter writer;
};

struct PendingHandshake {
  TimePoint start_time;
  Event displaced;
};

class NetworkRpcEndpoint final : public RpcEndpoint {
 public:
  NetworkRpcEndpoint(EventLoop& loop, Network& network, std::unique_ptr<Listener> listener,
                     Address address, std::string cluster_key)
      : loop_(loop),
        network_(network),
        address_(std::move(address)),
        cluster_key_(std::move(cluster_key)),
        remote_call_count_(loop.GetMetrics().GetValue("rpc_remote_calls_total")),
        local_call_count_(loop.GetMetrics().GetValue("rpc_local_calls_total")),
        dispatcher_(loop.GetMetrics()),
        local_channel_(std::make_shared<LocalChannel>(loop, dispatcher_)),
        scope_(loop) {
    if (listener) scope_.Spawn(AcceptConnections(std::move(listener)));
  }

  const Address& GetAddress() const override { return address_; }
  void Disconnect(const Address& address) override { peers_.erase(address); }

 private:
  Task<Result<Decoder>> CallEncoded(const Address& address, MethodId method, CallHeader header,
                                    const Encoder& body, CallOptions options) override {
    CO_TRY(ValidateMessageSize(body));
    const TimePoint deadline = loop_.ComputeDeadline(options.timeout);
    PendingCall call({++last_call_id_, method, header}, body);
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
    std::unique_ptr<RemoteChannel>& remote = peers_[address][std::to_underlying(channel)];
    if (!remote) remote = std::make_unique<RemoteChannel>(loop_, network_, address, cluster_key_);
    return *remote;
  }

  Task<> AcceptConnections(std::unique_ptr<Listener> listener) {
    while (true) {
      auto accepted = std::make_shared<AcceptedConnection>(co_await listener->Accept());
      while (handshakes_.size() >= kMaxPendingHandshakeCount) {
        TimePoint deadline = handshakes_.front().start_time + kMinHandshakeTime;
        if (loop_.GetTime() >= deadline) {
          handshakes_.front().displaced.Set();
          deadline = TimePoint::max();
        }
        co_await handshake_ended_.WaitUntil(deadline);
      }
      scope_.Spawn(ServeConnection(std::move(accepted)));
    }
  }

  // Is cancelled only with the endpoint.
  Task<Result<>> AuthenticatePeer(Connection& connection) {
    const auto handshake = handshakes_.emplace(handshakes_.end(), loop_.GetTime());
    std::optional<Result<>> result = co_await RunUntil(RunServerHandshake(connection, cluster_key_),
                                                       handshake->displaced.Wait());
    handshakes_.erase(handshake);
    handshake_ended_.NotifyAll();
    if (result) co_return *std::move(result);
    co_return MakeError(ErrorCode::kUnauthenticated, "it is the oldest of {} pending handshakes",
                        kMaxPendingHandshakeCount);
  }

  Task<> ServeConnection(std::shared_ptr<AcceptedConnection> accepted) {
    const Error error = (co_await ReceiveRequests(accepted)).error();
    if (error.code == ErrorCode::kUnavailable) co_return;
    ++loop_.GetMetrics().GetValue("rpc_rejected_connections_total");
    if (loop_.GetTime() < next_rejection_log_time_) co_return;
    next_rejection_log_time_ = loop_.GetTime() + kRejectionLogInterval;
    Log(LogLevel::kWarning, "rejected the connection from {}: {}",
        accepted->connection->GetPeerAddress(), error.message);
  }

  Task<Result<>> ReceiveRequests(std::shared_ptr<AcceptedConnection> accepted) {
    CO_TRY(co_await AuthenticatePeer(*accepted->connection));
    while (true) {
      Decoder decoder(CO_TRY(co_await accepted->connection->Receive(kMaxFrameSize)));
      const auto prefix = decoder.ReadValue<RequestPrefix>();
      if (decoder.HasFailed()) co_return MakeError(ErrorCode::kCorrupt, "malformed request prefix");
      dispatcher_.Dispatch(prefix, std::move(decoder), accepted);
    }
  }

  EventLoop& loop_;
  Network& network_;
  Address address_;
  std::string cluster_key_;
  int64_t& remote_call_count_;
  int64_t& local_call_count_;
  uint64_t last_call_id_ = 0;
  TimePoint next_rejection_log_time_;
  std::list<PendingHandshake> handshakes_;  // Oldest first.
  Condition handshake_ended_;
  Dispatcher dispatcher_;
  std::shared_ptr<LocalChannel> local_channel_;
  boost::unordered_flat_map<Address, std::array<std::unique_ptr<RemoteChannel>, kChannelCount>>
      peers_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<RpcEndpoint>> CreateRpcEndpoint(EventLoop& loop, Network& network,
                                                       const Address& listen_address,
                                                       Address advertised_address,
                                                       std::string cluster_key) {
  std::unique_ptr<Listener> listener = TRY(network.Listen(listen_address));
  if (advertised_address.empty()) {
    advertised_address =
        FormatAddress({TRY(ParseAddress(listen_address)).host, listener->GetPort()});
  }
  return std::make_unique<NetworkRpcEndpoint>(
      loop, network, std::move(listener), std::move(advertised_address), std::move(cluster_key));
}

std::unique_ptr<RpcEndpoint> CreateRpcClient(EventLoop& loop, Network& network,
                                             std::string cluster_key) {
  return std::make_unique<NetworkRpcEndpoint>(loop, network, nullptr, Address(),
                                              std::move(cluster_key));
}

}  // namespace wutong
