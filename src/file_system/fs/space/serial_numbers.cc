#include "fs/space/serial_numbers.h"

#include "fs/caching/lock_tags.h"
#include "fs/change.h"

namespace wutong::fs {
namespace {

constexpr size_t kMaxCachedChunkCount = 1 << 15;

}  // namespace

std::optional<uint64_t> PackSerialNumber(InodeNumber inode) {
  if (inode == kRootInode) return kRootInode;
  const GroupId group = GetGroupId(inode);
  const uint64_t index = GetBlockIndex(inode);
  const uint64_t first_serial = group * kGroupSerialCount;
  if (FindRegion(index) == Region::kInodes) {
    return first_serial + kInodeIndexCount + (index - kFirstInodeIndex);
  }
  const uint64_t first_index = ComputeFirstIndex(group, GetAllocatableIndexes(Region::kRanges, 0));
  const uint64_t offset = index - first_index + kRootInode + 1;
  if (index < first_index || offset >= kInodeIndexCount) return std::nullopt;
  return first_serial + offset;
}

Task<Result<uint64_t>> SerialTable::GetSerialNumber(InodeNumber inode) {
  if (const std::optional<uint64_t> serial = PackSerialNumber(inode)) co_return *serial;
  const GroupId group = GetGroupId(inode);
  const uint64_t index = GetBlockIndex(inode);
  if (FindRegion(index) != Region::kRanges) {
    co_return MakeError(ErrorCode::kCorrupt, "{:#x} is not the number of an inode", inode);
  }
  const BlockNumber number =
      MakeBlockNumber(group, kFirstSerialTableIndex + (index / kFormat1ChunkSize));
  if (!cached_chunks_.contains(number)) {
    const SerialChunk chunk = CO_TRY(co_await ReadOrCreateChunk(number));
    if (cached_chunks_.size() >= kMaxCachedChunkCount) cached_chunks_.clear();
    cached_chunks_[number] = chunk;
  }
  co_return *PackSerialNumber(cached_chunks_.at(number).first_inode + (index % kFormat1ChunkSize));
}

Task<Result<std::vector<DirectoryEntry>>> SerialTable::AddSerialNumbers(
    Task<Result<std::vector<DirectoryEntry>>> listing) {
  std::vector<DirectoryEntry> entries = CO_TRY(co_await listing);
  for (DirectoryEntry& entry : entries) {
    std::optional<uint64_t> serial = PackSerialNumber(entry.inode);
    if (!serial) serial = CO_TRY(co_await GetSerialNumber(entry.inode));
    entry.serial_number = *serial;
  }
  co_return entries;
}

Task<Result<SerialChunk>> SerialTable::ReadOrCreateChunk(BlockNumber number) {
  const Semaphore::Permit permit = co_await group_mutexes_[GetGroupId(number)].Acquire();
  if (cached_chunks_.contains(number)) co_return cached_chunks_.at(number);
  Block block = CO_TRY(co_await session_.metadata.Read(number));
  if (block.IsPresent()) co_return DecodeBlock<SerialChunk>(block);

  const lock::LockPin pin = CO_TRY(co_await session_.locks.Acquire(
      {.name = number, .minimum = lock::kModeX, .tag = kUncachedTag}));
  block = CO_TRY(co_await session_.metadata.Read(number));
  if (block.IsPresent()) co_return DecodeBlock<SerialChunk>(block);
  const ReservedNumbers unused = CO_TRY(co_await session_.counters.ReserveNumbers(
      GetGroupId(number), Region::kInodes, kFormat1ChunkSize));
  const SerialChunk chunk{unused.range.first};
  Change change(session_);
  change.PutBlock(number, EncodeTagged(chunk));
  co_await session_.log.WaitUntilDurable(change.Commit(Visibility::kImmediate));
  co_return chunk;
}

}  // namespace wutong::fs
