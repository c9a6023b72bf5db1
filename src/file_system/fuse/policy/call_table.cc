#include "fuse/policy/call_table.h"

#include <algorithm>

#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

// Applying a reply takes a few microseconds.
constexpr Duration kMaxApplyCpuTime = 500us;
// A probe can fail, or wait behind a holder of the lock whose request waits for the call.
constexpr Duration kMaxProbedCpuTime = 200ms;

void RemoveUnusedCalls(auto& calls) {
  const auto is_unused = [](const CallPointer& call) {
    return call->IsApplied() || call.use_count() == 1;
  };
  calls.erase(std::remove_if(calls.begin(), calls.end(), is_unused), calls.end());
}

}  // namespace

CallPointer CallTable::BeginCall(ThreadId thread_id, bool is_synchronous, TimePoint now) {
  CallPointer call = std::make_shared<Call>(Call{thread_id});
  if (thread_id == ThreadId::kInvisible) return call;
  auto& calls = calls_[thread_id];
  if (is_synchronous) {
    for (const CallPointer& earlier : calls) MarkApplied(*earlier, now);
  }
  RemoveUnusedCalls(calls);
  calls.push_back(call);
  return call;
}

void CallTable::RecordAnswer(Call& call, TimePoint now) {
  call.state = Call::State::kAnswered;
  if (call.thread_id == ThreadId::kInvisible || !IsRuleEnabled("late_callers")) {
    MarkApplied(call, now);
  }
}

// The write of the reply has made the thread runnable.
bool CallTable::RecordThreadState(Call& call, const ThreadState& state, TimePoint now) {
  call.is_thread_blocked = state.is_blocked;
  if (!call.first_cpu_time) call.first_cpu_time = state.cpu_time;
  const Duration cpu_time = state.cpu_time - *call.first_cpu_time;
  const bool holds_lock = call.locked_node != FuseNodeId::kNone;
  if (!state.is_runnable || cpu_time >= (holds_lock ? kMaxProbedCpuTime : kMaxApplyCpuTime)) {
    MarkApplied(call, now);
  }
  return holds_lock && !call.IsApplied() && cpu_time >= kMaxApplyCpuTime &&
         !std::exchange(call.has_lock_probe, true);
}

void CallTable::MarkApplied(Call& call, TimePoint now) {
  if (call.state != Call::State::kAnswered) return;
  call.state = Call::State::kApplied;
  call.apply_time = now;
}

CallPointer CallTable::ObserveThread(ThreadId thread_id, TimePoint now) {
  CallPointer call = BeginCall(thread_id, /*is_synchronous=*/false, now);
  RecordAnswer(*call, now);
  return call;
}

CallList CallTable::ListAwaitedCalls() {
  CallList awaited;
  for (auto& [thread_id, calls] : calls_) {
    RemoveUnusedCalls(calls);
    std::ranges::copy_if(calls, std::back_inserter(awaited), [](const CallPointer& call) {
      return call->state == Call::State::kAnswered;
    });
  }
  std::erase_if(calls_, [](const auto& item) { return item.second.empty(); });
  return awaited;
}

}  // namespace wutong::fuse
