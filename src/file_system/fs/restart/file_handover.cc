#include "fs/restart/file_handover.h"

#include "file_lock/messages.h"
#include "fs/files/running_programs.h"
#include "fs/path_description.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

using cluster::RestartReservation;

// These bound the size of the reservation, which every node receives.
constexpr size_t kMaxReservedInodeCount = 1024;
constexpr size_t kMaxReservedRangeCount = 256;
// The next process needs the rest of the reservation's lifetime.
constexpr uint64_t kMinRemainingTicks = 20;
constexpr uint64_t kRenewalMarginTicks = 5;  // For the drain that follows the announcement.

const RestartReservation& GetOwnReservation(const cluster::Membership& membership) {
  return membership.GetMap().nodes.at(membership.GetNodeId()).restart;
}

bool HasActiveReservation(const cluster::Membership& membership, Incarnation incarnation) {
  const RestartReservation& reservation = GetOwnReservation(membership);
  return reservation.state == RestartReservation::State::kActive &&
         reservation.incarnation == incarnation;
}

// The check of the blocks' redundancy passes to the next process.
bool IsFlushed(const OpenFile& file) {
  return file.fence_state == FenceState::kCurrent && !file.HasVolatileChanges() &&
         file.buffer_mark.incarnations.empty();
}

// One range per file covers all its locks, apart from those of running programs.
cluster::ReservedFiles ListReservedFiles(const Session& session) {
  cluster::ReservedFiles files;
  for (const std::shared_ptr<OpenFile>& file : session.open_files.ListFiles()) {
    files.open_inodes.push_back(file->inode);
  }
  for (const file_lock::SavedLocks& file : session.file_locks.SaveLocks()) {
    std::map<uint64_t, bool> is_exclusive_by_offset;
    for (const file_lock::SavedLocks::Lock& lock : file.locks) {
      const bool is_internal = lock.range.first > file_lock::LockedRange::kLastOffset;
      is_exclusive_by_offset[is_internal ? lock.range.first : 0] |=
          lock.range.IsExclusiveAcrossNodes();
    }
    for (const auto& [offset, is_exclusive] : is_exclusive_by_offset) {
      files.ranges.emplace_back(
          file.inode, offset, std::max(offset, file_lock::LockedRange::kLastOffset), is_exclusive);
    }
  }
  files.covers_all_inodes = files.open_inodes.size() > kMaxReservedInodeCount;
  if (files.covers_all_inodes) files.open_inodes.clear();
  files.covers_all_ranges = files.ranges.size() > kMaxReservedRangeCount;
  if (files.covers_all_ranges) files.ranges.clear();
  return files;
}

SavedFile SaveFile(const Session& session, const OpenFile& file) {
  SavedFile saved{.inode = file.inode,
                  .path = session.DescribePath(file.inode),
                  .has_write_mark = file.has_write_mark,
                  .is_synced = file.is_synced,
                  .has_unmarked_writers = file.has_unmarked_writers,
                  .known_data_version = file.known_data_version,
                  .emptied_version = file.emptied_version,
                  .peer_version = file.peer_version,
                  .failure_count = file.failure_count,
                  .last_errno = file.last_errno,
                  .last_drop_number = file.last_drop_number,
                  .reported_drop_number = file.reported_drop_number,
                  .unflushed_blocks = file.unflushed_blocks.GetState()};
  if (file.unflushed_name) saved.unflushed_name = *file.unflushed_name;
  return saved;
}

