#include "fuse/handover/crash_recovery.h"

#include "fuse/dispatcher.h"
#include "fuse/policy/timeouts.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

std::vector<HandleRecord> ListKernelHandles(const CrashMemory& memory,
                                            const std::set<uint64_t>& unanswered_uniques) {
  std::vector<HandleRecord> handles = memory.handles.ListRecords();
  std::erase_if(handles, [&](const HandleRecord& handle) {
    return unanswered_uniques.contains(handle.open_unique);
  });
  return handles;
}

SavedWriterState RecoverWriterState(const HandleRecord& handle) {
  SavedWriterState saved{.has_writer_failed = handle.has_writer_failed,
                         .was_writer_killed = handle.was_writer_killed};
  if (handle.last_writer != 0) {
    saved.last_writer = handle.last_writer;
    saved.writers.emplace_back(handle.last_writer, std::nullopt);
  }
  return saved;
}

SavedNodeIds RecoverNodeIds(const CrashMemory& memory) {
  std::vector<NodeRecord> nodes = memory.nodes.ListRecords();
  std::ranges::sort(nodes, {}, &NodeRecord::key);
  SavedNodeIds saved;
  for (const NodeRecord& node : nodes) {
    const FuseNodeId id{node.key};
    saved.nodes.emplace_back(id, node.parent, node.lookup_count, node.key_hash, node.is_moving,
                             node.is_retired, /*may_move=*/false, node.was_retired_unused,
                             node.handle_count);
    if (!NodeIdTable::IsAlias(id)) continue;
    saved.aliases[node.inode].push_back(id);
    // Release 0.3.0, which can continue this mount, takes the next count for an unused id.
    saved.alias_count = node.key ^ NodeIdTable::kAliasBit;
  }
  return saved;
}

bool MayFollowUnknownLookup(const CachePolicy& policy, const Request& request) {
  ArgumentReader arguments = request.arguments;
  if (request.header.opcode == FUSE_RENAME) {
    arguments.ReadStruct<fuse_rename_in>();
  } else if (request.header.opcode == FUSE_RENAME2) {
    arguments.ReadStruct<fuse_rename2_in>();
  } else if (request.header.opcode != FUSE_UNLINK) {
    return false;
  }
  const EntryKey key{request.node, arguments.ReadName()};
  return policy.lookups.FindLookedUpNode(request.call->thread_id, key) == FuseNodeId::kNone &&
         !policy.entries.FindEntry(key);
}

}  // namespace

SavedHandlers RecoverHandlers(const CrashMemory& memory,
                              const std::set<uint64_t>& unanswered_uniques) {
  SavedHandlers saved{.node_ids = RecoverNodeIds(memory)};
  for (const SharedMemoryRecord& file : memory.shared_memory_files.ListRecords()) {
    saved.shared_memory_files.emplace_back(file.key, file.lock_offset, file.lookup_count,
                                           file.has_ambiguous_name, /*is_removed_locally=*/false,
                                           file.needs_handle_lock);
  }
  std::set<fs::InodeNumber> new_inodes;
  for (const FlushedFileRecord& file : memory.new_files.ListRecords()) new_inodes.insert(file.key);
  for (const HandleRecord& handle : ListKernelHandles(memory, unanswered_uniques)) {
    saved.open_files.push_back({.handle = handle.key,
                                .inode = handle.inode,
                                .serial_number = handle.serial_number,
                                .opener_id = handle.opener_id,
                                .opener_process_id = handle.opener_process_id,
                                .is_directory = handle.is_directory,
                                .is_readable = handle.is_readable,
                                .is_writable = handle.is_writable,
                                .needs_flush = handle.needs_flush,
                                .is_direct = handle.is_direct,
                                .writer = RecoverWriterState(handle),
                                .is_program = handle.is_program,
                                .is_new_file = new_inodes.contains(handle.inode),
                                .is_diagnostic_log = handle.is_diagnostic_log});
  }
  for (const LargeFileRecord& file : memory.large_files.ListRecords()) {
    saved.large_files.push_back(FuseNodeId{file.key});
  }
  for (const RetryRecord& thread : memory.retries.ListRecords()) {
    saved.threads.push_back({.id = static_cast<ThreadId>(thread.key), .may_be_in_retry = true});
  }
  for (const HolderRecord& holder : memory.holders.ListRecords()) {
    saved.held_locks.push_back({holder.key - 1, holder.handle, holder.owner});
  }
  return saved;
}

