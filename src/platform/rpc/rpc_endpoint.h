// Authenticated request-response calls between nodes.
//
// A request type is an aggregate that the codec can encode, and declares its method and response:
//
//   struct PingRequest {
//     static constexpr MethodId kMethod = 1;
//     using Response = EmptyResponse;
//     uint64_t payload = 0;
//   };
//
// Method ranges: 1-19 cluster, 20-39 block, 40-59 lock, 60-69 wal, 70-89 fs, 90-129 node,
// 130-139 security, 140-149 rpc.
#pragma once

#include <cerrno>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"

namespace wutong::rpc {

class Authenticator;
class ClientAuthenticator;
class RelaySource;

using MethodId = uint8_t;

inline constexpr size_t kMaxMessageSize = 16 * kMiB;
inline constexpr const char* kAcceptedConnectionsMetric = "rpc_accepted_connections_total";

struct EmptyResponse {};

// Each channel to a peer is its own connection, so that no class of traffic delays another.
// Two endpoints share one foreground connection, unless both open it at the same time.
enum class Channel : uint8_t { kForeground, kBulk, kBackground, kControl, kPathProbe };

// Travels with every request. Opaque to this layer.
struct CallHeader {
  NodeId sender_node = 0;
  Incarnation sender = 0;
  Incarnation receiver = 0;
  Epoch epoch = 0;
};

struct CallOptions {
  Channel channel = Channel::kForeground;
  Duration timeout = Duration::max();
  // For a call that needs no order, and moves at most one block. If `channel` has no connection,
  // an isolated call takes the foreground one instead of paying for a handshake.
  bool may_use_foreground = false;
};

struct Route {
  Address peer;
  Address relay;
};

// Whether a call failed because its connection did, after it had been established.
inline bool IsConnectionLoss(const Error& error) {
  return error.code == ErrorCode::kUnavailable && error.posix_errno == ECONNRESET;
}

template <typename Request>
using ResponseTask = Task<Result<typename Request::Response>>;

// One per process. Connects lazily. Requests to one address on one channel start their handlers in
// the order in which the calls started, each at most once.
class RpcEndpoint {
 public:
  virtual ~RpcEndpoint() = default;

  // Fails with kUnavailable if the connection fails or is refused (see GetRefusal) or the method
  // has no handler, with kTimeout, with kInvalidArgument if a message exceeds kMaxMessageSize, or
  // with the handler's error. Cancelling the call does not cancel a handler that has started.
  // `address` must stay valid until the task starts.
  template <typename Request>
  ResponseTask<Request> Call(const Address& address, CallHeader header, Request request,
                             CallOptions options = {}) {
    Encoder encoder;
    encoder.Write(request);
    Result<Decoder> response =
        co_await CallEncoded(address, Request::kMethod, header, encoder, options);
    if (!response) co_return std::unexpected(std::move(response).error());
    co_return response->ReadLastValue<typename Request::Response>();
  }

  // Runs `handler` in `scope` for each request, until the returned registration is destroyed. If
  // the handler is cancelled, its caller gets kUnavailable. A later registration of the
  // same method replaces this one.
  template <typename Request>
  [[nodiscard]] std::shared_ptr<void> Serve(
      TaskScope& scope, std::function<ResponseTask<Request>(CallHeader, Request)> handler) {
    return ServeEncoded(
        Request::kMethod, scope,
        [handler = std::move(handler)](CallHeader header, Decoder body) -> Task<Result<Encoder>> {
          Request request = CO_TRY(body.ReadLastValue<Request>());
          Encoder encoder;
          encoder.Write(CO_TRY(co_await handler(header, std::move(request))));
          co_return encoder;
        });
  }

  // The address at which peers reach this endpoint.
  virtual const Address& GetAddress() const = 0;
  // Starts to open the foreground connection to `address`, for calls that are likely to follow.
  // One that is open does not count as idle.
  virtual void PrepareConnection(const Address& address) = 0;
  // Closes the connections to `address`; their calls fail with kUnavailable.
  virtual void Disconnect(const Address& address) = 0;
  // For how long the attempts to open a TCP connection to `address` have been pending or failing,
  // whether or not other connections to it work. It is 0 once one succeeds, or none is repeated.
  virtual Duration GetConnectDelay(const Address& address) const = 0;

  // From now on, connections to the members of `source` go through a relay while their direct path
  // is broken, and this endpoint relays for them. A change of route fails the pending calls to that
  // address with kUnavailable.
  virtual void SetRelaySource(std::shared_ptr<RelaySource> source) = 0;
  // The peers to which no direct connection has worked since their route was chosen.
  virtual std::vector<Route> ListRoutes() const = 0;
  // Returns whether a new connection to `address`, without a relay, carries full-size packets in
  // both directions within a few seconds. The peer must support feature level 4.
  virtual Task<bool> ProbeDirectPath(Address address) = 0;

 protected:
  using EncodedHandler = std::function<Task<Result<Encoder>>(CallHeader, Decoder)>;

  virtual Task<Result<Decoder>> CallEncoded(const Address& address, MethodId method,
                                            CallHeader header, const Encoder& body,
                                            CallOptions options) = 0;
  virtual std::shared_ptr<void> ServeEncoded(MethodId method, TaskScope& scope,
                                             EncodedHandler handler) = 0;
};

// Listens on `listen_address`. If `advertised_address` is empty, it is the listen address with the
// port that was bound. Calls to the advertised address use no socket. `authenticator` must outlive
// the endpoint. Simulations pass nullptr, which accepts every peer and encrypts nothing.
Result<std::unique_ptr<RpcEndpoint>> CreateRpcEndpoint(EventLoop& loop, Network& network,
                                                       const Address& listen_address,
                                                       Address advertised_address,
                                                       Authenticator* authenticator);

// An endpoint that accepts no connections. Its address is empty.
std::unique_ptr<RpcEndpoint> CreateRpcClient(EventLoop& loop, Network& network,
                                             ClientAuthenticator* authenticator);

}  // namespace wutong::rpc
