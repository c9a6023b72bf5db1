// What the request handlers share. A handler sends the successful reply itself, and returns an
// error for its caller to send.
#pragma once

#include "fuse/coherence/cache_coordinator.h"
#include "fuse/coherence/queue_barrier.h"
#include "fuse/coherence/unlinked_inodes.h"
#include "fuse/connection_state.h"
#include "fuse/handlers/gateway_listings.h"
#include "fuse/pages/append_calls.h"
#include "fuse/pages/page_checksums.h"
#include "fuse/pending_mount_tracker.h"
#include "fuse/request.h"

namespace wutong::fuse {

struct HandlerContext {
  // A drop of pages does not wait for a write-back that the kernel had started from a copy of its
  // page. This does.
  Task<> WaitForWritebacks(fs::InodeNumber inode) {
    co_await barrier.WaitForQueuedRequests(FuseNodeId{inode});
    const InodePointer record = policy.inodes.FindRecord(FuseNodeId{inode});
    while (record && record->writeback_count > 0) co_await Sleep(200us);
  }

  EventLoop& loop;
  fs::FileSystem& file_system;
  KernelConnection& kernel;
  ProcessInspector& processes;
  ConnectionState& state;
  CachePolicy& policy = state.policy;
  CacheCoordinator cache{loop, file_system, kernel, processes, policy};
  QueueBarrier barrier{kernel};
  PageChecksums checksums{loop, kernel,
                          std::bind_front(&fs::FileSystem::GetChangeVersions, &file_system),
                          std::bind_front(&HandlerContext::WaitForWritebacks, this)};
  SharedMemoryFiles& shared_memory_files = state.shared_memory_files;
  AppendCalls appends{loop, file_system, kernel, processes};
  UnlinkedInodes unlinked_inodes{loop, file_system, processes, policy};
  GatewayListings gateway_listings{processes, state};
  std::shared_ptr<PendingMountTracker> pending_mounts = std::make_shared<NoPendingMounts>();
  // Stores the node's fs::HistoryPosition for the process that follows a crash.
  std::function<void()> mirror_position = [] {};
  // As MountOptions::get_handle_generation.
  std::function<uint32_t()> get_handle_generation = [] { return 0; };
  int64_t& alias_count = loop.GetMetrics().GetValue("fuse_directory_aliases_total");
  int64_t& retry_count = loop.GetMetrics().GetValue("fuse_rename_retries_total");
};

// Tells the file system against which permissions of `node` the kernel has checked the request.
// Call it before suspending. `holds_inode_lock`: the request's caller has the kernel's lock on
// `node`.
inline void RecordKernelCheck(HandlerContext& context, Request& request, FuseNodeId node,
                              bool holds_inode_lock = true) {
  const InodePointer record = context.policy.inodes.FindRecord(node);
  if (!record) return;
  const ThreadId thread_id = request.call->thread_id;
  const bool may_have_changed =
      record->permission_time > context.policy.lookups.GetCallStartTime(thread_id);
  if (may_have_changed && !holds_inode_lock) return;
  if (const auto permissions = record->GetCheckedPermissions(holds_inode_lock)) {
    request.caller.checked_inodes.emplace_back(record->GetAttributes().inode, *permissions);
  }
}

// /proc shows neither an invisible thread nor the credentials with which overlayfs calls on a
// thread's behalf. Only for those does uid 0 stand for every capability.
inline Task<> ReadCallerPrivileges(HandlerContext& context, Request& request) {
  std::optional<fs::Privileges>& privileges = request.caller.privileges;
  privileges = co_await context.processes.ReadPrivileges(request.call->thread_id);
  if (request.header.uid == 0 && (!privileges || privileges->uid != 0U)) {
    privileges = fs::Privileges{.capabilities = UINT64_MAX};
  }
}

// Like the kernel's capable(), for which the root of a user namespace has no capability.
inline Task<bool> HasGlobalCapability(HandlerContext& context, Request& request, int capability) {
  co_await ReadCallerPrivileges(context, request);
  const std::optional<fs::Privileges>& privileges = request.caller.privileges;
  if (!privileges || ((privileges->capabilities >> capability) & 1) == 0) co_return false;
  co_return std::ranges::count(privileges->mapped_uids, UINT32_MAX, &fs::IdRange::count) > 0;
}

// Awaits `operation`, which passes `request.status` to the file system. If the caller's user and
// group do not suffice for it, repeats it with the caller's further privileges.
template <typename Operation>
std::invoke_result_t<Operation> RunWithPrivileges(HandlerContext& context, Request& request,
                                                  Operation operation) {
  auto result = co_await operation();
  const int posix_errno = result ? 0 : GetPosixErrno(result.error());
  if ((posix_errno != EACCES && posix_errno != EPERM) || request.caller.privileges) {
    co_return result;
  }
  co_await ReadCallerPrivileges(context, request);
  // The kernel then repeats the call, and its own checks, once.
  if (!request.caller.privileges) co_return MakePosixError(ESTALE);
  co_return co_await operation();
}

}  // namespace wutong::fuse
