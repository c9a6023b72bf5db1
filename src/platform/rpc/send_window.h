#pragma once

#include <cstdint>
#include <deque>

#include "runtime/sync.h"

namespace wutong::rpc {

// Limits the large frames that one endpoint has in the network, over all its connections, to a
// fraction of a second of its link's rate. A link with one deep queue would otherwise delay
// heartbeats and probes by a frame for each of hundreds of peers.
class SendWindow {
 public:
  struct Frame {
    uint64_t sequence = 0;
    size_t size = 0;
    TimePoint send_time;
  };

  explicit SendWindow(EventLoop& loop) : loop_(loop) {}

  // Whether a frame may be sent without WaitUntilOpen.
  bool IsOpen() { return turn_.IsIdle() && HasSpace(); }
  // Callers resume in order. Each must call RecordSend before it suspends again.
  Task<> WaitUntilOpen();
  Frame RecordSend(size_t size);
  void RecordAcknowledgement(const Frame& frame);
  // For a frame that will not be acknowledged.
  void RemoveFrame(const Frame& frame);
  // Whether the connection of the unacknowledged `frame` should send no further large frame.
  bool IsOverdue(const Frame& frame) const;

 private:
  bool HasSpace();
  void DecayRecentByteCount();
  void RemoveOldestFrame();

  EventLoop& loop_;
  std::deque<size_t> sizes_;  // By sequence number, from `first_sequence_`; 0 once removed.
  uint64_t first_sequence_ = 0;
  uint64_t byte_count_ = 0;       // The sum of `sizes_`.
  double recent_byte_count_ = 0;  // Acknowledged, and decayed until `decay_time_`.
  TimePoint decay_time_;
  TimePoint next_send_time_;  // From then on, a frame may be sent whatever is in flight.
  Semaphore turn_;
  Condition frame_removed_;
};

}  // namespace wutong::rpc
