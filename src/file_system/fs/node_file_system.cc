#include "fs/node_file_system.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <ranges>

#include "base/posix_errno.h"
#include "fs/access_checks.h"
#include "fs/caching/inode_locks.h"
#include "fs/caching/peer_refresh.h"
#include "fs/files/file_read.h"
#include "fs/files/file_write.h"
#include "fs/files/interrupted_writes.h"
#include "fs/files/preallocation.h"
#include "fs/files/running_programs.h"
#include "fs/inode_update.h"
#include "fs/names/creation.h"
#include "fs/names/directory.h"
#include "fs/names/directory_times.h"
#include "fs/names/early_release.h"
#include "fs/names/listing.h"
#include "fs/names/lookup.h"
#include "fs/names/removal.h"
#include "fs/names/rename.h"
#include "fs/path_description.h"
#include "fs/session_runner.h"
#include "fs/snapshots/snapshot_service.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// Maps each call to its operation, and manages handles.
class SharedDiskFileSystem final : public NodeFileSystem {
 public:
  explicit SharedDiskFileSystem(FileSystemOptions options) : runner_(options) {}

  void Attach(cluster::Membership& membership, block::BlockClient& blocks,
              block::BlockServer* local_server, wal::WriteAheadLog& log) override {
    runner_.Attach(membership, blocks, local_server, log);
  }
  void Detach() override { runner_.Detach(); }
  Incarnation GetAwaitedIncarnation() const override { return runner_.GetAwaitedIncarnation(); }
  void SetKernelCache(KernelCache* cache) override { runner_.SetKernelCache(cache); }

  Task<Result<>> Synchronize(bool is_final) override {
    const FlushKind kind = is_final ? FlushKind::kRequested : FlushKind::kCollective;
    return runner_.Run<void>([kind](Session& session) -> Task<Result<>> {
      Result<> result = co_await session.write_back.FlushAll(kind);
      co_await session.log.Checkpoint();
      co_return result;
    });
  }

  Task<> SettleDirectoryTimes() override {
    if (Session* session = runner_.GetSession()) co_await SettleBeforeLeaving(*session);
    // This is the last call before the node leaves. An earlier log's recovery may be stalled.
    constexpr Duration kWithdrawalTimeout = 3s;
    if (runner_.GetSession() == nullptr) co_return;
    co_await RunWithTimeout(runner_.Run<void>(WaitForWithdrawals), kWithdrawalTimeout);
  }

  bool HasUnflushedFiles() const override {
    return disconnection_count_ > 0 ||
           std::ranges::any_of(runner_.GetOpenFiles().ListFiles(), &OpenFile::NeedsFlush);
  }

  std::optional<std::string> AdvanceHandover() override {
    FileHandover* const handover = runner_.FindHandover();
    return handover == nullptr ? "the node is not a member" : handover->AdvanceHandover();
  }
  bool IsReservingFiles() override {
    const FileHandover* const handover = runner_.FindHandover();
    return handover != nullptr && handover->IsReservingFiles();
  }
  void CancelHandover() override {
    if (FileHandover* const handover = runner_.FindHandover()) handover->CancelHandover();
  }
  SavedFiles SaveFiles() override { return runner_.FindHandover()->SaveFiles(); }
  void RestoreFiles(SavedFiles saved) override { runner_.RestoreFiles(std::move(saved)); }
  std::vector<std::string> ListUnreclaimedLockPaths() const override {
    return runner_.GetUnreclaimedLockPaths();
  }

  Task<Result<InterruptedWritesPage>> ListInterruptedWrites(InterruptedWritesQuery query) override {
    return runner_.Run<InterruptedWritesPage>(
        [=](Session& session) { return fs::ListInterruptedWrites(session, query); });
  }

  Task<Result<bool>> ReleaseLostWrites(InodeNumber inode) override {
    return runner_.Run<bool>(
        [=](Session& session) { return session.lost_writes.ReleaseFile(inode); });
  }

  Task<Result<Block>> ReadMetadataBlock(BlockNumber number) override {
    return runner_.Run<Block>([=](Session& session) { return session.metadata.Read(number); });
  }

  Task<Result<Buffer>> CallSnapshotService(Buffer request) override {
    return runner_.Run<Buffer>([request = std::move(request)](Session& session) {
      return HandleSnapshotRequest(session, request);
    });
  }

  Task<Result<>> ApplyRepairs(std::vector<Repair> repairs) override {
    return runner_.Run<void>([repairs = std::move(repairs)](Session& session) {
      return fs::ApplyRepairs(session, repairs);
    });
  }

  Incarnation GetIncarnation() const override {
    const Session* session = runner_.GetSession();
    return session == nullptr ? 0 : session->membership.GetIncarnation();
  }

