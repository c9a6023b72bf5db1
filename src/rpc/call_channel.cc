#include "rpc/call_channel.h"

#include "rpc/handshake.h"

namespace wutong {

CallChannel::~CallChannel() { FailCalls({ErrorCode::kUnavailable, "disconnected by the caller"}); }

void CallChannel::CompleteCall(uint64_t call_id, Result<Decoder> result) {
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) return;
  call->result.emplace(std::move(result));
  call->completed.NotifyAll();
  calls_.erase(call);
}

void CallChannel::FailCalls(const Error& error) {
  while (!calls_.empty()) CompleteCall(calls_.begin()->prefix.call_id, std::unexpected(error));
}

void RemoteChannel::StartCall(PendingCall& call) {
  calls_.push_back(call);
  if (connection_) {
    writer_.Send(*connection_, call.prefix, call.body);
  } else if (scope_.IsEmpty()) {
    scope_.Spawn(RunConnection());
  }
}

Task<> RemoteChannel::RunConnection() {
  ++scope_.GetLoop().GetMetrics().GetValue("rpc_connection_attempts_total");
  Error error = (co_await ConnectAndReceive()).error();
  connection_.reset();
  if (error.code != ErrorCode::kUnauthenticated) error.code = ErrorCode::kUnavailable;
  error.message = fmt::format("connection to {} failed: {}", address_, error.message);
  Log(LogLevel::kDebug, "{}", error.message);
  FailCalls(error);
}

Task<Result<>> RemoteChannel::ConnectAndReceive() {
  std::unique_ptr<Connection> connection = CO_TRY(co_await network_.Connect(address_));
  CO_TRY(co_await RunClientHandshake(*connection, cluster_key_));
  connection_ = std::move(connection);
  for (const PendingCall& call : calls_) writer_.Send(*connection_, call.prefix, call.body);
  while (true) {
    Decoder decoder(CO_TRY(co_await connection_->Receive(kMaxFrameSize)));
    const auto prefix = decoder.ReadValue<ResponsePrefix>();
    if (decoder.HasFailed()) co_return MakeError(ErrorCode::kCorrupt, "malformed response prefix");
    if (prefix.is_error) {
      Error error = CO_TRY(decoder.ReadLastValue<Error>());
      CompleteCall(prefix.call_id, std::unexpected(std::move(error)));
    } else {
      CompleteCall(prefix.call_id, std::move(decoder));
    }
  }
}

LocalChannel::LocalChannel(EventLoop& loop, Dispatcher& dispatcher)
    : dispatcher_(dispatcher), scope_(loop) {
  scope_.Spawn(DispatchCalls());
}

void LocalChannel::StartCall(PendingCall& call) {
  calls_.push_back(call);
  last_started_id_ = call.prefix.call_id;
  call_started_.NotifyAll();
}

void LocalChannel::SendResponse(uint64_t call_id, const Result<Encoder>& response) {
  if (!response) return CompleteCall(call_id, std::unexpected(response.error()));
  CompleteCall(call_id, Decoder(*response));
}

Task<> LocalChannel::DispatchCalls() {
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

}  // namespace wutong
