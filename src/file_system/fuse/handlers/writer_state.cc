#include "fuse/handlers/writer_state.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// Locking a priority-inheritance futex fails with ESRCH if its owner has passed futex_exit_release,
// which do_exit calls before it closes the descriptors. Unlike a read from /proc, this never
// blocks.
bool IsThreadExiting(uint32_t thread_id) {
  uint32_t futex = thread_id;
  return thread_id != 0 &&
         syscall(SYS_futex, &futex, FUTEX_TRYLOCK_PI, 0, nullptr, nullptr, 0) != 0 &&
         errno == ESRCH;
}

// Signal 0 only checks that the thread exists in the process.
bool IsThreadOfProcess(uint32_t thread_id, uint32_t process_id) {
  return syscall(SYS_tgkill, process_id, thread_id, 0) == 0 || errno == EPERM;
}

bool HasExitCodeZero(uint32_t thread_id) {
  // Field numbers of proc_pid_stat(5).
  constexpr int kNameField = 2;
  constexpr int kExitCodeField = 52;
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", thread_id)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string field;
  for (int number = kNameField; number < kExitCodeField; ++number) fields >> field;
  return fields && field == "0";
}

}  // namespace

Task<bool> IsThreadFailing(uint32_t thread_id) {
  if (!IsThreadExiting(thread_id)) co_return false;
  co_return !co_await RunBlocking([thread_id] { return HasExitCodeZero(thread_id); });
}

bool IsExitFlush(uint32_t thread_id) { return IsThreadExiting(thread_id); }

bool IsMainThread(uint32_t thread_id) { return IsThreadOfProcess(thread_id, thread_id); }

void WriterState::RecordWrite(std::optional<uint64_t> owner) {
  has_writer_failed_ = false;
  last_writer_ = owner;
  writer_process_id_.reset();
}

void WriterState::RecordClose(uint64_t owner, uint32_t thread_id) {
  is_closed_ = true;
  last_closer_id_ = thread_id;
  if (owner == last_writer_ && !writer_process_id_ && IsMainThread(thread_id)) {
    writer_process_id_ = thread_id;
  }
}

// The kernel reuses the descriptor table, and so the `owner`, of a process that has exited.
void WriterState::RecordFailedExit(uint64_t owner, uint32_t thread_id, bool has_mapped) {
  has_writer_failed_ |= has_mapped;
  if (!last_writer_) {
    is_closed_ = false;  // It may have been the writer.
  } else if (*last_writer_ == owner &&
             (!writer_process_id_ || IsThreadOfProcess(thread_id, *writer_process_id_))) {
    has_writer_failed_ = true;
    is_closed_ = false;
  }
}

fs::CloseKind WriterState::GetCloseKind() const {
  return is_closed_ && !has_writer_failed_ ? fs::CloseKind::kCompleted
                                           : fs::CloseKind::kInterrupted;
}

}  // namespace wutong::fuse