  TimePoint GetLeaseDeadline() const override {
    const Session* session = runner_.GetSession();
    return session == nullptr ? TimePoint() : session->membership.GetLeaseDeadline();
  }

  InodeNumber FindCachedParent(InodeNumber file) const override {
    const Session* session = runner_.GetSession();
    const auto cached = session == nullptr ? nullptr : session->inodes.Find(file);
    if (!cached) return 0;
    return cached->last_parent != 0 ? cached->last_parent : cached->inode.parent;
  }

  std::string DescribePath(InodeNumber inode) const override {
    const Session* session = runner_.GetSession();
    return ConvertToDisplayPath(session == nullptr ? fmt::format("<inode {}>", inode)
                                                   : session->DescribePath(inode));
  }

  Task<Result<std::string>> FindDirectoryPath(InodeNumber directory) override {
    const auto get_location = [](Session&,
                                 const LockedInode& locked) -> Result<NameCache::Location> {
      const Inode& inode = locked.GetInode();
      if (inode.status.link_count == 0) return MakePosixError(ENOENT);
      return NameCache::Location{inode.parent, inode.name};
    };
    std::string path;
    while (directory != kRootInode) {
      const auto [parent, name] =
          CO_TRY(co_await ReadInode<NameCache::Location>(directory, get_location));
      path.insert(0, name).insert(0, 1, '/');
      if (path.size() >= PATH_MAX) co_return MakePosixError(ENAMETOOLONG);
      directory = parent;
    }
    co_return path;
  }

  Task<Result<Entry>> Lookup(InodeNumber parent, std::string name) override {
    co_return co_await runner_.Run<Entry>(
        [&](Session& session) { return LookUpName(session, parent, name); });
  }

  Task<Result<Entry>> MakeInode(InodeNumber parent, std::string name, NewInode inode,
                                const CallStatus* call) override {
    co_return co_await runner_.RunUpdate<Entry>(call, [&](Session& session, auto& pending) {
      return fs::MakeInode(session, parent, name, inode, pending);
    });
  }

  Task<Result<Entry>> Link(InodeNumber inode, InodeNumber parent, std::string name,
                           const CallStatus* call) override {
    co_return co_await runner_.RunUpdate<Entry>(call, [&](Session& session, auto& pending) {
      return LinkInode(session, inode, parent, name, pending);
    });
  }

  Task<Result<OpenedFile>> Create(InodeNumber parent, std::string name, NewInode inode,
                                  const CallStatus* call) override {
    std::optional<HandleId> handle;  // Of the latest attempt.
    const Result<OpenedFile> opened =
        co_await runner_.RunUpdate<OpenedFile>(call, [&](Session& session, auto& pending) {
          if (handle) RemoveHandle(*std::exchange(handle, std::nullopt), CloseKind::kCompleted);
          return CreateFile(session, parent, name, inode, pending, handle);
        });
    if (handle) runner_.GetOpenFiles().FindHandle(*handle)->is_opening = false;
    if (!opened && handle) co_await Close(*handle, CloseKind::kInterrupted);
    co_return opened;
  }

  Task<Result<>> WaitForCreate(InodeNumber inode) override {
    const std::shared_ptr<OpenFile> file = runner_.GetOpenFiles().FindFile(inode);
    if (!file) co_return {};
    co_return co_await runner_.Run<void>(
        [&](Session& session) { return WaitForDeferredCreate(session, *file); });
  }

  void PrefetchCreate(InodeNumber directory, std::string_view path) override {
    if (Session* session = runner_.GetSession()) PrefetchCreatedName(*session, directory, path);
  }

  Task<Result<InodeNumber>> Unlink(InodeNumber parent, std::string name,
                                   const CallStatus* call) override {
    return Remove(parent, std::move(name), false, call);
  }

  Task<std::vector<Result<InodeNumber>>> UnlinkNames(InodeNumber parent,
                                                     std::vector<std::string> names,
                                                     const CallStatus* call) override {
    auto unlink = [this, parent, call](const std::string& name, Semaphore::Permit& permit) {
      return runner_.RunUpdate<InodeNumber>(
          call, [parent, &name, &permit](Session& session, auto& pending) {
            return UnlinkInBatch(session, parent, name, permit, pending);
          });
    };
    return RunUnlinkBatch(std::move(names), unlink);
  }

  Task<Result<InodeNumber>> RemoveDirectory(InodeNumber parent, std::string name,
                                            const CallStatus* call) override {
    return Remove(parent, std::move(name), true, call);
  }

