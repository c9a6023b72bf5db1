#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/safety_rules.h"
#include "block/write_relay.h"
#include "cluster/cluster_scale.h"
#include "cluster/membership.h"
#include "runtime/backoff.h"

namespace wutong::lock {

template <typename Message>
struct MessageBatch {
  Version highest_version = 0;      // The sender's.
  uint64_t acknowledged_count = 0;  // Of the opposite direction's messages.
  uint64_t first_sequence = 0;
  std::vector<Message> messages;
};

template <typename Sent, typename Received>
struct ExchangeRequest {
  static constexpr rpc::MethodId kMethod = Sent::kMethod;
  using Response = MessageBatch<Received>;

  // Rises whenever one of the caller's calls fails, since its response may have carried messages.
  uint64_t generation = 0;
  bool expects_reply = false;
  MessageBatch<Sent> batch;
};

enum class Urgency : uint8_t {
  kPiggybacked,   // Like kDeferred, for up to block::kMaxPiggybackDelay.
  kDeferred,      // May wait for other messages to share a call with.
  kImmediate,     // Sent in the next turn of the event loop.
  kExpectsReply,  // Also asks the peer to delay its response until it has a message to return.
};

// One end of an ordered, exactly-once message stream in both directions between two incarnations,
// across connection failures. Messages travel in batches, on requests and on responses, so a
// message and its reply cost one call. Must be owned by a shared_ptr.
template <typename Sent, typename Received>
class MessageStream : public std::enable_shared_from_this<MessageStream<Sent, Received>> {
 public:
  using IncomingRequest = ExchangeRequest<Received, Sent>;

  // `receiver` is never called from within Send or Flush. Neither is `piggyback_source`, which
  // returns further messages for each call to `peer`.
  MessageStream(cluster::Membership& membership, NodeId peer,
                std::function<void(Received&&)> receiver,
                std::function<std::vector<Sent>()> piggyback_source = {})
      : membership_(membership),
        peer_(peer),
        receiver_(std::move(receiver)),
        piggyback_source_(std::move(piggyback_source)) {}

  void Send(Sent message, Urgency urgency) {
    if (is_closed_) return;
    unacknowledged_.push_back(std::move(message));
    expects_reply_ |= urgency == Urgency::kExpectsReply;
    if (urgency > Urgency::kDeferred || GetQueuedCount() - sent_count_ >= kMaxDeferredCount) {
      return Flush();
    }
    if (call_time_ == TimePoint::min()) return;
    ScheduleCall(GetTime() +
                 (urgency == Urgency::kDeferred ? GetDeferralTime() : block::kMaxPiggybackDelay));
  }

  // Stops deferring the messages that have been passed to Send.
  void Flush() {
    if (is_closed_ || !HasUnsentMessages()) return;
    is_urgent_ = true;
    if (responders_.empty()) return ScheduleCall(TimePoint::min());
    responders_.front().wake.NotifyAll();
  }

  // Returns when the messages that have been passed to Send are no longer retained, or the stream
  // is closed. Calls the peer if no other exchange brings its acknowledgement.
  Task<> WaitUntilAcknowledged() {
    const auto self = this->shared_from_this();
    const auto is_pending = [this, count = GetQueuedCount()] {
      return !is_closed_ && acknowledged_count_ < count;
    };
    for (Duration delay = kMinPollDelay; is_pending(); delay = std::min(2 * delay, kMaxPollDelay)) {
      const TimePoint deadline = GetTime() + delay;
      while (is_pending() && GetTime() < deadline) co_await acknowledged_.WaitUntil(deadline);
      if (is_pending()) ScheduleCall(deadline);
    }
  }

  // Must be called as soon as the peer's incarnation is not live.
  void Close() {
    is_closed_ = true;
    caller_wake_.NotifyAll();
    acknowledged_.NotifyAll();
    DismissResponders();
  }

  rpc::ResponseTask<IncomingRequest> HandleExchange(IncomingRequest request) {
    const auto self = this->shared_from_this();
    if (request.generation > peer_generation_) {
      peer_generation_ = request.generation;
      DismissResponders();
      sent_count_ = acknowledged_count_;
      is_urgent_ = true;
    }
    Responder responder;
    if (request.generation == peer_generation_) responders_.push_back(responder);
    Receive(std::move(request.batch));
    if (request.expects_reply && !is_urgent_ && responder.is_linked()) {
      co_await responder.wake.WaitUntil(GetTime() + kMaxResponseDelay);
    }
    // The caller has already given up on calls of an earlier generation.
    if (!responder.is_linked()) co_return MakeEmptyBatch();
    responder.unlink();
    co_return TakeBatch();
  }

