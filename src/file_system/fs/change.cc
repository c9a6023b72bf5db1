#include "fs/change.h"

#include <algorithm>

#include "cluster/member/footprint_tracker.h"
#include "fs/snapshots/block_history.h"

namespace wutong::fs {

void Change::PutInode(CachedInode& cached) {
  if (std::ranges::find(inodes_, &cached) == inodes_.end()) inodes_.push_back(&cached);
}

void Change::PreserveBlock(BlockHistory& history, InodeNumber owner, uint64_t min_generation,
                           uint64_t max_generation, auto encode_block) {
  const cluster::SnapshotTable& table = session_.membership.GetMap().snapshots;
  if (!table.HasSnapshotIn(0, table.generation)) return;
  if (table.FindInPhase(cluster::SnapshotPhase::kStarting) != nullptr &&
      IsRuleEnabled("snapshot_holds_records")) {
    transaction_.is_held = true;
  }
  history.owner = owner;
  const uint64_t generation = std::min(table.generation, max_generation);
  if (history.generation >= generation) return;
  const uint64_t first_generation =
      std::max(min_generation, std::exchange(history.generation, generation));
  if (!table.HasSnapshotIn(first_generation, generation - 1)) return;
  Buffer block = encode_block();
  if (block.empty()) return;
  const BlockNumber number = session_.pre_images.TakeNumber();
  history.pre_images.push_back(
      {first_generation, generation - 1, number, static_cast<uint32_t>(block.size())});
  history.unshared_blocks.clear();
  transaction_.claimed.push_back(number);
  AttachBlock(number, std::move(block));
}

// An inode keeps the generation in which it lost its last link, or became excluded. No later
// snapshot has it or its map.
void Change::PreserveInode(CachedInode& cached) {
  BlockHistory& history = cached.inode.GetHistory();
  if (history.is_excluded || cached.inode.status.link_count == 0) return;
  PreserveBlock(history, 0, 0, UINT64_MAX, [&cached] { return cached.image; });
}

void Change::PreservePage(const CachedInode& file, MapPage& page) {
  const auto [first, end] = GetVisibleGenerations(file.inode);
  if (first == end) return;
  PreserveBlock(page.history, file.number, first, end,
                [&page] { return page.extents.empty() ? Buffer() : EncodeTagged(page); });
}

void Change::PreserveBucket(const CachedInode& directory, Bucket& bucket) {
  if (directory.inode.GetHistory().excludes_entries) return;
  PreserveBlock(bucket.history, directory.number, 0, UINT64_MAX,
                [&bucket] { return bucket.entries.empty() ? Buffer() : EncodeTagged(bucket); });
}

void Change::PutInodeHistory(CachedInode& cached, const Buffer& stored) {
  PutInode(cached);
  // The times of a cached directory can be later than the stored ones.
  if (stored.GetView() == cached.image.GetView()) unpreserved_inode_ = &cached;
}

void Change::PutBucketHistory(CachedInode& directory, BlockNumber number, const Bucket& bucket,
                              bool is_exclusive) {
  buckets_.push_back({&directory, number, is_exclusive, /*writes_inode=*/false});
  PutBlock(number, EncodeBlock(bucket));
}

void Change::PutBucket(CachedInode& directory, BlockNumber number, const Bucket& bucket,
                       bool is_exclusive) {
  buckets_.push_back({&directory, number, is_exclusive, /*writes_inode=*/is_exclusive});
  PutBlock(number, EncodeBlock(bucket));
  if (is_exclusive) return;
  PutDirectoryTime(directory, time_);
  transaction_.shared_blocks.push_back(number);
  transaction_.shared_blocks.push_back(directory.inode.time_range +
                                       session_.membership.GetNodeId());
  directory.time.has_logged_change = true;
}

void Change::PutDirectoryTime(CachedInode& directory, Timestamp time) {
  using enum DirectoryTime::Kind;
  const NodeId node = session_.membership.GetNodeId();
  const DirectoryTime value{time, node == DirectoryTime::kMasterIndex ? kPermits : kChange};
  PutBlock(directory.inode.time_range + node, EncodeTagged(value));
  directory.time.estimate.reset();
  directory.time.is_current = false;
}

void Change::PutBlock(BlockNumber number, Buffer data) {
  std::erase_if(transaction_.images, [number](const auto& image) { return image.first == number; });
  std::erase(transaction_.discards, BlockRange{number, 1});
  if (data.empty()) {
    transaction_.discards.push_back({number, 1});
  } else {
    transaction_.images.emplace_back(number, std::move(data));
  }
}

void Change::AddOrphan(InodeNumber inode) {
  transaction_.added_orphans.push_back(inode);
  session_.new_orphans.Push(inode);
}

void Change::RemoveOrphan(InodeNumber inode) { transaction_.removed_orphans.push_back(inode); }

void Change::PutWriteMark(InodeNumber inode, std::string path) {
  transaction_.open_files.emplace_back(inode, std::move(path));
}

void Change::ReserveDataBlocks(BlockRange blocks) { transaction_.reserved.push_back(blocks); }

void Change::AddBlocks(Inode& owner, BlockRange blocks, uint64_t byte_count) {
  owner.status.allocated_bytes += byte_count;
  for (BlockNumber number = blocks.first; number < blocks.GetEnd(); ++number) {
    transaction_.claimed.push_back(number);
  }
}

void Change::FreeBlocks(Inode& owner, BlockRange blocks, uint64_t byte_count) {
  owner.status.allocated_bytes -= byte_count;
  transaction_.discards.push_back(blocks);
}

void Change::DropDataBlock(Inode& owner, MapPage& page, BlockNumber number, uint64_t byte_count) {
  std::vector<BlockNumber>& unshared = page.history.unshared_blocks;
  if (const auto entry = std::ranges::equal_range(unshared, number); !entry.empty()) {
    unshared.erase(entry.begin());
  } else if (!page.history.pre_images.empty() && IsRuleEnabled("snapshot_keeps_shared_data")) {
    owner.status.allocated_bytes -= byte_count;
    return;
  }
  FreeBlocks(owner, {number, 1}, byte_count);
}

void Change::AttachBlock(BlockNumber number, Buffer data) {
  session_.data.RecordWrite(number, data);
  transaction_.attachments.emplace_back(number, std::move(data));
}

void Change::DiscardUnusedBlock(BlockNumber number) {
  transaction_.discards.push_back({number, 1});
  transaction_.claimed.push_back(number);
}

void Change::CheckLockCoverage() const {
  const auto may_write = [this](BlockNumber name) {
    return (session_.locks.GetGrantedRights(name) & lock::kWrite) != 0;
  };
  for (const CachedInode* cached : inodes_) {
    CHECK(may_write(cached->number) || !IsRuleEnabled("new_inode_locks"));
  }
  for (const BucketChange& bucket : buckets_) {
    CHECK(may_write(bucket.is_exclusive ? bucket.directory->number : bucket.number));
  }
}

void Change::EncodeInode(CachedInode& cached) {
  if (cached.exists && &cached != unpreserved_inode_) PreserveInode(cached);
  Buffer image = cached.exists ? EncodeTagged(cached.inode) : Buffer();
  session_.inodes.SetImage(cached, image);
  PutBlock(cached.number, std::move(image));
}

wal::Sequence Change::Commit(Visibility visibility) {
  CheckLockCoverage();
  for (CachedInode* cached : inodes_) EncodeInode(*cached);
  const CachedInode* encoded_directory = nullptr;
  for (const BucketChange& bucket : buckets_) {
    // Otherwise each new name would need a declaration.
    const Inode& directory = bucket.directory->inode;
    session_.membership.GetFootprint().AddRangesTogether(directory.stripes,
                                                         directory.GetStripeSize(), bucket.number);
    if (!bucket.writes_inode || bucket.directory == encoded_directory) continue;
    EncodeInode(*bucket.directory);
    encoded_directory = bucket.directory;
  }
  const auto [sequence, version] = session_.log.Append(std::move(transaction_));
  const auto record_change = [&](CachedInode& cached, bool is_inode_written) {
    cached.version = version;
    cached.sequence = sequence;
    if (!is_inode_written) return;
    cached.inode_version = version;
    cached.time.estimate.reset();
  };
  for (CachedInode* cached : inodes_) {
    if (const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(cached->number)) {
      file->unflushed_blocks.RecordInodeWrite(cached->inode_version, version);
    }
    record_change(*cached, /*is_inode_written=*/true);
  }
  for (const BucketChange& bucket : buckets_) record_change(*bucket.directory, bucket.writes_inode);
  if (visibility == Visibility::kWhenDurable) MarkProvisional(sequence);
  return sequence;
}

void Change::MarkProvisional(wal::Sequence sequence) {
  session_.provisional.RecordChange(sequence);
  for (CachedInode* cached : inodes_) cached->provisional_sequence = sequence;
  for (const BucketChange& bucket : buckets_) {
    bucket.directory->provisional_bucket_sequence = sequence;
    session_.provisional.RecordBucketChange(bucket.number, sequence);
  }
}

}  // namespace wutong::fs