void RestoreFile(OpenFileTable& table, const SavedFile& saved) {
  for (const SavedHandle& saved_handle : saved.handles) {
    Handle& handle = table.InsertHandle(saved_handle.id, saved.inode, saved_handle.is_writable);
    handle.is_directory = saved_handle.is_directory;
    handle.has_lost_lock = saved_handle.has_lost_lock;
    handle.failure_count = saved_handle.failure_count;
    handle.reported_drop_number = saved_handle.reported_drop_number;
    handle.failure_version = saved_handle.failure_version;
    if (saved_handle.has_program_lock) handle.file->program_handles.insert(saved_handle.id);
  }
  OpenFile& file = *table.FindFile(saved.inode);
  file.last_known_path = saved.path;
  file.has_write_mark = saved.has_write_mark;
  file.is_synced = saved.is_synced;
  file.has_unmarked_writers = saved.has_unmarked_writers;
  file.known_data_version = saved.known_data_version;
  if (file.writable_handle_count > 0) ++file.change_count;  // Peers may not have seen them all.
  file.emptied_version = saved.emptied_version;
  file.peer_version = saved.peer_version;
  file.failure_count = saved.failure_count;
  file.last_errno = saved.last_errno;
  file.last_drop_number = saved.last_drop_number;
  file.reported_drop_number = saved.reported_drop_number;
  file.unflushed_blocks.SetState(saved.unflushed_blocks);
  if (saved.unflushed_name) {
    file.unflushed_name = std::make_unique<UnflushedName>(*saved.unflushed_name);
  }
}

// Whether a handle has failed with a drop of the file's changes, and could have made some.
bool HasFailedWriter(const SavedFile& file) {
  return std::ranges::any_of(file.handles, [&file](const SavedHandle& handle) {
    return !handle.is_directory && (handle.is_writable || handle.has_lost_lock) &&
           handle.failure_count < file.last_drop_number;
  });
}

// The next process would wait for it until the reservation expires, and then lose every file lock.
std::shared_ptr<OpenFile> FindFileThatBlocksReclaim(const Session& session) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  for (const std::shared_ptr<OpenFile>& file : session.open_files.ListFiles()) {
    if (map.groups.at(GetGroupId(file->inode)).GetPrimary()) continue;
    return HasRequestedLocks(session.file_locks.SaveLocks()) ? file : nullptr;
  }
  return nullptr;
}

Task<> RunCounted(Task<> task, std::shared_ptr<size_t> pending_count, Condition& completed) {
  co_await task;
  if (--*pending_count == 0) completed.NotifyAll();
}

}  // namespace

std::optional<std::string> FileHandover::AdvanceHandover() {
  TaskScope& scope = session_.membership.GetScope();
  if (const std::shared_ptr<OpenFile> file = FindFileThatBlocksReclaim(session_)) {
    return fmt::format("{:?} is open and its group is unavailable, so the file locks would be lost",
                       ConvertToDisplayPath(session_.DescribePath(file->inode)));
  }
  if (is_flushing_) return "open files are being flushed";
  for (const std::shared_ptr<OpenFile>& file : session_.open_files.ListFiles()) {
    if (IsFlushed(*file)) continue;
    scope.Spawn(FlushFiles());
    return fmt::format("{:?} is not flushed",
                       ConvertToDisplayPath(session_.DescribePath(file->inode)));
  }
  if (std::ranges::any_of(session_.open_files.ListFiles(),
                          [](const auto& file) { return HasUnregisteredWriter(*file); })) {
    scope.Spawn(RegisterProgramWriters());
  }
  if (is_flushing_) return "files that are open for writing are being locked";
  if (!session_.open_files.GetInterruptionBacklog().unrecorded_paths.empty()) {
    return "interrupted files are not recorded";
  }
  cluster::ReservedFiles files = ListReservedFiles(session_);
  if (files == cluster::ReservedFiles() || IsReserved(files)) return std::nullopt;
  if (reservation_mutex_.IsIdle()) scope.Spawn(ReserveFiles(std::move(files)));
  return fmt::format("the reservation of the open files is not confirmed: {}",
                     announcement_ ? announcement_->DescribePending(session_.membership.GetMap())
                                   : "no controller has answered");
}

void FileHandover::CancelHandover() {
  if (std::exchange(has_requested_reservation_, false)) {
    cancelled_.NotifyAll();
    session_.membership.GetScope().Spawn(CancelReservation());
  }
}

