// The state of open files. It outlives incarnations, so that a descriptor survives a fence.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>

#include "fs/files/readahead.h"
#include "fs/files/unflushed_blocks.h"
#include "fs/files/write_buffer.h"
#include "fs/layout.h"
#include "fs/names/listing_cursor.h"

namespace wutong::fs {

// A change that was acknowledged before it was durable, and is redone if a fence loses its record.
struct PendingChange {
  bool IsDurable(wal::Sequence durable_sequence) const {
    return sequence && *sequence <= durable_sequence;
  }

  std::optional<wal::Sequence> sequence;  // Unset from that loss until it has been redone.
};

struct PendingCreate : PendingChange {
  InodeNumber parent{};
  std::string name;
  Inode inode;
};

// The entry of a created file, until a flush has left it on two machines.
struct UnflushedName {
  InodeNumber parent{};
  std::string name;
  BlockNumber block{};      // The bucket, or the inode of a directory that is not striped.
  Epoch epoch{};            // Of the map under which the block was logged.
  bool is_dropped = false;  // A fence has lost the create, and it could not be repeated.
  uint32_t uid = 0;         // The owner of such a file.
};

// Whether a file's unflushed changes may be committed.
enum class FenceState : uint8_t {
  kCurrent,       // Yes: this incarnation has made or revalidated them.
  kFenced,        // They are from an earlier incarnation, and must be revalidated.
  kLostFileLock,  // They were made under a file lock that the fence ended, and must be dropped.
};

// This node's part of WriteLoss::buffering_incarnation. See lost_writes.h.
struct BufferMark {
  bool Contains(Incarnation incarnation) const {
    return std::ranges::find(incarnations, incarnation) != incarnations.end();
  }
  bool NeedsRemoval() const { return !incarnations.empty() && !is_removed; }

  // Those of this process that the stored inode may name. Empty once the removal is durable.
  std::vector<Incarnation> incarnations;
  wal::Sequence sequence{};  // The record that a buffered write waits for.
  bool is_removed = false;   // In a record up to OpenFile::last_sequence.
};

// A loss of writes that the file's inode does not show yet.
struct PendingLoss {
  // The writes followed this `data_version`. Unset from the node's crash until it has joined.
  std::optional<Version> data_version;
  bool is_listed = false;  // As interrupted.
  uint64_t repetition_count = 0;
  // `data_version` is that of a fence. Several nodes can store such a loss, which counts once.
  bool is_from_crash = false;
  std::string node_name;  // Of the crashed node, if the loss is from the map.
};

struct Handle;

enum class UploaderState : uint8_t { kIdle, kRunning };

// One per inode that has a handle on this node. The hook links it into WriteBack's queue.
struct OpenFile : IntrusiveListHook, std::enable_shared_from_this<OpenFile> {
  // The file's part of WriteBack's totals.
  struct Usage {
    size_t memory_bytes = 0;
    size_t queued_bytes = 0;  // The memory of dirty data that no task is about to commit.
    size_t disk_bytes = 0;
  };

  // Whether a fence would leave anything to redo or verify.
  bool HasVolatileChanges() const {
    return !buffer.IsEmpty() || pending_create || pending_truncation || has_lost_log;
  }
  bool HasUnflushedChanges() const {
    return HasVolatileChanges() || !unflushed_blocks.IsEmpty() || unflushed_name;
  }
  bool NeedsFlush() const { return HasUnflushedChanges() || !buffer_mark.incarnations.empty(); }
  void FailWritableHandles(int posix_errno, bool drops_changes = true) {
    ++failure_count;
    last_errno = posix_errno;
    if (drops_changes) last_drop_number = failure_count;
  }
  // After a fence: fails the writable handles, and has the uncommitted changes dropped.
  void RecordLostLock() {
    fence_state = FenceState::kLostFileLock;
    FailWritableHandles(EIO, /*drops_changes=*/false);
  }
  // Call under the file's lock, before `known_data_version` is updated.
  void RecordVersions(const Inode& current) {
    emptied_version = current.emptied_version;
    if (current.data_version > known_data_version) peer_version = current.data_version;
  }
  // Fails while a handle is open whose changes were dropped.
  Result<> CheckNoDroppedChanges() const;

