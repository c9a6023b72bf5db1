#pragma once

#include <array>
#include <memory>

#include "rpc/wire_format.h"

namespace wutong::rpc {

// The origin of requests, which takes their responses.
class ResponseSink {
 public:
  virtual ~ResponseSink() = default;
  virtual void SendResponse(uint64_t call_id, const Result<Encoder>& response) = 0;
};

// Runs the handler of each request, and produces exactly one response for it.
class Dispatcher {
 public:
  using Handler = std::function<Task<Result<Encoder>>(CallHeader, Decoder)>;

  explicit Dispatcher(Metrics& metrics) : metrics_(metrics) {}

  // The registration may outlive this object.
  std::shared_ptr<void> Register(MethodId method, TaskScope& scope, Handler handler);
  // Starts the handler at once. The response is dropped if `sink` has been destroyed by then.
  void Dispatch(const RequestPrefix& prefix, Decoder body, std::weak_ptr<ResponseSink> sink);

 private:
  struct Registration {
    TaskScope& scope;
    std::shared_ptr<Handler> handler;  // Shared with its tasks, which refer to its captures.
    int64_t& request_count;
  };

  Metrics& metrics_;
  std::array<std::weak_ptr<Registration>, 256> registrations_;
};

}  // namespace wutong::rpc
