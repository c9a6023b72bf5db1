#include "fs/files/file_read.h"

#include <unistd.h>

#include "fs/caching/inode_locks.h"
#include "fs/files/data_blocks.h"
#include "fs/files/map_verification.h"
#include "fs/files/staged_appends.h"
#include "fs/repair.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// Data that is attached to a record reaches its replicas with that record.
bool IsDataStored(const Session& session, const CachedInode& file) {
  return file.sequence <= session.log.GetDurableSequence();
}

// Reads the extents of one block with one request.
Task<Result<>> ReadBlockExtents(Session& session, std::span<const Extent> extents,
                                uint64_t file_size, ByteRanges& output, bool is_sequential) {
  const uint32_t begin = extents.front().block_offset;
  const uint32_t end = extents.back().block_offset + extents.back().size;
  const Buffer data = CO_TRY(co_await ReadDataBlock(
      session, {extents.front().block, extents.front().block_size, begin, end - begin, file_size},
      is_sequential));
  for (const Extent& extent : extents) {
    output.Insert(extent.offset, data.Slice(extent.block_offset - begin, extent.size));
  }
  co_return {};
}

void PrefetchExtents(Session& session, const CachedInode& file, Readahead& readahead,
                     const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    const cache::FilePosition position{file.number, extent.offset, file.inode.status.size};
    if (!PrefetchDataBlock(session, extent.block, extent.block_size, position)) return;
    readahead.RecordPrefetch(extent.GetEnd());
  }
}

// Archive formats and disk images describe holes in whole sectors, and their tools lose data at any
// other boundary. A unit that has any stored byte therefore counts as data.
constexpr uint64_t kHoleAlignment = 4 * kKiB;

uint64_t AlignHoleEnd(uint64_t offset) { return offset / kHoleAlignment * kHoleAlignment; }
uint64_t AlignHoleBegin(uint64_t offset) { return AlignHoleEnd(offset + kHoleAlignment - 1); }

Task<Result<uint64_t>> FindDataOrHole(Session& session, const LockedInode& locked, uint64_t offset,
                                      int whence) {
  const uint64_t size = locked.GetInode().status.size;
  const uint64_t inline_end = std::min(AlignHoleBegin(locked.GetInode().inline_data.size()), size);
  if (offset >= size) co_return MakePosixError(ENXIO);
  if (offset < inline_end) co_return whence == SEEK_DATA ? offset : inline_end;
  CO_TRY(co_await VerifyHoles(session, *locked.cached));
  uint64_t position = AlignHoleEnd(offset);
  while (position < size) {
    FileMap map(session, *locked.cached);
    const std::optional<uint32_t> page = CO_TRY(co_await map.FindPage(position / kPageSpan));
    if (!page || (whence == SEEK_HOLE && *page != position / kPageSpan)) break;
    position = std::max(position, *page * kPageSpan);
    const uint64_t page_end = (*page + 1) * kPageSpan;
    CO_TRY(co_await map.LoadPages(position, page_end));
    for (const Extent& extent : map.GetExtents(position, std::min(page_end, size))) {
      const uint64_t data_begin = AlignHoleEnd(extent.offset);
      if (whence == SEEK_DATA) co_return std::max(data_begin, offset);
      if (data_begin <= position) position = AlignHoleBegin(extent.GetEnd());
    }
    if (whence == SEEK_HOLE && position < page_end) break;
    position = page_end;
  }
  if (whence == SEEK_DATA) co_return MakePosixError(ENXIO);
  co_return std::clamp(position, offset, size);
}

}  // namespace

Task<Result<>> ReadExtents(Session& session, const CachedInode& file, std::vector<Extent> extents,
                           ByteRanges& output, bool is_sequential) {
  if (extents.empty()) co_return {};
  if (!IsDataStored(session, file)) co_await session.log.WaitUntilDurable(file.sequence);
  std::ranges::sort(extents, {}, [](const Extent& extent) {
    return std::pair(extent.block, extent.block_offset);
  });
  std::vector<Task<Result<>>> reads;
  for (auto first = extents.begin(); first != extents.end();) {
    const auto last =
        std::ranges::upper_bound(first, extents.end(), first->block, {}, &Extent::block);
    reads.push_back(
        ReadBlockExtents(session, {first, last}, file.inode.status.size, output, is_sequential));
    first = last;
  }
  CO_TRY(co_await WhenAllSucceed(std::move(reads)));
  co_return {};
}

void PrefetchFileStart(Session& session, const CachedInode& file, uint64_t size) {
  if (!IsDataStored(session, file)) return;
  for (const Extent& extent : file.inode.first_page.extents) {
    if (extent.offset >= size) continue;
    PrefetchDataBlock(session, extent.block, extent.block_size,
                      {.file_size = file.inode.status.size});
  }
}

void PrefetchSmallFile(Session& session, CachedInode& file) {
  if (!std::exchange(file.has_been_opened, true) && file.inode.GetMappedEnd() <= kWindowSize) {
    PrefetchFileStart(session, file, kWindowSize);
  }
}

