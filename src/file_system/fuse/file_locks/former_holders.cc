#include "fuse/file_locks/former_holders.h"

#include <algorithm>

#include "fs/sqlite_names.h"
#include "fuse/handover/saved_state.h"

namespace wutong::fuse {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr size_t kMaxRelockerCount = 64;

// Returns the name by which this node last reached `inode`, if it knows one.
std::optional<std::string> FindLastName(const fs::FileSystem& file_system, fs::InodeNumber inode) {
  const std::string path = file_system.DescribePath(inode);
  const size_t separator = path.rfind('/');
  if (separator == std::string::npos) return std::nullopt;
  return path.substr(separator + 1);
}

}  // namespace

void FormerHolders::LoadLostLocks(LockHolderStore& store, uint64_t device,
                                  const std::vector<SavedHeldLock>& open_locks) {
  store_ = &store;
  std::map<size_t, LockHolderRecord> records = store.ListRecords();
  for (const SavedHeldLock& lock : open_locks) {
    const auto record = records.find(lock.slot);
    if (record == records.end() || record->second.file.device != device) continue;
    AddLostLock(lock.slot, lock.handle, lock.owner);
    records.erase(record);
  }
  for (const auto& [slot, record] : records) {
    // Neither /proc nor a RELEASE would ever show that such a holder has closed its file.
    std::erase(InsertLostLock(slot, std::nullopt).holders.process_ids, ThreadId::kInvisible);
  }
  EraseLostLocks([device](const LostLock& lock) {
    return !lock.holders.handle && (lock.holders.is_gateway || lock.holders.file.device == device);
  });
}

void FormerHolders::AddLostLock(size_t slot, fs::HandleId handle, uint64_t owner) {
  InsertLostLock(slot, handle).owner = owner;
}

void FormerHolders::RemoveLostLocks(fs::HandleId closed_handle) {
  EraseLostLocks([=](const LostLock& lock) { return lock.holders.handle == closed_handle; });
}

void FormerHolders::RemoveLostProcessLocks(fs::InodeNumber inode, uint64_t owner) {
  EraseLostLocks([=](const LostLock& lock) { return lock.inode == inode && lock.owner == owner; });
}

// Only for a lock of an earlier mount does no RELEASE show whether a mapping has kept it.
void FormerHolders::RecordFlock(fs::InodeNumber inode, ThreadId process_id) {
  for (auto& [number, lost] : lost_locks_) {
    if (lost.inode != inode || lost.holders.handle) continue;
    // A peer's byte-range lock does not conflict with this grant.
    if ((store_->GetRecord(lost.slot).flags & LockHolderRecord::kOnlyFlockBit) == 0) continue;
    std::vector<ThreadId>& relocker_ids = lost.holders.relocker_ids;
    std::erase(relocker_ids, process_id);
    if (relocker_ids.size() == kMaxRelockerCount) relocker_ids.erase(relocker_ids.begin());
    relocker_ids.push_back(process_id);
  }
}

bool FormerHolders::HasLostLockOn(fs::InodeNumber inode) const {
  return std::ranges::any_of(lost_locks_, [inode](const auto& item) {
    return item.second.inode == inode && !item.second.holders.is_gateway;
  });
}

bool FormerHolders::HasGatewayLostLock(ThreadId thread_id, fs::InodeNumber inode) const {
  return gateway_inodes_.contains(inode) &&
         context_.processes.IsGateway(context_.processes.FindProcessId(thread_id));
}

Task<> FormerHolders::RecordRefusedGatewayWrite(ThreadId thread_id, fs::InodeNumber inode) {
  if (!HasGatewayLostLock(thread_id, inode)) co_return;
  const auto lock = std::ranges::find_if(lost_locks_, [inode](const auto& item) {
    return item.second.inode == inode && item.second.holders.is_gateway;
  });
  const std::optional<fs::HandleId> handle = lock->second.holders.handle;
  if (!handle || context_.file_system.CheckHandle(*handle)) co_return;
  std::ignore = co_await context_.file_system.Write({.handle = *handle, .offset = 0});
}

