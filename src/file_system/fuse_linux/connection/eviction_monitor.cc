#include "fuse_linux/connection/eviction_monitor.h"

#include <pthread.h>

#include <csignal>
#include <thread>

#include "fuse_linux/procfs/priority_inheritance.h"
#include "fuse_linux/procfs/process_status.h"
#include "real_runtime/priority_governor.h"

namespace wutong::fuse {
namespace {

constexpr Duration kCheckInterval = 20ms;
// A job that evicts many inodes blocks one notification after another.
constexpr Duration kRepeatedCheckInterval = 1ms;
constexpr int kRepeatedCheckCount = 100;
// A list of the evicting threads reads a file of each thread of the machine.
constexpr int kBoostsPerListing = 8;

}  // namespace

// The thread is never joined, because a read of /proc can wait for a request.
EvictionMonitor::EvictionMonitor() { std::thread(RunThread, state_).detach(); }

EvictionMonitor::~EvictionMonitor() {
  state_->is_stopping = true;
  BeginNotification();
  ++state_->sequence_number;
}

void EvictionMonitor::BeginNotification() {
  ++state_->sequence_number;
  if (!state_->is_active.exchange(true)) state_->is_active.notify_one();
}

void EvictionMonitor::RunThread(const std::shared_ptr<State>& state) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  real_runtime::InheritNiceValue();
  pthread_setname_np(pthread_self(), "fuse-evictions");

  std::vector<ThreadId> evicting_ids;
  for (int unblocked_count = 0; !state->is_stopping;) {
    const uint64_t number = state->sequence_number;
    std::this_thread::sleep_for(evicting_ids.empty() ? kCheckInterval : kRepeatedCheckInterval);
    const auto is_unchanged = [&] { return state->sequence_number == number; };
    if (number % 2 == 1 && is_unchanged()) {
      unblocked_count = 0;
      for (int count = 0; count < kBoostsPerListing && is_unchanged(); ++count) {
        BoostThreads(evicting_ids);
      }
      if (is_unchanged()) evicting_ids = ListEvictingThreads();
      // Without real-time priority, further listings would only use CPU time.
      if (!BoostThreads(evicting_ids)) return;
    } else if (!evicting_ids.empty()) {
      if (++unblocked_count >= kRepeatedCheckCount) evicting_ids.clear();
    } else if (is_unchanged()) {
      state->is_active = false;
      if (is_unchanged() && !state->is_stopping) state->is_active.wait(false);
    }
  }
}

}  // namespace wutong::fuse