 private:
  // The peer handles a batch in one turn of its event loop.
  static constexpr uint64_t kMaxDeferredCount = 64;
  static constexpr Duration kMinDeferralTime = 30ms;
  static constexpr Duration kDeferralTimePerNode = 4ms;
  static constexpr size_t kMaxSmallClusterSize = 30;
  static constexpr Duration kMaxResponseDelay = 200ms;
  static constexpr Duration kAcknowledgementDelay = 1s;
  static constexpr Duration kMinPollDelay = 4ms;
  static constexpr Duration kMaxPollDelay = 1s;
  static constexpr Duration kMinRetryDelay = 2ms;
  static constexpr Duration kMaxRetryDelay = 250ms;
  static constexpr size_t kMaxBatchSize = kMiB;
  // No call starts while those in progress have this many bytes, so a peer can slow this end down
  // by delaying its responses.
  static constexpr size_t kMaxCallSize = 4 * kMaxBatchSize;
  // The peer retains at most about this many bytes for lack of an acknowledgement. The grant of one
  // inode with inline data fits, and so needs no further call.
  static constexpr size_t kMaxRetainedSize = 10 * kKiB;
  // From this level on, no peer retains the attachment of a message that it has sent.
  static constexpr uint32_t kDroppedAttachmentFeatureLevel = 4;
  static constexpr size_t kMaxIdleCapacity = 8;

  // An incoming call whose response can carry messages.
  struct Responder : IntrusiveListHook {
    Condition wake;
  };

  TimePoint GetTime() const { return membership_.GetLoop().GetTime(); }
  // With more nodes, calls to one peer are rarer, so a message waits longer for one to share.
  Duration GetDeferralTime() const {
    const size_t node_count =
        std::max(cluster::ScaleNodeCount(membership_.GetMap().nodes.size()), kMaxSmallClusterSize);
    return kMinDeferralTime + (kDeferralTimePerNode * (node_count - kMaxSmallClusterSize));
  }
  uint64_t GetQueuedCount() const { return acknowledged_count_ + unacknowledged_.size(); }
  bool HasUnsentMessages() const { return sent_count_ < GetQueuedCount(); }

  void DismissResponders() {
    for (; !responders_.empty(); responders_.pop_front()) responders_.front().wake.NotifyAll();
  }

  MessageBatch<Sent> MakeEmptyBatch() const {
    return {membership_.GetVersionClock().GetHighest(), received_count_, sent_count_};
  }

  MessageBatch<Sent> TakeBatch() {
    MessageBatch<Sent> batch = MakeEmptyBatch();
    for (size_t size = 0; HasUnsentMessages() && size < kMaxBatchSize; ++sent_count_) {
      Sent& message = unacknowledged_[sent_count_ - acknowledged_count_];
      size += batch.messages.emplace_back(message).GetSizeBound();
      message.DropAttachment();  // It is optional, so a repetition omits it.
    }
    retained_size_ = 0;
    is_urgent_ = false;
    if (!is_retry_due_) call_time_ = TimePoint::max();
    if (!HasUnsentMessages()) expects_reply_ = false;
    Flush();
    return batch;
  }

  void ScheduleCall(TimePoint time) {
    if (time >= call_time_) return;
    call_time_ = time;
    if (std::exchange(is_caller_running_, true)) return caller_wake_.NotifyAll();
    membership_.GetScope().Spawn(RunCaller(this->shared_from_this()));
  }

  Task<> RunCaller(std::shared_ptr<MessageStream> self) {
    co_await Sleep(0ns);
    while (!is_closed_ && call_time_ != TimePoint::max()) {
      const TimePoint time =
          call_size_ >= kMaxCallSize ? TimePoint::max() : std::max(call_time_, retry_time_);
      if (GetTime() < time) {
        co_await caller_wake_.WaitUntil(time);
        continue;
      }
      is_retry_due_ = false;
      membership_.GetScope().Spawn(CallPeer(self));
    }
    is_caller_running_ = false;
  }

