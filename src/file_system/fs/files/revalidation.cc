#include "fs/files/revalidation.h"

#include "fs/caching/inode_locks.h"
#include "fs/files/file_write.h"
#include "fs/inode_update.h"
#include "fs/names/creation.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

Task<Result<>> ResumeWrites(Session& session, OpenFile& file) {
  // Another node may have read the file under its own lock since.
  if (std::exchange(file.has_lost_lock, false)) {
    co_return MakeError(ErrorCode::kConflict, "the file's flock or fcntl lock was lost");
  }
  if (file.pending_create) co_return co_await RedoCreate(session, file);
  const LockedInode locked =
      CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX | lock::kOpen}));
  // A version issued after the fence exceeds every version of the fenced incarnation.
  if (locked.GetInode().data_version > file.known_data_version) {
    co_return MakeError(ErrorCode::kConflict, "another node has changed the file");
  }
  CO_TRY(co_await RedoTruncation(session, *locked.cached, file));
  file.needs_revalidation = false;
  SetListedInLog(session, file, true);
  co_return {};
}

Task<> RevalidateFile(Session& session, std::shared_ptr<OpenFile> file) {
  const Result<> result = co_await ResumeWrites(session, *file);
  if (result) co_return;
  Log(LogLevel::kError, "dropped the uncommitted writes to {:?} after this node was fenced: {}",
      session.DescribePath(file->inode), DescribeError(result.error()));
  file->pending_create.reset();
  file->truncation_sequence = 0;
  file->needs_revalidation = false;
  session.open_files.FailFile(*file, EIO);
}

}  // namespace

Task<> RevalidateOpenFiles(Session& session) {
  std::vector<Task<>> tasks;
  for (const auto& [inode, file] : session.open_files.GetFiles()) {
    session.membership.GetScope().Spawn(session.PinOpenFile(inode));
    if (file->needs_revalidation) tasks.push_back(RevalidateFile(session, file));
  }
  co_await WhenAll(std::move(tasks));
}

}  // namespace wutong::fs
