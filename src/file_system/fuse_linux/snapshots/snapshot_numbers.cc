#include "fuse_linux/snapshots/snapshot_numbers.h"

#include "base/log.h"

namespace wutong::fuse {
namespace {

constexpr uint64_t kChunkSize = uint64_t{1} << 20;
constexpr uint64_t kMaxChunkCount = (uint64_t{1} << 53) / kChunkSize;

}  // namespace

uint64_t SnapshotNumbers::AssignNumber(Inode inode) {
  const uint64_t offset = inode.number % kChunkSize;
  inode.number -= offset;
  const auto [chunk, is_new] = chunk_indexes_.try_emplace(inode, last_chunk_index_ + 1);
  if (is_new) first_inodes_[++last_chunk_index_] = inode;
  CHECK(last_chunk_index_ < kMaxChunkCount);
  return (chunk->second * kChunkSize) + offset;
}

std::optional<SnapshotNumbers::Inode> SnapshotNumbers::FindInode(uint64_t number) const {
  const auto chunk = first_inodes_.find(number / kChunkSize);
  if (chunk == first_inodes_.end()) return std::nullopt;
  return Inode{chunk->second.snapshot, chunk->second.number + (number % kChunkSize)};
}

void SnapshotNumbers::EraseSnapshot(fs::SnapshotId snapshot) {
  auto chunk = chunk_indexes_.lower_bound({snapshot, 0});
  while (chunk != chunk_indexes_.end() && chunk->first.snapshot == snapshot) {
    first_inodes_.erase(chunk->second);
    chunk = chunk_indexes_.erase(chunk);
  }
}

}  // namespace wutong::fuse
