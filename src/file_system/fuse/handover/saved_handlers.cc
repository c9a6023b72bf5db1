// Converts the handlers to and from saved_state.h.
#include "fuse/dispatcher.h"
#include "fuse/handover/crash_recovery.h"
#include "fuse/handover/saved_state.h"

namespace wutong::fuse {
namespace {

// The drain has dropped these pages, so their next fill provides the bytes for a merge.
void KeepLockBoundaries(HandlerContext& context, fs::InodeNumber inode) {
  for (const file_lock::FileLock& lock : context.file_system.ListRestoredLocks(inode)) {
    if (lock.range.type != file_lock::FileLockType::kExclusive) continue;
    for (const uint64_t boundary : {lock.range.first, lock.range.last + 1}) {
      if (const uint64_t remainder = boundary % Buffer::kPageSize; remainder != 0) {
        context.checksums.KeepOriginal(inode, boundary - remainder, OriginalPages::Purpose::kLock);
      }
    }
  }
}

}  // namespace

SavedWriterState WriterState::SaveState() const {
  SavedWriterState saved{is_closed_, has_writer_failed_, was_writer_killed_, last_writer_,
                         last_closer_id_};
  for (const Writer& writer : writers_) saved.writers.emplace_back(writer.owner, writer.process_id);
  return saved;
}

void WriterState::RestoreState(const SavedWriterState& saved) {
  is_closed_ = saved.is_closed;
  has_writer_failed_ = saved.has_writer_failed;
  was_writer_killed_ = saved.was_writer_killed;
  last_writer_ = saved.last_writer;
  last_closer_id_ = saved.last_closer_id;
  for (const auto& [owner, process_id] : saved.writers) writers_.push_back({owner, process_id});
}

std::vector<SavedOpenFile> HandleTable::SaveHandles() const {
  std::vector<SavedOpenFile> saved;
  for (const auto& [handle, file] : files_) {
    CHECK(!file.is_closing && file.call_count == 0);
    saved.push_back({.handle = handle,
                     .inode = file.inode,
                     .serial_number = file.serial_number,
                     .opener_id = file.opener_id,
                     .opener_process_id = file.opener_process_id,
                     .locker_id = writers_.FindLocker(file.inode, handle),
                     .filler_ids = file.filler_ids,
                     .is_directory = !file.record,
                     .is_readable = file.mode.is_readable,
                     .is_writable = file.mode.is_writable,
                     .needs_flush = file.needs_flush,
                     .is_direct = file.is_direct,
                     .is_dirty = file.is_dirty,
                     .was_listed = file.was_listed,
                     .writer = file.writer.SaveState(),
                     .is_program = file.is_program,
                     .is_new_file = IsNewFile(file.inode),
                     .is_diagnostic_log = file.is_diagnostic_log});
    if (file.listing_offsets) saved.back().listing_offsets = file.listing_offsets->GetOffsets();
  }
  return saved;
}

void HandleTable::RestoreHandle(const SavedOpenFile& saved) {
  OpenFile& file = files_[saved.handle];
  file.inode = saved.inode;
  file.serial_number = saved.serial_number;
  file.opener_id = saved.opener_id;
  file.opener_process_id = saved.opener_process_id;
  file.filler_ids = saved.filler_ids;
  file.mode = {.is_readable = saved.is_readable, .is_writable = saved.is_writable};
  file.needs_flush = saved.needs_flush;
  file.is_direct = saved.is_direct;
  file.is_dirty = saved.is_dirty;
  file.was_listed = saved.was_listed;
  file.writer.RestoreState(saved.writer);
  if (!saved.listing_offsets.empty()) {
    file.listing_offsets = std::make_unique<ListingOffsets>();
    for (const uint64_t offset : saved.listing_offsets | std::views::drop(1)) {
      file.listing_offsets->AddOffset(offset);
    }
  }
  file.is_program = saved.is_program;
  file.is_diagnostic_log = saved.is_diagnostic_log;
  MirrorHandle(saved.handle, saved.is_directory);
  std::vector<file_lock::FileLock> locks = context_.file_system.ListRestoredLocks(file.inode);
  std::erase_if(locks, [&saved](const auto& lock) { return lock.handle != saved.handle; });
  if (file.listing_offsets || !context_.file_system.CheckHandle(saved.handle)) {
    RecordVolatileState(saved.handle);
  } else if (!locks.empty()) {
    RecordLock(saved.handle);
  }
  if (saved.is_directory) return context_.gateway_listings.RestoreListing(saved.handle);
  file.record = context_.cache.GetRecord(FuseNodeId{file.inode});
  file.record->AddHandle(file.mode, /*data_version=*/0);
  if (file.mode.is_readable) {
    file.watchdog_slot = context_.kernel.AddOpenFile(file.record->GetNode());
  }
  if (file.needs_flush) {
    writers_.AddHandle(file.inode, saved.handle, file.opener_process_id, file.IsMappable());
  }
  if (saved.is_new_file) RecordEmptyFile(file.inode);
  if (saved.locker_id) writers_.RecordLock(file.inode, saved.handle, *saved.locker_id);
  if (file.IsMappable()) {
    context_.kernel.AddMappableHandle(file.record->GetNode());
    context_.checksums.AddHandle(file.inode, saved.handle);
  }
}

std::vector<SavedChecksums> PageChecksums::SaveState() const {
  CHECK(!is_evicting_);
  std::vector<SavedChecksums> saved;
  for (const auto& [inode, file] : files_) {
    saved.push_back({inode, {}, file.failed_handles, file.suspect_handles, file.fence_version});
    for (const auto& [index, pages] : file.chunks) {
      for (uint64_t page_index = index * kChunkPageCount; const Page& page : pages) {
        const uint64_t offset = page_index++ * Buffer::kPageSize;
        if (!page.is_known) continue;
        saved.back().pages.push_back({offset, page.checksum, page.version, page.size,
                                      page.kernel_size, page.may_lack_write, page.is_fenced,
                                      page.is_truncated});
      }
    }
  }
  return saved;
}

void PageChecksums::RestoreState(const SavedChecksums& saved) {
  File& file = files_.at(saved.inode);
  for (const fs::HandleId handle : saved.failed_handles) file.handles.erase(handle);
  file.failed_handles = saved.failed_handles;
  file.suspect_handles = saved.suspect_handles;
  file.fence_version = saved.fence_version;
  for (const SavedChecksums::Page& page : saved.pages) {
    StorePage(file, page.offset,
              {.checksum = page.checksum,
               .version = page.version,
               .is_known = true,
               .may_lack_write = page.may_lack_write,
               .is_fenced = page.is_fenced,
               .is_truncated = page.is_truncated,
               .size = page.size,
               .kernel_size = page.kernel_size});
  }
}

std::vector<SavedSharedMemoryFile> SharedMemoryFiles::SaveState() const {
  std::vector<SavedSharedMemoryFile> saved;
  saved.reserve(files_.size());
  for (const auto& [node, file] : files_) {
    saved.emplace_back(node, file.lock_offset, file.lookup_count, file.has_ambiguous_name,
                       file.is_removed_locally, file.needs_handle_lock);
  }
  return saved;
}

void SharedMemoryFiles::RestoreState(const std::vector<SavedSharedMemoryFile>& saved) {
  for (const SavedSharedMemoryFile& file : saved) {
    files_[file.node] = {file.lock_offset, file.lookup_count, file.has_ambiguous_name,
                         file.is_removed_locally, file.needs_handle_lock};
    MirrorFile(file.node, files_.at(file.node));
  }
}

std::vector<SavedLostLock> FormerHolders::SaveLostLocks() const {
  std::vector<SavedLostLock> saved;
  saved.reserve(lost_locks_.size());
  for (const auto& [number, lock] : lost_locks_) {
    saved.emplace_back(lock.slot, lock.holders.handle, lock.owner, lock.holders.process_ids,
                       lock.holders.relocker_ids);
  }
  return saved;
}

void FormerHolders::RestoreLostLocks(LockHolderStore& store,
                                     const std::vector<SavedLostLock>& saved) {
  store_ = &store;
  for (const SavedLostLock& saved_lock : saved) {
    LostLock& lock = InsertLostLock(saved_lock.slot, saved_lock.handle);
    lock.owner = saved_lock.owner;
    lock.holders.process_ids = saved_lock.process_ids;
    lock.holders.relocker_ids = saved_lock.relocker_ids;
  }
}

void LockHolders::SaveState(SavedHandlers& saved) {
  CHECK(fenced_locks_.empty());
  for (const auto& [key, lock] : held_locks_) {
    saved.held_locks.emplace_back(lock->slot, key.handle, key.owner, lock->last_closer_id);
  }
  saved.lost_locks = former_holders_.SaveLostLocks();
  saved.lock_names = names_.SaveState();
  StopTracking();
}

void LockHolders::RestoreState(const SavedHandlers& saved, std::unique_ptr<LockHolderStore> store,
                               uint64_t device) {
  store_ = std::move(store);
  device_ = device;
  for (const SavedHeldLock& saved_lock : saved.held_locks) {
    const LockHolderRecord& record = store_->GetRecord(saved_lock.slot);
    const auto lock = std::make_shared<HeldLock>();
    lock->users = record.GetUsers(saved_lock.handle);
    lock->slot = saved_lock.slot;
    lock->last_closer_id = saved_lock.last_closer_id;
    held_locks_[{record.inode, saved_lock.handle, saved_lock.owner}] = lock;
    MirrorHolder(saved_lock.slot, saved_lock.handle, saved_lock.owner);
  }
  for (const SavedLostLock& lock : saved.lost_locks) {
    if (lock.handle && lock.owner) MirrorHolder(lock.slot, *lock.handle, *lock.owner);
  }
  former_holders_.RestoreLostLocks(*store_, saved.lost_locks);
  names_.RestoreState(saved.lock_names);
}

void UnlinkedInodes::SaveState(SavedHandlers& saved) const {
  for (const auto& [node, entry] : entries_) saved.unlinked_inodes[node] = entry.handle;
}

void UnlinkedInodes::RestoreState(const SavedHandlers& saved) {
  for (const auto& [node, handle] : saved.unlinked_inodes) {
    RecordLastUnlink(node);
    entries_.at(node).handle = handle;
  }
}

SavedHandlers RequestDispatcher::SaveState() {
  CHECK(running_handler_count_ == 0);
  SavedHandlers saved{.node_ids = context_.policy.nodes.SaveState(),
                      .threads = context_.policy.lookups.SaveThreads(),
                      .shared_memory_files = context_.shared_memory_files.SaveState(),
                      .open_files = handles_.SaveHandles(),
                      .checksums = context_.checksums.SaveState()};
  for (const InodePointer& record : context_.policy.inodes.ListRecords()) {
    if (record->GetHandleCount() == 0) continue;
    SavedInode& inode = saved.inodes.emplace_back(record->SaveState());
    inode.was_written_back = record->was_written_back;
    inode.was_locked_exclusively = record->was_locked_exclusively;
  }
  saved.large_files = context_.policy.large_files.ListFiles();
  saved.has_unreported_crash = has_unreported_crash_;
  holders_.SaveState(saved);
  context_.unlinked_inodes.SaveState(saved);
  return saved;
}

void RequestDispatcher::RestoreState(const SavedHandlers& saved,
                                     std::unique_ptr<LockHolderStore> store, uint64_t device) {
  context_.policy.nodes.RestoreState(saved.node_ids);
  for (const FuseNodeId node : saved.large_files) context_.policy.large_files.AddFile(node);
  context_.policy.lookups.RestoreThreads(saved.threads, context_.loop.GetTime());
  context_.shared_memory_files.RestoreState(saved.shared_memory_files);
  for (const SavedOpenFile& file : saved.open_files) handles_.RestoreHandle(file);
  for (const SavedChecksums& file : saved.checksums) {
    context_.checksums.RestoreState(file);
    KeepLockBoundaries(context_, file.inode);
  }
  holders_.RestoreState(saved, std::move(store), device);
  context_.unlinked_inodes.RestoreState(saved);
  MirrorCrashedFiles(context_);
  has_unreported_crash_ = saved.has_unreported_crash;
  for (const SavedInode& inode : saved.inodes) {
    const InodePointer record = context_.policy.inodes.FindRecord(inode.node);
    record->RestoreState(inode);
    record->was_written_back = inode.was_written_back;
    record->was_locked_exclusively = inode.was_locked_exclusively;
    // A peer may have changed the file since the previous process had its lock.
    InvalidateInode(std::to_underlying(inode.node));
  }
  working_directories_.RecordLostNameLock(std::nullopt);
}

}  // namespace wutong::fuse
