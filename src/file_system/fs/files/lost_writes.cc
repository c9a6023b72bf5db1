#include "fs/files/lost_writes.h"

#include "base/posix_errno.h"
#include "fs/caching/inode_locks.h"
#include "fs/change.h"
#include "fs/files/interrupted_writes.h"
#include "fs/files/mark_prefetch.h"
#include "fs/files/sqlite_files.h"
#include "fs/path_description.h"

namespace wutong::fs {
namespace {

bool IsGateway(const CallStatus* call) {
  return call != nullptr && call->is_gateway && call->is_gateway();
}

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

// Whether `inode` lacks `loss`, and no truncation to size 0 has followed its writes.
bool AffectsContents(const PendingLoss& loss, const Inode& inode) {
  const Version data_version = loss.data_version.value_or(UINT64_MAX);
  return inode.emptied_version <= data_version &&
         !(loss.is_from_crash && inode.write_loss.crash_version >= data_version);
}

}  // namespace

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

// Taking X for each fault would make the mappings of two nodes drop one another's pages.
Task<Result<>> LostWrites::MarkMappedFile(OpenFile& file) {
  const auto needs_mark = [&] {
    return !file.is_mark_for_mapping && file.has_write_mark && !file.is_synced &&
           file.fence_state == FenceState::kCurrent &&
           (session_.locks.GetRights(file.inode) & lock::kModeX) == lock::kModeX;
  };
  if (!needs_mark()) co_return {};
  co_await session_.log.WaitForCapacity();
  if (!needs_mark()) co_return {};
  const LockedInode locked = CO_TRY(co_await LockInode(session_, {file.inode, lock::kModeX}));
  const MarkPin pin = co_await PinDurableMark(*locked.cached, file);
  file.is_mark_for_mapping = true;
  co_return {};
}

bool LostWrites::RemoveBufferMark(Inode& inode, OpenFile& file) {
  // Until a pending loss is stored, the mark shows it to peers.
  if (!file.buffer_mark.NeedsRemoval() || file.mark_pin_count > 0 || file.is_mark_for_mapping ||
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
  session_.loss_index.AddFile(inode);
  gateway_reports_.erase(inode);
  if (is_new) return session_.membership.GetScope().Spawn(StorePendingLoss(inode));
  // The latest writes decide whether a truncation has followed all of them.
  pending->second.data_version = pending->second.data_version && loss.data_version
                                     ? std::max(pending->second.data_version, loss.data_version)
                                     : UINT64_MAX;
  pending->second.is_from_crash &= loss.is_from_crash;
  ++pending->second.repetition_count;
}

Task<Result<>> LostWrites::RecordRefusedWrite(Handle& handle) {
  const OpenFile& file = *handle.file;
  const cluster::Membership& membership = session_.membership;
  // A former holder can have opened the file since the fence.
  const Version fence_version =
      handle.failure_version != 0
          ? handle.failure_version
          : GetFenceVersion(membership.GetMap().nodes.at(membership.GetNodeId()));
  if (handle.failure_version == 0 && fence_version == UINT64_MAX) co_return {};
  LockedInode locked = CO_TRY(co_await LockInodeForRead(session_, file.inode));
  handle.has_refused_write = true;
  if (file.peer_version > fence_version ||
      locked.GetInode().data_version > std::max(file.known_data_version, fence_version)) {
    co_return {};
  }
  if (!HasLoss(*locked.cached)) RecordLoss(file.inode, {.data_version = fence_version});
  locked = LockedInode();
  co_await WaitUntilStored(file.inode);
  co_return {};
}

Task<Result<>> LostWrites::RecordDisconnection(OpenFile& file) {
  LockedInode locked = CO_TRY(co_await LockInodeForRead(session_, file.inode));
  const Inode& inode = locked.GetInode();
  const bool has_data_of_peer =
      inode.status.size > 0 && inode.data_version > file.known_data_version;
  if (inode.status.link_count == 0 || has_data_of_peer || HasLoss(*locked.cached)) co_return {};
  RecordLoss(file.inode, {.data_version = inode.data_version, .is_listed = true});
  locked = LockedInode();
  co_await WaitUntilStored(file.inode);
  // These two make one entry, in a record that LossIndex reads.
  session_.write_marks.RecordInterruption(file);
  session_.write_marks.ListFile(file.inode);
  co_return {};
}

void LostWrites::ResumePendingLosses() {
  cluster::Membership& membership = session_.membership;
  const Version fence_version =
      GetFenceVersion(membership.GetMap().nodes.at(membership.GetNodeId()));
  for (const auto& [id, handle] : session_.open_files.GetHandles()) {
    if (!handle->has_lost_lock && !handle->is_writable) continue;
    if (handle->failure_version == 0) handle->failure_version = fence_version;
    if (!handle->is_writable && session_.kernel_cache != nullptr) {
      session_.kernel_cache->RecordFailedHandle(id, handle->failure_version);
    }
  }
  for (auto& [inode, loss] : session_.open_files.GetPendingLosses()) {
    if (!loss.data_version) {
      loss.data_version = fence_version;
      loss.is_from_crash = fence_version != UINT64_MAX;
    }
    session_.loss_index.AddFile(inode);
    membership.GetScope().Spawn(StorePendingLoss(inode));
  }
  membership.GetScope().Spawn(StoreCrashReports());
}

Task<> LostWrites::WaitUntilStored(InodeNumber inode) {
  while (session_.open_files.GetPendingLosses().contains(inode)) co_await loss_stored_.Wait();
}

bool LostWrites::HasStoredLoss(InodeNumber number, const Inode& inode) const {
  const Incarnation incarnation = inode.write_loss.buffering_incarnation;
  return inode.write_loss.has_dropped_writes || HasReportedLoss(inode, number) ||
         (incarnation != 0 && !session_.membership.GetMap().IsLive(incarnation) &&
          !HasUnusedMark(inode, number));
}

Result<> LostWrites::CheckNoLoss(const CachedInode& cached) const {
  if (!HasLoss(cached)) return {};
  return RefuseCall("rename or link", cached.number, "has lost writes");
}

Result<bool> LostWrites::CheckReadOnlyOpen(const CachedInode& cached, uint64_t size,
                                           const CallStatus* call) {
  const bool has_loss = HasLoss(cached);
  std::set<InodeNumber>& refused_inodes = session_.open_files.GetRefusedInodes();
  if (!refused_inodes.contains(cached.number)) return has_loss;
  if (size == 0) {
    // An NFS server opens a file for each GETATTR.
    if (has_loss && !IsGateway(call)) {
      TRY(RefuseCall("open", cached.number, "is empty because it has lost writes"));
    }
    // The next write through a failed handle is a loss. One of the handles is the caller's.
    const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(cached.number);
    if (has_loss || (file && file->last_drop_number > 0 && file->handle_count > 1)) return has_loss;
  }
  refused_inodes.erase(cached.number);
  if (session_.kernel_cache != nullptr) session_.kernel_cache->RecordEndedRefusal(cached.number);
  return has_loss;
}

Result<> LostWrites::RefuseCall(std::string_view operation, InodeNumber inode,
                                std::string_view reason) const {
  Log(LogLevel::kError,
      "{} refused: path={:?} {}; 'wutong interrupted' lists the file: delete or rewrite it, or "
      "accept its contents with --release",
      operation, ConvertToDisplayPath(session_.DescribePath(inode)), reason);
  return MakePosixError(EIO);
}

bool LostWrites::MayHaveUnreportedLoss(InodeNumber inode) const {
  const std::shared_ptr<CachedInode> cached = session_.inodes.Find(inode);
  return !cached || (session_.locks.GetRights(inode) & lock::kRead) == 0 ||
         session_.open_files.GetPendingLosses().contains(inode) || HasUnreportedLoss(*cached) ||
         HasReportedLoss(cached->inode, inode) ||
         (HasLoss(*cached) && !gateway_reports_.contains(inode));
}

// The report need not be durable: without it, a later fsync fails too.
Task<Result<bool>> LostWrites::ReportLoss(InodeNumber inode, const CallStatus* call) {
  co_await WaitUntilStored(inode);
  Result<LockedInode> locked = co_await LockInodeForRead(session_, inode);
  // The report arrives with the fence for which the lock may have waited.
  if (locked && HasReportedLoss(locked->GetInode(), inode) && FindNewReport(inode) != nullptr) {
    locked = LockedInode();
    RecordReportedLoss(inode);
    co_return co_await ReportLoss(inode, call);
  }
  if (!locked && GetPosixErrno(locked.error()) == ESTALE) co_return false;
  if (!locked) co_return std::unexpected(locked.error());
  // A client has no failed descriptor there, so another process must not consume its only report.
  const bool is_new_to_gateway =
      HasLoss(*locked->cached) && IsGateway(call) && gateway_reports_.insert(inode).second;
  if (!HasUnreportedLoss(*locked->cached)) co_return is_new_to_gateway;
  const InodeNumber parent = locked->GetInode().parent;
  std::string name = locked->GetInode().name;
  locked = LockedInode();
  // SQLite's next user undoes the writes of a failed one, and relies on none that was not synced.
  // The loss stays unreported for other processes.
  if (call != nullptr && co_await IsLockedBySqlite(session_, *call, inode, parent, std::move(name)))
    co_return false;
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
  RecordReportedLoss(inode);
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
  if (incarnation == 0 || HasUnusedMark(inode, number)) return false;
  const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(number);
  return !file || !file->buffer_mark.Contains(incarnation);
}

bool LostWrites::HasLoss(const CachedInode& cached) const {
  const auto& pending_losses = session_.open_files.GetPendingLosses();
  const auto pending = pending_losses.find(cached.number);
  return cached.inode.write_loss.has_dropped_writes ||
         HasForeignMark(cached.inode, cached.number) ||
         HasReportedLoss(cached.inode, cached.number) ||
         (pending != pending_losses.end() && AffectsContents(pending->second, cached.inode));
}

bool LostWrites::HasUnreportedLoss(const CachedInode& cached) const {
  const WriteLoss& loss = cached.inode.write_loss;
  return (loss.has_dropped_writes && !loss.is_drop_reported) ||
         (!loss.is_buffer_reported && HasForeignMark(cached.inode, cached.number));
}

bool LostWrites::HasUnusedMark(const Inode& inode, InodeNumber number) const {
  return session_.crash_reports.GetUnusedMarks().contains(
      {number, inode.write_loss.buffering_incarnation});
}

bool LostWrites::HasReportedLoss(const Inode& inode, InodeNumber number) const {
  const CrashReports::Loss* const loss = session_.crash_reports.FindLoss(number);
  return loss != nullptr &&
         AffectsContents({.data_version = loss->fence_version, .is_from_crash = true}, inode);
}

const CrashReports::Loss* LostWrites::FindNewReport(InodeNumber inode) const {
  const CrashReports::Loss* const loss = session_.crash_reports.FindLoss(inode);
  const auto version = report_versions_.find(inode);
  const bool is_recorded = loss != nullptr && version != report_versions_.end() &&
                           version->second >= loss->fence_version;
  return is_recorded ? nullptr : loss;
}

void LostWrites::RecordReportedLoss(InodeNumber inode) {
  const CrashReports::Loss* const loss = FindNewReport(inode);
  if (loss == nullptr) return;
  report_versions_[inode] = loss->fence_version;
  RecordLoss(inode, {.data_version = loss->fence_version,
                     .is_from_crash = true,
                     .node_name = session_.membership.GetMap().nodes.at(loss->node).name});
}

// The map keeps a report only until the next fence of its node.
Task<> LostWrites::StoreCrashReports() {
  cluster::Membership& membership = session_.membership;
  const auto is_master = [&membership](InodeNumber inode) {
    return membership.GetMap().groups[GetGroupId(inode)].GetPrimary() == membership.GetNodeId();
  };
  for (std::set<CrashReports::Mark> removed_marks;;) {
    const Epoch epoch = membership.GetMap().epoch;
    for (const auto& [inode, loss] : session_.crash_reports.GetLosses()) {
      if (is_master(inode)) RecordReportedLoss(inode);
    }
    const std::set<CrashReports::Mark>& marks = session_.crash_reports.GetUnusedMarks();
    std::erase_if(removed_marks, [&marks](const auto& mark) { return !marks.contains(mark); });
    for (const CrashReports::Mark& mark : marks) {
      if (is_master(mark.first) && removed_marks.insert(mark).second) {
        membership.GetScope().Spawn(RemoveUnusedMark(mark));
      }
    }
    while (membership.GetMap().epoch == epoch) co_await membership.GetChangeCondition().Wait();
  }
}

Task<> LostWrites::RemoveUnusedMark(CrashReports::Mark mark) {
  const auto [inode, incarnation] = mark;
  co_await session_.log.WaitForCapacity();
  const Result<LockedInode> locked = co_await LockInodeForWrite(session_, inode);
  if (!locked) co_return;
  WriteLoss& loss = locked->GetInode().write_loss;
  if (loss.buffering_incarnation == incarnation) {
    EraseMark(loss);
  } else if (loss.replaced_incarnation == incarnation) {
    EraseDrop(loss);
  } else {
    co_return;
  }
  LogInode(session_, *locked->cached, Visibility::kImmediate);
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
    if (!was_listed && !pending.node_name.empty()) {
      session_.membership.GetScope().Spawn(ListFileOfPeer(session_, pending.node_name, inode));
    } else if (!was_listed && !pending.is_listed) {
      session_.write_marks.ListFile(inode);
    }
    if (pending.is_from_crash) loss.crash_version = pending.data_version.value_or(0);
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
