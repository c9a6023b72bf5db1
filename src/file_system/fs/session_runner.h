#pragma once

#include <memory>
#include <optional>

#include "file_lock/file_lock_master.h"
#include "fs/files/orphan_reclaimer.h"
#include "fs/restart/file_handover.h"
#include "fs/session.h"
#include "wal/recovery.h"

namespace wutong::fs {

// Runs operations in the current incarnation's session, and again in the next one if a fence
// interrupts them before they have committed.
class SessionRunner : private lock::LockOwner {
 public:
  explicit SessionRunner(FileSystemOptions options)
      : options_(options), open_files_(options.memory_budget_bytes) {}
  ~SessionRunner() override { Detach(); }

  // See NodeFileSystem.
  void Attach(cluster::Membership& membership, block::BlockClient& blocks,
              block::BlockServer* local_server, wal::WriteAheadLog& log);
  void Detach();
  Incarnation GetAwaitedIncarnation() const { return outcome_ ? outcome_->incarnation : 0; }
  KernelCache* GetKernelCache() const { return kernel_cache_; }
  void SetKernelCache(KernelCache* cache) {
    kernel_cache_ = cache;
    if (session_) session_->kernel_cache = cache;
  }

  void RestoreFiles(SavedFiles saved);
  // The file locks from RestoreFiles, until the first session has taken them over.
  std::span<const file_lock::SavedLocks::Lock> FindSavedLocks(InodeNumber inode) const;
  const std::vector<std::string>& GetUnreclaimedLockPaths() const {
    return unreclaimed_lock_paths_;
  }
  // Null unless the session is ready.
  FileHandover* FindHandover() { return is_ready_ ? handover_.get() : nullptr; }

  // Null between incarnations.
  Session* GetSession() const { return session_.get(); }
  OpenFileTable& GetOpenFiles() { return open_files_; }
  const OpenFileTable& GetOpenFiles() const { return open_files_; }

  // `operation(session)` returns a Task<Result<T>> that can be repeated after a fence. Pass `call`
  // if the operation passes it to CheckNotAbandoned.
  template <typename T, typename Operation>
  Task<Result<T>> Run(Operation operation, const CallStatus* call = nullptr) {
    return RunAttempts<T>([operation = std::move(operation)](
                              Session& session, PendingResult<T>&) { return operation(session); },
                          false, call);
  }
  // `operation(session, pending)` commits one transaction through WaitForCommit.
  template <typename T, typename Operation>
  Task<Result<T>> RunUpdate(const CallStatus* call, Operation operation) {
    return RunAttempts<T>(std::move(operation), true, call);
  }
  // Like RunUpdate, for an operation that commits only sometimes, and then waits for the log's
  // capacity itself.
  template <typename T, typename Operation>
  Task<Result<T>> RunOptionalUpdate(const CallStatus* call, Operation operation) {
    return RunAttempts<T>(std::move(operation), false, call);
  }

 private:
  // What became of the log of an incarnation in which operations ran.
  struct Outcome {
    Incarnation incarnation = 0;
    std::optional<wal::Sequence> last_sequence;  // Unset if the log was declared lost.
  };

  // Yields nullopt if Detach cancels it.
  template <typename T>
  using Attempt = InterruptibleTask<T>;

  template <typename T, typename Operation>
  Task<Result<T>> RunAttempts(Operation operation, bool is_update, const CallStatus* call) {
    for (;;) {
      while (!is_ready_) co_await became_ready_.Wait();
      if (is_update && !co_await Attempt<bool>(attempts_, WaitForLogCapacity())) continue;
      if (NeedsVerification(call)) {
        CO_TRY(co_await call->admission->VerifyCaller());
        continue;
      }
      const std::shared_ptr<const Outcome> outcome = outcome_;
      PendingResult<T> pending{.call = call};
      std::optional<Result<T>> result =
          co_await Attempt<Result<T>>(attempts_, operation(*session_, pending));
      if (result && !*result && result->error().posix_errno == ERESTART) continue;
      // An error, such as EEXIST, may result from a provisional change.
      if (result && is_update && !*result && pending.sequence == 0 &&
          !co_await Attempt<bool>(attempts_, WaitForProvisionalChanges())) {
        continue;
      }
      if (result) co_return std::move(*result);
      if (pending.sequence == 0) continue;
      while (!is_ready_) co_await became_ready_.Wait();
      if (!outcome->last_sequence) co_return MakeError(ErrorCode::kIo, "this node's log was lost");
      if (pending.sequence <= *outcome->last_sequence) co_return std::move(pending.value);
    }
  }

  Task<bool> WaitForLogCapacity();
  Task<bool> WaitForProvisionalChanges();
  Task<> StartSession();
  Task<> ReclaimSavedFiles(Incarnation incarnation);
  Task<> MarkFormerHolderFiles();
  Task<> ReleaseIdleLocks();
  Task<> PrepareUnlock(InodeNumber inode);
  Task<> FlushBeforeUnlock(InodeNumber inode);
  Task<bool> IsHandleClosed(HandleId handle);

  void OnBlockGranted(uint64_t tag, const Block& block) override;
  Task<std::optional<Block>> PrepareRelease(lock::LockRelease release) override;
  void OnReleaseDeferred(BlockNumber name) override;
  TimePoint GetOpenDeadline(BlockNumber name) override;
  Task<std::vector<Block>> CollectBlocks(BlockRange range) override;
  Task<> WriteGroupHome(GroupId group) override;
  std::vector<Block> TakePiggybackedBlocks(NodeId master) override {
    return session_->log.TakePiggybackedBlocks(master);
  }
  void FinishPiggybackedWrite(BlockNumber number, Version version, bool is_home) override {
    session_->log.FinishPiggybackedWrite(number, version, is_home);
  }

  FileSystemOptions options_;
  KernelCache* kernel_cache_ = nullptr;
  OpenFileTable open_files_;
  std::unique_ptr<lock::LockClient> locks_;
  std::optional<file_lock::FileLockMaster> file_lock_master_;
  std::optional<file_lock::FileLockClient> file_locks_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<OrphanReclaimer> reclaimer_;
  std::unique_ptr<FileHandover> handover_;
  std::optional<SavedFiles> saved_files_;  // Until the first session starts.
  std::vector<std::string> unreclaimed_lock_paths_;
  std::shared_ptr<Outcome> outcome_;  // Of the latest incarnation whose log open files depend on.
  bool is_ready_ = false;
  Condition became_ready_;
  IntrusiveList<Interruptible> attempts_;
};

}  // namespace wutong::fs
