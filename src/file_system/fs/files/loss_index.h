#pragma once

#include <map>
#include <set>

#include "fs/layout.h"
#include "runtime/expiring_semaphore.h"

namespace wutong::fs {

struct Session;

// Knows the directories above the files that have lost writes, because a job can publish a partial
// file by renaming its directory. No directory records them, so a node that renames a directory
// reads them from the list of interrupted files. It reads that again after a recovery, and after
// it has lost kLossIndexLock. An inode names only its newest link, so while such a file has others,
// each rename searches its directory's tree.
class LossIndex {
 public:
  LossIndex(Session& session, EventLoop& loop);

  // Whether CheckDirectory would succeed at once.
  bool IsKnownToHaveNoLoss(InodeNumber directory) const;
  // Fails with EIO if a file with lost writes is below `directory`. The caller pins no lock.
  Task<Result<>> CheckDirectory(InodeNumber directory);

  // This node has recorded a loss of the file, which may not be listed yet.
  void AddFile(InodeNumber inode) { new_inodes_.insert(inode); }
  // Has every node read the list again, after this node has logged the record `number` of it.
  Task<> AnnounceRecord(BlockNumber number);

 private:
  // The fenced incarnations whose recovery is due to list their files.
  std::vector<Incarnation> ListAwaitedRecoveries() const;
  bool NeedsLoad() const;
  bool HasAwaitedTask() const;
  // Checks wait for `task`, but only for a bounded time.
  void StartTask(Task<> task);
  Task<> RunTask(Task<> task, std::multiset<TimePoint>::iterator deadline);
  void StartInspections();
  Task<> LoadList();
  Task<Result<>> ScanRecords();
  Task<> IndexFile(InodeNumber number);
  // Returns the ancestors of the file's own entry if it has lost writes. Indexes it if it has or
  // may get some.
  Task<std::set<InodeNumber>> InspectFile(InodeNumber number);
  // Returns those of `unlocated_files_` that may be below `directory`.
  Task<std::set<InodeNumber>> SearchUnlocatedFiles(InodeNumber directory);

  Session& session_;
  ExpiringSemaphore reads_;
  std::map<InodeNumber, std::set<InodeNumber>> ancestors_by_file_;
  std::map<InodeNumber, std::set<InodeNumber>> files_by_directory_;  // The inverse.
  std::set<InodeNumber> unlocated_files_;           // Each has a link that its inode does not name.
  std::set<InodeNumber> new_inodes_;                // Their inspection has not started.
  std::map<BlockNumber, Version> record_versions_;  // Of the records that have been read.
  std::map<InodeNumber, Version> report_versions_;  // The same for CrashReports::GetLosses.
  // The number of recovered incarnations at the start of the last load. Unset if it is outdated.
  std::optional<uint64_t> recovered_count_;
  bool is_loading_ = false;
  std::multiset<TimePoint> task_deadlines_;
  Condition task_ended_;
};

}  // namespace wutong::fs