  Task<Result<RenameOutcome>> Rename(RenameRequest request, const CallStatus* call) override {
    std::vector<PeerRefresh> refreshes;
    Result<RenameOutcome> outcome = co_await runner_.RunUpdate<RenameOutcome>(
        call, [&](Session& session, auto& pending) -> Task<Result<RenameOutcome>> {
          co_await AppendMoveRefreshes(session, request, refreshes);
          co_return co_await RenameEntry(session, request, pending);
        });
    if (outcome && !refreshes.empty()) {
      if (request.prepare_peer_wait) request.prepare_peer_wait();
      std::ignore = co_await runner_.Run<void>(
          [&](Session& session) { return RefreshPeers(session, refreshes); });
    }
    if (const Session* session = runner_.GetSession(); outcome && session != nullptr) {
      outcome->needs_release = NeedsEarlyRelease(*session);
    }
    co_return outcome;
  }

  Task<> ReleaseRenamedFile(InodeNumber file) override {
    co_await RunWithTimeout(
        runner_.Run<void>([file](Session& session) { return ReleasePublishedFile(session, file); }),
        1s);
  }

  Task<Result<Attributes>> GetAttributes(InodeNumber inode) override {
    return runner_.Run<Attributes>([=](Session& session) -> Task<Result<Attributes>> {
      co_return MakeAttributes(session, CO_TRY(co_await LockInodeForAttributes(session, inode)));
    });
  }

  Task<Result<Attributes>> SetAttributes(InodeNumber inode, AttributeChanges changes,
                                         const CallStatus* call) override {
    std::vector<PeerRefresh> refreshes;
    Result<Attributes> attributes = co_await runner_.RunUpdate<Attributes>(
        call, [&](Session& session, auto& pending) -> Task<Result<Attributes>> {
          if (changes.uid || changes.gid) refreshes = co_await ListOwnerRefreshes(session, inode);
          if (changes.size && !changes.is_through_handle) {
            CO_TRY(co_await CheckProgramIsNotRunning(session, inode));
          } else if (changes.size) {
            CO_TRY(co_await CheckResumedWriter(session, inode));
          }
          co_return co_await UpdateAttributes(session, inode, changes, pending);
        });
    Session* session = runner_.GetSession();
    if (attributes && S_ISDIR(attributes->status.mode) && session != nullptr) {
      PreventTimeEstimates(*session, inode, changes);
    }
    if (attributes &&
        (session == nullptr ? changes.size.has_value()
                            : NeedsRefreshAfterTruncation(*session, inode, changes))) {
      attributes->is_cacheable = false;
      std::ignore = co_await runner_.Run<void>([inode](Session& current_session) {
        return RefreshAfterTruncation(current_session, inode);
      });
    }
    if (attributes && !refreshes.empty()) {
      std::ignore = co_await runner_.Run<void>(
          [&](Session& current_session) { return RefreshPeers(current_session, refreshes); });
      // The peers have taken the lock that covered `attributes`.
      attributes->is_cacheable = false;
      co_return (co_await GetAttributes(inode)).value_or(*attributes);
    }
    co_return attributes;
  }

  Task<Result<std::string>> ReadLink(InodeNumber inode) override {
    return ReadInode<std::string>(inode,
                                  [](Session&, const LockedInode& locked) -> Result<std::string> {
                                    if (!S_ISLNK(locked.GetInode().status.mode)) {
                                      return MakePosixError(EINVAL);
                                    }
                                    return std::string(locked.GetInode().inline_data.GetView());
                                  });
  }

  Task<Result<std::map<std::string, std::string>>> GetExtendedAttributes(
      InodeNumber inode) override {
    return ReadInode<std::map<std::string, std::string>>(
        inode,
        [](Session&, const LockedInode& locked) { return locked.GetInode().extended_attributes; });
  }

  Task<Result<>> SetExtendedAttribute(InodeNumber inode, std::string name,
                                      std::optional<std::string> value, int flags,
                                      const CallStatus* call) override {
    co_return co_await runner_.RunUpdate<void>(call, [&](Session& session, auto& pending) {
      return ChangeExtendedAttribute(session, inode, name, value, flags, pending);
    });
  }

