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
// Method ranges: 1-19 cluster, 20-39 block, 40-59 lock, 60-69 wal, 70-89 fs, 90-119 node.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/codec.h"
#include "base/ids.h"
#include "runtime/task_scope.h"

namespace wutong {

using MethodId = uint8_t;
using Address = std::string;  // "host:port"

inline constexpr size_t kMaxMessageSize = 16 * kMiB;

struct EmptyResponse {};

// Each channel to a peer is its own connection, so that no class of traffic delays another.
enum class Channel : uint8_t { kForeground, kBulk, kBackground, kControl };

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
};

template <typename Request>
using ResponseTask = Task<Result<typename Request::Response>>;

// One per process. Connects lazily. Requests to one address on one channel start their handlers in
// the order in which the calls started, each at most once.
class RpcEndpoint {
 public:
  virtual ~RpcEndpoint() = default;

  // Fails with kUnavailable if the connection fails or the method has no handler, with kTimeout,
  // or with the handler's error. Cancelling the call does not cancel the handler.
  template <typename Request>
  ResponseTask<Request> Call(const Address& address, CallHeader header, Request request,
                             CallOptions options = {}) {
    Encoder encoder;
    encoder.Write(request);
    co_return Decode<typename Request::Response>(
        CO_TRY(co_await CallEncoded(address, Request::kMethod, header, encoder, options)));
  }

  // Runs `handler` in `scope` for each request, until the returned registration is destroyed. If
  // the handler is cancelled, its caller gets kUnavailable.
  template <typename Request>
  [[nodiscard]] std::shared_ptr<void> Serve(
      TaskScope& scope, std::function<ResponseTask<Request>(CallHeader, Request)> handler) {
    return ServeEncoded(
        Request::kMethod, scope,
        [handler = std::move(handler)](CallHeader header, Buffer body) -> Task<Result<Encoder>> {
          Request request = CO_TRY(Decode<Request>(std::move(body)));
          Encoder encoder;
          encoder.Write(CO_TRY(co_await handler(header, std::move(request))));
          co_return encoder;
        });
  }

  // The address at which peers reach this endpoint.
  virtual const Address& GetAddress() const = 0;
  // Closes the connections to `address`; their calls fail with kUnavailable.
  virtual void Disconnect(const Address& address) = 0;

 protected:
  using EncodedHandler = std::function<Task<Result<Encoder>>(CallHeader, Buffer)>;

  virtual Task<Result<Buffer>> CallEncoded(const Address& address, MethodId method,
                                           CallHeader header, const Encoder& body,
                                           CallOptions options) = 0;
  virtual std::shared_ptr<void> ServeEncoded(MethodId method, TaskScope& scope,
                                             EncodedHandler handler) = 0;
};

}  // namespace wutong
