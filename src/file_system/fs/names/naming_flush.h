#pragma once

#include <set>

#include "fs/names/name_locks.h"

namespace wutong::fs {

// Keeps one rename or link from giving a file a name without its data.
class NamingFlush {
 public:
  explicit NamingFlush(Session& session) : session_(session) {}

  // Makes this node's writes to `cached`, which `names` has locked, precede the caller's change.
  // A flush can rewrite the whole file, so it runs unlocked: the result is then false, and the
  // caller starts again. That happens once per inode, and later writes are only committed.
  Task<Result<bool>> FlushFile(NameLocks& names, CachedInode& cached);

 private:
  Session& session_;
  std::set<InodeNumber> flushed_inodes_;
};

}  // namespace wutong::fs