  Task<Result<OpenedFile>> Open(InodeNumber inode, OpenOptions options,
                                const CallStatus* call) override {
    const HandleId id =
        CO_TRY(runner_.GetOpenFiles().AddHandle(inode, options.is_writable || options.truncates));
    Handle& handle = *runner_.GetOpenFiles().FindHandle(id);
    // The write-back of a shared mapping names no caller, so its open stands for the change.
    const bool is_mappable = options.is_writable && (options.access & R_OK) != 0;
    const CallStatus* const change_call = options.truncates || is_mappable ? call : nullptr;
    bool has_lost_writes = false;
    const Result<Attributes> attributes = co_await runner_.Run<Attributes>(
        [&](Session& session) -> Task<Result<Attributes>> {
          // Writes that a fence dropped while this call waited are not this handle's.
          handle.failure_count = handle.file->failure_count;
          if (handle.is_writable || options.access == X_OK) {
            CO_TRY(co_await RegisterProgramHandle(session, id));
          }
          if (options.truncates) {
            co_return co_await TruncateOpenFile(session, *handle.file, options, call);
          }
          // Not in the listing, during which the kernel blocks this mount's creates.
          if (const auto cached = session.inodes.Find(inode);
              cached && cached->next_open_time > session.loop.GetTime()) {
            co_await Sleep(cached->next_open_time - session.loop.GetTime());
          }
          // Archivers compare the times from before and after their listing.
          if (IsSharedDirectory(session, inode)) co_await SettleForListing(session, inode);
          const LockedInode locked =
              CO_TRY(co_await LockInodeForAttributes(session, inode, lock::kOpen));
          CO_TRY(CheckAccess(call, *locked.cached, options.access));
          CO_TRY(CheckNotAbandoned(change_call));
          CO_TRY(CheckContentsAreCurrent(session, inode, locked.GetInode()));
          if (options.access == R_OK) {
            const uint64_t size = MakeAttributes(session, locked).status.size;
            has_lost_writes =
                CO_TRY(session.lost_writes.CheckReadOnlyOpen(*locked.cached, size, call));
          }
          handle.is_directory = locked.GetInode().IsDirectory();
          session.membership.GetScope().Spawn(session.PinOpenFile(inode));
          if (!options.is_writable && !handle.is_directory) {
            PrefetchSmallFile(session, *locked.cached);
            session.inode_prefetcher.RecordOpen(locked.cached->last_parent, inode);
          }
          co_return MakeAttributes(session, locked);
        },
        change_call);
    handle.is_opening = false;
    if (attributes) co_return OpenedFile{id, {*attributes}, has_lost_writes};
    co_await UnlockProgram(id, *handle.file);
    // A refused caller gets here without a session, or before the file's revalidation.
    std::ignore = co_await runner_.Run<void>([&](Session& session) -> Task<Result<>> {
      co_await session.write_back.WaitForRevalidation(inode);
      RemoveHandle(id, CloseKind::kCompleted);
      co_return {};
    });
    co_return std::unexpected(attributes.error());
  }

  Result<> CheckHandle(HandleId id) const override {
    const std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(id);
    return handle ? handle->CheckUsable() : MakePosixError(EBADF);
  }

  Task<Result<std::vector<Buffer>>> Read(HandleId id, uint64_t offset, size_t size) override {
    return RunOnHandle<std::vector<Buffer>>(id, [=](Session& session, Handle& handle) {
      return ReadFile(session, handle, offset, size);
    });
  }

  Task<Result<uint64_t>> Write(WriteRequest request, const CallStatus* call) override {
    const Result<uint64_t> offset = co_await RunWrite(request, call);
    const std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(request.handle);
    if (!handle) co_return offset;
    if (offset) {
      handle->has_refused_write = false;
    } else if (request.writeback_check) {
      // The pages may hold the stores of any handle's mapping.
      handle->file->FailWritableHandles(GetPosixErrno(offset.error()));
      co_await StoreLoss(handle->file->inode,
                         [&] { return request.writeback_check->page_version; });
    } else if (!request.is_failure_a_loss) {
      co_return offset;
    } else if (handle->has_lost_lock && !handle->is_writable &&
               !std::exchange(handle->has_refused_write, true)) {
      // A writer from before the node's crash. Many ignore the error of their last write.
      co_await StoreLoss(handle->file->inode, [&] { return handle->failure_version; });
    } else if (handle->is_writable && GetPosixErrno(offset.error()) == EIO &&
               !handle->has_refused_write) {
      // A former lock holder, or a writer whose handle has failed with a lock.
      std::ignore = co_await runner_.Run<void>(
          [&](Session& session) { return session.lost_writes.RecordRefusedWrite(*handle); });
    }
    co_return offset;
  }

  void EndAppend(InodeNumber inode) override {
    Session* const session = runner_.GetSession();
    const std::shared_ptr<OpenFile> file = runner_.GetOpenFiles().FindFile(inode);
    if (file && std::exchange(file->incomplete_append_offset, std::nullopt) && session != nullptr) {
      session->write_back.EndAppend(*file);
    }
    if (session != nullptr) session->locks.EndDeferral(inode);
  }