  InodeNumber inode{};
  size_t handle_count = 0;
  size_t writable_handle_count = 0;
  FenceState fence_state = FenceState::kCurrent;
  std::string last_known_path;  // For when the caches no longer have its names.
  bool has_write_mark = false;  // See write_marks.h.
  bool is_synced = false;       // No stored change has followed its last fsync.
  bool has_lost_log = false;    // A lost log may have had changes to it. Revalidation resets this.
  // An interrupted writer has ended the mark, and other writable handles are still open.
  bool has_unmarked_writers = false;

  WriteBuffer buffer;
  BufferMark buffer_mark;
  size_t mark_pin_count = 0;  // Of the writes that rely on the mark, and are not buffered yet.
  bool is_mark_for_mapping = false;  // See FileSystem::MarkMappedFile.
  Usage usage;
  TimePoint dirty_time;  // When it entered WriteBack's queue.
  UploaderState uploader_state = UploaderState::kIdle;
  // The offsets of the windows with overwrites that have no reservation. Their commit compacts
  // them, so that the file's disk usage does not grow.
  std::set<uint64_t> unreserved_windows;

  // Not 0 once it has had an append that may be staged. A drop of its changes resets it.
  Version staging_id{};
  // Where an append starts whose system call may send more data.
  std::optional<uint64_t> incomplete_append_offset;

  Timestamp write_time;          // Of the last write.
  Timestamp modify_time;         // The same, unless a call has set another since.
  Version write_version{};       // Replaces the inode's `data_version` while data is uncommitted.
  Version known_data_version{};  // The inode's, when this node last wrote to it.
  Version emptied_version{};     // The inode's, when this node last read or wrote it.
  Version peer_version{};        // The latest `data_version` seen that this node has not issued.

  // Counts the changes of the contents, and those of them that peers' kernels have seen.
  uint64_t change_count = 0;
  uint64_t refreshed_change_count = 0;

  wal::Sequence last_sequence{};  // The last record that a flush must wait for.
  std::unique_ptr<PendingCreate> pending_create;
  // The record of a create with NewInode::defers_durability, until its outcome is known.
  wal::Sequence deferred_create_sequence{};
  int deferred_create_errno = 0;                    // Of FileSystem::WaitForCreate.
  std::optional<PendingChange> pending_truncation;  // By an open with O_TRUNC.
  UnflushedBlocks unflushed_blocks;
  std::unique_ptr<UnflushedName> unflushed_name;

  // Counts the times that data or a file lock was lost; `last_errno` is the last cause.
  uint64_t failure_count = 0;
  int last_errno = 0;
  // `failure_count` after the last failure that dropped changes, and after the last such one that a
  // call has reported. The changes of a directory are the creates in it.
  uint64_t last_drop_number = 0;
  uint64_t reported_drop_number = 0;
  std::map<HandleId, const Handle*> writable_handles;
  std::set<HandleId> program_handles;  // See running_programs.h.
};

struct Handle {
  // Whether the handle has lost a file lock, or is writable and any handle of the file has lost
  // data or a lock since it was opened.
  bool HasFailed() const {
    return has_lost_lock || (is_writable && failure_count != file->failure_count);
  }
  Result<> CheckUsable() const {
    if (HasFailed()) {
      file->reported_drop_number = file->last_drop_number;
      return MakePosixError(has_lost_lock ? EIO : file->last_errno);
    }
    return {};
  }
  // For fsync(2). As in Linux, a handle reports once each drop that followed its open, or that no
  // call had reported by then. A read-only handle also reports it for as long as the writer does.
  Result<> ReportDroppedChanges() {
    if (std::exchange(reported_drop_number, file->last_drop_number) != file->last_drop_number) {
      file->reported_drop_number = file->last_drop_number;
      return MakePosixError(file->last_errno);
    }
    return is_writable ? Result<>() : file->CheckNoDroppedChanges();
  }