// The next user of a database would take the pages in its journal. Directories are not compared,
// because a peer may have moved them.
bool FormerHolders::NamesFileOfLostLock(const Request& request) const {
  if (gateway_inodes_.empty()) return false;
  // A change is admitted while its inode is locked, so the name of that one is known.
  const std::string name = request.changed_keys.empty()
                               ? FindLastName(context_.file_system, request.inode).value_or("")
                               : std::string(request.changed_keys.back().name);
  const std::optional<std::string_view> database_name = fs::GetSqliteDatabaseName(name);
  const std::string index_name = fmt::format("{}-shm", database_name.value_or(name));
  const bool is_rename_target = request.changed_keys.size() == 2;
  const auto locked_inode = std::ranges::find_if(gateway_inodes_, [&](fs::InodeNumber inode) {
    const std::optional<std::string> locked_name = FindLastName(context_.file_system, inode);
    if (is_rename_target && locked_name == name) return true;
    // In WAL mode, a writer locks only the index exclusively.
    return locked_name == index_name ||
           (database_name && (!locked_name || *locked_name == *database_name));
  });
  return locked_inode != gateway_inodes_.end() &&
         HasGatewayLostLock(request.call->thread_id, *locked_inode);
}

bool FormerHolders::IsKnownUnrelated(ThreadId thread_id) const {
  return context_.loop.GetTime() < next_refresh_time_ && unrelated_thread_ids_.contains(thread_id);
}

Task<bool> FormerHolders::IsFormerHolder(ThreadId thread_id) {
  const std::vector<ThreadId> ancestors = co_await context_.processes.ListAncestors(thread_id);
  const auto needs_refresh = [&] {
    return context_.loop.GetTime() >= next_refresh_time_ || FindLostLock(ancestors) != nullptr ||
           !std::ranges::all_of(ancestors,
                                [this](ThreadId id) { return checked_process_ids_.contains(id); });
  };
  if (needs_refresh()) {
    const Semaphore::Permit permit = co_await refresh_mutex_.Acquire();
    if (needs_refresh()) co_await RefreshHolders(ancestors);
  }
  if (!needs_refresh()) unrelated_thread_ids_.insert(thread_id);
  LostLock* const lock = FindLostLock(ancestors);
  if (lock != nullptr && !std::exchange(lock->is_reported, true)) {
    Log(LogLevel::kError,
        "change refused: process {} has lost its exclusive lock on path={:?}, because this node "
        "was {}. Changes by that process and its descendants fail with EIO until it closes the "
        "file",
        std::to_underlying(*std::ranges::find_first_of(ancestors, lock->holders.process_ids)),
        context_.file_system.DescribePath(lock->inode),
        lock->holders.handle ? "fenced" : "restarted or unmounted");
  }
  co_return lock != nullptr;
}

FormerHolders::LostLock& FormerHolders::InsertLostLock(size_t slot,
                                                       std::optional<fs::HandleId> handle) {
  const LockHolderRecord& record = store_->GetRecord(slot);
  next_refresh_time_ = TimePoint::min();
  if (record.IsOfGateway()) gateway_inodes_.insert(record.inode);
  return lost_locks_[++loss_count_] = {
             .slot = slot, .inode = record.inode, .holders = record.GetUsers(handle)};
}

void FormerHolders::EraseLostLocks(const std::function<bool(const LostLock&)>& is_erased) {
  std::erase_if(lost_locks_, [&](const auto& item) {
    if (!is_erased(item.second)) return false;
    if (item.second.holders.is_gateway) {
      gateway_inodes_.erase(gateway_inodes_.find(item.second.inode));
    }
    store_->FreeSlot(item.second.slot);
    return true;
  });
}

FormerHolders::LostLock* FormerHolders::FindLostLock(const std::vector<ThreadId>& process_ids) {
  for (auto& [number, lock] : lost_locks_) {
    if (lock.holders.is_gateway) continue;
    if (std::ranges::find_first_of(process_ids, lock.holders.process_ids) != process_ids.end()) {
      return &lock;
    }
  }
  return nullptr;
}

Task<> FormerHolders::RefreshHolders(std::vector<ThreadId> candidate_ids) {
  if (context_.loop.GetTime() >= next_refresh_time_) {
    checked_process_ids_.clear();
    unrelated_thread_ids_.clear();
    next_refresh_time_ = context_.loop.ComputeDeadline(kRefreshInterval);
  }
  std::vector<uint64_t> numbers;
  std::vector<FileUsers> holders;
  for (const auto& [number, lock] : lost_locks_) {
    if (lock.holders.is_gateway) continue;
    numbers.push_back(number);
    holders.push_back(lock.holders);
  }
  holders = co_await context_.processes.SelectFileUsers(std::move(holders), candidate_ids);
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (const auto lock = lost_locks_.find(numbers[index]); lock != lost_locks_.end()) {
      lock->second.holders.process_ids = holders.at(index).process_ids;
    }
  }
  checked_process_ids_.insert(candidate_ids.begin(), candidate_ids.end());
  // Until its RELEASE, some process has the handle.
  EraseLostLocks([](const LostLock& lock) {
    return !lock.holders.handle && lock.holders.process_ids.empty();
  });
}

}  // namespace wutong::fuse
