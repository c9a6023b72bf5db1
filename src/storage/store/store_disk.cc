#include "store/store_disk.h"

#include <algorithm>

#include "base/concatenate_buffers.h"
#include "runtime/bulk_work.h"
#include "runtime/combinators.h"
#include "store/damaged_ranges.h"
#include "store/superblock.h"

namespace wutong::store {
namespace {

constexpr size_t kMaxSegmentCount = 64;
constexpr Duration kFullHostRetryInterval = 100ms;
constexpr Duration kMinWarningInterval = 10s;

// Returns `data` in whole aligned pages, padded with zeros.
}  // namespace

Buffer AlignToPages(Buffer data) {
  if ((reinterpret_cast<uintptr_t>(data.data()) | data.size()) % kPageSize == 0) return data;
  Buffer pages = Buffer::AllocateAligned(CountPages(data.size()) * kPageSize);
  char* end = std::copy_n(data.data(), data.size(), pages.GetMutableData());
  std::fill_n(end, pages.size() - data.size(), 0);
  return pages;
}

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
      read_bytes_(loop.GetMetrics().GetValue("store_read_bytes_total")),
      node_damage_count_(loop.GetMetrics().GetValue("store_damaged_reads_total")),
      queue_(loop, disk, [this](const Error& error) { RecordDamage(error.message); }) {}

Task<Result<Buffer>> StoreDisk::ReadFromDevice(uint64_t offset, size_t size,
                                               std::optional<BlockNumber> block_number) {
  CO_TRY(status_);
  read_bytes_ += size;
  co_return co_await queue_.Read(offset, size, block_number);
}

Task<Result<Buffer>> StoreDisk::Read(uint64_t offset, size_t size) {
  Result<Buffer> bytes = co_await ReadFromDevice(offset, size);
  if (bytes) co_return bytes;
  co_return co_await ClassifyReadError(std::move(bytes.error().message));
}

Task<Result<>> StoreDisk::Write(std::vector<DiskWrite> writes, bool is_durable) {
  std::optional<OperationTracker::Operation> full_host_wait;
  for (const DiskWrite& write : writes) written_bytes_ += write.size;
  write_count_ += writes.size();
  flush_count_ += is_durable;
  while (status_) {
    const Result<> result = co_await queue_.Write(writes, is_durable);
    if (result) break;
    if (result.error().code != ErrorCode::kNoSpace) {
      SetFailed(result.error());
      break;
    }
    const TimePoint now = loop_.GetTime();
    if (!full_host_wait) full_host_wait.emplace(full_host_waits_, now);
    if (now >= next_warning_time_) {
      next_warning_time_ = now + kMinWarningInterval;
      Log(LogLevel::kWarning, "disk {:016x} waits for free space in the file system under it: {}",
          GetLayout().disk_id, result.error().message);
    }
    co_await Sleep(kFullHostRetryInterval);
  }
  co_return status_;
}

Task<Result<>> StoreDisk::WriteSuperblock(Superblock superblock) {
  const Semaphore::Permit permit = co_await superblock_mutex_.Acquire();
  superblock.commit_number = superblock_.commit_number + 1;
  const Buffer page = EncodeSuperblock(superblock);
  // A power loss can garble every sector that is being written, so the copies take two flushes.
  // During each, one of the first two copies is valid and is not written.
  const uint64_t first_offset = is_second_copy_current_ ? 0 : kPageSize;
  std::vector<DiskWrite> first_copy;
  std::vector<DiskWrite> other_copies;
  for (const uint64_t offset : ListSuperblockOffsets(superblock.layout, disk_.GetSize())) {
    AddDiskWrite(offset == first_offset ? first_copy : other_copies, offset, page);
  }
  CO_TRY(co_await Write(std::move(first_copy), /*is_durable=*/true));
  CO_TRY(co_await Write(std::move(other_copies), /*is_durable=*/true));
  superblock_ = superblock;
  is_second_copy_current_ = true;
  co_return {};
}

bool StoreDisk::IsCurrentCopy(const Result<Superblock>& copy) const {
  return copy && copy->layout.disk_id == GetLayout().disk_id &&
         copy->commit_number == superblock_.commit_number;
}

Task<Result<>> StoreDisk::RewriteSuperblock() {
  is_second_copy_current_ =
      IsCurrentCopy(DecodeSuperblock(co_await ReadFromDevice(kPageSize, kPageSize)));
  co_return co_await WriteSuperblock(superblock_);
}

void StoreDisk::VerifySize() {
  if (const Result<> result = disk_.CheckSize(); !result) SetFailed(result.error());
}

Task<Result<>> StoreDisk::VerifySuperblock() {
  VerifySize();
  const Semaphore::Permit permit = co_await superblock_mutex_.Acquire();
  const std::vector<uint64_t> offsets = ListSuperblockOffsets(GetLayout(), disk_.GetSize());
  std::vector<Task<Result<Buffer>>> reads;
  reads.reserve(offsets.size());
  for (const uint64_t offset : offsets) reads.push_back(ReadFromDevice(offset, kPageSize));
  const std::vector<Result<Buffer>> pages = co_await WhenAll(std::move(reads));
  std::vector<std::string> errors;
  for (size_t index = 0; const uint64_t offset : offsets) {
    const Result<Superblock> copy = DecodeSuperblock(pages[index++]);
    if (offset == kPageSize) is_second_copy_current_ = IsCurrentCopy(copy);
    if (IsCurrentCopy(copy)) {
      if (copy->layout.format_version == 1) co_return status_;  // It has no other copy.
      continue;
    }
    errors.push_back(fmt::format("superblock at offset {}: {}", offset,
                                 copy ? "it has been replaced" : copy.error().message));
  }
  if (errors.size() == offsets.size()) SetFailed({ErrorCode::kIo, errors.front()});
  if (status_ && !errors.empty()) RecordDamage(errors.front());
  co_return status_;
}

void StoreDisk::AddDataWrites(std::vector<DiskWrite>& writes, const Extents& extents,
                              const Buffer& data) const {
  size_t position = 0;
  for (const Extent& extent : extents) {
    const size_t size = std::min(extent.page_count * kPageSize, data.size() - position);
    AddDiskWrite(writes, GetLayout().GetPageOffset(extent.first_page),
                 AlignToPages(data.Slice(position, size)));
    position += size;
  }
}

Task<Result<Buffer>> StoreDisk::ReadExtent(Extent extent, std::optional<BlockNumber> block_number) {
  Result<Buffer> bytes = co_await ReadFromDevice(GetLayout().GetPageOffset(extent.first_page),
                                                 extent.page_count * kPageSize, block_number);
  if (bytes) co_return bytes;
  if (status_) unreadable_extents_.push_back(extent);
  co_return co_await ClassifyReadError(std::move(bytes.error().message));
}

Task<Result<Buffer>> StoreDisk::ReadExtents(Extents extents,
                                            std::optional<BlockNumber> block_number) {
  if (extents.size() == 1) co_return co_await ReadExtent(extents.front(), block_number);
  std::vector<Task<Result<Buffer>>> tasks;
  for (const Extent& extent : extents) tasks.push_back(ReadExtent(extent, block_number));
  co_return ConcatenateBuffers(CO_TRY(co_await WhenAllSucceed(std::move(tasks))));
}

Task<Result<Block>> StoreDisk::ReadBlock(BlockSlice slice, Entry entry) {
  // A placeholder has one chunk, and stands for all chunks of its block.
  if (slice.first_chunk > 0 && IsPlaceholder(entry.data, entry.checksums)) slice.first_chunk = 0;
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
    block.data = CO_TRY(co_await ReadExtents(extents, slice.number)).Slice(0, size);
  } else {
    block.data = entry.data.Slice(offset, size);
  }
  if (co_await VerifyChecksums(block)) co_return block;
  co_return co_await ClassifyReadError(fmt::format(
      "checksum mismatch: block_number={:#x} version={:#x}", slice.number, entry.version));
}