  std::shared_ptr<OpenFile> file;
  bool is_writable = false;
  bool is_directory = false;
  uint64_t failure_count = 0;  // The file's, at open.
  uint64_t reported_drop_number = 0;
  std::unique_ptr<ListingCursor> cursor;
  bool has_lost_lock = false;      // It held a file lock when the node was fenced.
  bool has_refused_write = false;  // It has lost a write since `failure_version`.
  // Of the crash or fence that has failed it, or else of the latest one. It is set once the node
  // has joined.
  Version failure_version = 0;
  Readahead readahead;
  bool is_opening = false;  // The Open or Create that has added it has no result yet.
};

// The work of WriteMarks that a fence must not lose.
struct InterruptionBacklog {
  std::map<InodeNumber, std::string> unrecorded_paths;
  std::map<InodeNumber, DroppedCreate> dropped_creates;  // Among those files.
  Version max_data_version = 0;                          // Of those files; see InterruptedWrites.
  std::set<Incarnation> marking_incarnations;  // Those of this process whose logs may have marks.
  // The files whose writers have outlived the crash of `crashed_incarnation`, whose recovery lists
  // them.
  std::set<InodeNumber> resumed_inodes;
  Incarnation crashed_incarnation = 0;
};

class OpenFileTable {
 public:
  // Each can have a mark in the log's checkpoint, and one block lists them after a crash.
  static constexpr size_t kMaxWritableHandleCount = 32768;

  explicit OpenFileTable(size_t memory_budget_bytes);

  // Fails with ENFILE if the node has too many.
  Result<HandleId> AddHandle(InodeNumber inode, bool is_writable);
  // Checks no limit. Only a handle of the node's previous process has a given `id`.
  Handle& InsertHandle(HandleId id, InodeNumber inode, bool is_writable);
  void RemoveHandle(HandleId id);
  const std::unordered_map<HandleId, std::shared_ptr<Handle>>& GetHandles() const {
    return handles_;
  }
  HandleId GetLastHandleId() const { return last_handle_id_; }
  void SetLastHandleId(HandleId id) { last_handle_id_ = id; }
  // Both return null if there is none.
  std::shared_ptr<Handle> FindHandle(HandleId id) const;
  std::shared_ptr<OpenFile> FindFile(InodeNumber inode) const;
  // In the order of their inode numbers.
  std::vector<std::shared_ptr<OpenFile>> ListFiles() const;

  // Call for each change that OpenFile::HasVolatileChanges shows.
  void RecordChange(InodeNumber inode, TimePoint time) { change_times_[inode] = time; }
  // Implements FileSystem::ListChangedFiles.
  std::vector<InodeNumber> ListChangedFiles(TimePoint time);

  ListingMemory& GetListingMemory() { return listing_memory_; }
  InterruptionBacklog& GetInterruptionBacklog() { return interruption_backlog_; }
  std::map<InodeNumber, PendingLoss>& GetPendingLosses() { return pending_losses_; }
  const std::map<InodeNumber, PendingLoss>& GetPendingLosses() const { return pending_losses_; }
  // See FileSystem::ListRefusedFiles.
  std::set<InodeNumber>& GetRefusedInodes() { return refused_inodes_; }
  const std::set<InodeNumber>& GetRefusedInodes() const { return refused_inodes_; }

 private:
  const size_t max_handle_count_;
  ListingMemory listing_memory_;
  InterruptionBacklog interruption_backlog_;
  std::map<InodeNumber, PendingLoss> pending_losses_;
  std::set<InodeNumber> refused_inodes_;
  std::unordered_map<HandleId, std::shared_ptr<Handle>> handles_;
  std::map<InodeNumber, std::shared_ptr<OpenFile>> files_;
  std::map<InodeNumber, TimePoint> change_times_;  // Of each file's latest change.
  HandleId last_handle_id_ = 0;
  size_t writable_handle_count_ = 0;
};

}  // namespace wutong::fs
