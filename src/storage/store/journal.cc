#include "store/journal.h"

#include <algorithm>

#include "store/stamped_frame.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxBatchHeaderSize = 48;
constexpr size_t kMaxPrewriteSize = kMiB;
// Bounds the memory held by the data writes of a batch that nobody waits for.
constexpr size_t kMaxDelayedDataSize = kMiB;
constexpr size_t kMaxLightBatchSize = 256 * kKiB;
constexpr Duration kMeanDistantMarkerInterval = 10ms;
constexpr int kMaxDistantMarkerBurstCount = 16;
// A replay searches eight times as far.
constexpr size_t kMaxDistantMarkerStride = 512 * kKiB;

}  // namespace

Journal::Journal(EventLoop& loop, StoreDisk& disk, JournalPosition tail, JournalPosition head)
    : loop_(loop),
      disk_(disk),
      tail_offset_(tail.offset),
      head_(head),
      prewritten_offset_(std::max(head.offset + kJournalOffset, disk.GetAllocatedPrefixSize()) -
                         kJournalOffset),
      durable_sequence_(head.sequence),
      committed_sequence_(head.sequence),
      scope_(loop) {
  scope_.Spawn(CommitBatches());
  scope_.Spawn(WriteDistantMarkers());
}

uint64_t Journal::GetUsedBytes() const { return head_.offset - tail_offset_ + open_.size; }

bool Journal::HasCapacity(size_t record_size) const {
  // Append may seal one batch and open another, which a commit marker follows.
  return head_.offset - tail_offset_ + ComputeStampedFrameSize(kMaxBatchHeaderSize + open_.size) +
             ComputeStampedFrameSize(kMaxBatchHeaderSize + record_size) + kPageSize <=
         GetCapacity();
}

bool Journal::IsLightlyLoaded() const { return open_.size + open_.data_size < kMaxLightBatchSize; }

uint64_t Journal::Append(const JournalRecord& record, size_t record_size,
                         std::vector<DiskWrite> data_writes) {
  if (open_.size + record_size > GetMaxRecordSize()) Seal();
  open_.records.Write(record);
  ++open_.record_count;
  open_.size += record_size;
  open_.has_data_pages |= std::ranges::any_of(
      record.entries, [](const auto& change) { return !change.second.extents.empty(); });
  for (DiskWrite& write : data_writes) {
    open_.data_size += write.size;
    for (Buffer& segment : write.segments) {
      const uint64_t offset = std::exchange(write.offset, write.offset + segment.size());
      AddDiskWrite(open_.writes, offset, std::move(segment));
    }
  }
  if (open_.data_size > kMaxDelayedDataSize) AdvanceDeadline(TimePoint::min());
  return GetLastSequence();
}

void Journal::AdvanceDeadline(TimePoint deadline) {
  if (deadline >= open_.deadline) return;
  open_.deadline = deadline;
  work_added_.NotifyAll();
}

JournalPosition Journal::Seal() {
  if (open_.record_count == 0) return head_;
  OpenBatch batch = std::exchange(open_, {});
  std::vector<Buffer> payload = batch.records.FinishSegments();
  const bool has_stamps = disk_.GetLayout().format_version >= kFormatVersionWithStamps;
  BatchHeader header{head_.journal_id, head_.sequence + 1, batch.record_count};
  if (!has_stamps) header.records_hash = ComputeRecordsHash(payload);
  payload.insert(payload.begin(), Encode(header));
  const Buffer frame = has_stamps
                           ? StampedFrame(header.journal_id, header.sequence).EncodeFrame(payload)
                           : EncodeFrame(kBatchMagic, payload);
  AddRingWrites(batch.writes, frame);
  head_ = {head_.journal_id, head_.sequence + 1, head_.offset + frame.size()};
  sealed_batches_.push_back({std::move(batch.writes), !has_stamps || batch.has_data_pages});
  work_added_.NotifyAll();
  return head_;
}

