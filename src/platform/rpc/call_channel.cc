#include "rpc/call_channel.h"

#include "runtime/priority.h"

namespace wutong::rpc {

CallChannel::~CallChannel() { FailCalls({ErrorCode::kUnavailable, "disconnected by the caller"}); }

void CallChannel::CompleteCall(uint64_t call_id, Result<Decoder> result) {
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) return;
  CHECK(!call->result.has_value());
  call->result.emplace(std::move(result));
  call->completed.NotifyAll();
  calls_.erase(call);
}

void CallChannel::FailCalls(const Error& error) {
  while (!calls_.empty()) CompleteCall(calls_.begin()->prefix.call_id, std::unexpected(error));
}

LocalChannel::LocalChannel(EventLoop& loop, Dispatcher& dispatcher)
    : dispatcher_(dispatcher), scope_(loop) {
  scope_.Spawn(DispatchCalls());
}

void LocalChannel::StartCall(PendingCall& call) {
  CHECK(call.prefix.call_id > last_started_id_);
  calls_.push_back(call);
  last_started_id_ = call.prefix.call_id;
  call_started_.NotifyAll();
}

void LocalChannel::SendResponse(uint64_t call_id, const Result<Encoder>& response) {
  if (!response) return CompleteCall(call_id, std::unexpected(response.error()));
  CompleteCall(call_id, Decoder(*response));
}

Task<> LocalChannel::DispatchCalls() {
  co_await RaisePriority();  // The active controller gets the heartbeats of its own node here.
  for (uint64_t dispatched_id = 0;;) {
    if (dispatched_id == last_started_id_) {
      co_await call_started_.Wait();
    } else {
      co_await Sleep(0ns);  // Calls that the handlers started wait for the next turn.
    }
    for (const uint64_t end_id = last_started_id_; dispatched_id < end_id;) {
      const auto call = calls_.upper_bound(dispatched_id);
      if (call == calls_.end() || call->prefix.call_id > end_id) {
        dispatched_id = end_id;
      } else {
        const RequestPrefix prefix = call->prefix;
        dispatched_id = prefix.call_id;
        dispatcher_.Dispatch(prefix, Decoder(call->body), weak_from_this());
      }
    }
  }
}

}  // namespace wutong::rpc
