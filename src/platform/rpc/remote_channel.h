#pragma once

#include <array>
#include <list>
#include <memory>

#include "rpc/call_channel.h"
#include "rpc/handshake.h"
#include "rpc/send_window.h"

namespace wutong::rpc {

inline constexpr std::array kChannels{Channel::kForeground, Channel::kBulk, Channel::kBackground,
                                      Channel::kControl, Channel::kPathProbe};

struct ChannelPath {
  Address peer;  // Empty if this endpoint sends no call on the connection.
  Channel channel = Channel::kForeground;
  Address relay;  // Empty for a direct connection.
  bool is_incoming = false;
};

// The calls of one connection, in both directions. No call is sent twice, and a closed channel
// stays closed.
class RemoteChannel final : public CallChannel,
                            public ResponseSink,
                            public IntrusiveListHook,
                            public std::enable_shared_from_this<RemoteChannel> {
 public:
  static constexpr int kNotSilent = -1;

  RemoteChannel(EventLoop& loop, Dispatcher& dispatcher, SendWindow& window, ChannelPath path = {})
      : dispatcher_(dispatcher), window_(window), path_(std::move(path)), queue_sender_(loop) {}

  const ChannelPath& GetPath() const { return path_; }
  void SetPath(ChannelPath path) { path_ = std::move(path); }

  // The call is queued until ExchangeFrames starts.
  void StartCall(PendingCall& call) override;
  void SendResponse(uint64_t call_id, const Result<Encoder>& response) override;

  // Runs until `link`, which has passed its handshake, fails. Close must follow.
  Task<Result<>> ExchangeFrames(PeerLink link);
  // Fails the pending calls with `error`. Later frames are neither sent nor handled.
  void Close(const Error& error);
  bool IsClosed() const { return is_closed_; }
  Condition::Awaiter WaitUntilClosed(TimePoint deadline) { return closed_.WaitUntil(deadline); }
  // Has the effect of a call on CheckActivity.
  void RecordActivity() { has_activity_ = true; }
  // Whether a call in either direction has been in progress since the previous check.
  bool CheckActivity();
  bool HasPendingCalls() const { return !calls_.empty(); }
  bool HasCallsInProgress() const {
    return !calls_.empty() || running_handler_count_ > 0 || !queue_.empty() ||
           !unacknowledged_.empty();
  }
  // The handshake counts as one.
  uint64_t GetReceivedFrameCount() const { return received_frame_count_; }

  // Incremented by the SilenceMonitor in whose list this channel is. Each frame resets it.
  int silent_interval_count = kNotSilent;
  // Until then, no further call of another channel may use this connection.
  TimePoint next_shared_call_time = TimePoint::min();

 private:
  struct QueuedFrame {
    CallPrefix prefix;
    Encoder body;
  };

  // Requests keep their order. Otherwise a small frame overtakes the queued ones.
  void SendOrQueueFrame(const CallPrefix& prefix, const Encoder& body);
  void SendMessage(const CallPrefix& prefix, const Encoder& body);
  bool HasOverdueFrame() const {
    return !unacknowledged_.empty() && window_.IsOverdue(unacknowledged_.front());
  }
  Task<> SendQueuedFrames();
  void RecordReceivedFrame() {
    ++received_frame_count_;
    silent_interval_count = kNotSilent;
  }
  Result<> HandleFrame(Buffer frame);

  Dispatcher& dispatcher_;
  SendWindow& window_;
  ChannelPath path_;
  uint64_t received_frame_count_ = 0;
  Channel channel_ = Channel::kForeground;  // That of the calls so far.
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<PeerSession> session_;
  std::list<QueuedFrame> queue_;
  std::list<SendWindow::Frame> unacknowledged_;
  Condition acknowledged_;
  uint32_t running_handler_count_ = 0;
  bool has_activity_ = false;
  bool is_closed_ = false;
  Condition closed_;
  TaskScope queue_sender_;
};

}  // namespace wutong::rpc