void Journal::AddRingWrites(std::vector<DiskWrite>& writes, const Buffer& frame) {
  const uint64_t offset = head_.offset % GetCapacity();
  const size_t size = std::min(frame.size(), GetCapacity() - offset);
  AddDiskWrite(writes, kJournalOffset + offset, frame.Slice(0, size));
  if (size < frame.size()) {
    AddDiskWrite(writes, kJournalOffset, frame.Slice(size, frame.size() - size));
  }

  // Flushing a first write to a sparse file also flushes the host's metadata. During the first pass
  // over the ring, zeros written ahead spare the following batches that cost.
  const uint64_t end = head_.offset + frame.size();
  if (end <= prewritten_offset_ || end >= GetCapacity()) return;
  const size_t prewrite_size =
      std::min(CountPages(GetCapacity() / 64) * kPageSize, kMaxPrewriteSize);
  prewritten_offset_ = std::min(end + prewrite_size, GetCapacity());
  Buffer zeros = Buffer::AllocateAligned(prewritten_offset_ - end);
  std::fill_n(zeros.GetMutableData(), zeros.size(), 0);
  AddDiskWrite(writes, kJournalOffset + end, std::move(zeros));
}

Task<Result<>> Journal::WaitUntilDurable(uint64_t sequence, Duration delay) {
  if (sequence > head_.sequence) {
    AdvanceDeadline(delay > 0ns ? loop_.GetTime() + delay : TimePoint::min());
  }
  while (sequence > committed_sequence_) {
    if (has_stopped_) co_return disk_.GetStatus();
    co_await batch_finished_.Wait();
  }
  co_return {};
}

Task<Result<>> Journal::WriteBatch() {
  SealedBatch batch = std::move(sealed_batches_.front());
  sealed_batches_.pop_front();
  // The device may reorder two writes of one page.
  while (distant_marker_offset_ < head_.offset + kPageSize) co_await batch_finished_.Wait();
  CO_TRY(co_await disk_.Write(std::move(batch.writes), /*is_durable=*/true));
  ++durable_sequence_;
  committed_sequence_ = durable_sequence_ - (batch.needs_successor ? 1 : 0);
  co_return {};
}

Task<Result<>> Journal::WriteMarker(uint64_t offset, bool is_durable) {
  const Buffer header = Encode(BatchHeader{head_.journal_id, durable_sequence_ + 1});
  std::vector<DiskWrite> writes;
  AddDiskWrite(writes, kJournalOffset + (offset % GetCapacity()),
               EncodeFrame(kBatchMagic, {&header, 1}));
  return disk_.Write(std::move(writes), is_durable);
}

Task<Result<>> Journal::WriteCommitMarker() {
  CO_TRY(co_await WriteMarker(head_.offset, /*is_durable=*/true));
  committed_sequence_ = durable_sequence_;
  co_return {};
}

Task<> Journal::WriteDistantMarkers() {
  // Rounding to it reuses each page, which a sparse file must allocate.
  const uint64_t stride =
      std::min(CountPages(GetCapacity() / 16) * kPageSize, kMaxDistantMarkerStride);
  TimePoint due_time = TimePoint::min();
  for (uint64_t marked_sequence = durable_sequence_;;) {
    while (marked_sequence == durable_sequence_) co_await batch_finished_.Wait();
    const TimePoint now = loop_.GetTime();
    due_time =
        std::max(due_time, now - (kMaxDistantMarkerBurstCount * kMeanDistantMarkerInterval)) +
        kMeanDistantMarkerInterval;
    if (due_time > now) co_await Sleep(due_time - now);
    const uint64_t offset = (head_.offset / stride + 2) * stride;
    marked_sequence = durable_sequence_;
    // So full a ring is being checkpointed, and the superblock records the sequence number too.
    if (offset + kPageSize > tail_offset_ + GetCapacity()) continue;
    distant_marker_offset_ = offset;
    std::ignore = co_await WriteMarker(offset, /*is_durable=*/false);
    distant_marker_offset_ = kNoOffset;
    batch_finished_.NotifyAll();
  }
}

Task<> Journal::CommitBatches() {
  while (!has_stopped_) {
    if (sealed_batches_.empty() && open_.deadline <= loop_.GetTime()) Seal();
    if (sealed_batches_.empty() && committed_sequence_ == durable_sequence_) {
      co_await work_added_.WaitUntil(open_.deadline);
      continue;
    }
    auto write = sealed_batches_.empty() ? WriteCommitMarker() : WriteBatch();
    has_stopped_ = !co_await write;
    batch_finished_.NotifyAll();
  }
}

}  // namespace wutong::store
