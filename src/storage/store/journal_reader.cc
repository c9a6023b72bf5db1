#include "store/journal_reader.h"

#include <algorithm>

#include "base/concatenate_buffers.h"
#include "base/safety_rules.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxReadAheadSize = 512 * kKiB;

class JournalReader {
 public:
  explicit JournalReader(StoreDisk& disk)
      : disk_(disk),
        capacity_(disk.GetSuperblock().journal_bytes),
        read_ahead_size_(std::min(CountPages(capacity_ / 8) * kPageSize, kMaxReadAheadSize)) {}

  // Returns the records of the batch after `position` and advances it, or returns nullopt.
  Task<Result<std::optional<std::vector<JournalRecord>>>> ReadBatch(JournalPosition& position) {
    const Buffer first_page = CO_TRY(co_await ReadRing(position.offset, kPageSize));
    if (ParseSequence(first_page) != position.sequence + 1) co_return std::nullopt;
    const uint64_t size = *GetFrameSize(kBatchMagic, first_page);
    const std::optional<Buffer> payload =
        DecodeFrame(kBatchMagic, CO_TRY(co_await ReadRing(position.offset, size)));
    if (!payload) co_return std::nullopt;

    Decoder decoder(*payload);
    std::vector<JournalRecord> records;
    for (auto count = decoder.ReadValue<BatchHeader>().record_count; count > 0; --count) {
      records.push_back(decoder.ReadValue<JournalRecord>());
      if (decoder.HasFailed() || !IsValidRecord(records.back())) {
        co_return MakeError(ErrorCode::kCorrupt, "journal batch {} has a malformed record",
                            position.sequence + 1);
      }
    }
    position = {position.sequence + 1, position.offset + size};
    co_return records;
  }

  // Fails if the unreadable batch after `position` has a successor, which shows it was durable.
  Task<Result<>> CheckEnd(JournalPosition position) {
    const Buffer first_page = CO_TRY(co_await ReadRing(position.offset, kPageSize));
    uint64_t size = read_ahead_size_;
    if (ParseSequence(first_page) == position.sequence + 1) {
      size = std::max(size, *GetFrameSize(kBatchMagic, first_page) + kPageSize);
    }
    const Buffer pages = CO_TRY(co_await ReadRing(position.offset, size));
    for (size_t offset = 0; offset < size; offset += kPageSize) {
      const std::optional<uint64_t> sequence = ParseSequence(pages.Slice(offset, kPageSize));
      if (sequence > position.sequence + 1) {
        co_return MakeError(ErrorCode::kCorrupt,
                            "journal batch {} is damaged, but the later batch {} exists",
                            position.sequence + 1, *sequence);
      }
    }
    co_return {};
  }

  Task<Result<bool>> HasIntactData(const std::vector<JournalRecord>& records) {
    for (const JournalRecord& record : records) {
      for (const auto& [range, entry] : record.entries) {
        if (entry.extents.empty()) continue;
        const Result<Block> block = co_await disk_.ReadBlock({range.first}, entry);
        CO_TRY(disk_.GetStatus());
        if (!block) co_return false;
      }
    }
    co_return true;
  }

 private:
  bool IsValidRecord(const JournalRecord& record) const {
    return std::ranges::all_of(record.entries, [this](const auto& change) {
      const auto& [range, entry] = change;
      return ValidateRange(range) && (range.count == 1 || entry.size == 0) &&
             IsValidEntry(entry, disk_.GetSuperblock().data_page_count);
    });
  }

  // The sequence number of the batch that `page` starts, without verifying its checksum.
  std::optional<uint64_t> ParseSequence(const Buffer& page) const {
    const std::optional<uint64_t> size = GetFrameSize(kBatchMagic, page);
    if (!size || *size > capacity_ / 2) return std::nullopt;
    Decoder decoder(page.Slice(kFrameHeaderSize, kPageSize - kFrameHeaderSize));
    const auto header = decoder.ReadValue<BatchHeader>();
    if (decoder.HasFailed() || header.disk_id != disk_.GetSuperblock().disk_id) return std::nullopt;
    return header.sequence;
  }

  Task<Result<Buffer>> ReadRing(uint64_t offset, size_t size) {
    if (offset < window_offset_ || offset + size > window_offset_ + window_.size()) {
      const uint64_t start = offset % capacity_;
      const size_t window_size = std::max(size, read_ahead_size_);
      const size_t first_size = std::min(window_size, capacity_ - start);
      window_ = CO_TRY(co_await disk_.Read(kJournalOffset + start, first_size));
      window_offset_ = offset;
      if (first_size < window_size) {
        const Buffer rest = CO_TRY(co_await disk_.Read(kJournalOffset, window_size - first_size));
        window_ = ConcatenateBuffers({window_, rest});
      }
    }
    co_return window_.Slice(offset - window_offset_, size);
  }

  StoreDisk& disk_;
  uint64_t capacity_;
  size_t read_ahead_size_;
  uint64_t window_offset_ = 0;
  Buffer window_;
};

}  // namespace

Task<Result<JournalPosition>> ReplayJournal(StoreDisk& disk, JournalPosition start,
                                            std::function<void(JournalRecord)> apply) {
  JournalReader reader(disk);
  JournalPosition applied = start;
  JournalPosition next = start;
  auto batch = CO_TRY(co_await reader.ReadBatch(next));
  while (batch) {
    const JournalPosition batch_end = next;
    auto successor = CO_TRY(co_await reader.ReadBatch(next));
    // A batch shares its flush with its data pages, so the last one may have survived without them.
    if (!successor && IsRuleEnabled("store_validates_last_batch") &&
        !CO_TRY(co_await reader.HasIntactData(*batch))) {
      break;
    }
    for (JournalRecord& record : *batch) {
      // A slice would keep the whole read-ahead window in memory.
      for (auto& [range, entry] : record.entries) {
        entry.data = Buffer::CopyFrom(entry.data.GetView());
      }
      apply(std::move(record));
    }
    applied = batch_end;
    batch = std::move(successor);
  }
  CO_TRY(co_await reader.CheckEnd(applied));
  co_return applied;
}

}  // namespace wutong::store
