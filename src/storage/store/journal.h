#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "runtime/sync.h"
#include "runtime/task_scope.h"
#include "store/format.h"
#include "store/store_disk.h"

namespace wutong::store {

// The ring of record batches. Each batch takes one flush, and a batch is written only when its
// predecessor is durable, so a crash can damage the last batch alone. A replay must tell that from
// the damage of an acknowledged batch. A StampedFrame shows it, but not for data pages. Any other
// batch is acknowledged only when a successor is durable too. If none is ready, that is a commit
// marker: an empty batch, which the next one overwrites.
//
// Damage that erases the last batches leaves what a torn write does. So a copy of that marker
// follows each batch, under load within 10 ms, in a distant part of the ring's free space.
class Journal {
 public:
  // The ring holds the durable batches between `tail` and `head`.
  Journal(EventLoop& loop, StoreDisk& disk, JournalPosition tail, JournalPosition head);

  uint64_t GetCapacity() const { return disk_.GetLayout().journal_bytes; }
  uint64_t GetMaxRecordSize() const { return GetCapacity() / 4; }
  uint64_t GetUsedBytes() const;
  bool HasCapacity(size_t record_size) const;

  // Whether the open batch is small: the disk has bandwidth to spare.
  bool IsLightlyLoaded() const;

  // Adds `record`, of at most `record_size` encoded bytes, to the open batch, and returns that
  // batch's sequence number. `data_writes` are issued with the batch. Requires HasCapacity.
  uint64_t Append(const JournalRecord& record, size_t record_size,
                  std::vector<DiskWrite> data_writes);
  // Closes the open batch, and returns the position that separates earlier and later records.
  JournalPosition Seal();
  // Starts the flush of batch `sequence` within `delay`, and waits until it may be acknowledged.
  Task<Result<>> WaitUntilDurable(uint64_t sequence, Duration delay = 0ns);

  uint64_t GetLastSequence() const { return head_.sequence + (open_.record_count > 0); }
  uint64_t GetDurableSequence() const { return durable_sequence_; }
  // Permits overwriting the batches before `tail`.
  void Trim(JournalPosition tail) { tail_offset_ = tail.offset; }

 private:
  static constexpr uint64_t kNoOffset = UINT64_MAX;

  struct OpenBatch {
    Encoder records;
    uint32_t record_count = 0;
    size_t size = 0;
    size_t data_size = 0;
    std::vector<DiskWrite> writes;
    bool has_data_pages = false;
    TimePoint deadline = TimePoint::max();
  };
  struct SealedBatch {
    std::vector<DiskWrite> writes;
    bool needs_successor = false;
  };

  void AdvanceDeadline(TimePoint deadline);
  void AddRingWrites(std::vector<DiskWrite>& writes, const Buffer& frame);
  Task<Result<>> WriteBatch();
  Task<Result<>> WriteMarker(uint64_t offset, bool is_durable);
  Task<Result<>> WriteCommitMarker();
  Task<> WriteDistantMarkers();
  Task<> CommitBatches();

  EventLoop& loop_;
  StoreDisk& disk_;
  uint64_t tail_offset_;
  JournalPosition head_;  // After the last sealed batch.
  uint64_t prewritten_offset_;
  uint64_t durable_sequence_;
  uint64_t committed_sequence_;                 // The last batch that may be acknowledged.
  uint64_t distant_marker_offset_ = kNoOffset;  // Of the one that is being written.
  OpenBatch open_;
  std::deque<SealedBatch> sealed_batches_;
  Condition work_added_;
  Condition batch_finished_;
  bool has_stopped_ = false;
  TaskScope scope_;
};

}  // namespace wutong::store