SavedFiles FileHandover::SaveFiles() const {
  const OpenFileTable& table = session_.open_files;
  SavedFiles saved{
      .incarnation = session_.membership.GetIncarnation(),
      .last_handle_id = table.GetLastHandleId(),
      .locks = session_.file_locks.SaveLocks(),
      .marking_incarnations = session_.open_files.GetInterruptionBacklog().marking_incarnations,
      .lists_all_unflushed_blocks = true,
      .pending_losses = table.GetPendingLosses(),
      .refused_inodes = table.GetRefusedInodes()};
  std::map<InodeNumber, std::vector<SavedHandle>> handles;
  for (const auto& [id, handle] : table.GetHandles()) {
    handles[handle->file->inode].emplace_back(
        id, handle->is_writable, handle->is_directory, handle->has_lost_lock,
        handle->file->program_handles.contains(id), handle->failure_count,
        handle->reported_drop_number, handle->HasFailed() ? handle->failure_version : 0);
  }
  for (const std::shared_ptr<OpenFile>& file : table.ListFiles()) {
    CHECK(IsFlushed(*file));
    saved.files.push_back(SaveFile(session_, *file));
    saved.files.back().handles = std::move(handles.at(file->inode));
  }
  return saved;
}

Task<> FileHandover::FlushFiles() {
  is_flushing_ = true;
  // A failure has been logged, and has failed the handles of its file.
  std::ignore = co_await session_.write_back.FlushAll(FlushKind::kCollective);
  is_flushing_ = false;
}

// The end of this incarnation releases the lock of each file, so a peer can make any executable.
Task<> FileHandover::RegisterProgramWriters() {
  is_flushing_ = true;
  co_await RegisterWriters(session_, session_.open_files.ListFiles());
  is_flushing_ = false;
}

Task<> FileHandover::ReserveFiles(cluster::ReservedFiles files) {
  has_requested_reservation_ = true;
  const Semaphore::Permit permit = co_await reservation_mutex_.Acquire();
  announced_files_.reset();
  if (co_await session_.membership.ChangeMap(cluster::ReserveForRestart{files}) &&
      has_requested_reservation_ && co_await AnnounceReservation(files)) {
    announced_files_ = std::move(files);
  }
}

// A node frees a file without asking a master, so each must know the reservation. A handler starts
// only once its node has the sender's epoch.
Task<bool> FileHandover::AnnounceReservation(cluster::ReservedFiles files) {
  cluster::Membership& membership = session_.membership;
  const uint64_t expiry_tick = GetOwnReservation(membership).expiry_tick;
  const auto wait_for_cancellation = [this]() -> Task<> { co_await cancelled_.Wait(); };
  announcement_.emplace(membership.GetMap(), cluster::EndState::kFenced);
  const auto has_ended =
      co_await RunUntil(cluster::RunBarrier(membership, *announcement_, file_lock::ReportRequest{}),
                        wait_for_cancellation());
  announcement_.reset();
  if (!has_ended || !has_requested_reservation_) co_return false;
  if (expiry_tick >= membership.GetTick() + kMinRemainingTicks + kRenewalMarginTicks)
    co_return true;
  // Each fence advances the tick. A renewal needs no barrier if no epoch lacks the reservation.
  co_return co_await membership.ChangeMap(cluster::ReserveForRestart{std::move(files)}) &&
      membership.GetMap().tick < expiry_tick;
}

Task<> FileHandover::CancelReservation() {
  const Semaphore::Permit permit = co_await reservation_mutex_.Acquire();
  announced_files_.reset();
  std::ignore = co_await session_.membership.ChangeMap(
      cluster::EndRestartReservation{session_.membership.GetIncarnation()});
}

bool FileHandover::IsReserved(const cluster::ReservedFiles& files) const {
  const cluster::Membership& membership = session_.membership;
  return reservation_mutex_.IsIdle() && announced_files_ == files &&
         HasActiveReservation(membership, membership.GetIncarnation()) &&
         GetOwnReservation(membership).expiry_tick >= membership.GetTick() + kMinRemainingTicks;
}

