#pragma once

#include <set>

#include "fuse/coherence/page_drops.h"
#include "fuse/kernel_connection.h"
#include "fuse/policy/cache_policy.h"
#include "fuse/process_inspector.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Whether the kernel has an inode.
enum class Presence : uint8_t { kPresent, kAbsent, kUnknown };

// Performs the notifications and waits that CachePolicy requires, and so keeps the invariants of
// docs/caching.md.
class CacheCoordinator {
 public:
  // Attributes that a reply may show, if it is sent without suspending.
  struct PreparedAttributes {
    fs::Attributes attributes;
    bool is_covered = true;  // Otherwise the lock may have been released since they were read.
  };

  CacheCoordinator(EventLoop& loop, fs::FileSystem& file_system, KernelConnection& kernel,
                   ProcessInspector& processes, CachePolicy& policy);

  // Creates the record if necessary.
  InodePointer GetRecord(FuseNodeId node, Presence presence = Presence::kPresent);
  // Call with the result of each lookup, before LookupPolicy::DecideLookup.
  void ObserveNaming(const fs::Attributes& attributes);
  void RecordForget(FuseNodeId node, uint64_t lookup_count);
  // Whether an eviction of the kernel's inode can take too long for the event loop to wait.
  static bool MayHaveManyPages(const InodeRecord& record);
  // Answers a RELEASE of such a file. Its later invalidations run in the background too.
  void ReleaseLargeFile(FuseNodeId node, uint64_t unique);
  // Call after each request, so that what it has recorded expires.
  void ScheduleSweep() { has_work_.NotifyAll(); }

  // Returns when those of `calls` that were answered before are applied.
  Task<> WaitForCalls(CallList calls);
  // Sets the flags, and returns, once each thread of the machine has left its present kernel code.
  Task<> RunGracePeriod(std::vector<std::shared_ptr<bool>> end_flags);

  // Attributes. If an invalidation overtakes the reply that creates the inode, it is repeated.
  void InvalidateAttributes(const InodePointer& record);
  void InvalidateAttributes(FuseNodeId node);
  void InvalidateAllAttributes();
  void InvalidateDirectoryAttributes();
  Task<> WaitForInvalidation(FuseNodeId node);
  // Returns whether the reply that is about to be sent may give the attributes of a non-directory a
  // timeout, and records that it does.
  bool AdmitFileTimeout(InodeRecord& record, const fs::Attributes& attributes, ReplyKind kind);
  // Call for each new handle and file lock. See KernelInode::ForbidTimeouts.
  void ReviewFileTimeout(const InodePointer& record, bool forbids_timeouts);
  // The inode may change without the kernel's knowledge.
  void RevokeInode(FuseNodeId node);
  void RevokeName(FuseNodeId node);
  void RevokeAll();

  // `attributes` must have been read without suspending since. The result is at least as new.
  Task<Result<PreparedAttributes>> PrepareAttributes(InodePointer record, fs::Attributes attributes,
                                                     ReplyKind kind, const Call& call);
  // Gives the kernel `attributes`, and drops the older pages. Requires `record->mutex`.
  Task<> SynchronizeInode(InodePointer record, fs::Attributes attributes, ThreadId thread_id);
  // Call before the reply to an fallocate(2) that can raise the kernel's size to `size`.
  Task<> PrepareGrowth(InodePointer record, uint64_t size);
  // Starts to drop outdated pages, as KernelConnection::DropPages does. Opens and cached reads wait
  // for that.
  void DropWrittenPages(InodePointer record, uint64_t offset, uint64_t size);
  Task<> DropPages(InodePointer record, uint64_t offset, uint64_t size);
  Task<> DropAllPages(InodePointer record);
  PageDrops& GetPageDrops() { return page_drops_; }
  // Implements KernelCache::RefreshContents.
  Task<> RefreshContents(FuseNodeId node, uint64_t size);
  // Implements KernelCache::GetMinRefreshSize.
  uint64_t GetMinRefreshSize(FuseNodeId node);
  void RecordReader(const InodePointer& record, ThreadId thread_id);
  // Returns when `readers` have left the cached reads that they are in.
  Task<> WaitForReaders(InodePointer record, std::vector<ThreadId> readers, ThreadId own_thread_id);
  // Gives the kernel the record's size without dropping the pages first. See PageFills.
  Task<> RefreshSize(InodePointer record);

  // Entries. Blocks their directories, and starts to expire them.
  void ExpireSuspectEntries(const EntryList& entries);
  // Returns when the path walk of the thread may use the entries of `directory`. Fails with ESTALE
  // if the kernel must repeat the thread's call first.
  Task<Result<>> WaitForEntries(FuseNodeId directory, ThreadId thread_id);
  // Call before a request other than a LOOKUP gets ESTALE in order to have its call repeated.
  void PrepareRetry(ThreadId thread_id, std::optional<EntryKey> absent_key = {});
  // For LookupPolicy::Lookup.
  std::optional<uint64_t> GetSuspectEntryTime() const {
    return suspect_entry_times_.empty() ? std::nullopt
                                        : std::optional(*suspect_entry_times_.begin());
  }

 private:
  bool TryInvalidateAttributes(InodeRecord& record);
  Task<std::vector<ThreadId>> ListPossibleReaders();
  Task<> RepeatInvalidation(InodePointer record);
  Task<> InvalidateLargeFile(InodePointer record);
  Task<std::optional<fs::InodeStatus>> RefreshAttributes(InodePointer record);
  Task<> WaitForSizeRefreshes(InodePointer record);
  Task<> SynchronizeAfterDelay(InodePointer record);
  Task<> ExpireEntries(EntryList entries);
  Task<bool> AreSuspectEntriesCurrent(FuseNodeId directory);
  Task<> SuspendEntryGrants(FuseNodeId directory);
  Task<> CheckCalls(CallList calls);
  Task<> ProbeInodeLock(CallPointer call);
  Task<> RunSweeps();

  EventLoop& loop_;
  fs::FileSystem& file_system_;
  KernelConnection& kernel_;
  ProcessInspector& processes_;
  CachePolicy& policy_;
  PageDrops page_drops_{loop_, kernel_};
  std::multiset<uint64_t> suspect_entry_times_;  // Of the expiries of present entries in progress.
  std::set<FuseNodeId> revoked_files_;           // Of SynchronizeAfterDelay.
  std::map<FuseNodeId, std::shared_ptr<Event>> refresh_completions_;  // Of RefreshAttributes.
  std::multiset<ThreadId> waiting_threads_;                           // For a record's mutex.
  std::optional<TimePoint> reader_scan_time_;                         // The start of the latest.
  std::vector<ThreadId> possible_readers_;                            // Its result.
  Semaphore reader_scan_mutex_;
  Condition has_work_;
  Condition invalidation_ended_;
  int64_t& attribute_invalidation_count_;
  int64_t& entry_invalidation_count_;
  int64_t& entry_wait_count_;
  int64_t& synchronization_count_;
  TaskScope tasks_;
};

}  // namespace wutong::fuse
