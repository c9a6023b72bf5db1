#include "fuse_linux/sync/sync_callers.h"

#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/procfs/process_status.h"

namespace wutong::fuse {

bool AreAllSyncCallersKilled() {
  bool has_caller = false;
  for (const ThreadId process_id : ListProcesses()) {
    for (const ThreadId thread_id : ListThreads(process_id)) {
      // It is "0" for a thread that runs.
      const std::string function = ReadThreadFile(thread_id, "wchan");
      if (function != "wb_wait_for_completion" && function != "0") continue;
      const std::string status = ReadThreadFile(thread_id, "status");
      if (ThreadStatus(status).GetState() != 'D') continue;
      if (!HasFatalSignal(status)) return false;
      has_caller = true;
    }
  }
  return has_caller;
}

}  // namespace wutong::fuse