Task<std::optional<Buffer>> StoreDisk::ReadIntactData(Entry entry) {
  const Result<Buffer> pages = co_await ReadExtents(entry.extents);
  if (!pages) co_return std::nullopt;
  Buffer data = pages->Slice(0, entry.size);
  if (ComputeChunkChecksums(data) != entry.checksums) co_return std::nullopt;
  co_return data;
}

Task<Result<Buffer>> StoreDisk::ReadPage(PagePointer pointer, CopySelection selection,
                                         std::function<void()> on_damaged_copy) {
  Result<Buffer> page = std::unexpected(Error{});
  bool has_damaged_copy = false;
  for (const uint64_t data_page : pointer.pages) {
    if (data_page >= GetLayout().data_page_count) {
      co_return RecordDamage(fmt::format("data page {} is beyond the disk", data_page));
    }
    Result<Buffer> copy = co_await ReadExtent({data_page, 1});
    if (copy && ComputePageChecksum(copy->GetView()) != pointer.checksum) {
      copy = co_await ClassifyReadError(fmt::format("checksum mismatch: index page at offset {}",
                                                    GetLayout().GetPageOffset(data_page)));
    }
    has_damaged_copy |= !copy;
    if (!page) page = std::move(copy);
    if (page && selection == CopySelection::kFirstValid) break;
  }
  if (page && has_damaged_copy && on_damaged_copy) {
    on_damaged_copy();
    // The checkpoint that the damage has started may have run before the valid copy was read.
    NotifyDamage();
  }
  co_return page;
}

Task<std::unexpected<Error>> StoreDisk::ClassifyReadError(std::string description) {
  if (!co_await VerifySuperblock()) co_return std::unexpected(status_.error());
  co_return RecordDamage(std::move(description));
}

void StoreDisk::NotifyDamage() {
  ++damage_count_;
  damage_found_.NotifyAll();
}

std::unexpected<Error> StoreDisk::RecordDamage(std::string description) {
  ++node_damage_count_;
  NotifyDamage();
  if (const TimePoint now = loop_.GetTime(); now >= next_warning_time_) {
    next_warning_time_ = now + kMinWarningInterval;
    Log(LogLevel::kWarning, "disk {:016x} is damaged: {}", GetLayout().disk_id, description);
  }
  return std::unexpected(Error{ErrorCode::kCorrupt, std::move(description)});
}

Task<uint64_t> StoreDisk::WaitForDamage(uint64_t known_count) {
  while (damage_count_ <= known_count) co_await damage_found_.Wait();
  co_return damage_count_;
}

bool StoreDisk::IsMakingProgress() const {
  return status_ && queue_.IsMakingProgress() &&
         !full_host_waits_.HasOperationOlderThan(loop_.GetTime() - DeviceQueue::kHangTimeout);
}

void StoreDisk::SetFailed(const Error& error) {
  if (!status_) return;
  status_ = MakeError(ErrorCode::kIo, "the block store has stopped: {}", error.message);
  Log(LogLevel::kError, "disk {:016x}: {}", GetLayout().disk_id, status_.error().message);
}

}  // namespace wutong::store
