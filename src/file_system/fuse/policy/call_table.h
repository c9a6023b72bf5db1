#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// One request. The kernel applies its reply in the caller's thread, which starts the timeouts and
// updates the kernel's inodes and entries whenever it next gets a CPU.
struct Call {
  enum class State : uint8_t { kUnanswered, kAnswered, kApplied };

  bool IsApplied() const { return state == State::kApplied; }

  ThreadId thread_id = ThreadId::kInvisible;
  State state = State::kUnanswered;
  TimePoint apply_time;  // With kApplied: an upper bound.
  std::optional<Duration> first_cpu_time;
  // The file whose exclusive kernel lock the thread holds until it has applied the reply.
  FuseNodeId locked_node = FuseNodeId::kNone;
  bool has_lock_probe = false;
  bool is_thread_blocked = false;  // As last read from /proc.
};
using CallPointer = std::shared_ptr<Call>;
using CallList = std::vector<CallPointer>;

// Decides when a reply has been applied: when its thread sends another synchronous request, or is
// seen to sleep, or has used more CPU time than any reply takes. That time includes interrupts and
// stalls of a virtual CPU, so for a call with a `locked_node`, the next holder of the lock decides.
class CallTable {
 public:
  // A request that `is_synchronous` proves that its thread has applied all earlier replies.
  CallPointer BeginCall(ThreadId thread_id, bool is_synchronous, TimePoint now);
  static void RecordAnswer(Call& call, TimePoint now);
  // `state` must have been read after the answer. Returns true, once, if the lock of the call's
  // `locked_node` must be probed.
  static bool RecordThreadState(Call& call, const ThreadState& state, TimePoint now);
  // Does nothing unless the call is answered.
  static void MarkApplied(Call& call, TimePoint now);
  // Returns a call that is applied when the thread has left the kernel code that it is running now.
  CallPointer ObserveThread(ThreadId thread_id, TimePoint now);

  // Returns the answered calls that something outside this table references, and forgets the rest.
  CallList ListAwaitedCalls();
  bool HasCalls(ThreadId thread_id) const { return calls_.contains(thread_id); }
  bool IsEmpty() const { return calls_.empty(); }

 private:
  std::map<ThreadId, boost::container::small_vector<CallPointer, 2>> calls_;
};

}  // namespace wutong::fuse