std::set<fs::InodeNumber> ListResumableFiles(const CrashMemory& memory) {
  std::set<fs::InodeNumber> inodes;
  for (const FlushedFileRecord& file : memory.flushed_files.ListRecords()) inodes.insert(file.key);
  const std::vector<HandleRecord> handles = memory.handles.ListRecords();
  std::set<fs::HandleId> holder_handles;
  for (const HolderRecord& holder : memory.holders.ListRecords())
    holder_handles.insert(holder.handle);
  // A former holder's write is refused, but no request names the process that stores into a page.
  const bool has_former_holder = std::ranges::any_of(handles, [&](const HandleRecord& handle) {
    return handle.has_volatile_state && !handle.has_gateway_lock &&
           holder_handles.contains(handle.key);
  });
  for (const HandleRecord& handle : handles) {
    if ((handle.has_volatile_state && !handle.has_gateway_lock) ||
        (has_former_holder && handle.is_readable && handle.is_writable)) {
      inodes.erase(handle.inode);
    }
  }
  return inodes;
}

// The recovery of the log lists the files as interrupted, so no failed handle counts as a writer.
fs::SavedFiles RecoverFiles(const CrashMemory& memory, const std::set<uint64_t>& unanswered_uniques,
                            const std::set<fs::InodeNumber>& lost_inodes) {
  const std::set<fs::InodeNumber> resumable_inodes = ListResumableFiles(memory);
  std::map<fs::InodeNumber, fs::SavedFile> files;
  std::set<fs::InodeNumber> changed_inodes;  // Includes the directories of created files.
  fs::SavedFiles saved{.last_handle_id = memory.last_handle,
                       .crashed_incarnation = memory.incarnation};
  const std::vector<HandleRecord> handles = ListKernelHandles(memory, unanswered_uniques);
  std::set<ThreadId> locker_ids;
  for (const HandleRecord& handle : handles) {
    if (handle.has_volatile_state && handle.needs_flush)
      locker_ids.insert(handle.opener_process_id);
  }
  for (const HandleRecord& handle : handles) {
    const bool is_failed_writer = handle.needs_flush && (!resumable_inodes.contains(handle.inode) ||
                                                         lost_inodes.contains(handle.inode));
    files[handle.inode].handles.push_back(
        {.id = handle.key,
         .is_writable = handle.needs_flush && !is_failed_writer,
         .is_directory = handle.is_directory,
         .has_lost_lock = is_failed_writer || handle.has_volatile_state,
         .has_program_lock = handle.is_program,
         .failure_version = handle.failure_version});
    if (!is_failed_writer) continue;
    changed_inodes.insert({handle.inode, handle.directory});
    // Its job has outlived the crash, and may ignore its errors and copy the file off the mount.
    // But a database, which has a lock, does not start if it cannot open its empty log.
    if (!locker_ids.contains(handle.opener_process_id)) saved.refused_inodes.insert(handle.inode);
  }
  saved.pending_losses.emplace();
  for (const fs::InodeNumber inode : lost_inodes) (*saved.pending_losses)[inode] = {};
  for (const LostFileRecord& file : memory.pending_losses.ListRecords()) {
    (*saved.pending_losses)[file.key] = {};
  }
  for (const LostFileRecord& file : memory.refused_files.ListRecords()) {
    saved.refused_inodes.insert(file.key);
  }
  for (auto& [inode, file] : files) {
    file.inode = inode;
    // The close of a writer that continues must check the blocks that it has written so far.
    file.unflushed_blocks.has_unknown_blocks =
        std::ranges::any_of(file.handles, &fs::SavedHandle::is_writable);
    // The next fsync(2) of each of these handles reports the loss.
    if (changed_inodes.contains(inode)) {
      file.failure_count = file.last_drop_number = file.reported_drop_number = 1;
      file.last_errno = EIO;
    }
    saved.files.push_back(std::move(file));
  }
  return saved;
}

void MirrorCrashedFiles(HandlerContext& context) {
  CrashState& state = context.state.crash_state;
  for (const fs::InodeNumber inode : context.file_system.ListPendingLosses()) {
    state.pending_losses.StoreRecord({inode});
  }
  for (const fs::InodeNumber inode : context.file_system.ListRefusedFiles()) {
    state.refused_files.StoreRecord({inode});
  }
}

