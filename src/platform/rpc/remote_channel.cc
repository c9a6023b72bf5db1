#include "rpc/remote_channel.h"

#include <algorithm>

#include "runtime/priority.h"

namespace wutong::rpc {

void RemoteChannel::StartCall(PendingCall& call) {
  calls_.push_back(call);
  channel_ = call.prefix.channel;
  has_activity_ = true;
  if (!connection_) return;
  // A revoked peer that sends no frame would otherwise keep receiving requests.
  if (session_ && !session_->AuthorizeFrame(std::nullopt)) {
    return Close({ErrorCode::kUnavailable, "the peer's key was revoked", ECONNRESET});
  }
  SendOrQueueFrame(CallPrefix(call.prefix), call.body);
}

void RemoteChannel::SendResponse(uint64_t call_id, const Result<Encoder>& response) {
  --running_handler_count_;
  has_activity_ = true;
  if (is_closed_) return;
  if (response) return SendOrQueueFrame(CallPrefix(ResponsePrefix{call_id}), *response);
  Encoder error;
  error.Write(response.error());
  SendOrQueueFrame(CallPrefix(ResponsePrefix{call_id, /*is_error=*/true}), error);
}

Task<Result<>> RemoteChannel::ExchangeFrames(PeerLink link) {
  connection_ = std::move(link.connection);
  session_ = std::move(link.session);
  RecordReceivedFrame();
  if (session_) CO_TRY(session_->AuthorizeFrame(std::nullopt));
  for (const PendingCall& call : calls_) SendOrQueueFrame(CallPrefix(call.prefix), call.body);
  while (true) {
    // An accepted connection shows its channel with its first request.
    if (channel_ == Channel::kControl || channel_ == Channel::kPathProbe) co_await RaisePriority();
    CO_TRY(HandleFrame(CO_TRY(co_await connection_->Receive(kMaxFrameSize))));
  }
}

void RemoteChannel::SendOrQueueFrame(const CallPrefix& prefix, const Encoder& body) {
  const auto is_request = [](const CallPrefix& frame_prefix) {
    return std::holds_alternative<RequestPrefix>(frame_prefix);
  };
  const bool may_send =
      body.GetSize() < kLargeMessageSize
          ? !is_request(prefix) || std::ranges::none_of(queue_, is_request, &QueuedFrame::prefix)
          : queue_.empty() && !HasOverdueFrame() && window_.IsOpen();
  // A node that waits for a map cannot use its lease renewals, and would be fenced.
  if (may_send || channel_ == Channel::kControl) return SendMessage(prefix, body);
  queue_.push_back({prefix, body});
  if (queue_.size() == 1) queue_sender_.Spawn(SendQueuedFrames());
}

void RemoteChannel::SendMessage(const CallPrefix& prefix, const Encoder& body) {
  if (const size_t size = body.GetSize(); size >= kLargeMessageSize) {
    unacknowledged_.push_back(window_.RecordSend(size));
  }
  SendFrame(*connection_, prefix, body);
}

Task<> RemoteChannel::SendQueuedFrames() {
  // The caller has timed out or was cancelled, and may have queued the same request again.
  const auto is_abandoned = [this](const QueuedFrame& frame) {
    const auto* request = std::get_if<RequestPrefix>(&frame.prefix);
    return request != nullptr && calls_.find(request->call_id) == calls_.end();
  };
  for (; !queue_.empty(); queue_.pop_front()) {
    if (is_abandoned(queue_.front())) continue;
    if (queue_.front().body.GetSize() >= kLargeMessageSize) {
      while (HasOverdueFrame()) co_await acknowledged_.Wait();
      co_await window_.WaitUntilOpen();
    }
    if (is_closed_) co_return;
    SendMessage(queue_.front().prefix, queue_.front().body);
  }
}

Result<> RemoteChannel::HandleFrame(Buffer frame) {
  if (is_closed_) return MakeError(ErrorCode::kUnavailable, "the channel is closed");
  has_activity_ = true;
  RecordReceivedFrame();
  Decoder decoder(std::move(frame));
  const auto prefix = decoder.ReadValue<CallPrefix>();
  if (decoder.HasFailed()) return MakeError(ErrorCode::kCorrupt, "malformed call prefix");
  const auto* request = std::get_if<RequestPrefix>(&prefix);
  if (session_) {
    TRY(session_->AuthorizeFrame(request != nullptr ? std::optional(request->method)
                                                    : std::nullopt));
  }
  if (decoder.GetRemainingSize() >= kLargeMessageSize) {
    SendFrame(*connection_, CallPrefix(AcknowledgementPrefix()));
  }
  if (std::holds_alternative<AcknowledgementPrefix>(prefix)) {
    if (unacknowledged_.empty()) {
      return MakeError(ErrorCode::kCorrupt, "acknowledgement of a frame that was not sent");
    }
    window_.RecordAcknowledgement(unacknowledged_.front());
    unacknowledged_.pop_front();
    acknowledged_.NotifyAll();
  } else if (request != nullptr) {
    ++running_handler_count_;
    channel_ = request->channel;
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
  for (const SendWindow::Frame& frame : std::exchange(unacknowledged_, {})) {
    window_.RemoveFrame(frame);
  }
  FailCalls(error);
  closed_.NotifyAll();
}

bool RemoteChannel::CheckActivity() {
  return std::exchange(has_activity_, false) || HasCallsInProgress();
}

}  // namespace wutong::rpc
