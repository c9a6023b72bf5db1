// Reads the /proc files of single threads that have sent a request. These reads can block, so they
// must not run on the event loop.
#pragma once

#include <optional>
#include <string_view>

#include "fs/caller.h"
#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// Implements ProcessInspector::FindProcessId. Never blocks.
ThreadId FindProcessId(ThreadId thread_id);

// Returns whether the `text` of /proc/PID/status shows a pending signal that terminates
// the thread.
bool HasFatalSignal(std::string_view text);
// Returns whether `stat`, the text of /proc/PID/stat, shows a thread that is exiting because of a
// signal. It closes its files then, and the signal may no longer be pending.
bool IsExitingBySignal(std::string_view stat);
bool IsThreadBeingKilled(ThreadId thread_id);
// Implements ProcessInspector::IsThreadExiting. Never blocks.
bool IsThreadExiting(uint32_t pid);
// Implements ProcessInspector::ListAncestors.
std::vector<ThreadId> ListAncestors(ThreadId thread_id);
// Implements ProcessInspector::IsGateway. Never blocks.
bool IsGateway(ThreadId process_id);
// Implements ProcessInspector::IsKernelThread. Never blocks.
bool IsKernelThread(ThreadId thread_id);
// Whether the thread has exited, or has given up its descriptors in order to exit.
bool HasClosedFiles(ThreadId thread_id);
// Returns whether `stack`, the text of /proc/PID/stack, shows a thread that is allocating the inode
// of a reply. It has not started that reply's timeouts.
bool IsAllocatingInode(std::string_view stack);
// Such a thread counts as runnable. Reading its stack needs CAP_SYS_ADMIN. An exiting thread does
// not: it is in no read or lookup, and cannot inherit a priority.
ThreadState ReadThreadState(ThreadId thread_id);
// Includes those that sleep uninterruptibly, and omits the threads of this process.
std::vector<ThreadId> ListRunnableThreads();
// Returns the threads of other processes that wait for a CPU while they evict an inode.
std::vector<ThreadId> ListEvictingThreads();
// Returns nullopt while the thread is runnable.
std::optional<SystemCall> ReadSystemCall(ThreadId thread_id);
// Returns nullopt if the thread is not visible.
std::optional<fs::Privileges> ReadPrivileges(ThreadId thread_id);
// Returns nullopt if the node may not inspect the thread, or without CONFIG_TASK_IO_ACCOUNTING.
std::optional<uint64_t> CountReadCalls(ThreadId thread_id, bool includes_other_threads);

}  // namespace wutong::fuse
