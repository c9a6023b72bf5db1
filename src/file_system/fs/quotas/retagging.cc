#include "fs/quotas/retagging.h"

#include <deque>
#include <set>

#include "fs/change.h"
#include "fs/names/directory_times.h"
#include "fs/names/listing.h"
#include "fs/names/name_locks.h"
#include "fs/quotas/quota_rules.h"
#include "fs/snapshots/block_history.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// An entry takes about two round trips, and the file operations of the node go first.
constexpr size_t kConcurrentEntryCount = 32;
constexpr size_t kMaxWorkerCount = 4;
constexpr size_t kMaxQueuedCount = 16'384;
constexpr Duration kRequestTimeout = 2s;

bool IsLinked(const LockedInode& locked) {
  return locked.cached->exists && locked.GetInode().status.link_count > 0;
}

Task<Result<>> WaitForCapacity(Session& session, InodeNumber number) {
  co_await YieldToOtherTasks();
  co_await session.log.WaitForCapacity();
  co_return co_await session.space.WaitForUpdateSpace(number);
}

// Logs the change that `edit()` makes to the tag. No time of the inode changes.
Task<Result<>> ChangeTag(Session& session, CachedInode& cached, auto edit) {
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  if (!cached.exists || cached.inode.status.link_count == 0) co_return {};
  CO_TRY(CheckPreImageSpace(session, cached.inode.GetHistory()));
  if (!edit()) co_return {};
  Change change(session);
  change.PutInode(cached);
  PreventTimeEstimates(session, cached.number, {});
  change.Commit(Visibility::kImmediate);
  co_return {};
}

// The inode of such a file does not tell whether the listed `name` still refers to it.
Task<Result<>> RetagLinkedFile(Session& session, InodeNumber parent, std::string name,
                               InodeNumber file) {
  NameLocks names(session, {{.parent = parent, .name = name, .locks_child = true}});
  const Result<> result = co_await names.Acquire();
  if (!result && result.error().posix_errno == ENOENT) co_return {};
  CO_TRY(result);
  const auto has_entry = [&] {
    return names.GetEntry(0) != nullptr && names.GetEntry(0)->inode == file;
  };
  if (!has_entry()) co_return {};
  const LockedInode& locked = names.GetLocked(file);
  co_return co_await ChangeTag(session, *locked.cached, [&] {
    if (!has_entry()) return false;
    std::optional<QuotaTag> tag = ComputeLinkRetagging(
        session, locked.GetInode(), {parent, name, names.GetLocked(parent).GetInode()});
    if (tag) locked.GetInode().quota = std::move(*tag);
    return tag.has_value();
  });
}

// Takes IS on `parent`, and X on `child`.
Task<Result<std::map<InodeNumber, LockedInode>>> LockParentAndChild(Session& session,
                                                                    InodeNumber parent,
                                                                    InodeNumber child) {
  const auto lock_inode = [&session, child](InodeNumber number) {
    return LockInodeBlock(session, {number, number == child ? lock::kModeX : lock::kModeIS});
  };
  const auto [first, second] = std::minmax(parent, child);
  for (int stall_count = 0;; ++stall_count) {
    std::map<InodeNumber, LockedInode> locked;
    locked[first] = CO_TRY(co_await lock_inode(first));
    if (auto result = co_await session.stalls.Watch(lock_inode(second), stall_count)) {
      locked[second] = CO_TRY(*std::move(result));
      co_return locked;
    }
    locked.clear();
    std::ignore = co_await lock_inode(second);  // The next attempt reports any error.
  }
}

// Returns whether `child` is now a marked directory. A directory needs no `name`.
Task<Result<bool>> RetagEntry(Session& session, InodeNumber parent, InodeNumber child,
                              std::string name = {}) {
  CO_TRY(co_await WaitForCapacity(session, child));
  const bool was_cached = session.inodes.Find(child) != nullptr;
  // The parent's tag must not change meanwhile, or this could undo the work for its later one.
  std::map<InodeNumber, LockedInode> locked =
      CO_TRY(co_await LockParentAndChild(session, parent, child));
  if (!was_cached) session.idle_locks.Push(child);
  Inode& inode = locked[child].GetInode();
  bool needs_name_lock = false;
  CO_TRY(co_await ChangeTag(session, *locked[child].cached, [&] {
    const Inode& directory = locked[parent].GetInode();
    if (!IsLinked(locked[parent])) return false;
    if (!inode.IsDirectory() && !HasOnlyOwnEntry(inode)) {
      needs_name_lock = ComputeLinkRetagging(session, inode, {parent, name, directory}).has_value();
      return false;
    }
    if ((inode.parent != parent && inode.parent != 0) ||
        !NeedsRetagging(session, inode, directory)) {
      return false;
    }
    InheritQuota(session, inode, directory);
    return true;
  }));
  if (!needs_name_lock) co_return inode.quota.retag_version != 0;
  locked.clear();
  CO_TRY(co_await RetagLinkedFile(session, parent, std::move(name), child));
  co_return false;
}

