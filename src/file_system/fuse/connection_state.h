#pragma once

#include <map>

#include "fuse/file_locks/shared_memory_files.h"
#include "fuse/handlers/open_file.h"
#include "fuse/handover/crash_state.h"
#include "fuse/policy/cache_policy.h"

namespace wutong::fuse {

// The handles, node ids and lookup counts that the kernel has got from one connection. Any later
// request can refer to them, so this belongs to the connection, and outlives the handlers. It has
// no task, and no reference to a handler or to the file system.
struct ConnectionState {
  ConnectionState() {
    policy.nodes.SetMirror(crash_state.nodes);
    policy.large_files.SetMirror(crash_state.large_files);
    policy.lookups.SetMirror(crash_state.retries);
    shared_memory_files.SetMirror(crash_state.shared_memory_files);
  }
  ConnectionState(const ConnectionState&) = delete;

  void SetHandleGeneration(uint32_t value) {
    handle_generation.SetValue(value);
    if (crash_state.memory) crash_state.memory->handle_generation.SetValue(value);
  }

  CrashState crash_state;
  HandleGeneration handle_generation;
  CachePolicy policy;  // Its `nodes` and `inodes` have the node ids and their lookup counts.
  SharedMemoryFiles shared_memory_files;
  std::map<fs::HandleId, OpenFile> open_files;
};

}  // namespace wutong::fuse