  Task<> CallPeer(std::shared_ptr<MessageStream> /*self*/) {
    const uint64_t generation = generation_;
    ExchangeRequest<Sent, Received> request{generation, expects_reply_};
    if (piggyback_source_)
      std::ranges::move(piggyback_source_(), std::back_inserter(unacknowledged_));
    request.batch = TakeBatch();
    size_t size = 0;
    for (const Sent& message : request.batch.messages) size += message.GetSizeBound();
    call_size_ += size;
    auto response = co_await membership_.Call(peer_, std::move(request));
    if (std::exchange(call_size_, call_size_ - size) >= kMaxCallSize) caller_wake_.NotifyAll();
    if (is_closed_) co_return;
    if (response) {
      backoff_ = Backoff(kMinRetryDelay, kMaxRetryDelay);
      for (const Received& message : response->messages) {
        retained_size_ += message.GetSizeBound();
        if (membership_.GetMap().feature_level >= kDroppedAttachmentFeatureLevel) {
          retained_size_ -= message.GetAttachmentSize();
        }
      }
      Receive(*std::move(response));
      if (retained_size_ > kMaxRetainedSize) ScheduleCall(GetTime() + kAcknowledgementDelay);
    } else if (generation == generation_) {
      ++generation_;
      sent_count_ = acknowledged_count_;
      is_retry_due_ = true;
      retry_time_ = GetTime() + backoff_.TakeDelay(membership_.GetLoop());
      ScheduleCall(retry_time_);
    }
  }

  void Receive(MessageBatch<Received> batch) {
    if (IsRuleEnabled("lock_message_versions")) {
      membership_.GetVersionClock().Observe(batch.highest_version);
    }
    DropAcknowledgedMessages(std::min(batch.acknowledged_count, GetQueuedCount()));
    // A request and a response use different connections, so either may overtake the other.
    if (batch.first_sequence > received_count_) {
      if (batch.messages.empty()) return;
      std::vector<Received>& stored = early_batches_[batch.first_sequence];
      if (batch.messages.size() > stored.size()) stored = std::move(batch.messages);
      return;
    }
    Deliver(batch.first_sequence, batch.messages);
    while (!early_batches_.empty() && early_batches_.begin()->first <= received_count_) {
      auto node = early_batches_.extract(early_batches_.begin());
      Deliver(node.key(), node.mapped());
    }
  }

  void DropAcknowledgedMessages(uint64_t acknowledged_count) {
    if (acknowledged_count <= acknowledged_count_) return;
    unacknowledged_.erase(unacknowledged_.begin(),
                          unacknowledged_.begin() + (acknowledged_count - acknowledged_count_));
    if (unacknowledged_.empty() && unacknowledged_.capacity() > kMaxIdleCapacity) {
      unacknowledged_.shrink_to_fit();
    }
    acknowledged_count_ = acknowledged_count;
    sent_count_ = std::max(sent_count_, acknowledged_count);
    acknowledged_.NotifyAll();
  }

  void Deliver(uint64_t first_sequence, std::vector<Received>& messages) {
    while (!is_closed_ && received_count_ - first_sequence < messages.size()) {
      receiver_(std::move(messages[received_count_++ - first_sequence]));
    }
  }

  cluster::Membership& membership_;
  NodeId peer_;
  std::function<void(Received&&)> receiver_;
  std::function<std::vector<Sent>()> piggyback_source_;
  bool is_closed_ = false;

  std::vector<Sent> unacknowledged_;  // Starts at the sequence number `acknowledged_count_`.
  uint64_t acknowledged_count_ = 0;
  Condition acknowledged_;
  uint64_t sent_count_ = 0;
  bool is_urgent_ = false;
  bool expects_reply_ = false;

  uint64_t generation_ = 0;
  bool is_caller_running_ = false;
  bool is_retry_due_ = false;  // The peer has to be sent `generation_`, even with no message.
  TimePoint call_time_ = TimePoint::max();
  TimePoint retry_time_ = TimePoint::min();
  Backoff backoff_{kMinRetryDelay, kMaxRetryDelay};
  size_t call_size_ = 0;  // Of the messages in the calls that are in progress.
  Condition caller_wake_;

  uint64_t peer_generation_ = 0;
  uint64_t received_count_ = 0;
  size_t retained_size_ = 0;
  std::map<uint64_t, std::vector<Received>> early_batches_;  // By first sequence number.
  IntrusiveList<Responder> responders_;
};

}  // namespace wutong::lock
