#pragma once

#include <deque>
#include <set>

#include "fs/files/backlog_limit.h"
#include "fs/files/open_file_table.h"
#include "fs/files/write_pattern_predictor.h"
#include "runtime/expiring_semaphore.h"

namespace wutong::fs {

enum class FlushKind : uint8_t {
  // By a call on the file. It checks the redundancy of the file's UnflushedBlocks.
  kRequested,
  // By a call that covers many files, which the kernel's periodic write-back also makes. It checks
  // the same blocks, and the next requested flush checks them again.
  kCollective,
  // No program waits for it. It leaves the check to a later flush.
  kInternal,
};

struct CachedInode;
struct Session;

// Owns the node's written data until it is durable. It keeps all of it within one memory budget,
// and commits it in the background, oldest first. See docs/write-back.md.
//
// A commit that finds no disk space is repeated. If one fails otherwise, the file's uncommitted
// data is dropped, its writable handles fail from then on, and it has lost writes.
class WriteBack {
 public:
  // Dirty data is committed at this age at the latest.
  static constexpr Duration kMaxDirtyAge = 2s;
  static constexpr Duration kSpaceRetryInterval = 1s;

  WriteBack(Session& session, size_t budget_bytes);

  // After a fence: makes dirty again whatever the records up to `last_sequence` of the earlier log
  // do not hold.
  static void RollBack(OpenFile& file, wal::Sequence last_sequence);
  // Dates a change that is redone after a fence to `now`, because peers have seen the file without
  // it. A `modify_time` that differs from `change_time` was set explicitly, and stays.
  static void AdvanceTimes(Timestamp& modify_time, Timestamp& change_time, Timestamp now);
  // Takes over the data of a file that has been revalidated.
  void ResumeFile(OpenFile& file);
  // The revalidation of such a file continues while the session is in use, and calls on it wait.
  void SetRevalidating(InodeNumber inode, bool is_revalidating);
  bool IsRevalidating(InodeNumber inode) const { return revalidating_inodes_.contains(inode); }
  Task<> WaitForRevalidation(InodeNumber inode);
  // Never returns.
  Task<> Run();

  // Whether `file` may take another write now.
  bool HasRoom(const OpenFile& file) const;
  // Returns false if stalled commits hold the budget. The caller must then flush its write.
  Task<bool> WaitForRoom(OpenFile& file);
  // The caller has pinned X on `cached`.
  void BufferWrite(CachedInode& cached, OpenFile& file, uint64_t offset, Buffer data,
                   WriteKind kind);

  // Has the file's dirty data committed, and its buffer mark removed, within kMaxDirtyAge.
  void EnqueueFile(OpenFile& file);

  // The system call of the file's last append has ended.
  void EndAppend(OpenFile& file);

  // Appends all buffered writes to `cached`, if it has any, to the log. The node holds X. With
  // UploadScope::kAll, it may fill the disks completely. After ENOSPC the file keeps its buffer,
  // unless it is unlinked and SpaceManager::HasDiskSpaceTimedOut.
  Task<Result<>> Commit(CachedInode& cached, UploadScope scope = UploadScope::kAll);
  // Leaves no uncommitted data. The peers' calls on the file wait for disk space with it.
  Task<> CommitBeforeLockRelease(CachedInode& cached);
  // Returns when the file and the writes to it so far are durable on two machines. A caller that
  // has pinned X passes the inode as `pinned`, which leaves out RestoreNameRedundancy and the
  // wait for disk space: after ENOSPC, that caller unpins the lock and flushes again.
  // An internal flush only stages an incomplete append, and the others wait for it.
  Task<Result<>> Flush(OpenFile& file, CachedInode* pinned = nullptr,
                       FlushKind kind = FlushKind::kRequested);
  // Like an internal flush, but neither requests nor awaits the log's record.
  Task<Result<>> AppendToLog(OpenFile& file);
  // Flushes every file, and returns one of the errors, earlier drops of changes included. Until the
  // session is in use, it skips the files that wait for their revalidation.
  Task<Result<>> FlushAll(FlushKind kind);

  // Forgets the changes to `file` that are durable, so that a fence does not redo them.
  void ReleaseDurableChanges(OpenFile& file);
  // Forgets the committed data of a file that has just been truncated to size 0.
  void ReleaseTruncatedData(OpenFile& file);
  // Does what a failed commit does.
  void FailFile(OpenFile& file, const Error& error);

  // The disk space that uncommitted data will take.
  size_t GetUnstoredBytes() const { return usage_.disk_bytes; }
  // The part of that which waits for the rest of an append, and which FlushAll therefore leaves.
  size_t CountIncompleteAppendBytes() const;
  // Bounds the copies that commits make.
  ExpiringSemaphore& GetUploadMemory() { return upload_memory_; }
  WritePatternPredictor& GetPredictor() { return predictor_; }

 private:
  DirtyLevel GetDirtyLevel(const OpenFile& file) const;
  bool IsUnderPressure() const { return usage_.queued_bytes > buffer_budget_bytes_ / 2; }
  // Call after each change to the file's buffer or hook.
  void UpdateUsage(OpenFile& file);
  void ReleaseDurableData();

  Task<Result<>> LockAndCommit(OpenFile& file, UploadScope scope);
  // Repeats LockAndCommit until the disks have space.
  Task<Result<>> CommitWithRetries(OpenFile& file, UploadScope scope);
  Task<> CommitQueuedFile(std::shared_ptr<OpenFile> file, ExpiringSemaphore::Permit permit);
  Task<> RunUploader(std::shared_ptr<OpenFile> file);
  Task<> ReleaseWhenDurable(wal::Sequence sequence);

  Session& session_;
  const size_t max_buffer_budget_bytes_;
  size_t buffer_budget_bytes_ = max_buffer_budget_bytes_;  // Lower with small or slow disks.
  BacklogLimit backlog_limit_;
  WritePatternPredictor predictor_;
  ExpiringSemaphore upload_memory_;
  ExpiringSemaphore background_commits_;

  IntrusiveList<OpenFile> dirty_files_;  // By `dirty_time`.
  std::deque<std::pair<wal::Sequence, std::shared_ptr<OpenFile>>> logged_files_;
  std::set<InodeNumber> revalidating_inodes_;
  OpenFile::Usage usage_;
  std::optional<TimePoint> exhaustion_time_;  // Since when large writers have had no room.
  TimePoint space_retry_time_;                // No background commit starts earlier.
  Condition work_added_;                      // Run waits for this while it has no timer.
  Condition pressure_rose_;
  Condition progress_;  // Of any commit.

  int64_t& buffered_bytes_metric_;
  int64_t& wait_count_;
};

}  // namespace wutong::fs