bool HasRequestedLocks(std::span<const file_lock::SavedLocks> files) {
  return std::ranges::any_of(files, [](const file_lock::SavedLocks& file) {
    return std::ranges::any_of(file.locks, [](const file_lock::SavedLocks::Lock& lock) {
      return lock.range.first != file_lock::kWriterLockOffset;
    });
  });
}

std::vector<std::string> ListLockedPaths(const SavedFiles& saved) {
  std::set<InodeNumber> locked_inodes;
  for (const file_lock::SavedLocks& file : saved.locks) {
    if (HasRequestedLocks({&file, 1})) locked_inodes.insert(file.inode);
  }
  std::vector<std::string> paths;
  for (const SavedFile& file : saved.files) {
    if (locked_inodes.contains(file.inode)) paths.emplace_back(ConvertToDisplayPath(file.path));
  }
  return paths;
}

void RestoreOpenFiles(OpenFileTable& table, const SavedFiles& saved) {
  CHECK(table.GetHandles().empty());
  table.SetLastHandleId(saved.last_handle_id);
  for (const SavedFile& file : saved.files) {
    RestoreFile(table, file);
    if (!saved.pending_losses && HasFailedWriter(file)) table.GetPendingLosses()[file.inode] = {};
    const bool has_writes = (file.has_write_mark && !file.is_synced) || file.has_unmarked_writers;
    if (has_writes && !saved.lists_all_unflushed_blocks) {
      table.FindFile(file.inode)->unflushed_blocks.AddUnknownBlocks(file.inode);
    }
  }
  if (saved.pending_losses) {
    // The table can have those of an earlier exit.
    for (const auto& [inode, loss] : *saved.pending_losses) table.GetPendingLosses()[inode] = loss;
  }
  table.GetRefusedInodes() = saved.refused_inodes;
  InterruptionBacklog& backlog = table.GetInterruptionBacklog();
  backlog.marking_incarnations = saved.marking_incarnations;
  backlog.crashed_incarnation = saved.crashed_incarnation;
  for (const std::shared_ptr<OpenFile>& file : table.ListFiles()) {
    if (saved.crashed_incarnation != 0 && file->writable_handle_count > 0) {
      backlog.resumed_inodes.insert(file->inode);
    }
  }
}

// A file in an unavailable group delays this until the reservation expires.
Task<bool> ReclaimFiles(Session& session, Incarnation incarnation) {
  cluster::Membership& membership = session.membership;
  std::vector<Task<>> tasks;
  for (const std::shared_ptr<OpenFile>& file : session.open_files.ListFiles()) {
    tasks.push_back(session.PinOpenFile(file->inode));
  }
  for (const file_lock::SavedLocks& file : session.file_locks.SaveLocks()) {
    tasks.push_back(session.file_locks.ReportLocks(file.inode));
  }
  const auto pending_count = std::make_shared<size_t>(tasks.size());
  for (Task<>& task : tasks) {
    membership.GetScope().Spawn(
        RunCounted(std::move(task), pending_count, membership.GetChangeCondition()));
    co_await YieldIfOverdue();
  }
  while (*pending_count > 0 && HasActiveReservation(membership, incarnation)) {
    co_await membership.GetChangeCondition().Wait();
  }
  if (!HasActiveReservation(membership, incarnation)) co_return false;
  co_return (co_await membership.ChangeMap(
                 cluster::EndRestartReservation{incarnation, /*is_reclaimed=*/true}))
      .has_value();
}

Task<> EndAbandonedReservation(cluster::Membership& membership) {
  const Incarnation incarnation = GetOwnReservation(membership).incarnation;
  if (!HasActiveReservation(membership, incarnation)) co_return;
  std::ignore = co_await membership.ChangeMap(cluster::EndRestartReservation{incarnation});
}

}  // namespace wutong::fs
