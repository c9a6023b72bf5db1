#pragma once

#include <boost/container/small_vector.hpp>

#include "fs/session.h"

namespace wutong::fs {

// When other calls on this node may observe a change. See provisional_changes.h.
enum class Visibility : uint8_t {
  kWhenDurable,
  kImmediate,  // For a change that is restored after a fence, or that no call can observe.
};

// Builds one transaction. The caller modifies cached blocks, records them here and commits, all
// without suspending, so that no other task sees a part of the change. The file system appends to
// its log only through this class.
class Change {
 public:
  explicit Change(Session& session) : session_(session), time_(session.GetTimestamp()) {}

  Timestamp GetTime() const { return time_; }
  // The blocks of PutBlock and PutBucket so far, as (number, contents).
  const auto& GetImages() const { return transaction_.images; }

  // Logs the inode as it is at Commit, or its removal if it does not exist.
  void PutInode(CachedInode& cached);
  // Call these before removing an inode's last link, or changing the extents of an inode or map
  // page, or the entries of a bucket. They attach a pre-image if a snapshot needs one. PutInode
  // does that for any other change.
  void PreserveInode(CachedInode& cached);
  void PreservePage(const CachedInode& file, MapPage& page);
  void PreserveBucket(const CachedInode& directory, Bucket& bucket);
  // Like PutInode, after a change that no snapshot can observe. `stored` is the inode without it.
  void PutInodeHistory(CachedInode& cached, const Buffer& stored);
  // Logs `bucket`, of which only the history has changed.
  void PutBucketHistory(CachedInode& directory, BlockNumber number, const Bucket& bucket,
                        bool is_exclusive);
  // Logs `bucket` as block `number` of a striped directory, and the directory's modification time:
  // in its inode if `is_exclusive`, and otherwise in this node's DirectoryTime.
  void PutBucket(CachedInode& directory, BlockNumber number, const Bucket& bucket,
                 bool is_exclusive);
  // Writes this node's DirectoryTime block.
  void PutDirectoryTime(CachedInode& directory, Timestamp time);
  // Logs `data` as the contents of `number`, or its removal if `data` is empty.
  void PutBlock(BlockNumber number, Buffer data);
  // Has the inode's stale pages freed later, and the inode too if it has no links.
  void AddOrphan(InodeNumber inode);
  void RemoveOrphan(InodeNumber inode);
  // See write_marks.h. An empty `path` removes the mark.
  void PutWriteMark(InodeNumber inode, std::string path);

  // See wal::Transaction::reserved.
  void ReserveDataBlocks(BlockRange blocks);
  // Makes `owner` the owner of new data blocks that store `byte_count` bytes.
  void AddBlocks(Inode& owner, BlockRange blocks, uint64_t byte_count);
  // Frees blocks of `owner`. `byte_count` is that of AddBlocks, and 0 for metadata.
  void FreeBlocks(Inode& owner, BlockRange blocks, uint64_t byte_count);
  // Frees a data block to which the preserved `page` no longer refers, unless a snapshot has it.
  void DropDataBlock(Inode& owner, MapPage& page, BlockNumber number, uint64_t byte_count);
  // Stores the contents of an added block together with the log record.
  void AttachBlock(BlockNumber number, Buffer data);
  // Frees a pre-image, or a data block that only pre-images have referred to.
  void DiscardRetainedBlock(BlockNumber number) { transaction_.discards.push_back({number, 1}); }
  // Frees an allocated data block that no inode has owned.
  void DiscardUnusedBlock(BlockNumber number);

  wal::Sequence Commit(Visibility visibility = Visibility::kWhenDurable);
  // Turns a Commit with Visibility::kImmediate, which returned `sequence`, into the other kind.
  void MarkProvisional(wal::Sequence sequence);

 private:
  struct BucketChange {
    CachedInode* directory = nullptr;
    BlockNumber number = 0;
    bool is_exclusive = false;
    bool writes_inode = false;
  };

  // `encode_block()` returns the block before this change, or no bytes if it was empty.
  void PreserveBlock(BlockHistory& history, InodeNumber owner, uint64_t min_generation,
                     uint64_t max_generation, auto encode_block);
  void CheckLockCoverage() const;
  void EncodeInode(CachedInode& cached);

  Session& session_;
  Timestamp time_;
  wal::Transaction transaction_;
  boost::container::small_vector<CachedInode*, 4> inodes_;
  const CachedInode* unpreserved_inode_ = nullptr;
  boost::container::small_vector<BucketChange, 2> buckets_;
};

}  // namespace wutong::fs
