#include "fs/files/lost_writes.h"

#include "base/posix_errno.h"
#include "fs/caching/inode_locks.h"
#include "fs/change.h"
#include "fs/files/mark_prefetch.h"
#include "fs/files/sqlite_files.h"
#include "fs/path_description.h"

namespace wutong::fs {
namespace {

wal::Sequence LogInode(Session& session, CachedInode& cached, Visibility visibility) {
  Change change(session);
  change.PutInode(cached);
  return change.Commit(visibility);
}

void EraseMark(WriteLoss& loss) {
  loss.buffering_incarnation = 0;
  loss.is_buffer_reported = false;
}

void EraseDrop(WriteLoss& loss) {
  loss.has_dropped_writes = loss.is_drop_reported = false;
  loss.replaced_incarnation = 0;
}

}  // namespace

bool HasStoredLoss(const cluster::ClusterMap& map, const Inode& inode) {
  const WriteLoss& loss = inode.write_loss;
  return loss.has_dropped_writes ||
         (loss.buffering_incarnation != 0 && !map.IsLive(loss.buffering_incarnation));
}

void LostWrites::AddBufferMark(Change& change, CachedInode& cached, OpenFile& file) {
  ConvertForeignMark(cached);
  const Incarnation incarnation = session_.membership.GetIncarnation();
  EraseMark(cached.inode.write_loss);
  cached.inode.write_loss.buffering_incarnation = incarnation;
  if (!file.buffer_mark.Contains(incarnation)) file.buffer_mark.incarnations.push_back(incarnation);
  file.buffer_mark.is_removed = false;
  change.PutInode(cached);
  session_.write_marks.MarkFile(change, file);
  session_.write_back.EnqueueFile(file);
  if (session_.kernel_cache != nullptr) session_.kernel_cache->RecordBufferMark(file.inode);
}

bool LostWrites::HasDurableMark(const CachedInode& cached, const OpenFile& file) const {
  return HasCurrentMark(cached, file) &&
         file.buffer_mark.sequence <= session_.log.GetDurableSequence();
}

Task<LostWrites::MarkPin> LostWrites::PinDurableMark(CachedInode& cached, OpenFile& file) {
  ++file.mark_pin_count;
  MarkPin pin(&file);
  if (!HasCurrentMark(cached, file)) {
    PrefetchBufferMarks(session_, file.writable_handles.rbegin()->first);
    Change change(session_);
    AddBufferMark(change, cached, file);
    file.known_data_version = cached.inode.data_version;
    file.buffer_mark.sequence = file.last_sequence = change.Commit(Visibility::kImmediate);
  }
  co_await session_.log.WaitUntilDurable(file.buffer_mark.sequence);
  session_.write_back.EnqueueFile(file);  // The pin may have prevented a removal.
  co_return pin;
}

bool LostWrites::RemoveBufferMark(Inode& inode, OpenFile& file) {
  // Until a pending loss is stored, the mark shows it to peers.
  if (!file.buffer_mark.NeedsRemoval() || file.mark_pin_count > 0 ||
      session_.open_files.GetPendingLosses().contains(file.inode)) {
    return false;
  }
  file.buffer_mark.is_removed = true;
  WriteLoss& loss = inode.write_loss;
  const bool has_mark = file.buffer_mark.Contains(loss.buffering_incarnation);
  if (has_mark) EraseMark(loss);
  // A peer has replaced the mark during a fence, but this node has dropped nothing.
  const bool has_replaced_mark = file.buffer_mark.Contains(loss.replaced_incarnation);
  if (has_replaced_mark) EraseDrop(loss);
  return has_mark || has_replaced_mark;
}

void LostWrites::RemoveIdleBufferMark(CachedInode& cached) {
  const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(cached.number);
  if (!file || file->fence_state != FenceState::kCurrent || file->buffer.HasUncommittedData()) {
    return;
  }
  if (RemoveBufferMark(cached.inode, *file)) {
    file->last_sequence = LogInode(session_, cached, Visibility::kImmediate);
  }
}

void LostWrites::ClearLosses(Inode& inode, InodeNumber number) const {
  if (HasForeignMark(inode, number)) EraseMark(inode.write_loss);
  EraseDrop(inode.write_loss);
}

void LostWrites::RecordLoss(InodeNumber inode, PendingLoss loss) {
  const auto [pending, is_new] = session_.open_files.GetPendingLosses().try_emplace(inode, loss);
  if (is_new) return session_.membership.GetScope().Spawn(StorePendingLoss(inode));
  // The latest writes decide whether a truncation has followed all of them.
  pending->second.data_version = pending->second.data_version && loss.data_version
                                     ? std::max(pending->second.data_version, loss.data_version)
                                     : UINT64_MAX;
  ++pending->second.repetition_count;
}

void LostWrites::ResumePendingLosses() {
  for (const auto& [inode, loss] : auto(session_.open_files.GetPendingLosses())) {
    session_.membership.GetScope().Spawn(StorePendingLoss(inode));
  }
}

Task<> LostWrites::WaitUntilStored(InodeNumber inode) {
  while (session_.open_files.GetPendingLosses().contains(inode)) co_await loss_stored_.Wait();
}

Result<> LostWrites::CheckNoLoss(const CachedInode& cached) const {
  return HasLoss(cached) ? RefuseName(cached.number, "has lost writes") : Result<>();
}

Result<> LostWrites::RefuseName(InodeNumber inode, std::string_view reason) const {
  Log(LogLevel::kError,
      "rename or link refused: path={:?} {}; 'wutong interrupted' lists the file: delete or "
      "rewrite it, or accept its contents with --release",
      ConvertToDisplayPath(session_.DescribePath(inode)), reason);
  return MakePosixError(EIO);
}

bool LostWrites::MayHaveUnreportedLoss(InodeNumber inode) const {
  const std::shared_ptr<CachedInode> cached = session_.inodes.Find(inode);
  return !cached || (session_.locks.GetRights(inode) & lock::kRead) == 0 ||
         session_.open_files.GetPendingLosses().contains(inode) || HasUnreportedLoss(*cached);
}

// The report need not be durable: without it, a later fsync fails too.
Task<Result<bool>> LostWrites::ReportLoss(InodeNumber inode, const CallStatus* call) {
  co_await WaitUntilStored(inode);
  Result<LockedInode> locked = co_await LockInodeForRead(session_, inode);
  if (!locked && GetPosixErrno(locked.error()) == ESTALE) co_return false;
  if (!locked) co_return std::unexpected(locked.error());
  if (!HasUnreportedLoss(*locked->cached)) co_return false;
  const InodeNumber parent = locked->GetInode().parent;
  std::string name = locked->GetInode().name;
  locked = LockedInode();
  // SQLite's next user undoes the writes of a failed one, and relies on none that was not synced.
  // The loss stays unreported for other programs.
  if (co_await IsLockedBySqlite(session_, inode, parent, std::move(name))) co_return false;
  co_await session_.log.WaitForCapacity();
  locked = co_await LockInodeForWrite(session_, inode);
  // CheckNotAbandoned would also refuse a former lock holder, which may call fsync(2).
  if (call != nullptr && call->is_abandoned) co_return MakePosixError(EINTR);
  if (locked && HasUnreportedLoss(*locked->cached)) {
    // The mark stays, because a node that was only fenced can still store its buffer.
    WriteLoss& loss = locked->GetInode().write_loss;
    loss.is_drop_reported = loss.has_dropped_writes;
    loss.is_buffer_reported = HasForeignMark(locked->GetInode(), inode);
    LogInode(session_, *locked->cached, Visibility::kImmediate);
  }
  co_return true;
}

Task<Result<bool>> LostWrites::ReleaseFile(InodeNumber inode) {
  co_await WaitUntilStored(inode);
  co_await session_.log.WaitForCapacity();
  const LockedInode locked = CO_TRY(co_await LockInodeForWrite(session_, inode));
  if (!HasLoss(*locked.cached)) co_return false;
  ClearLosses(locked.GetInode(), inode);
  locked.GetInode().write_loss.release_version =
      session_.membership.GetVersionClock().IssueVersion();
  co_await session_.log.WaitUntilDurable(
      LogInode(session_, *locked.cached, Visibility::kWhenDurable));
  co_return true;
}

// The log's mark lists the file after a crash.
bool LostWrites::HasCurrentMark(const CachedInode& cached, const OpenFile& file) const {
  return file.buffer_mark.NeedsRemoval() && file.has_write_mark && !file.is_synced &&
         cached.inode.write_loss.buffering_incarnation == session_.membership.GetIncarnation();
}

bool LostWrites::HasForeignMark(const Inode& inode, InodeNumber number) const {
  const Incarnation incarnation = inode.write_loss.buffering_incarnation;
  if (incarnation == 0) return false;
  const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(number);
  return !file || !file->buffer_mark.Contains(incarnation);
}

bool LostWrites::HasLoss(const CachedInode& cached) const {
  const auto& pending_losses = session_.open_files.GetPendingLosses();
  const auto pending = pending_losses.find(cached.number);
  return cached.inode.write_loss.has_dropped_writes ||
         HasForeignMark(cached.inode, cached.number) ||
         (pending != pending_losses.end() && AffectsContents(pending->second, cached.inode));
}

bool LostWrites::HasUnreportedLoss(const CachedInode& cached) const {
  const WriteLoss& loss = cached.inode.write_loss;
  return (loss.has_dropped_writes && !loss.is_drop_reported) ||
         (!loss.is_buffer_reported && HasForeignMark(cached.inode, cached.number));
}

bool LostWrites::AffectsContents(const PendingLoss& loss, const Inode& inode) const {
  const cluster::Membership& membership = session_.membership;
  const uint64_t fence_tick = membership.GetMap().nodes.at(membership.GetNodeId()).fence_tick;
  const Version fence_version = fence_tick == 0 ? UINT64_MAX : GetFirstVersion(fence_tick + 1) - 1;
  return inode.emptied_version <= loss.data_version.value_or(fence_version);
}

void LostWrites::ConvertForeignMark(CachedInode& cached) const {
  if (!HasForeignMark(cached.inode, cached.number)) return;
  WriteLoss& loss = cached.inode.write_loss;
  loss.is_drop_reported = !HasUnreportedLoss(cached);
  loss.replaced_incarnation = loss.has_dropped_writes ? 0 : loss.buffering_incarnation;
  loss.has_dropped_writes = true;
  EraseMark(loss);
}

Task<> LostWrites::StorePendingLoss(InodeNumber inode) {
  std::map<InodeNumber, PendingLoss>& pending_losses = session_.open_files.GetPendingLosses();
  co_await Sleep(0ns);  // The caller may be in the middle of a change to the file.
  for (bool is_stored = false; !is_stored;) {
    co_await session_.log.WaitForCapacity();
    // A file that cannot be locked gets no name either.
    const Result<LockedInode> locked = co_await LockInodeForWrite(session_, inode);
    if (!locked) break;
    // A truncation that is not durable must not cancel the loss before a fence undoes it.
    co_await session_.log.WaitUntilDurable(locked->cached->sequence);
    const PendingLoss pending = pending_losses.at(inode);
    if (!AffectsContents(pending, locked->GetInode())) break;
    WriteLoss& loss = locked->GetInode().write_loss;
    ConvertForeignMark(*locked->cached);
    // This process withdraws the entries that its own marks have become.
    const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(inode);
    const bool was_listed =
        loss.has_dropped_writes && !(file && file->buffer_mark.Contains(loss.replaced_incarnation));
    loss.replaced_incarnation = 0;
    if (!was_listed && !pending.is_listed) session_.write_marks.ListFile(inode);
    loss.has_dropped_writes = true;
    loss.is_drop_reported = false;
    co_await session_.log.WaitUntilDurable(
        LogInode(session_, *locked->cached, Visibility::kImmediate));
    is_stored = pending_losses.at(inode).repetition_count == pending.repetition_count;
  }
  pending_losses.erase(inode);
  if (session_.kernel_cache != nullptr) session_.kernel_cache->RecordStoredLoss(inode);
  loss_stored_.NotifyAll();
  const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(inode);
  if (file && file->fence_state == FenceState::kCurrent) session_.write_back.EnqueueFile(*file);
}

}  // namespace wutong::fs
