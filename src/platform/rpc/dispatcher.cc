#include "rpc/dispatcher.h"

namespace wutong::rpc {
namespace {

// Responds with kUnavailable if it is destroyed before it has responded.
class Responder {
 public:
  Responder(uint64_t call_id, std::weak_ptr<ResponseSink> sink)
      : call_id_(call_id), sink_(std::move(sink)) {}
  Responder(Responder&&) = default;
  ~Responder() {
    if (!sink_.expired()) Respond(MakeError(ErrorCode::kUnavailable, "the handler was cancelled"));
  }

  void Respond(const Result<Encoder>& response) {
    if (const auto sink = std::exchange(sink_, {}).lock()) sink->SendResponse(call_id_, response);
  }

 private:
  uint64_t call_id_;
  std::weak_ptr<ResponseSink> sink_;
};

Task<> RunHandler(std::shared_ptr<Dispatcher::Handler> handler, CallHeader header, Decoder body,
                  Responder responder) {
  Result<Encoder> response = co_await (*handler)(header, std::move(body));
  if (response) {
    if (Result<> valid = ValidateMessageSize(*response); !valid) {
      response = std::unexpected(std::move(valid).error());
    }
  }
  responder.Respond(response);
}

}  // namespace

std::shared_ptr<void> Dispatcher::Register(MethodId method, TaskScope& scope, Handler handler) {
  auto registration = std::make_shared<Registration>(
      scope, std::make_shared<Handler>(std::move(handler)),
      metrics_.GetValue(fmt::format("rpc_method_{}_requests_total", method)));
  registrations_[method] = registration;
  return registration;
}

void Dispatcher::Dispatch(const RequestPrefix& prefix, Decoder body,
                          std::weak_ptr<ResponseSink> sink) {
  Responder responder(prefix.call_id, std::move(sink));
  const std::shared_ptr<Registration> registration = registrations_[prefix.method].lock();
  if (!registration) {
    return responder.Respond(
        MakeError(ErrorCode::kUnavailable, "method {} has no handler", prefix.method));
  }
  ++registration->request_count;
  registration->scope.Spawn(
      RunHandler(registration->handler, prefix.header, std::move(body), std::move(responder)));
}

}  // namespace wutong::rpc
