// What the kernel has got from a connection, in memory that the watchdog reads if the node crashes.
// Both run one program, so the layout is no format. See docs/restarts.md#crashes.
#pragma once

#include <linux/fuse.h>

#include <memory>

#include "fs/restart/history_position.h"
#include "fuse/handover/handle_generation.h"
#include "fuse/handover/shared_table.h"
#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// An unanswered request, or one whose reply has just been written. The kernel writes its first
// kMessageSize bytes, so no request is read without a record.
struct RequestRecord {
  static constexpr size_t kCapacity = size_t{1} << 17;
  static constexpr size_t kMessageSize = 640;  // A rename of two of the longest names fits.

  uint32_t size = 0;
  uint32_t opcode = 0;
  uint64_t key = 0;  // The `unique`.
  std::array<char, kMessageSize - 16> other_bytes{};
  uint32_t crash_count = 0;  // Of the processes that have crashed without answering it.
};
static_assert(offsetof(RequestRecord, key) == offsetof(fuse_in_header, unique));

// Stored before the reply to the open, and erased before that to the RELEASE.
struct HandleRecord {
  static constexpr size_t kCapacity = size_t{1} << 22;

  fs::HandleId key = 0;
  fs::InodeNumber inode = 0;
  uint64_t serial_number = 0;
  uint64_t open_unique = 0;       // The kernel lacks the handle while this request is unanswered.
  fs::InodeNumber directory = 0;  // Set if the open has created the file in it.
  ThreadId opener_id{};
  ThreadId opener_process_id{};
  bool is_directory = false;
  bool is_readable = false;
  bool is_writable = false;
  bool is_direct = false;
  bool is_program = false;
  bool is_diagnostic_log = false;
  bool needs_flush = false;
  // Of its WriterState at the last flush.
  bool has_writer_failed = false;
  bool was_writer_killed = false;
  uint64_t last_writer = 0;         // 0 if it is unknown.
  bool has_volatile_state = false;  // A file lock, or the offsets of a 32-bit listing.
  bool has_gateway_lock = false;    // An NFS server has taken an exclusive lock through it.
  Version failure_version = 0;      // See KernelCache::RecordFailedHandle.
};

// A file for which FileSystem::HasOnlyFlushedWriters or HasUnusedMark holds, which is erased before
// the reply to a write. Or one of HandleTable::IsNewFile.
struct FlushedFileRecord {
  static constexpr size_t kCapacity = size_t{1} << 16;

  fs::InodeNumber key = 0;
};

// A file of FileSystem::ListPendingLosses or ListRefusedFiles.
struct LostFileRecord {
  static constexpr size_t kCapacity = size_t{1} << 20;

  fs::InodeNumber key = 0;
};

// A node of NodeIdTable.
struct NodeRecord {
  static constexpr size_t kCapacity = size_t{1} << 22;

  uint64_t key = 0;  // The node id.
  fs::InodeNumber inode = 0;
  FuseNodeId parent{};
  uint64_t lookup_count = 0;
  uint32_t key_hash = 0;
  int handle_count = 0;
  bool is_moving = false;
  bool is_retired = false;
  bool was_retired_unused = false;
};

// A file of LargeFileSet.
struct LargeFileRecord {
  static constexpr size_t kCapacity = size_t{1} << 20;

  uint64_t key = 0;  // The node id.
};

// A thread whose call may have used the kernel's only retry after ESTALE. See LookupPolicy.
struct RetryRecord {
  static constexpr size_t kCapacity = size_t{1} << 16;

  uint64_t key = 0;  // The thread id.
};

// A file of SharedMemoryFiles.
struct SharedMemoryRecord {
  static constexpr size_t kCapacity = size_t{1} << 20;

  uint64_t key = 0;  // The node id.
  uint64_t lock_offset = 0;
  uint64_t lookup_count = 0;
  bool has_ambiguous_name = false;
  bool needs_handle_lock = false;
};

// Complements the latest use of a slot of the LockHolderStore.
struct HolderRecord {
  static constexpr size_t kCapacity = size_t{1} << 20;

  uint64_t key = 0;  // The slot, plus 1.
  fs::HandleId handle = 0;
  uint64_t owner = 0;  // FileLock::owner.
};

// A worker thread that may wait for the locked pages of a file. The thread itself writes this.
struct PageWaitRecord {
  static constexpr size_t kCapacity = 1024;

  std::atomic<ThreadId> thread_id;  // ThreadId::kInvisible in a free slot.
  std::atomic<FuseNodeId> node;
};

struct CrashMemory {
  bool IsUsable() const {
    return is_complete && !requests.has_overflowed && !handles.has_overflowed &&
           !pending_losses.has_overflowed && !refused_files.has_overflowed &&
           !nodes.has_overflowed && !shared_memory_files.has_overflowed && !holders.has_overflowed;
  }

  // False until the tables have the state of the node's previous process, and once the mount must
  // end with this one.
  std::atomic<bool> is_complete;
  fs::HandleId last_handle;
  fs::HistoryPosition position;  // As in SavedMount.
  Incarnation incarnation;       // As of the latest open or change of a file.
  HandleGeneration handle_generation;
  SharedSlots<RequestRecord> requests;
  SharedSlots<HandleRecord> handles;
  SharedSlots<FlushedFileRecord> flushed_files;  // A missing record only fails the file's writers.
  SharedSlots<FlushedFileRecord> unused_marks;   // A missing record only makes the mark a loss.
  SharedSlots<FlushedFileRecord> new_files;  // Its capacity exceeds the limit of writable handles.
  SharedSlots<LostFileRecord> pending_losses;
  SharedSlots<LostFileRecord> refused_files;
  SharedSlots<NodeRecord> nodes;
  SharedSlots<SharedMemoryRecord> shared_memory_files;
  SharedSlots<HolderRecord> holders;
  SharedSlots<LargeFileRecord> large_files;
  SharedSlots<RetryRecord> retries;  // A missing record can only fail a call with ESTALE.
  std::array<PageWaitRecord, PageWaitRecord::kCapacity> page_waits;
};

// The writer of a CrashMemory. By default it has none, and stores nothing.
struct CrashState {
  static CrashState Create(const std::shared_ptr<CrashMemory>& memory) {
    return {memory,
            SharedTable(memory->requests),
            SharedTable(memory->handles),
            SharedTable(memory->flushed_files),
            SharedTable(memory->unused_marks),
            SharedTable(memory->new_files),
            SharedTable(memory->pending_losses),
            SharedTable(memory->refused_files),
            SharedTable(memory->nodes),
            SharedTable(memory->shared_memory_files),
            SharedTable(memory->holders),
            SharedTable(memory->large_files),
            SharedTable(memory->retries)};
  }

  std::shared_ptr<CrashMemory> memory;
  SharedTable<RequestRecord> requests;
  SharedTable<HandleRecord> handles;
  SharedTable<FlushedFileRecord> flushed_files;
  SharedTable<FlushedFileRecord> unused_marks;
  SharedTable<FlushedFileRecord> new_files;
  SharedTable<LostFileRecord> pending_losses;
  SharedTable<LostFileRecord> refused_files;
  SharedTable<NodeRecord> nodes;
  SharedTable<SharedMemoryRecord> shared_memory_files;
  SharedTable<HolderRecord> holders;
  SharedTable<LargeFileRecord> large_files;
  SharedTable<RetryRecord> retries;
};

}  // namespace wutong::fuse