  Task<Result<>> Allocate(HandleId id, int mode, uint64_t offset, uint64_t size,
                          bool clears_set_id_bits, const CallStatus* call) override {
    const std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(id);
    if (!handle) co_return MakePosixError(EBADF);
    const auto update_inode = [&](Session& session, auto& pending) -> Task<Result<>> {
      CO_TRY(co_await CheckResumedWriter(session, handle->file->inode));
      CO_TRY(handle->CheckUsable());
      co_return co_await AllocateFileRange(session, *handle->file, mode, offset, size,
                                           clears_set_id_bits, pending);
    };
    CO_TRY(co_await runner_.RunUpdate<void>(call, update_inode));
    if ((mode & ~FALLOC_FL_KEEP_SIZE) != 0) co_return {};
    const auto store_zeros = [&](Session& session, Handle&) {
      return StoreZerosInHoles(session, *handle->file, {offset, offset + size}, call);
    };
    const Result<> result = co_await RunOnHandle<void>(id, store_zeros, call);
    // The kernel assumes that a failed call has left the size unchanged.
    if (KernelCache* cache = runner_.GetKernelCache(); !result && cache != nullptr) {
      cache->InvalidateInode(handle->file->inode);
    }
    co_return result;
  }

  Task<Result<uint64_t>> Seek(HandleId id, uint64_t offset, int whence) override {
    return RunOnHandle<uint64_t>(
        id, [=](Session& session, Handle& handle) -> Task<Result<uint64_t>> {
          if (handle.file->buffer.HasUncommittedData()) {
            // The kernel's inode lock excludes a running append.
            handle.file->incomplete_append_offset.reset();
            CO_TRY(co_await session.write_back.Flush(*handle.file, nullptr, FlushKind::kInternal));
          }
          co_return co_await SeekFile(session, handle.file->inode, offset, whence);
        });
  }

  Task<Result<>> Flush(HandleId id) override {
    // A child closes the descriptors that it has inherited, and may be about to start the cluster.
    if (const std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(id);
        handle && runner_.GetAwaitedIncarnation() == 0 &&
        HasOnlyFlushedWriters(handle->file->inode) && !HasUnrefreshedChanges(*handle->file)) {
      return [](Result<> result) -> Task<Result<>> { co_return result; }(handle->CheckUsable());
    }
    return RunOnHandle<void>(id, [](Session& session, Handle& handle) {
      Task<Result<>> flush = NeedsEarlyRelease(session) ? FlushAndReleaseFile(session, handle.file)
                                                        : session.write_back.Flush(*handle.file);
      return FlushAndRefreshReaders(session, *handle.file, std::move(flush));
    });
  }

  Task<Result<>> SyncFile(HandleId id, const CallStatus* call) override {
    const Result<> result =
        co_await RunOnHandle<void>(id, [call](Session& session, Handle& handle) -> Task<Result<>> {
          // Only under the lease does a cached lock show that no peer has unflushed writes.
          co_await session.membership.WaitForLease();
          co_return co_await FlushAndRefreshReaders(session, *handle.file,
                                                    fs::SyncFile(session, handle, call));
        });
    const std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(id);
    if (result || !handle || handle->is_directory) co_return result;
    // The failure of a handle reports the file's lost writes too.
    std::ignore = co_await runner_.Run<bool>([&](Session& session) {
      return session.lost_writes.ReportLoss(handle->file->inode, call);
    });
    co_return result;
  }

  Task<Result<>> SyncAllFiles() override {
    return runner_.Run<void>(
        [](Session& session) { return session.write_back.FlushAll(FlushKind::kCollective); });
  }

  Task<> CommitAllFiles() override {
    std::ignore = co_await runner_.Run<void>(
        [](Session& session) { return session.write_back.FlushAll(FlushKind::kInternal); });
  }

  Task<> CommitFile(InodeNumber inode) override {
    // A failure has been logged, and has failed the file's handles.
    std::ignore = co_await runner_.Run<void>([inode](Session& session) -> Task<Result<>> {
      const std::shared_ptr<OpenFile> file = session.open_files.FindFile(inode);
      if (!file || !file->HasVolatileChanges()) co_return {};
      co_return co_await session.write_back.Flush(*file, nullptr, FlushKind::kInternal);
    });
  }

  Task<> AppendFileToLog(InodeNumber inode) override {
    // As in CommitFile.
    std::ignore = co_await runner_.Run<void>([inode](Session& session) -> Task<Result<>> {
      const std::shared_ptr<OpenFile> file = session.open_files.FindFile(inode);
      if (!file || !file->HasVolatileChanges()) co_return {};
      co_return co_await session.write_back.AppendToLog(*file);
    });
  }

  std::vector<InodeNumber> ListChangedFiles(TimePoint time) override {
    return runner_.GetOpenFiles().ListChangedFiles(time);
  }