Task<Result<std::vector<Buffer>>> ReadFile(Session& session, Handle& handle, uint64_t offset,
                                           size_t size) {
  for (int stall_count = 0;; ++stall_count) {
    LockedInode locked = CO_TRY(co_await LockInode(session, {handle.file->inode, lock::kModeS}));
    handle.file->RecordVersions(locked.GetInode());
    // A small read can fetch a whole block.
    std::optional<ExpiringSemaphore::Permit> memory = co_await session.read_memory.Acquire(
        std::min<uint64_t>(locked.GetInode().status.size, std::max<uint64_t>(size, kWindowSize)));
    // The stall can have been for a map page that only the prefetch needs.
    Readahead no_readahead;
    Readahead& readahead = stall_count == 0 ? handle.readahead : no_readahead;
    std::vector<Extent> extents;
    auto pieces = co_await session.stalls.Watch(
        ReadLockedFile(session, locked, *handle.file, readahead, offset, size, &extents),
        stall_count);
    if (pieces) co_return *std::move(pieces);
    memory.reset();
    locked.pin = {};
    if (!extents.empty()) {
      // The blocks may have been freed by now, and the next attempt reports any other error.
      ByteRanges bytes;
      std::ignore = co_await ReadExtents(session, *locked.cached, std::move(extents), bytes,
                                         readahead.IsSequential());
    } else if (offset + size > kPageSpan) {
      co_await session.metadata.WaitForRanges(locked.GetInode().GetRanges());
    }
  }
}

Task<Result<std::vector<Buffer>>> ReadLockedFile(Session& session, const LockedInode& locked,
                                                 const OpenFile& file, Readahead& readahead,
                                                 uint64_t offset, size_t size,
                                                 std::vector<Extent>* awaited_extents) {
  const Inode& inode = locked.GetInode();
  if (inode.IsDirectory()) co_return MakePosixError(EISDIR);
  CO_TRY(CheckContentsAreCurrent(session, file.inode, inode));
  if (offset >= kMaxFileSize) co_return std::vector<Buffer>();
  readahead.RecordRead(offset, size);
  const bool is_sequential = readahead.IsSequential();
  const auto [prefetch_begin, prefetch_end] = readahead.GetPrefetchRange();
  for (;;) {
    const Version data_version = inode.data_version;
    const uint64_t stored_end = GetStoredEnd(inode, file);
    FileMap map(session, *locked.cached);
    CO_TRY(co_await map.LoadPages(offset, std::min(prefetch_end, stored_end)));
    co_await WaitForProvisionalChanges(session, *locked.cached);
    if (inode.data_version != data_version) continue;
    const uint64_t end = std::min(offset + size, MakeAttributes(session, locked).status.size);
    if (offset >= end) co_return std::vector<Buffer>();

    const ByteRanges buffered = file.buffer.CopyUncommitted(offset, end);
    ByteRanges bytes;
    bytes.Insert(0, inode.inline_data);
    if (buffered.GetByteCount() < end - offset) {
      std::vector<Extent> extents = map.GetExtents(offset, std::min(end, stored_end));
      if (is_sequential && IsDataStored(session, *locked.cached)) {
        // The requested blocks go first, so that they do not wait behind the prefetched ones.
        PrefetchExtents(session, *locked.cached, readahead, extents);
        PrefetchExtents(session, *locked.cached, readahead,
                        map.GetExtents(prefetch_begin, std::min(prefetch_end, stored_end)));
        if (readahead.TakeEndOfFile(stored_end)) {
          session.sequence_prefetcher.RecordEndOfFile(*locked.cached);
        }
      }
      const Version version = locked.cached->version;
      if (awaited_extents != nullptr) *awaited_extents = extents;
      const Result<> result =
          co_await ReadExtents(session, *locked.cached, std::move(extents), bytes, is_sequential);
      if (awaited_extents != nullptr) awaited_extents->clear();
      // A writer on this node may have replaced the blocks meanwhile.
      if (!result && locked.cached->version != version) continue;
      CO_TRY(result);
    }
    bytes.InsertFrom(buffered);
    if (end > kPageSpan && bytes.GetByteCount() < end - offset) {
      CO_TRY(co_await VerifyHoles(session, *locked.cached));
    }
    co_return bytes.GetBytes(offset, end);
  }
}

Task<Result<uint64_t>> SeekFile(Session& session, InodeNumber inode, uint64_t offset, int whence) {
  for (int stall_count = 0;; ++stall_count) {
    LockedInode locked = CO_TRY(co_await LockInode(session, {inode, lock::kModeS}));
    if (const auto position = co_await session.stalls.Watch(
            FindDataOrHole(session, locked, offset, whence), stall_count)) {
      co_await session.WaitUntilObservable(locked.cached->provisional_sequence);
      co_return *position;
    }
    locked.pin = {};
    co_await session.metadata.WaitForRanges(locked.GetInode().GetRanges());
  }
}

}  // namespace wutong::fs
