#include "store/journal_reader.h"

#include <algorithm>
#include <set>

#include "base/concatenate_buffers.h"
#include "base/safety_rules.h"
#include "store/stamped_frame.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxReadAheadSize = 512 * kKiB;
// How far beyond a missing batch its successor is looked for.
constexpr size_t kMaxSearchSize = 4 * kMiB;

struct Batch {
  std::vector<JournalRecord> records;
  JournalPosition end;
  bool has_intact_records = true;  // By BatchHeader::records_hash.
};

// The size of the batch's frame that `page` starts.
std::optional<uint64_t> GetBatchSize(const Buffer& page) {
  if (!page.GetView().starts_with(kStampedBatchMagic)) return GetFrameSize(kBatchMagic, page);
  return ComputeStampedFrameSize(LoadFixed<uint32_t>(page.data() + kStampedBatchMagic.size()));
}

class JournalReader {
 public:
  explicit JournalReader(StoreDisk& disk)
      : disk_(disk),
        start_(disk.GetSuperblock().replay_position),
        capacity_(disk.GetLayout().journal_bytes),
        read_ahead_size_(std::min(CountPages(capacity_ / 8) * kPageSize, kMaxReadAheadSize)) {}

  // Returns the batch after `position`, or nullopt if it is absent, damaged or a commit marker.
  Task<Result<std::optional<Batch>>> ReadBatch(JournalPosition position) {
    std::optional<Frame> frame = CO_TRY(co_await ReadStampedFrame(position));
    if (!frame) frame = CO_TRY(co_await ReadPlainFrame(position));
    if (!frame) co_return std::nullopt;
    const auto& [payload, size] = *frame;

    Decoder decoder(payload);
    Batch batch{.end = {position.journal_id, position.sequence + 1, position.offset + size}};
    const auto header = decoder.ReadValue<BatchHeader>();
    const Buffer records =
        payload.Slice(payload.size() - decoder.GetRemainingSize(), decoder.GetRemainingSize());
    batch.has_intact_records =
        !header.records_hash || header.records_hash == ComputeRecordsHash({&records, 1});
    for (auto count = header.record_count; count > 0; --count) {
      batch.records.push_back(decoder.ReadValue<JournalRecord>());
      if (decoder.HasFailed() || !IsValidRecord(batch.records.back())) co_return std::nullopt;
    }
    if (batch.records.empty()) co_return std::nullopt;
    co_return batch;
  }

  // Returns the position before the first batch that follows the missing one after `position`.
  Task<Result<std::optional<JournalPosition>>> FindSuccessor(JournalPosition position) {
    const Buffer first_page = CO_TRY(co_await ReadRing(position.offset, kPageSize));
    uint64_t size = std::min(capacity_ / 2, kMaxSearchSize);
    if (ParseSequence(first_page) == position.sequence + 1) {
      size += *GetBatchSize(first_page);
    }
    if (position.sequence < disk_.GetSuperblock().durable_sequence) size = capacity_;
    const uint64_t end_offset = position.offset + std::min(size, GetRemainingSize(position));
    for (uint64_t offset = position.offset + kPageSize; offset < end_offset; offset += kPageSize) {
      const auto sequence = ParseSequence(CO_TRY(co_await ReadRing(offset, kPageSize)));
      if (sequence > position.sequence + 1) {
        co_return JournalPosition{position.journal_id, *sequence - 1, offset};
      }
    }
    co_return std::nullopt;
  }

  // Whether the write of a batch or commit marker after `position` has begun.
  Task<Result<bool>> HasSuccessor(JournalPosition position) {
    co_return ParseSequence(CO_TRY(co_await ReadRing(position.offset, kPageSize))) ==
        position.sequence + 1;
  }

  Task<bool> HasIntactData(const Batch& batch) {
    if (!batch.has_intact_records) co_return false;
    for (const JournalRecord& record : batch.records) {
      std::optional<uint64_t> data_hash;
      for (const auto& [range, entry] : record.entries) {
        if (entry.extents.empty()) continue;
        const std::optional<Buffer> data = co_await disk_.ReadIntactData(entry);
        if (!data) co_return false;
        data_hash = ExtendDataHash(data_hash, *data);
      }
      if (record.data_hash && record.data_hash != data_hash) co_return false;
    }
    co_return true;
  }

  // Whether ReadBatch has found a frame whose stamps show damage.
  bool HasFoundDamage() const { return has_found_damage_; }

 private:
  struct Frame {
    Buffer payload;
    uint64_t size = 0;
  };

  Task<Result<std::optional<Frame>>> ReadPlainFrame(JournalPosition position) {
    const Buffer first_page = CO_TRY(co_await ReadRing(position.offset, kPageSize));
    const std::optional<uint64_t> size = GetFrameSize(kBatchMagic, first_page);
    if (!size || *size > GetRemainingSize(position) ||
        ParseSequence(first_page) != position.sequence + 1) {
      co_return std::nullopt;
    }
    const std::optional<Buffer> payload =
        DecodeFrame(kBatchMagic, CO_TRY(co_await ReadRing(position.offset, *size)));
    co_return payload ? std::optional(Frame{*payload, *size}) : std::nullopt;
  }