  bool HasUncommittedChanges(InodeNumber inode) const override {
    const std::shared_ptr<OpenFile> file = runner_.GetOpenFiles().FindFile(inode);
    return file && file->HasVolatileChanges();
  }

  bool HasOnlyFlushedWriters(InodeNumber inode) const override {
    const std::shared_ptr<OpenFile> file = runner_.GetOpenFiles().FindFile(inode);
    const auto is_usable = [&file](const Handle* handle) {
      return !handle->has_lost_lock && handle->failure_count == file->failure_count;
    };
    return file && file->writable_handle_count > 0 &&
           (!file->NeedsFlush() || (!file->HasUnflushedChanges() && HasUnusedMark(inode))) &&
           std::ranges::all_of(file->writable_handles | std::views::values, is_usable);
  }

  bool HasUnusedMark(InodeNumber inode) const override {
    const OpenFileTable& table = runner_.GetOpenFiles();
    const std::shared_ptr<OpenFile> file = table.FindFile(inode);
    return file && !file->buffer_mark.incarnations.empty() && file->buffer.IsEmpty() &&
           file->failure_count == 0 && !file->has_lost_log && !file->incomplete_append_offset &&
           !table.GetPendingLosses().contains(inode);
  }

  Task<> MarkMappedFile(HandleId id) override {
    // The read of the pages reports the failure of the handle.
    std::ignore = co_await RunOnHandle<void>(id, [](Session& session, Handle& handle) {
      return session.lost_writes.MarkMappedFile(*handle.file);
    });
  }

  std::vector<InodeNumber> ListPendingLosses() const override {
    const auto inodes = runner_.GetOpenFiles().GetPendingLosses() | std::views::keys;
    return {inodes.begin(), inodes.end()};
  }

  std::set<InodeNumber> ListRefusedFiles() const override {
    return runner_.GetOpenFiles().GetRefusedInodes();
  }

  Task<> Close(HandleId id, CloseKind kind) override {
    const std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(id);
    if (!handle) co_return;
    co_await UnlockProgram(id, *handle->file);
    if (kind == CloseKind::kDisconnected) {
      co_await StoreDisconnection(*handle);
      kind = CloseKind::kInterrupted;
    }
    if (!handle->is_writable) co_return RemoveHandle(id, kind);
    std::ignore = co_await runner_.Run<void>([&](Session& session) -> Task<Result<>> {
      // Writes through a shared mapping arrive after the last flush. A failure fails the handle.
      if (handle->file->NeedsFlush())
        std::ignore = co_await session.write_back.Flush(*handle->file);
      RemoveHandle(id, handle->CheckUsable() ? kind : CloseKind::kInterrupted);
      co_return {};
    });
  }

  Task<Result<>> SetFileLock(file_lock::FileLock lock, Event* interrupt,
                             std::function<Task<>()> after_grant, const CallStatus* call) override {
    const CallStatus default_status;
    const bool& is_abandoned = (call == nullptr ? &default_status : call)->is_abandoned;
    Incarnation incarnation = 0;
    const auto set_lock = [&](Session& session, Handle& handle) -> Task<Result<>> {
      incarnation = session.membership.GetIncarnation();
      const InodeNumber inode = handle.file->inode;
      const bool ends_exclusion = lock.range.type != file_lock::FileLockType::kExclusive &&
                                  HasExclusiveFileLock(inode, lock.handle, lock.owner);
      CO_TRY(co_await session.file_locks.SetLock(inode, lock, interrupt, is_abandoned));
      co_return ends_exclusion && !handle.is_writable ? handle.ReportDroppedChanges() : Result<>();
    };
    const auto confirm_grant = [&](Session& session, Handle& handle) -> Task<Result<bool>> {
      if (session.membership.GetIncarnation() != incarnation) co_return false;
      co_await session.membership.WaitForLease();
      session.file_locks.ConfirmGrant(handle.file->inode, lock.handle);
      co_return true;
    };
    for (;;) {
      CO_TRY(co_await RunOnHandle<void>(lock.handle, set_lock));
      if (lock.range.type == file_lock::FileLockType::kUnlocked) co_return {};
      if (after_grant) co_await after_grant();
      if (CO_TRY(co_await RunOnHandle<bool>(lock.handle, confirm_grant))) co_return {};
    }
  }

  Task<Result<std::optional<file_lock::FileLock>>> FindConflictingFileLock(
      file_lock::FileLock lock) override {
    return RunOnHandle<std::optional<file_lock::FileLock>>(
        lock.handle,
        [=](Session& session, Handle& handle) -> Task<Result<std::optional<file_lock::FileLock>>> {
          co_return co_await session.file_locks.FindConflictingLock(handle.file->inode, lock);
        });
  }

