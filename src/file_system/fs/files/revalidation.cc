#include "fs/files/revalidation.h"

#include "fs/caching/inode_locks.h"
#include "fs/files/running_programs.h"
#include "fs/inode_update.h"
#include "fs/names/creation.h"
#include "runtime/task_scope.h"

namespace wutong::fs {
namespace {

constexpr size_t kFilesPerStep = 64;
// A lock that takes longer may be in an unavailable group.
constexpr Duration kLockTimeout = 1s;

Task<Result<>> RedoChanges(Session& session, OpenFile& file) {
  // Another node may have read the file under its own lock since.
  if (file.fence_state == FenceState::kLostFileLock) {
    co_return MakeError(ErrorCode::kConflict, "the file's writer has lost a flock or fcntl lock");
  }
  // A create in a lost log may have taken effect, and a peer may have renamed or removed the file.
  if (file.pending_create && !file.has_lost_log) co_return co_await RedoCreate(session, file);
  const LockedInode locked =
      CO_TRY(co_await LockInode(session, {file.inode, lock::kModeX | lock::kOpen}));
  // A version issued after the fence exceeds every version of the fenced incarnation.
  if (locked.GetInode().data_version > file.known_data_version) {
    co_return MakeError(ErrorCode::kConflict, "another node has changed the file");
  }
  if (file.has_lost_log) {
    // Map pages are written home separately, so the inode's version does not cover them.
    if (const Inode& inode = locked.GetInode(); inode.data_version < file.known_data_version ||
                                                inode.map_range != 0 ||
                                                inode.small_map_range != 0) {
      co_return MakeError(ErrorCode::kIo, "the file may lack changes that were in the lost log");
    }
    file.pending_create.reset();
  }
  co_return co_await RedoTruncation(session, *locked.cached, file);
}

void DropCreate(Session& session, OpenFile& file) {
  const std::unique_ptr<PendingCreate> create = std::move(file.pending_create);
  file.unflushed_name =
      std::make_unique<UnflushedName>(UnflushedName{.parent = create->parent,
                                                    .name = create->name,
                                                    .is_dropped = true,
                                                    .uid = create->inode.status.uid});
  if (const std::shared_ptr<OpenFile> directory = session.open_files.FindFile(create->parent)) {
    directory->FailWritableHandles(EIO);
  }
}

Task<> RevalidateFile(Session& session, std::shared_ptr<OpenFile> file,
                      std::shared_ptr<Condition> completed) {
  const Result<> result = co_await RedoChanges(session, *file);
  if (result) {
    session.write_back.ResumeFile(*file);
  } else {
    if (file->pending_create) DropCreate(session, *file);
    file->pending_truncation.reset();
    file->fence_state = FenceState::kCurrent;
    session.write_back.FailFile(
        *file, {ErrorCode::kIo, "this node was fenced: " + DescribeError(result.error())});
  }
  file->has_lost_log = false;
  session.write_back.SetRevalidating(file->inode, false);
  completed->NotifyAll();
}

}  // namespace

Task<> RevalidateOpenFiles(Session& session, bool has_reservation) {
  session.lost_writes.ResumePendingLosses();
  const auto completed = std::make_shared<Condition>();
  const std::vector<std::shared_ptr<OpenFile>> files = session.open_files.ListFiles();
  LockRequests requests(session.membership.GetScope());
  for (size_t count = 0; const std::shared_ptr<OpenFile>& file : files) {
    if (++count % kFilesPerStep == 0) co_await YieldToOtherTasks();
    requests.StartRequest(session.PinOpenFile(file->inode));
    RestoreProgramLocks(session, *file, requests);
    session.write_marks.RestoreMark(*file);
    file->is_mark_for_mapping = false;
    if (file->fence_state != FenceState::kCurrent) {
      session.membership.GetScope().Spawn(RevalidateFile(session, file, completed));
    } else if (file->buffer_mark.NeedsRemoval()) {
      session.write_back.EnqueueFile(*file);
    }
  }
  const TimePoint deadline = session.loop.GetTime() + kLockTimeout;
  // Until then, a peer can overwrite a running program, and free or extend an open file unnoticed.
  if (!has_reservation) co_await requests.WaitForRequests(deadline);
  for (const std::shared_ptr<OpenFile>& file : files) {
    // Any lookup or listing could show that a pending create is absent, so that has no timeout.
    while (file->fence_state != FenceState::kCurrent &&
           (file->pending_create || session.loop.GetTime() < deadline)) {
      co_await completed->WaitUntil(file->pending_create ? TimePoint::max() : deadline);
    }
  }
  // Each remaining task has requested its lock, so this delays only other calls.
  for (const std::shared_ptr<OpenFile>& file : files) {
    session.write_back.SetRevalidating(file->inode, file->fence_state != FenceState::kCurrent);
  }
}

}  // namespace wutong::fs
