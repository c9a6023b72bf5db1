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
// without suspending, so that no other task sees a part of the change.
class Change {
 public:
  explicit Change(Session& session) : session_(session), time_(session.GetTimestamp()) {}

  Timestamp GetTime() const { return time_; }
  wal::Transaction& GetTransaction() { return transaction_; }

  // Logs the inode as it is at Commit, or its removal if it does not exist.
  void PutInode(CachedInode& cached);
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

  wal::Sequence Commit(Visibility visibility = Visibility::kWhenDurable);
  // Turns a Commit with Visibility::kImmediate, which returned `sequence`, into the other kind.
  void MarkProvisional(wal::Sequence sequence);

 private:
  struct BucketChange {
    CachedInode* directory = nullptr;
    BlockNumber number = 0;
    bool is_exclusive = false;
  };

  void EncodeInode(CachedInode& cached);

  Session& session_;
  Timestamp time_;
  wal::Transaction transaction_;
  boost::container::small_vector<CachedInode*, 4> inodes_;
  boost::container::small_vector<BucketChange, 2> buckets_;
};

}  // namespace wutong::fs