  Task<> ReleaseFileLocks(HandleId id, std::optional<uint64_t> owner) override {
    const InodeNumber inode = runner_.GetOpenFiles().FindHandle(id)->file->inode;
    std::ignore = co_await runner_.Run<void>([&](Session& session) -> Task<Result<>> {
      co_await session.file_locks.ReleaseLocks(inode, [&](const file_lock::FileLock& lock) {
        return owner ? lock.owner == *owner && !lock.range.is_flock : lock.handle == id;
      });
      co_return {};
    });
  }

  ChangeVersions GetChangeVersions(InodeNumber inode) const override {
    const std::shared_ptr<OpenFile> file = runner_.GetOpenFiles().FindFile(inode);
    return file ? ChangeVersions{file->emptied_version, file->peer_version} : ChangeVersions();
  }

  bool HasFileLocks(InodeNumber inode) const override {
    const Session* session = runner_.GetSession();
    return (session != nullptr && session->file_locks.IsInUse(inode)) ||
           !runner_.FindSavedLocks(inode).empty();
  }

  std::vector<file_lock::FileLock> ListRestoredLocks(InodeNumber inode) const override {
    std::vector<file_lock::FileLock> locks;
    for (const file_lock::SavedLocks::Lock& lock : runner_.FindSavedLocks(inode)) {
      if (lock.range.first > file_lock::LockedRange::kLastOffset) continue;
      locks.emplace_back(lock.range, lock.owner, lock.handle, lock.pid);
    }
    return locks;
  }

  bool HasSharedMemoryLock(InodeNumber inode) const override {
    const Session* session = runner_.GetSession();
    return (session != nullptr && session->file_locks.HasSharedMemoryLock(inode)) ||
           std::ranges::any_of(runner_.FindSavedLocks(inode), [](const auto& lock) {
             return lock.range.type == file_lock::FileLockType::kShared &&
                    lock.range.excludes_other_nodes;
           });
  }

  bool HasExclusiveFileLock(InodeNumber inode, HandleId id, uint64_t owner) const override {
    const Session* session = runner_.GetSession();
    return (session != nullptr && session->file_locks.HasExclusiveLock(inode, id, owner)) ||
           std::ranges::any_of(runner_.FindSavedLocks(inode), [=](const auto& lock) {
             return lock.handle == id && lock.owner == owner && lock.range.IsExclusiveAcrossNodes();
           });
  }

  Task<Result<std::vector<DirectoryEntry>>> ReadDirectory(HandleId id, uint64_t offset,
                                                          size_t max_count) override {
    return RunOnHandle<std::vector<DirectoryEntry>>(id, [=](Session& session, Handle& handle) {
      if (!handle.cursor) {
        handle.cursor = std::make_unique<ListingCursor>(session.open_files.GetListingMemory());
      }
      return session.serial_table.AddSerialNumbers(
          ListDirectory(session, handle.file->inode, *handle.cursor, offset, max_count));
    });
  }

  Task<Result<SpaceUsage>> GetSpaceUsage() override {
    return runner_.Run<SpaceUsage>([](Session& session) -> Task<Result<SpaceUsage>> {
      co_return co_await session.space.GetUsage();
    });
  }

 private:
  Task<Result<InodeNumber>> Remove(InodeNumber parent, std::string name, bool expects_directory,
                                   const CallStatus* call) {
    co_return co_await runner_.RunUpdate<InodeNumber>(call, [&](Session& session, auto& pending) {
      return RemoveName(session, parent, name, expects_directory, pending);
    });
  }

  template <typename T, typename Reader>
  Task<Result<T>> ReadInode(InodeNumber inode, Reader read) {
    return runner_.Run<T>([=](Session& session) -> Task<Result<T>> {
      co_return read(session, CO_TRY(co_await LockInodeForRead(session, inode)));
    });
  }

  template <typename T, typename Operation>
  Task<Result<T>> RunOnHandle(HandleId id, Operation operation, const CallStatus* call = nullptr) {
    const std::shared_ptr<Handle> handle = CO_TRY(FindHandleForCall(id));
    Result<T> result = co_await runner_.Run<T>(
        [&](Session& session) -> Task<Result<T>> {
          CO_TRY(handle->CheckUsable());
          co_return co_await operation(session, *handle);
        },
        call);
    CO_TRY(handle->CheckUsable());
    co_return result;
  }

