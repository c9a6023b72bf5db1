#include "rpc/send_window.h"

#include <algorithm>

#include "base/buffer.h"
#include "base/safety_rules.h"

namespace wutong::rpc {
namespace {

constexpr uint64_t kMinWindowBytes = 3 * kMiB;
constexpr Duration kMaxQueueDelay = 150ms;
// If a link's rate drops abruptly, the whole window is in its queue. This is 2 s of the slowest
// supported link, and 5 ms at 25 Gbit/s.
constexpr uint64_t kMaxWindowBytes = 16 * kMiB;
// Permitted without acknowledgements, so that a stalled peer does not block the others.
constexpr int64_t kMinBytesPerSecond = 8 * kMiB;

}  // namespace

Task<> SendWindow::WaitUntilOpen() {
  const Semaphore::Permit permit = co_await turn_.Acquire();
  while (!HasSpace()) co_await frame_removed_.WaitUntil(next_send_time_);
}

SendWindow::Frame SendWindow::RecordSend(size_t size) {
  const TimePoint now = loop_.GetTime();
  next_send_time_ = now + Duration(1s) * static_cast<int64_t>(size) / kMinBytesPerSecond;
  sizes_.push_back(size);
  byte_count_ += size;
  return {first_sequence_ + sizes_.size() - 1, size, now};
}

void SendWindow::RecordAcknowledgement(const Frame& frame) {
  DecayRecentByteCount();
  recent_byte_count_ += static_cast<double>(frame.size);
  // The link's queue was short, so the earlier frames wait for slow peers and not in that queue.
  while (!IsOverdue(frame) && first_sequence_ <= frame.sequence) RemoveOldestFrame();
  RemoveFrame(frame);
}

void SendWindow::RemoveFrame(const Frame& frame) {
  CHECK(frame.sequence < first_sequence_ + sizes_.size());
  if (frame.sequence >= first_sequence_) {
    byte_count_ -= std::exchange(sizes_[frame.sequence - first_sequence_], 0);
  }
  while (!sizes_.empty() && sizes_.front() == 0) RemoveOldestFrame();
  frame_removed_.NotifyAll();
}

bool SendWindow::IsOverdue(const Frame& frame) const {
  return loop_.GetTime() > frame.send_time + kMaxQueueDelay && IsRuleEnabled("send_window");
}

void SendWindow::RemoveOldestFrame() {
  CHECK(!sizes_.empty() && byte_count_ >= sizes_.front());
  byte_count_ -= sizes_.front();
  sizes_.pop_front();
  ++first_sequence_;
}

bool SendWindow::HasSpace() {
  DecayRecentByteCount();
  const uint64_t window_bytes = kMinWindowBytes + static_cast<uint64_t>(recent_byte_count_);
  return byte_count_ < std::min(window_bytes, kMaxWindowBytes) ||
         loop_.GetTime() >= next_send_time_ || !IsRuleEnabled("send_window");
}

void SendWindow::DecayRecentByteCount() {
  const Duration elapsed = loop_.GetTime() - std::exchange(decay_time_, loop_.GetTime());
  recent_byte_count_ *= std::max(0.0, 1 - (1.0 * elapsed / kMaxQueueDelay));
}

}  // namespace wutong::rpc
