#pragma once

#include <boost/container/small_vector.hpp>

#include "fs/session.h"

namespace wutong {

// Builds one transaction. The caller modifies cached blocks, records them here and commits, all
// without suspending, so that no other task sees a part of the change.
class Change {
 public:
  explicit Change(Session& session) : session_(session), time_(session.GetTimestamp()) {}

  Timestamp GetTime() const { return time_; }
  Transaction& GetTransaction() { return transaction_; }

  // Logs the inode as it is at Commit, or its removal if it does not exist.
  void PutInode(CachedInode& cached);
  // Logs a change to the directory's entries without writing its inode.
  void PutDirectoryTime(CachedInode& directory);
  // Logs `data` as the contents of `number`, or its removal if `data` is empty.
  void PutBlock(BlockNumber number, Buffer data);
  // Has the inode's stale pages freed later, and the inode too if it has no links.
  void AddOrphan(InodeNumber inode);

  Sequence Commit();

 private:
  Session& session_;
  Timestamp time_;
  Transaction transaction_;
  boost::container::small_vector<CachedInode*, 4> inodes_;
  boost::container::small_vector<CachedInode*, 2> shared_directories_;
};

}  // namespace wutong