// Follows the addition or the removal of the directory's own quota.
Task<Result<>> UpdateOwnTag(Session& session, InodeNumber number) {
  const cluster::QuotaTable& table = session.membership.GetMap().quotas;
  LockedInode locked = CO_TRY(co_await LockInodeBlock(session, {number, lock::kModeIS}));
  if (!IsLinked(locked) || !locked.GetInode().IsDirectory()) co_return {};
  const QuotaTag tag = locked.GetInode().quota;
  const InodeNumber parent = locked.GetInode().parent;
  locked = {};
  if (tag.is_root && table.GetActiveId(tag.id) != 0) co_return {};
  if (table.FindByDirectory(number) == 0) {
    if (!tag.is_root) co_return {};
    if (number != kRootInode) {
      std::ignore = CO_TRY(co_await RetagEntry(session, parent, number));
      co_return {};
    }
  }
  CO_TRY(co_await WaitForCapacity(session, number));
  locked = CO_TRY(co_await LockInodeBlock(session, {number, lock::kModeX}));
  co_return co_await ChangeTag(session, *locked.cached, [&] {
    QuotaTag& current = locked.GetInode().quota;
    const cluster::QuotaId id = table.FindByDirectory(number);
    if (current.is_root && table.GetActiveId(current.id) != 0) return false;
    if (id == 0 && number != kRootInode) return false;
    current = {id, id == 0 ? 0 : session.membership.GetVersionClock().IssueVersion(), id != 0};
    return true;
  });
}

// A listing omits only names that change during it, and those inherit the tag by themselves.
Task<Result<>> RetagEntries(Session& session, InodeNumber directory) {
  ListingCursor cursor(session.open_files.GetListingMemory());
  for (uint64_t offset = 0;;) {
    const std::vector<DirectoryEntry> entries =
        CO_TRY(co_await ListDirectory(session, directory, cursor, offset, kConcurrentEntryCount));
    if (entries.empty()) co_return {};
    offset = entries.back().next_offset;
    std::vector<InodeNumber> children;
    std::vector<Task<Result<bool>>> tasks;
    for (const DirectoryEntry& entry : entries) {
      if (entry.name == "." || entry.name == "..") continue;
      children.push_back(entry.inode);
      tasks.push_back(RetagEntry(session, directory, entry.inode, entry.name));
    }
    const std::vector<Result<bool>> results = co_await WhenAll(std::move(tasks));
    std::vector<InodeNumber> marked_directories;
    for (size_t index = 0; index < results.size(); ++index) {
      // No count includes an unreadable inode either.
      if (!results[index] && results[index].error().code == ErrorCode::kCorrupt) continue;
      if (CO_TRY(results[index])) marked_directories.push_back(children[index]);
    }
    co_await RequestRetagging(session.membership, std::move(marked_directories));
  }
}

Task<Result<>> RetagDirectory(Session& session, InodeNumber number) {
  CO_TRY(co_await UpdateOwnTag(session, number));
  const Version version = CO_TRY(co_await LockInodeBlock(session, {number, lock::kModeIS}))
                              .GetInode()
                              .quota.retag_version;
  if (version == 0) co_return {};
  CO_TRY(co_await RetagEntries(session, number));
  CO_TRY(co_await WaitForCapacity(session, number));
  const LockedInode locked = CO_TRY(co_await LockInodeBlock(session, {number, lock::kModeX}));
  co_return co_await ChangeTag(session, *locked.cached, [&] {
    Version& current = locked.GetInode().quota.retag_version;
    if (current != version && IsRuleEnabled("quota_keeps_later_mark")) return false;
    current = 0;
    return true;
  });
}

class RetagQueue : public std::enable_shared_from_this<RetagQueue> {
 public:
  explicit RetagQueue(Session& session) : session_(session) {}

  rpc::ResponseTask<RetagDirectoriesRequest> AddDirectories(RetagDirectoriesRequest request) {
    const size_t group_count = session_.membership.GetMap().groups.size();
    for (const InodeNumber number : request.directories) {
      const bool is_valid = number == kRootInode || (GetGroupId(number) < group_count &&
                                                     GetBlockIndex(number) >= kFirstMetadataIndex &&
                                                     GetBlockIndex(number) < kFirstDataIndex);
      if (!is_valid || waiting_.size() == kMaxQueuedCount || !accepted_.insert(number).second) {
        continue;
      }
      waiting_.push_back(number);
      if (worker_count_ == kMaxWorkerCount) continue;
      ++worker_count_;
      session_.membership.GetScope().Spawn(RunWorker(shared_from_this()));
    }
    co_return rpc::EmptyResponse{};
  }

 private:
  Task<> RunWorker(std::shared_ptr<RetagQueue> /*self*/) {
    while (!waiting_.empty()) {
      const InodeNumber number = waiting_.front();
      waiting_.pop_front();
      // After a failure, the next count of its group finds the directory again.
      if (const Result<> result = co_await RetagDirectory(session_, number); !result) {
        Log(LogLevel::kInfo, "cannot pass on the quota of directory {}: {}", number,
            DescribeError(result.error()));
      }
      accepted_.erase(number);
    }
    --worker_count_;
  }

  Session& session_;
  std::deque<InodeNumber> waiting_;
  std::set<InodeNumber> accepted_;  // Those of `waiting_` and of the workers.
  size_t worker_count_ = 0;
};

}  // namespace

void ServeRetagging(Session& session) {
  session.membership.Serve<RetagDirectoriesRequest>(
      [queue = std::make_shared<RetagQueue>(session)](rpc::CallHeader, auto request) {
        return queue->AddDirectories(std::move(request));
      });
}

Task<> RequestRetagging(cluster::Membership& membership, std::vector<InodeNumber> directories) {
  std::map<NodeId, RetagDirectoriesRequest> requests;
  for (const InodeNumber number : directories) {
    if (const auto primary = membership.GetMap().groups[GetGroupId(number)].GetPrimary()) {
      requests[*primary].directories.push_back(number);
    }
  }
  std::vector<rpc::ResponseTask<RetagDirectoriesRequest>> calls;
  calls.reserve(requests.size());
  for (auto& [node, request] : requests) {
    calls.push_back(
        membership.Call(node, std::move(request), {rpc::Channel::kBackground, kRequestTimeout}));
  }
  co_await WhenAll(std::move(calls));
}

}  // namespace wutong::fs