  Task<Result<std::optional<Frame>>> ReadStampedFrame(JournalPosition position) {
    const StampedFrame frame(position.journal_id, position.sequence + 1);
    const auto is_unreadable = [&](size_t page_index) {
      return unreadable_offsets_.contains(
          kJournalOffset + ((position.offset + (page_index * kPageSize)) % capacity_));
    };
    const uint64_t max_size = std::min(capacity_ / 2, GetRemainingSize(position));
    std::optional<uint64_t> size;
    bool has_damaged_sector = false;
    // Two readable pages without any stamp show that no write was completed.
    for (size_t index = 0, absent_count = 0;
         !size && absent_count < 2 && index < max_size / kPageSize; ++index) {
      const Buffer page =
          CO_TRY(co_await ReadRing(position.offset + (index * kPageSize), kPageSize));
      size = frame.FindFrameSize(page, index);
      if (frame.HasDamagedSector(page, index)) {
        has_damaged_sector = true;
      } else if (!is_unreadable(index)) {
        ++absent_count;
      }
    }
    if (!size || *size > max_size) {
      has_found_damage_ |= has_damaged_sector;
      co_return std::nullopt;
    }
    const auto [payload, is_damaged] =
        frame.DecodeFrame(CO_TRY(co_await ReadRing(position.offset, *size)), is_unreadable);
    has_found_damage_ |= is_damaged;
    co_return payload ? std::optional(Frame{*payload, *size}) : std::nullopt;
  }

  uint64_t GetRemainingSize(JournalPosition position) const {
    return capacity_ - (position.offset - start_.offset);
  }

  bool IsValidRecord(const JournalRecord& record) const {
    return std::ranges::all_of(record.entries, [this](const auto& change) {
      const auto& [range, entry] = change;
      return ValidateRange(range) && (range.count == 1 || entry.size == 0) &&
             IsValidEntry(entry, disk_.GetLayout().data_page_count);
    });
  }

  // The sequence number of the batch that `page` starts, without verifying its checksum.
  std::optional<uint64_t> ParseSequence(const Buffer& page) const {
    const std::optional<uint64_t> size = GetBatchSize(page);
    if (!size || *size > capacity_ / 2) return std::nullopt;
    Decoder decoder(page.Slice(kFrameHeaderSize, kPageSize - kFrameHeaderSize));
    const auto header = decoder.ReadValue<BatchHeader>();
    if (decoder.HasFailed() || header.journal_id != start_.journal_id) return std::nullopt;
    return header.sequence;
  }

  // An unreadable page reads as zeros.
  Task<Result<Buffer>> ReadPages(uint64_t offset, size_t size) {
    Result<Buffer> pages = co_await disk_.Read(offset, size);
    if (pages || pages.error().code != ErrorCode::kCorrupt) co_return pages;
    if (size == kPageSize) {
      unreadable_offsets_.insert(offset);
      co_return Buffer::CopyFrom(std::string(kPageSize, 0));
    }
    const size_t first_size = size / kPageSize / 2 * kPageSize;
    const Buffer first = CO_TRY(co_await ReadPages(offset, first_size));
    const Buffer second = CO_TRY(co_await ReadPages(offset + first_size, size - first_size));
    co_return ConcatenateBuffers({first, second});
  }

  Task<Result<Buffer>> ReadRing(uint64_t offset, size_t size) {
    if (offset < window_offset_ || offset + size > window_offset_ + window_.size()) {
      const uint64_t start = offset % capacity_;
      const size_t window_size = std::max(size, read_ahead_size_);
      const size_t first_size = std::min(window_size, capacity_ - start);
      window_ = CO_TRY(co_await ReadPages(kJournalOffset + start, first_size));
      window_offset_ = offset;
      if (first_size < window_size) {
        const Buffer rest = CO_TRY(co_await ReadPages(kJournalOffset, window_size - first_size));
        window_ = ConcatenateBuffers({window_, rest});
      }
    }
    co_return window_.Slice(offset - window_offset_, size);
  }

  StoreDisk& disk_;
  JournalPosition start_;
  uint64_t capacity_;
  size_t read_ahead_size_;
  uint64_t window_offset_ = 0;
  Buffer window_;
  std::set<uint64_t> unreadable_offsets_;
  bool has_found_damage_ = false;
};

}  // namespace

Task<Result<ReplayResult>> ReplayJournal(StoreDisk& disk,
                                         std::function<void(JournalRecord)> apply) {
  JournalReader reader(disk);
  const uint64_t durable_sequence = disk.GetSuperblock().durable_sequence;
  ReplayResult result{disk.GetSuperblock().replay_position};
  const auto apply_batch = [&](Batch batch) {
    for (JournalRecord& record : batch.records) {
      // A slice would keep the whole read-ahead window in memory.
      for (auto& [range, entry] : record.entries) {
        entry.data = Buffer::CopyFrom(entry.data.GetView());
      }
      // A floor declares that the replica has every write below it.
      if (result.has_lost_batches) record.floors.clear();
      apply(std::move(record));
    }
    result.head = batch.end;
  };

  // A batch is written only after its predecessor is durable.
  std::optional<Batch> last_batch;
  for (std::optional<JournalPosition> next = result.head; next;) {
    std::optional<Batch> batch = CO_TRY(co_await reader.ReadBatch(*next));
    next = batch ? batch->end : CO_TRY(co_await reader.FindSuccessor(*next));
    if (!next) break;
    if (last_batch) apply_batch(*std::move(last_batch));
    result.has_lost_batches |= !batch;
    last_batch = std::move(batch);
  }
  // A batch shares its flush with its data pages, so the last one may have survived without them.
  if (last_batch && (last_batch->end.sequence <= durable_sequence ||
                     !IsRuleEnabled("store_validates_last_batch") ||
                     CO_TRY(co_await reader.HasSuccessor(last_batch->end)) ||
                     co_await reader.HasIntactData(*last_batch))) {
    apply_batch(*std::move(last_batch));
  }
  result.has_lost_batches |= result.head.sequence < durable_sequence || reader.HasFoundDamage();
  co_return result;
}

}  // namespace wutong::store
