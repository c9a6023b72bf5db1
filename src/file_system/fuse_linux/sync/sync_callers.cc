#include "fuse_linux/sync/sync_callers.h"

#include <absl/cleanup/cleanup.h>
#include <glob.h>

#include <span>

#include "fuse_linux/procfs/process_status.h"
#include "host/files.h"

namespace wutong::fuse {

bool AreAllSyncCallersKilled() {
  glob_t threads{};
  const absl::Cleanup free_threads = [&threads] { globfree(&threads); };
  if (!AreAllThreadsVisible() || glob("/proc/[0-9]*/task/*", GLOB_NOSORT, nullptr, &threads) != 0) {
    return false;
  }
  bool has_caller = false;
  for (const host::Path directory : std::span(threads.gl_pathv, threads.gl_pathc)) {
    // It is "0" for a thread that runs, or that this process may not trace.
    const std::string function = host::ReadWholeFile(directory / "wchan").value_or("");
    if (function != "wb_wait_for_completion" && function != "0") continue;
    const std::string status = host::ReadWholeFile(directory / "status").value_or("");
    if (!status.contains("\nState:\tD")) continue;
    if (!HasFatalSignal(status)) return false;
    has_caller = true;
  }
  return has_caller;
}

}  // namespace wutong::fuse
