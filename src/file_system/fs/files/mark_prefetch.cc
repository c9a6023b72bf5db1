#include "fs/files/mark_prefetch.h"

#include "fs/caching/inode_locks.h"
#include "fs/change.h"

namespace wutong::fs {
namespace {

// A crash makes a marked file count as incomplete, so only a long sequence starts a prefetch.
constexpr size_t kMinSequenceLength = 16;
constexpr size_t kMaxPrefetchCount = 128;

size_t CountWrittenPredecessors(const OpenFileTable& table, HandleId id) {
  size_t count = 0;
  for (; count < kMaxPrefetchCount; ++count) {
    const std::shared_ptr<Handle> handle = table.FindHandle(id - count - 1);
    if (!handle || !handle->is_writable || !handle->file->buffer.HasUncommittedData()) break;
  }
  return count;
}

}  // namespace

void PrefetchBufferMarks(Session& session, HandleId id) {
  const size_t count = CountWrittenPredecessors(session.open_files, id);
  if (count < kMinSequenceLength) return;
  for (HandleId next_id = id + 1; next_id <= id + count && session.pre_images.IsReady();
       ++next_id) {
    const std::shared_ptr<Handle> handle = session.open_files.FindHandle(next_id);
    if (!handle || !handle->is_writable || !handle->file->has_write_mark) return;
    OpenFile& file = *handle->file;
    if (file.buffer_mark.NeedsRemoval() || file.fence_state != FenceState::kCurrent ||
        !session.log.HasCapacityForGroup(GetGroupId(file.inode)) ||
        !session.groups.HasSpaceForUpdate(file.inode)) {
      continue;
    }
    const std::optional<LockedInode> locked = TryLockInode(session, {file.inode, lock::kModeX});
    if (!locked) continue;
    Change change(session);
    session.lost_writes.AddBufferMark(change, *locked->cached, file);
    file.buffer_mark.sequence = file.last_sequence = change.Commit(Visibility::kImmediate);
  }
}

}  // namespace wutong::fs
