#include "file_lock/file_lock_client.h"

#include <cerrno>
#include <set>

#include "cluster/member/footprint_tracker.h"
#include "cluster/retry_backoff.h"
#include "runtime/combinators.h"

namespace wutong::file_lock {
namespace {

constexpr Duration kRetryInterval = 50ms;

std::vector<LockedRange> ListRanges(const std::vector<FileLock>& locks) {
  std::vector<LockedRange> ranges(locks.size());
  std::ranges::transform(locks, ranges.begin(),
                         [](const FileLock& lock) { return lock.range.GetRemoteView(); });
  return ranges;
}

bool HasRequestedLock(const std::vector<FileLock>& locks, uint64_t handle) {
  return std::ranges::any_of(locks, [handle](const FileLock& lock) {
    return lock.handle == handle && lock.range.first != kWriterLockOffset;
  });
}

}  // namespace

FileLockClient::FileLockClient(cluster::Membership& membership, Callbacks callbacks)
    : membership_(membership), callbacks_(std::move(callbacks)) {
  membership.Serve<AwaitClosesRequest>(std::bind_front(&FileLockClient::HandleAwaitCloses, this));
  membership.Serve<ReportRequest>(std::bind_front(&FileLockClient::HandleReport, this));
}

Task<Result<>> FileLockClient::SetLock(BlockNumber inode, FileLock request, Event* interrupt,
                                       const bool& is_abandoned) {
  const InodeCall locks = BeginCall(inode);
  // flock(2) drops a shared lock before it asks for an exclusive one, so two upgraders do not
  // deadlock.
  if (request.range.is_flock && request.range.type == FileLockType::kExclusive) {
    co_await ReleaseLocks(inode, [&](const FileLock& lock) {
      return !is_abandoned && lock.range.is_flock && lock.owner == request.owner &&
             lock.range.type == FileLockType::kShared;
    });
  }
  const bool is_blocking = interrupt != nullptr && !request.range.excludes_other_nodes;
  std::set<Incarnation> confirmed_holders;
  for (;;) {
    if (WeakensLock(locks->held, request)) co_await callbacks_.prepare_unlock(inode);
    const std::optional<Incarnation> holder =
        CO_TRY(co_await TrySetLock(*locks, request, is_blocking, is_abandoned));
    if (!holder) co_return {};
    if (is_blocking || (interrupt != nullptr && holder == membership_.GetIncarnation())) {
      co_await RunUntil(WaitForConflict(*locks, request, *holder), interrupt->Wait());
      if (interrupt->IsSet()) co_return MakePosixError(EINTR);
    } else if (confirmed_holders.insert(*holder).second) {
      co_await AwaitCloses(*locks, request, *holder);
    } else {
      co_await membership_.WaitForLease();
      co_return MakePosixError(interrupt == nullptr ? EAGAIN : ENOLCK);
    }
  }
}

Task<std::optional<FileLock>> FileLockClient::FindConflictingLock(BlockNumber inode,
                                                                  FileLock request) {
  const InodeCall locks = BeginCall(inode);
  co_await AwaitLocalCloses(*locks, request.range, request.owner);
  std::set<Incarnation> confirmed_holders;
  for (;;) {
    Semaphore::Permit permit = co_await locks->mutex.Acquire();
    co_await membership_.WaitForLease();
    if (const FileLock* local = FindConflict(locks->held, request)) co_return *local;
    const auto [conflict] =
        co_await CallMaster(QueryRequest{.inode = inode, .range = request.range.GetRemoteView()});
    if (!conflict) co_return std::nullopt;
    if (!confirmed_holders.insert(conflict->holder).second) co_return FileLock{conflict->range};
    permit.reset();
    co_await AwaitCloses(*locks, request, conflict->holder);
  }
}

Task<> FileLockClient::ReleaseLocks(BlockNumber inode,
                                    std::function<bool(const FileLock&)> is_released) {
  const InodeCall locks = BeginCall(inode);
  const auto ends_only_registration = [&] {
    return std::ranges::any_of(locks->held, is_released) &&
           std::ranges::all_of(locks->held, [&](const FileLock& lock) {
             return !is_released(lock) || lock.range.first == kWriterLockOffset;
           });
  };
  if (std::ranges::any_of(locks->held, is_released) && !ends_only_registration()) {
    co_await callbacks_.prepare_unlock(inode);
  }
  // The flush can wait for a release of the inode's lock, which needs the mutex to register the
  // file's other writers.
  const bool is_flushed = ends_only_registration();
  if (is_flushed) co_await callbacks_.flush_file(inode);
  const Semaphore::Permit permit = co_await locks->mutex.Acquire();
  const bool needs_flush = !is_flushed || !ends_only_registration();
  std::vector<FileLock> updated = locks->held;
  if (std::erase_if(updated, is_released) == 0) co_return;
  co_await ReplaceLocks(*locks, std::move(updated), needs_flush);
  if (needs_flush) co_return;
  locks->changed.NotifyAll();
  co_await CallMaster(UpdateRequest{.inode = inode, .held = ListRanges(locks->held)});
}

void FileLockClient::ConfirmGrant(BlockNumber inode, uint64_t handle) {
  const InodeCall locks = BeginCall(inode);
  if (HasRequestedLock(locks->held, handle)) locks->confirmed_handles.insert(handle);
}

bool FileLockClient::HasExclusiveLock(BlockNumber inode, uint64_t handle, uint64_t owner) const {
  const auto locks = inodes_.find(inode);
  return locks != inodes_.end() && std::ranges::any_of(locks->second.held, [&](const auto& lock) {
           return lock.handle == handle && lock.owner == owner &&
                  lock.range.IsExclusiveAcrossNodes();
         });
}

bool FileLockClient::HasSharedMemoryLock(BlockNumber inode) const {
  const auto locks = inodes_.find(inode);
  return locks != inodes_.end() && std::ranges::any_of(locks->second.held, [](const auto& lock) {
           return lock.range.type == FileLockType::kShared && lock.range.excludes_other_nodes;
         });
}

std::vector<uint64_t> FileLockClient::ListHandles() const {
  std::vector<uint64_t> handles;
  for (const auto& [inode, locks] : inodes_) {
    handles.insert(handles.end(), locks.confirmed_handles.begin(), locks.confirmed_handles.end());
  }
  return handles;
}

std::vector<SavedLocks> FileLockClient::SaveLocks() const {
  std::vector<SavedLocks> saved;
  for (const auto& [inode, locks] : inodes_) {
    if (locks.held.empty()) continue;
    saved.push_back({.inode = inode, .confirmed_handles = locks.confirmed_handles});
    for (const FileLock& lock : locks.held) {
      saved.back().locks.emplace_back(lock.range, lock.owner, lock.handle, lock.pid);
    }
  }
  return saved;
}

void FileLockClient::RestoreLocks(const std::vector<SavedLocks>& saved) {
  CHECK(inodes_.empty());
  for (const SavedLocks& file : saved) {
    const InodeCall locks = BeginCall(file.inode);
    for (const SavedLocks::Lock& lock : file.locks) {
      locks->held.emplace_back(lock.range, lock.owner, lock.handle, lock.pid);
    }
    locks->confirmed_handles = file.confirmed_handles;
    lock_count_ += file.locks.size();
  }
}

Task<> FileLockClient::ReportLocks(BlockNumber inode) {
  const InodeCall locks = BeginCall(inode);
  const Semaphore::Permit permit = co_await locks->mutex.Acquire();
  co_await CallMaster(UpdateRequest{.inode = inode, .held = ListRanges(locks->held)});
}

bool FileLockClient::InodeLocks::HasLockThrough(uint64_t handle) const {
  return std::ranges::find(held, handle, &FileLock::handle) != held.end();
}

void FileLockClient::CallEnder::operator()(InodeLocks* locks) const {
  if (--locks->call_count == 0 && locks->held.empty()) client->inodes_.erase(auto(locks->inode));
}

FileLockClient::InodeCall FileLockClient::BeginCall(BlockNumber inode) {
  InodeLocks& locks = inodes_[inode];
  locks.inode = inode;
  ++locks.call_count;
  return {&locks, {this}};
}

Task<Result<std::optional<Incarnation>>> FileLockClient::TrySetLock(InodeLocks& locks,
                                                                    FileLock request,
                                                                    bool is_blocking,
                                                                    const bool& is_abandoned) {
  const Semaphore::Permit permit = co_await locks.mutex.Acquire();
  // The owner of a killed process can denote another process by now.
  if (is_abandoned) co_return MakePosixError(EINTR);
  const bool is_unlock = request.range.type == FileLockType::kUnlocked;
  if (!is_unlock && FindConflict(locks.held, request) != nullptr) {
    co_return std::optional(membership_.GetIncarnation());
  }
  std::vector<FileLock> updated = locks.held;
  ApplyLock(updated, request);
  if (updated.size() > locks.held.size() &&
      (updated.size() > kMaxFileLockCountPerInode || lock_count_ >= kMaxFileLockCount)) {
    co_return MakePosixError(ENOLCK);
  }
  // This request gives nothing up, so `held` stays true whatever its outcome, and can be reported.
  if (!is_unlock) {
    const ConflictResponse response =
        co_await CallMaster(UpdateRequest{.inode = locks.inode,
                                          .held = ListRanges(locks.held),
                                          .requested = request.range.GetRemoteView(),
                                          .is_blocking = is_blocking});
    if (response.conflict) co_return std::optional(response.conflict->holder);
    if (is_abandoned) {
      co_await CallMaster(UpdateRequest{.inode = locks.inode, .held = ListRanges(locks.held)});
      co_return MakePosixError(EINTR);
    }
  }
  const bool is_weaker = WeakensLock(locks.held, request);
  // A report during the flush must include the grant.
  if (is_weaker && !is_unlock) {
    locks.held.push_back(request);
    ++lock_count_;
  }
  co_await ReplaceLocks(locks, std::move(updated), is_weaker);
  co_await membership_.WaitForLease();
  co_return std::nullopt;
}

Task<> FileLockClient::WaitForConflict(InodeLocks& locks, FileLock request, Incarnation holder) {
  if (holder != membership_.GetIncarnation()) {
    co_await CallMaster(
        QueryRequest{.inode = locks.inode, .range = request.range, .is_blocking = true});
  }
  while (FindConflict(locks.held, request) != nullptr) co_await locks.changed.Wait();
}

// The caller must not hold `locks.mutex`: two nodes can ask each other at the same time.
Task<> FileLockClient::AwaitCloses(InodeLocks& locks, FileLock request, Incarnation holder) {
  if (holder == membership_.GetIncarnation()) {
    co_return co_await AwaitLocalCloses(locks, request.range, request.owner);
  }
  const AwaitClosesRequest message{locks.inode, request.range.GetRemoteView()};
  for (cluster::RetryBackoff backoff(membership_, kRetryInterval);
       membership_.GetMap().IsLive(holder);) {
    if (co_await membership_.Call(membership_.GetMap().incarnations.at(holder).node, message))
      break;
    co_await backoff.WaitForRetry();
  }
}

Task<> FileLockClient::AwaitLocalCloses(InodeLocks& locks, LockedRange range,
                                        std::optional<uint64_t> requester) {
  // The second pass has a lock whose grant the master has shown to a peer before it arrived here.
  for (int pass = 0; pass < 2; ++pass) {
    for (const FileLock& lock : auto(locks.held)) {
      if (lock.owner == requester || !lock.range.ConflictsWith(range)) continue;
      if (locks.HasLockThrough(lock.handle) && co_await callbacks_.is_handle_closed(lock.handle)) {
        while (locks.HasLockThrough(lock.handle)) co_await locks.changed.Wait();
      } else if (std::ranges::count(locks.held, lock) > 0) {
        co_return;
      }
    }
    co_await locks.mutex.Acquire();
  }
}

Task<Result<rpc::EmptyResponse>> FileLockClient::HandleAwaitCloses(rpc::CallHeader /*header*/,
                                                                   AwaitClosesRequest request) {
  const InodeCall locks = BeginCall(request.inode);
  co_await AwaitLocalCloses(*locks, request.range, std::nullopt);
  co_return rpc::EmptyResponse{};
}

Task<> FileLockClient::ReplaceLocks(InodeLocks& locks, std::vector<FileLock> updated,
                                    bool is_weaker) {
  if (is_weaker) co_await callbacks_.flush_file(locks.inode);
  lock_count_ += updated.size() - locks.held.size();
  locks.held = std::move(updated);
  std::erase_if(locks.confirmed_handles,
                [&locks](uint64_t handle) { return !HasRequestedLock(locks.held, handle); });
  if (!is_weaker) co_return;
  locks.changed.NotifyAll();
  co_await CallMaster(UpdateRequest{.inode = locks.inode, .held = ListRanges(locks.held)});
}

template <typename Request>
Task<FileLockClient::ConflictResponse> FileLockClient::CallMaster(Request request) {
  const auto get_group = [this,
                          group = GetGroupId(request.inode)]() -> const cluster::GroupRecord& {
    return membership_.GetMap().groups.at(group);
  };
  cluster::FootprintTracker& footprint = membership_.GetFootprint();
  footprint.AddGroup(GetGroupId(request.inode));
  for (;;) {
    if (const std::optional<NodeId> master = get_group().GetPrimary()) {
      request.primary_epoch = get_group().primary_epoch;
      if constexpr (std::is_same_v<Request, UpdateRequest>) {
        request.failed_call_count = failed_call_count_;
      }
      const Result<ConflictResponse> response = co_await membership_.Call(*master, request);
      if (IsRuleEnabled("group_is_declared_before_use")) {
        co_await footprint.WaitUntilGroupIsDeclared(GetGroupId(request.inode));
      }
      // The next master may have skipped this node, or have its report without the grant.
      if (get_group().primary_epoch != request.primary_epoch) continue;
      if (response) co_return *response;
      if (response.error().code == ErrorCode::kConflict) continue;
      ++failed_call_count_;
    }
    co_await membership_.GetChangeCondition().WaitUntil(
        membership_.GetLoop().ComputeDeadline(kRetryInterval));
  }
}

Task<Result<ReportRequest::Response>> FileLockClient::HandleReport(rpc::CallHeader /*header*/,
                                                                   ReportRequest request) {
  ReportRequest::Response response;
  for (const auto& [inode, locks] : inodes_) {
    if (!locks.held.empty() && std::ranges::binary_search(request.groups, GetGroupId(inode))) {
      response.locks_by_inode.emplace_back(inode, ListRanges(locks.held));
    }
  }
  co_return response;
}

}  // namespace wutong::file_lock
