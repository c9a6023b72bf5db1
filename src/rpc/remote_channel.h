#pragma once

#include <memory>

#include "rpc/call_channel.h"

namespace wutong {

// The calls of one connection, in both directions. No call is sent twice, and a closed channel
// stays closed.
class RemoteChannel final : public CallChannel,
                            public ResponseSink,
                            public std::enable_shared_from_this<RemoteChannel> {
 public:
  explicit RemoteChannel(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}

  // The call is queued until ExchangeFrames starts.
  void StartCall(PendingCall& call) override;
  void SendResponse(uint64_t call_id, const Result<Encoder>& response) override;

  // Runs until `connection`, which is authenticated, fails. Close must follow.
  Task<Result<>> ExchangeFrames(std::unique_ptr<Connection> connection);
  // Fails the pending calls with `error`. Later frames are neither sent nor handled.
  void Close(const Error& error);
  bool IsClosed() const { return is_closed_; }
  Condition::Awaiter WaitUntilClosed(TimePoint deadline) { return closed_.WaitUntil(deadline); }
  // Whether a call in either direction has been in progress since the previous check.
  bool CheckActivity();

 private:
  Result<> HandleFrame(Buffer frame);

  Dispatcher& dispatcher_;
  std::unique_ptr<Connection> connection_;
  uint32_t running_handler_count_ = 0;
  bool has_activity_ = false;
  bool is_closed_ = false;
  Condition closed_;
};

}  // namespace wutong
