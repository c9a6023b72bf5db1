#include "fs/file_read.h"

#include <unistd.h>

#include "fs/inode_locks.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

// Reads the extents of one block with one request.
Task<Result<>> ReadBlockExtents(Session& session, std::span<const Extent> extents,
                                ByteRanges& output) {
  const uint32_t first_chunk = extents.front().block_offset / kChecksumChunkSize;
  const uint32_t begin = first_chunk * kChecksumChunkSize;
  const uint32_t size = extents.back().block_offset + extents.back().size - begin;
  const uint32_t chunk_count = (size + kChecksumChunkSize - 1) / kChecksumChunkSize;
  const Block block =
      CO_TRY(co_await session.blocks.Read({extents.front().block, first_chunk, chunk_count}));
  if (block.data.size() < size) {
    co_return MakeError(ErrorCode::kNotFound, "data block {:#x} at file offset {} is absent",
                        extents.front().block, extents.front().offset);
  }
  for (const Extent& extent : extents) {
    output.Insert(extent.offset, block.data.Slice(extent.block_offset - begin, extent.size));
  }
  co_return {};
}

}  // namespace

Task<Result<>> ReadExtents(Session& session, const CachedInode& file, std::vector<Extent> extents,
                           ByteRanges& output) {
  if (extents.empty()) co_return {};
  // Data that is attached to a record reaches its replicas with that record.
  if (file.sequence > session.log.GetDurableSequence()) {
    co_await session.log.WaitUntilDurable(file.sequence);
  }
  std::ranges::sort(extents, {}, [](const Extent& extent) {
    return std::pair(extent.block, extent.block_offset);
  });
  std::vector<Task<Result<>>> reads;
  for (auto first = extents.begin(); first != extents.end();) {
    const auto last =
        std::ranges::upper_bound(first, extents.end(), first->block, {}, &Extent::block);
    reads.push_back(ReadBlockExtents(session, {first, last}, output));
    first = last;
  }
  CO_TRY(co_await WhenAllSucceed(std::move(reads)));
  co_return {};
}

Task<Result<std::vector<Buffer>>> ReadFile(Session& session, const OpenFile& file, uint64_t offset,
                                           size_t size) {
  const LockedInode locked = CO_TRY(co_await LockInode(session, {file.inode, kModeS}));
  const Inode& inode = locked.GetInode();
  if (inode.IsDirectory()) co_return MakePosixError(EISDIR);
  if (offset >= kMaxFileSize) co_return std::vector<Buffer>();
  for (;;) {
    const Version data_version = inode.data_version;
    FileMap map(session, *locked.cached);
    CO_TRY(co_await map.LoadPages(offset, std::min(offset + size, inode.status.size)));
    if (inode.data_version != data_version) continue;
    const uint64_t end = std::min(offset + size, MakeAttributes(session, locked).status.size);
    if (offset >= end) co_return std::vector<Buffer>();

    ByteRanges buffered;
    buffered.InsertFrom(file.uploading, offset, end);
    buffered.InsertFrom(file.dirty, offset, end);
    ByteRanges bytes;
    bytes.Insert(0, inode.inline_data);
    if (buffered.GetByteCount() < end - offset) {
      const Result<> result = co_await ReadExtents(
          session, *locked.cached, map.GetExtents(offset, std::min(end, inode.status.size)), bytes);
      // A writer on this node may have replaced the blocks meanwhile.
      if (!result && inode.data_version != data_version) continue;
      CO_TRY(result);
    }
    bytes.InsertFrom(buffered);
    co_return bytes.GetBytes(offset, end);
  }
}

Task<Result<uint64_t>> SeekFile(Session& session, InodeNumber inode, uint64_t offset, int whence) {
  const LockedInode locked = CO_TRY(co_await LockInode(session, {inode, kModeS}));
  const uint64_t size = locked.GetInode().status.size;
  const uint64_t inline_size = locked.GetInode().inline_data.size();
  if (offset >= size) co_return MakePosixError(ENXIO);
  if (offset < inline_size) co_return whence == SEEK_DATA ? offset : inline_size;

  uint64_t position = offset;
  while (position < size) {
    FileMap map(session, *locked.cached);
    const std::optional<uint32_t> page = CO_TRY(co_await map.FindPage(position / kPageSpan));
    if (!page || (whence == SEEK_HOLE && *page != position / kPageSpan)) break;
    position = std::max(position, *page * kPageSpan);
    const uint64_t page_end = (*page + 1) * kPageSpan;
    CO_TRY(co_await map.LoadPages(position, page_end));
    for (const Extent& extent : map.GetExtents(position, page_end)) {
      if (whence == SEEK_DATA) co_return extent.offset;
      if (extent.offset == position) position = extent.GetEnd();
    }
    if (whence == SEEK_HOLE && position < page_end) break;
    position = page_end;
  }
  if (whence == SEEK_DATA) co_return MakePosixError(ENXIO);
  co_return std::min(position, size);
}

}  // namespace wutong