void RequestDispatcher::RecordStoredLoss(fs::InodeNumber inode) {
  context_.state.crash_state.pending_losses.EraseRecord(inode);
}

void RequestDispatcher::RecordEndedRefusal(fs::InodeNumber inode) {
  context_.state.crash_state.refused_files.EraseRecord(inode);
}

void RequestDispatcher::RecordFailedHandle(fs::HandleId handle, Version failure_version) {
  HandleRecord* const record = context_.state.crash_state.handles.FindRecord(handle);
  if (record != nullptr) record->failure_version = failure_version;
}

Result<> AdmitAfterCrash(HandlerContext& context, const Request& request) {
  const LookupPolicy& lookups = context.policy.lookups;
  if (!lookups.MayLackLookups(request.start_time)) return {};
  const ThreadId thread_id = request.call->thread_id;
  const bool has_used_retry = lookups.IsInCrashedRetry(thread_id);
  if (has_used_retry) context.cache.InvalidateDirectoryAttributes();  // As during any retry.
  if (!MayFollowUnknownLookup(context.policy, request)) return {};
  if (has_used_retry) return MakePosixError(ECONNABORTED);
  if (!lookups.CanRetry(thread_id)) return {};
  context.cache.PrepareRetry(thread_id);
  return MakePosixError(ESTALE);
}

void LockHolders::RecoverLostLocks(const SavedHandlers& saved,
                                   std::unique_ptr<LockHolderStore> store, uint64_t device) {
  store_ = std::move(store);
  device_ = device;
  std::vector<SavedHeldLock> locks = saved.held_locks;
  std::erase_if(locks, [this](const SavedHeldLock& lock) { return !handles_.IsOpen(lock.handle); });
  for (const SavedHeldLock& lock : locks) MirrorHolder(lock.slot, lock.handle, lock.owner);
  former_holders_.LoadLostLocks(*store_, device, locks);
}

// The watchdog has dropped all pages of these files, so no thread is reading one.
void RequestDispatcher::RecoverState(const SavedHandlers& saved,
                                     std::unique_ptr<LockHolderStore> store, uint64_t device) {
  context_.policy.nodes.RestoreState(saved.node_ids);
  for (const FuseNodeId node : saved.large_files) context_.policy.large_files.AddFile(node);
  for (const SavedThread& thread : saved.threads)
    context_.policy.lookups.RecordCrashedRetry(thread.id);
  context_.shared_memory_files.RestoreState(saved.shared_memory_files);
  std::set<fs::InodeNumber> inodes;
  std::set<fs::InodeNumber> failed_mapper_inodes;
  for (const SavedOpenFile& file : saved.open_files) {
    handles_.RestoreHandle(file);
    const bool has_failed = !context_.file_system.CheckHandle(file.handle);
    has_unreported_crash_ |= file.needs_flush;
    if (file.is_directory) continue;
    InodeRecord& record = *handles_.GetFile(file.handle).record;
    record.BeginPageDrop(/*includes_all_pages=*/true);
    record.EndPageDrop(/*includes_all_pages=*/true);
    record.TakeUnknownReaders();
    record.RecordReader(file.opener_id);
    if (has_failed || file.needs_flush) record.ForbidTimeouts();
    // Its open may still be in progress, and must not repeat a create of unknown outcome.
    if (file.needs_flush) record.exclusive_creator_id = file.opener_id;
    if (has_failed && file.is_readable && file.is_writable) failed_mapper_inodes.insert(file.inode);
    inodes.insert(file.inode);
  }
  for (const fs::InodeNumber inode : inodes) {
    if (failed_mapper_inodes.contains(inode)) context_.checksums.RecordLostFileLock(inode);
    InvalidateInode(inode);
  }
  MirrorCrashedFiles(context_);
  holders_.RecoverLostLocks(saved, std::move(store), device);
  working_directories_.RecordLostNameLock(std::nullopt);
}

Task<> RequestDispatcher::WaitForUnknownGrants() {
  co_await context_.cache.RunGracePeriod({});
  co_await Sleep(kMaxCacheTimeout + kMaxTimeoutRounding);
  context_.policy.lookups.RecordCrash(context_.loop.GetTime());
}

}  // namespace wutong::fuse
