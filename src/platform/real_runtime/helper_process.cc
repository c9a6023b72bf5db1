#include "real_runtime/helper_process.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "base/log.h"

namespace wutong::real_runtime {
namespace {

// The sanitizers take each clone(2) for a fork.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr bool kHasSanitizer = true;
#else
constexpr bool kHasSanitizer = false;
#endif
constexpr size_t kStackSize = size_t{256} * 1024;

std::atomic<pid_t> parent_id;

struct Helper {
  std::vector<int> sorted_descriptors;
  const std::function<void()>& function;
};

// The last user of the memory frees it before the kernel closes its files. With SIGKILL, the helper
// would thus keep a disk locked for long after its parent's exit.
void ExitIfParentHasEnded(int /*signal_number*/, siginfo_t* details, void* /*context*/) {
  if (details->si_pid != parent_id && getppid() == parent_id) return;
  close_range(0, ~0U, 0);
  _exit(0);
}

// SIGCONT also reaches a helper that has been stopped.
void WatchParent() {
  struct sigaction action{};
  action.sa_sigaction = ExitIfParentHasEnded;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGCONT, &action, nullptr);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCONT);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGCONT);
}

int RunHelper(void* argument) {
  const Helper& helper = *static_cast<Helper*>(argument);
  WatchParent();
  if (getppid() != parent_id) return 0;
  int first = 0;
  for (const int descriptor : helper.sorted_descriptors) {
    if (first < descriptor) close_range(first, descriptor - 1, 0);
    first = descriptor + 1;
  }
  close_range(first, ~0U, 0);
  helper.function();
  return 0;
}

}  // namespace

void RunInHelperProcess(std::vector<int> descriptors, const std::function<void()>& function) {
  if (kHasSanitizer) return function();
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::ranges::sort(descriptors);
  parent_id = getpid();
  Helper helper{std::move(descriptors), function};
  alignas(16) std::array<char, kStackSize> stack;
  // CLONE_VFORK would leave this thread in state D, which SIGSTOP and debuggers cannot interrupt.
  // Without an exit signal, only a wait with __WCLONE reaps the child.
  const pid_t child_id = clone(RunHelper, stack.data() + stack.size(), CLONE_VM, &helper);
  if (child_id < 0) return function();
  // Unlike waitpid(3), this touches no thread-local storage.
  int status = 0;
  while (syscall(SYS_wait4, child_id, &status, __WCLONE, nullptr) < 0) CHECK(errno == EINTR);
  // A killed child may have held a mutex.
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) raise(SIGKILL);
  CHECK(status == 0);
}

}  // namespace wutong::real_runtime
