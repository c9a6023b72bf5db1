#include "fs/names/naming_flush.h"

#include "fs/files/redundancy.h"

#include <algorithm>
#include <ranges>

namespace wutong::fs {
namespace {

// A writer from before the node's crash no longer counts as writable, but as having lost a lock.
bool HasCrashedWriter(const OpenFileTable& table, const OpenFile& file) {
  return file.last_drop_number > 0 &&
         std::ranges::any_of(table.GetHandles() | std::views::values, [&](const auto& handle) {
           return handle->file.get() == &file && handle->has_lost_lock && !handle->is_directory &&
                  handle->failure_count < file.last_drop_number;
         });
}

}  // namespace

Task<Result<bool>> NamingFlush::FlushFile(NameLocks& names, CachedInode& cached) {
  const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(cached.number);
  if (file) CO_TRY(file->CheckNoDroppedChanges());  // Its error names the cause.
  CO_TRY(session_.lost_writes.CheckNoLoss(cached));
  if (!file) co_return true;
  const bool needs_flush = PrepareRequestedFlush(session_.membership.GetMap(), *file) &&
                           flushed_inodes_.insert(file->inode).second;
  if (needs_flush) {
    names.Unlock();
    CO_TRY(co_await session_.write_back.Flush(*file));
  } else {
    CO_TRY(co_await session_.write_back.Commit(cached));
    CO_TRY(session_.lost_writes.CheckNoLoss(cached));
  }
  CO_TRY(file->CheckNoDroppedChanges());
  if (HasCrashedWriter(session_.open_files, *file)) co_return MakePosixError(EIO);
  co_return !needs_flush;
}

}  // namespace wutong::fs
