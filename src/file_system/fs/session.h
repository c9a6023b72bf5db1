#pragma once

#include <unordered_map>

#include "base/safety_rules.h"
#include "cache/data_cache.h"
#include "cluster/map/reservation_index.h"
#include "file_lock/file_lock_client.h"
#include "fs/caching/inode_cache.h"
#include "fs/caching/inode_prefetcher.h"
#include "fs/caching/name_cache.h"
#include "fs/caching/provisional_changes.h"
#include "fs/caching/sequence_prefetcher.h"
#include "fs/caching/tree_prefetcher.h"
#include "fs/delay_queue.h"
#include "fs/files/crash_reports.h"
#include "fs/files/loss_index.h"
#include "fs/files/lost_writes.h"
#include "fs/files/open_deadlines.h"
#include "fs/files/open_file_table.h"
#include "fs/files/write_back.h"
#include "fs/files/write_marks.h"
#include "fs/node_file_system.h"
#include "fs/restart/restart_monitor.h"
#include "fs/snapshots/deletion_record.h"
#include "fs/snapshots/pre_image_allocator.h"
#include "fs/space/allocator.h"
#include "fs/space/serial_numbers.h"
#include "fs/stall_guard.h"

namespace wutong::fs {

// The file system's state in one incarnation. All of it is dropped at a fence.
struct Session {
  // Long enough for a block to go home first, so that its release need not carry it.
  static constexpr Duration kIdleLockHoldTime = 500ms;
  static constexpr size_t kMinReadMemoryBytes = 32 * kMiB;
  static constexpr size_t kMaxConcurrentListingCount = 16;

  Session(cluster::Membership& membership, block::BlockClient& blocks,
          block::BlockServer* local_server, wal::WriteAheadLog& log, lock::LockClient& locks,
          file_lock::FileLockClient& file_locks, OpenFileTable& open_files,
          const FileSystemOptions& options);
  Session(const Session&) = delete;

  Timestamp GetTimestamp() const;
  // Returns when the changes recorded with `sequence` are not provisional.
  Task<> WaitUntilObservable(wal::Sequence sequence);
  // Pins kOpen on `inode` for as long as it has a handle.
  Task<> PinOpenFile(InodeNumber inode);
  // Returns the last known path of `inode`; a directory that is not cached appears as its number.
  std::string DescribePath(InodeNumber inode) const;

  cluster::Membership& membership;
  EventLoop& loop;
  block::BlockClient& blocks;
  wal::WriteAheadLog& log;
  lock::LockClient& locks;
  file_lock::FileLockClient& file_locks;
  OpenFileTable& open_files;
  const FileSystemOptions& options;
  block::BlockServer* local_server;     // Null on a node without a disk.
  KernelCache* kernel_cache = nullptr;  // Null without a mount.

  DelayQueue idle_locks{loop, kIdleLockHoldTime};  // On buckets, group headers and freed inodes.
  StallGuard stalls{membership};
  MetadataReader metadata{locks, blocks, log, stalls};
  GroupSelector groups{membership};
  SpaceManager space{membership, local_server, log, groups};
  GroupCounters counters{*this};
  Allocator allocator{membership, locks, log, counters, groups, space, stalls};
  PreImageAllocator pre_images{*this};
  SerialTable serial_table{*this};
  InodeCache inodes{locks, options.memory_budget_bytes / 8 * 3};
  cache::DataCache data{
      membership, blocks, {options.memory_budget_bytes / 4, options.uses_cooperative_cache}};
  InodePrefetcher inode_prefetcher{*this, options.memory_budget_bytes / 64};
  TreePrefetcher tree_prefetcher{*this, options.memory_budget_bytes / 64,
                                 inodes.GetMaxBucketCount()};
  SequencePrefetcher sequence_prefetcher{*this};
  NameCache names;
  OpenDeadlines open_deadlines;
  cluster::ReservationIndex restart_reservations{membership.GetMap()};
  RestartMonitor restart_monitor{membership};
  ProvisionalChanges provisional{log};
  WriteBack write_back{*this, options.memory_budget_bytes / 3};
  WriteMarks write_marks{*this};
  CrashReports crash_reports{membership.GetMap()};
  LostWrites lost_writes{*this};
  LossIndex loss_index{*this, loop};
  ExpiringSemaphore read_memory{loop,
                                std::max(options.memory_budget_bytes / 4, kMinReadMemoryBytes)};
  ExpiringSemaphore listing_calls{loop, kMaxConcurrentListingCount};

  std::unordered_map<InodeNumber, lock::LockPin> open_pins;  // kOpen on each open file.
  std::set<InodeNumber> resumed_writer_inodes;               // See CheckResumedWriter.
  std::multiset<BlockNumber> stalled_buckets;                // See WaitForStalledBucket.
  Semaphore rename_mutex;
  Semaphore snapshot_request_mutex;               // See RequestSnapshotChange.
  std::optional<DeletionRecord> deletion_record;  // See LoadDeletionRecord.
  std::multiset<InodeNumber> blocked_refreshes;   // See RefreshInodeRequest::blocks_refreshes.
  Condition refreshes_unblocked;
  DelayQueue new_orphans{loop, OpenDeadlines::kGracePeriod};
};

inline bool NeedsVerification(const CallStatus* call) {
  return call != nullptr && call->admission != nullptr && !call->admission->IsCurrent();
}

// An operation calls this after its last suspension before a change. `call` may be null. After
// ERESTART, SessionRunner verifies the caller and repeats the operation.
inline Result<> CheckNotAbandoned(const CallStatus* call) {
  if (call != nullptr && call->is_abandoned && IsRuleEnabled("abandoned_calls")) {
    return MakePosixError(EINTR);
  }
  if (NeedsVerification(call)) return MakePosixError(ERESTART);
  return {};
}

// The transaction of an operation that is waiting to become durable. If the node is fenced
// meanwhile, the operation succeeded with `value` exactly if the replayed log includes
// `sequence`.
template <typename T>
struct PendingResult {
  wal::Sequence sequence = 0;
  Result<T> value;
  const CallStatus* call = nullptr;
};

template <typename T>
Task<Result<T>> WaitForCommit(Session& session, PendingResult<T>& pending, wal::Sequence sequence,
                              Result<T> value) {
  pending.sequence = sequence;
  pending.value = std::move(value);
  co_await session.log.WaitUntilDurable(sequence);
  co_return std::move(pending.value);
}

}  // namespace wutong::fs
