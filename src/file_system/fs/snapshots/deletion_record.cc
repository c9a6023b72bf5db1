#include "fs/snapshots/deletion_record.h"

#include <set>

#include "fs/caching/lock_tags.h"
#include "fs/change.h"

namespace wutong::fs {
namespace {

using cluster::SnapshotPhase;

bool IsGenerationDeleted(const DeletionRecord& record, cluster::SnapshotGeneration generation) {
  return generation < record.end_generation &&
         std::ranges::count(record.kept_generations, generation) == 0;
}

// Returns the deletions of both, because the writer of either may have had the later map.
DeletionRecord MergeRecords(const DeletionRecord& first, const DeletionRecord& second) {
  std::set<cluster::SnapshotGeneration> kept;
  for (const DeletionRecord* record : {&first, &second}) {
    for (const cluster::SnapshotGeneration generation : record->kept_generations) {
      if (!IsGenerationDeleted(first, generation) && !IsGenerationDeleted(second, generation)) {
        kept.insert(generation);
      }
    }
  }
  return {std::max(first.end_generation, second.end_generation), {kept.begin(), kept.end()}};
}

DeletionRecord ListDeletions(const cluster::SnapshotTable& table) {
  DeletionRecord record{table.generation};
  for (const cluster::SnapshotRecord& snapshot : table.records) {
    if (snapshot.IsPreserved() && snapshot.phase != SnapshotPhase::kDeleting) {
      record.kept_generations.push_back(snapshot.generation);
    }
  }
  return record;
}

}  // namespace

bool DeletionRecord::IsDeleted(const cluster::SnapshotRecord& snapshot) const {
  return snapshot.IsPreserved() && IsGenerationDeleted(*this, snapshot.generation) &&
         IsRuleEnabled("snapshot_deletion_is_stored");
}

Task<Result<>> StoreDeletions(Session& session) {
  const lock::LockPin pin = CO_TRY(co_await session.locks.Acquire(
      {.name = kDeletionRecordBlock, .minimum = lock::kModeX, .tag = kUncachedTag}));
  session.idle_locks.Push(kDeletionRecordBlock);
  const auto stored = CO_TRY(
      DecodeBlock<DeletionRecord>(CO_TRY(co_await session.metadata.Read(kDeletionRecordBlock))));
  Change change(session);
  change.PutBlock(
      kDeletionRecordBlock,
      EncodeTagged(MergeRecords(stored, ListDeletions(session.membership.GetMap().snapshots))));
  change.Commit(Visibility::kImmediate);
  co_await session.log.Checkpoint();
  co_return {};
}

Task<Result<const DeletionRecord*>> LoadDeletionRecord(Session& session) {
  if (!session.deletion_record) {
    auto record = CO_TRY(
        DecodeBlock<DeletionRecord>(CO_TRY(co_await session.blocks.Read({kDeletionRecordBlock}))));
    if (!session.deletion_record) session.deletion_record = std::move(record);
  }
  co_return &*session.deletion_record;
}

}  // namespace wutong::fs
