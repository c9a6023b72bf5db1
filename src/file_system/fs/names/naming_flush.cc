#include "fs/names/naming_flush.h"

namespace wutong::fs {

Task<Result<bool>> NamingFlush::FlushFile(NameLocks& names, CachedInode& cached) {
  const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(cached.number);
  if (!file) co_return true;
  const bool needs_flush = file->NeedsFlush() && flushed_inodes_.insert(file->inode).second;
  if (needs_flush) {
    names.Unlock();
    CO_TRY(co_await session_.write_back.Flush(*file));
  } else {
    CO_TRY(co_await session_.write_back.Commit(cached));
  }
  CO_TRY(file->CheckNoDroppedChanges());
  co_return !needs_flush;
}

}  // namespace wutong::fs
