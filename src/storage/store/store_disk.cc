#include "store/store_disk.h"

#include <algorithm>

#include "base/concatenate_buffers.h"
#include "runtime/combinators.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxSegmentCount = 64;

// Returns `data` in whole aligned pages, padded with zeros.
Buffer AlignToPages(Buffer data) {
  if ((reinterpret_cast<uintptr_t>(data.data()) | data.size()) % kPageSize == 0) return data;
  Buffer pages = Buffer::AllocateAligned(CountPages(data.size()) * kPageSize);
  char* end = std::copy_n(data.data(), data.size(), pages.GetMutableData());
  std::fill_n(end, pages.size() - data.size(), 0);
  return pages;
}

}  // namespace

void AddDiskWrite(std::vector<DiskWrite>& writes, uint64_t offset, Buffer segment) {
  if (writes.empty() || writes.back().offset + writes.back().size != offset ||
      writes.back().segments.size() == kMaxSegmentCount) {
    writes.push_back({offset});
  }
  writes.back().size += segment.size();
  writes.back().segments.push_back(std::move(segment));
}

StoreDisk::StoreDisk(EventLoop& loop, Disk& disk, const Superblock& superblock)
    : loop_(loop),
      disk_(disk),
      superblock_(superblock),
      flush_count_(loop.GetMetrics().GetValue("store_flushes_total")),
      write_count_(loop.GetMetrics().GetValue("store_disk_writes_total")),
      written_bytes_(loop.GetMetrics().GetValue("store_written_bytes_total")),
      read_bytes_(loop.GetMetrics().GetValue("store_read_bytes_total")) {}

Task<Result<Buffer>> StoreDisk::Read(uint64_t offset, size_t size) {
  CO_TRY(status_);
  const OperationTracker::Operation request(requests_, loop_.GetTime());
  read_bytes_ += size;
  co_return RecordCompletion(co_await disk_.Read(offset, size));
}

Task<Result<>> StoreDisk::Write(std::vector<DiskWrite> writes, bool is_durable) {
  CO_TRY(status_);
  const OperationTracker::Operation request(requests_, loop_.GetTime());
  for (const DiskWrite& write : writes) written_bytes_ += write.size;
  write_count_ += writes.size();
  flush_count_ += is_durable;
  if (writes.size() == 1) {
    co_return RecordCompletion(
        co_await disk_.Write(writes[0].offset, std::move(writes[0].segments), is_durable));
  }
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(writes.size());
  for (DiskWrite& write : writes) {
    tasks.push_back(disk_.Write(write.offset, std::move(write.segments), /*is_durable=*/false));
  }
  CO_TRY(RecordCompletion(co_await WhenAllSucceed(std::move(tasks))));
  if (is_durable) co_return RecordCompletion(co_await disk_.Flush());
  co_return {};
}

void StoreDisk::AddDataWrites(std::vector<DiskWrite>& writes, const Extents& extents,
                              const Buffer& data) const {
  size_t position = 0;
  for (const Extent& extent : extents) {
    const size_t size = std::min(extent.page_count * kPageSize, data.size() - position);
    AddDiskWrite(writes, superblock_.GetDataOffset() + extent.first_page * kPageSize,
                 AlignToPages(data.Slice(position, size)));
    position += size;
  }
}

Task<Result<Buffer>> StoreDisk::ReadExtents(Extents extents) {
  std::vector<Task<Result<Buffer>>> tasks;
  for (const Extent& extent : extents) {
    tasks.push_back(Read(superblock_.GetDataOffset() + extent.first_page * kPageSize,
                         extent.page_count * kPageSize));
  }
  if (tasks.size() == 1) co_return co_await tasks.front();
  co_return ConcatenateBuffers(CO_TRY(co_await WhenAllSucceed(std::move(tasks))));
}

Task<Result<Block>> StoreDisk::ReadBlock(BlockSlice slice, Entry entry) {
  const size_t first_chunk = std::min<size_t>(slice.first_chunk, entry.checksums.size());
  const size_t end_chunk = std::min(first_chunk + slice.chunk_count, entry.checksums.size());
  Block block{{slice.number, 1}, entry.version};
  if (first_chunk == end_chunk) co_return block;

  const size_t offset = first_chunk * kChecksumChunkSize;
  const size_t size = std::min<size_t>(end_chunk * kChecksumChunkSize, entry.size) - offset;
  block.checksums.assign(entry.checksums.begin() + first_chunk,
                         entry.checksums.begin() + end_chunk);
  if (entry.data.empty()) {
    const Extents extents = SliceExtents(entry.extents, offset / kPageSize, CountPages(size));
    block.data = CO_TRY(co_await ReadExtents(extents)).Slice(0, size);
  } else {
    block.data = entry.data.Slice(offset, size);
  }
  if (!block.HasValidChecksums()) {
    co_return MakeError(ErrorCode::kCorrupt, "checksum mismatch: block_number={:#x} version={:#x}",
                        slice.number, entry.version);
  }
  co_return block;
}

bool StoreDisk::IsMakingProgress() const {
  const TimePoint now = loop_.GetTime();
  const Duration timeout =
      now - last_completion_time_ > kHangTimeout ? kHangTimeout : kStallTimeout;
  return status_ && !requests_.HasOperationOlderThan(now - timeout);
}

void StoreDisk::SetFailed(const Error& error) {
  if (!status_) return;
  status_ = MakeError(ErrorCode::kIo, "the block store has stopped: {}", error.message);
  Log(LogLevel::kError, "{}", status_.error().message);
}

}  // namespace wutong::store
