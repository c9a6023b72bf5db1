#include "fs/files/staged_appends.h"

#include "fs/files/file_map.h"

namespace wutong::fs {

Task<Result<>> ResolveStagedData(Session& session, CachedInode& cached) {
  Inode& inode = cached.inode;
  if (inode.staged_end == 0) co_return {};
  const std::shared_ptr<OpenFile> file = session.open_files.FindFile(cached.number);
  const uint64_t size = file ? GetStoredEnd(inode, *file) : inode.status.size;
  const uint64_t end = inode.preallocated_end > inode.staged_end ? inode.staged_end : kMaxFileSize;
  FileMap map(session, cached);
  CO_TRY(co_await map.PrepareRemoval(size, end));

  Change change(session);
  map.RemoveRange(change, size, end);
  inode.status.size = size;
  inode.staged_end = inode.staging_id = 0;
  map.PutPages(change);
  if (file) file->known_data_version = inode.data_version;
  change.Commit(Visibility::kImmediate);
  co_return {};
}

}  // namespace wutong::fs
