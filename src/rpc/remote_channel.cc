#include "rpc/remote_channel.h"

namespace wutong {

void RemoteChannel::StartCall(PendingCall& call) {
  calls_.push_back(call);
  has_activity_ = true;
  if (connection_) SendFrame(*connection_, CallPrefix(call.prefix), call.body);
}

void RemoteChannel::SendResponse(uint64_t call_id, const Result<Encoder>& response) {
  --running_handler_count_;
  has_activity_ = true;
  if (is_closed_) return;
  if (response) return SendFrame(*connection_, CallPrefix(ResponsePrefix{call_id}), *response);
  Encoder error;
  error.Write(response.error());
  SendFrame(*connection_, CallPrefix(ResponsePrefix{call_id, /*is_error=*/true}), error);
}

Task<Result<>> RemoteChannel::ExchangeFrames(std::unique_ptr<Connection> connection) {
  connection_ = std::move(connection);
  for (const PendingCall& call : calls_)
    SendFrame(*connection_, CallPrefix(call.prefix), call.body);
  while (true) CO_TRY(HandleFrame(CO_TRY(co_await connection_->Receive(kMaxFrameSize))));
}

Result<> RemoteChannel::HandleFrame(Buffer frame) {
  if (is_closed_) return MakeError(ErrorCode::kUnavailable, "the channel is closed");
  has_activity_ = true;
  Decoder decoder(std::move(frame));
  const auto prefix = decoder.ReadValue<CallPrefix>();
  if (decoder.HasFailed()) return MakeError(ErrorCode::kCorrupt, "malformed call prefix");
  if (const auto* request = std::get_if<RequestPrefix>(&prefix)) {
    ++running_handler_count_;
    dispatcher_.Dispatch(*request, std::move(decoder), weak_from_this());
  } else if (const auto& response = std::get<ResponsePrefix>(prefix); response.is_error) {
    Error error = TRY(decoder.ReadLastValue<Error>());
    CompleteCall(response.call_id, std::unexpected(std::move(error)));
  } else {
    CompleteCall(response.call_id, std::move(decoder));
  }
  return {};
}

void RemoteChannel::Close(const Error& error) {
  is_closed_ = true;
  FailCalls(error);
  closed_.NotifyAll();
}

bool RemoteChannel::CheckActivity() {
  return std::exchange(has_activity_, false) || !calls_.empty() || running_handler_count_ > 0;
}

}  // namespace wutong