  // Like RunOnHandle, but a write that is stored succeeds even if its handle has failed since,
  // because the repetition of an append would duplicate it. The next call reports that failure.
  Task<Result<uint64_t>> RunWrite(const WriteRequest& request, const CallStatus* call) {
    const std::shared_ptr<Handle> handle = CO_TRY(FindHandleForCall(request.handle));
    std::optional<TrackedWrite> buffered_write;
    // The others also confirm redundancy, or the stores of other handles.
    const bool is_plain = !request.is_synchronous && !request.writeback_check;
    const auto is_stored = [&] { return is_plain && buffered_write && buffered_write->is_durable; };
    const Result<uint64_t> offset = co_await runner_.RunOptionalUpdate<uint64_t>(
        call, [&](Session& session, PendingResult<uint64_t>& pending) -> Task<Result<uint64_t>> {
          if (is_stored()) co_return buffered_write->range.begin;
          CO_TRY(handle->CheckUsable());
          Task<Result<uint64_t>> write =
              WriteFile(session, *handle->file, request, pending, buffered_write);
          // The refusal of a write-back, or of a repeated call, would drop accepted data.
          if (request.writeback_check || buffered_write) co_return co_await write;
          co_return co_await WriteUnlessProgramRuns(session, handle->file->inode, std::move(write));
        });
    if (is_stored()) co_return buffered_write->range.begin;
    // An unbuffered write succeeds only if its record is durable.
    if (!is_plain || !offset || buffered_write) CO_TRY(handle->CheckUsable());
    co_return offset;
  }

  Result<std::shared_ptr<Handle>> FindHandleForCall(HandleId id) const {
    std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(id);
    if (!handle) return MakePosixError(EBADF);
    // Such a handle has nothing to revalidate, so its close need not wait for the cluster.
    if (handle->has_lost_lock && !handle->is_writable) TRY(handle->CheckUsable());
    return handle;
  }

  // Calls `get_data_version` once the node has joined.
  Task<> StoreLoss(InodeNumber inode, std::function<Version()> get_data_version) {
    bool is_recorded = false;
    std::ignore = co_await runner_.Run<void>([&](Session& session) -> Task<Result<>> {
      if (!std::exchange(is_recorded, true))
        session.lost_writes.RecordLoss(inode, {get_data_version()});
      co_await session.lost_writes.WaitUntilStored(inode);
      co_return {};
    });
  }

  // A stop or unmount waits for this, through HasUnflushedFiles.
  Task<> StoreDisconnection(Handle& handle) {
    constexpr Duration kPollInterval = 10ms;
    constexpr int kMaxPollCount = 100;  // On overfull disks, the entry waits for space.
    OpenFile& file = *handle.file;
    ++disconnection_count_;
    const absl::Cleanup end_disconnection = [this] { --disconnection_count_; };
    if (handle.is_writable) {
      std::ignore = co_await runner_.Run<void>([&](Session& session) -> Task<Result<>> {
        if (file.NeedsFlush()) std::ignore = co_await session.write_back.Flush(file);
        co_return co_await session.lost_writes.RecordDisconnection(file);
      });
    } else if (!handle.has_refused_write) {  // A writer from before the node's crash.
      co_await StoreLoss(file.inode, [&] { return handle.failure_version; });
    }
    const InterruptionBacklog& backlog = runner_.GetOpenFiles().GetInterruptionBacklog();
    for (int count = 0; count < kMaxPollCount && backlog.unrecorded_paths.contains(file.inode);
         ++count) {
      co_await Sleep(kPollInterval);
    }
  }

  Task<> UnlockProgram(HandleId id, OpenFile& file) {
    if (file.program_handles.erase(id) > 0) co_await ReleaseFileLocks(id, std::nullopt);
  }

  // A writable handle needs a session that is ready.
  void RemoveHandle(HandleId id, CloseKind kind) {
    const std::shared_ptr<Handle> handle = runner_.GetOpenFiles().FindHandle(id);
    OpenFile& file = *handle->file;
    Session* session = runner_.GetSession();
    UnregisterRemovedHandle(session, file, id);
    runner_.GetOpenFiles().RemoveHandle(id);
    if (handle->is_writable) {
      CHECK(session != nullptr && file.fence_state == FenceState::kCurrent);
      if (kind == CloseKind::kInterrupted) session->write_marks.RecordInterruption(file);
      if (file.writable_handle_count == 0) session->write_marks.UnmarkFile(file);
      file.has_unmarked_writers = file.writable_handle_count > 0 &&
                                  (file.has_unmarked_writers || kind == CloseKind::kInterrupted);
    }
    if (file.handle_count == 0 && session != nullptr) session->open_pins.erase(file.inode);
  }

  int disconnection_count_ = 0;  // The running calls of StoreDisconnection.
  SessionRunner runner_;
};

}  // namespace

std::unique_ptr<NodeFileSystem> CreateFileSystem(FileSystemOptions options) {
  return std::make_unique<SharedDiskFileSystem>(options);
}

}  // namespace wutong::fs
