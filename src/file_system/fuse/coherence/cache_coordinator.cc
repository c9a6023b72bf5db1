#include "fuse/coherence/cache_coordinator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "fuse/policy/timeouts.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr Duration kSweepInterval = 100ms;
static_assert(kSweepInterval + kMaxTimeoutRounding < kLeaseMargin);
// A possible reader, or a caller that delays another, gets the node's priority after this long.
constexpr Duration kBoostDelay = 50ms;

// The intervals between the checks of a condition that nothing signals.
class PollIntervals {
 public:
  Duration TakeInterval() { return std::exchange(next_, std::min<Duration>(2 * next_, 2ms)); }

 private:
  Duration next_ = 50us;
};

std::vector<ThreadId> ListThreads(const CallList& calls) {
  std::vector<ThreadId> thread_ids(calls.size());
  std::ranges::transform(calls, thread_ids.begin(), &Call::thread_id);
  return thread_ids;
}

bool IsPresent(const std::shared_ptr<CachedEntry>& entry) {
  return entry->node != FuseNodeId::kNone;
}

}  // namespace

CacheCoordinator::CacheCoordinator(EventLoop& loop, fs::FileSystem& file_system,
                                   KernelConnection& kernel, ProcessInspector& processes,
                                   CachePolicy& policy)
    : loop_(loop),
      file_system_(file_system),
      kernel_(kernel),
      processes_(processes),
      policy_(policy),
      attribute_invalidation_count_(
          loop.GetMetrics().GetValue("fuse_attribute_invalidations_total")),
      entry_invalidation_count_(loop.GetMetrics().GetValue("fuse_entry_invalidations_total")),
      entry_wait_count_(loop.GetMetrics().GetValue("fuse_entry_waits_total")),
      synchronization_count_(loop.GetMetrics().GetValue("fuse_attribute_refreshes_total")),
      tasks_(loop) {
  tasks_.Spawn(RunSweeps());
}

InodePointer CacheCoordinator::GetRecord(FuseNodeId node, Presence presence) {
  if (InodePointer record = policy_.inodes.FindRecord(node)) return record;
  // Two evictions let the table shrink after many files have been open.
  for (int count = 0; count < 2; ++count) {
    if (InodePointer evicted = policy_.inodes.FindEvictionCandidate()) {
      InvalidateAttributes(evicted);
      policy_.inodes.RemoveRecord(std::move(evicted));
    }
  }
  return policy_.inodes.CreateRecord(
      node, presence == Presence::kUnknown
                ? policy_.large_files.ContainsFile(node) || kernel_.HasInode(node)
                : presence == Presence::kPresent);
}

void CacheCoordinator::ObserveNaming(const fs::Attributes& attributes) {
  if (attributes.inode == 0) return;
  // Which node of a directory the reply will have is undecided.
  if (!S_ISDIR(attributes.status.mode)) GetRecord(FuseNodeId{attributes.inode}, Presence::kUnknown);
  for (const FuseNodeId node : policy_.nodes.ListNodes(attributes.inode)) {
    const InodePointer record = policy_.inodes.FindRecord(node);
    if (!record) continue;
    const uint32_t count = attributes.naming_count;
    if (std::exchange(record->naming_count, count).value_or(count) != count || record->IsAbsent()) {
      record->naming_time = policy_.lookups.AdvanceTime();
    }
  }
}

void CacheCoordinator::RecordForget(FuseNodeId node, uint64_t lookup_count) {
  policy_.nodes.RecordForget(node, lookup_count);
  InodePointer record = policy_.inodes.FindRecord(node);
  if (!record || record->lookup_count <= lookup_count) policy_.large_files.RemoveFile(node);
  if (!record) return;
  record->lookup_count -= std::min(record->lookup_count, lookup_count);
  // A directory's count includes the replies that preceded its record, which this may be for.
  if (policy_.nodes.GetLookupCount(node) > record->unsent_lookup_count) return;
  if (record->lookup_count == 0) record->RecordLastForget();
  // This may be for an earlier kernel inode, whose successor a caller has yet to create.
  if (record->lookup_count > 0 || !record->ListCallsWithTimeout().empty()) return;
  InvalidateAttributes(record);
  policy_.inodes.RemoveRecord(std::move(record));
}

bool CacheCoordinator::MayHaveManyPages(const InodeRecord& record) {
  constexpr uint64_t kMinSize = 4 * kMiB;  // The kernel frees its pages in 1 ms of CPU time.
  return record.HasPages() && record.GetAttributes().status.size >= kMinSize;
}

void CacheCoordinator::ReleaseLargeFile(FuseNodeId node, uint64_t unique) {
  policy_.large_files.AddFile(node);
  // Until the reply, the kernel cannot be evicting the inode.
  if (const InodePointer record = policy_.inodes.FindRecord(node);
      record && record->has_file_timeout) {
    InvalidateAttributes(record);
  }
  tasks_.Spawn(kernel_.ReleaseLargeFile(unique));
}

Task<> CacheCoordinator::WaitForCalls(CallList calls) {
  const auto remove_applied_calls = [&calls] {
    std::erase_if(calls, [](const auto& call) { return call->state != Call::State::kAnswered; });
    return calls.empty();
  };
  TimePoint boost_time = loop_.GetTime() + kBoostDelay;
  for (PollIntervals intervals; !remove_applied_calls();) {
    co_await CheckCalls(calls);
    if (!remove_applied_calls() && loop_.GetTime() > boost_time) {
      co_await processes_.BoostThreads(ListThreads(calls));
      boost_time = loop_.GetTime() + kBoostDelay;
    }
    if (!remove_applied_calls()) co_await Sleep(intervals.TakeInterval());
  }
}

Task<> CacheCoordinator::CheckCalls(CallList calls) {
  if (calls.empty()) co_return;
  const std::vector<ThreadState> states = co_await processes_.ReadThreadStates(ListThreads(calls));
  for (size_t index = 0; index < calls.size(); ++index) {
    if (CallTable::RecordThreadState(*calls[index], states[index], loop_.GetTime())) {
      tasks_.Spawn(ProbeInodeLock(calls[index]));
    }
  }
}

// RecordInodeLockHolder takes the probe's request as the proof.
Task<> CacheCoordinator::ProbeInodeLock(CallPointer call) {
  const InodePointer record = policy_.inodes.FindRecord(call->locked_node);
  if (record) {
    co_await kernel_.ProbeInodeLock(call->locked_node, call->thread_id,
                                    record->GetAttributes().serial_number);
  } else {
    CallTable::MarkApplied(*call, loop_.GetTime());  // The kernel has forgotten the inode.
  }
}

void CacheCoordinator::InvalidateAttributes(const InodePointer& record) {
  if (!record->grant_time) return;
  policy_.inodes.RecordInvalidation(*record);
  if (!std::exchange(record->has_file_timeout, false) && record->GetHandleCount() == 0 &&
      policy_.large_files.ContainsFile(record->GetNode())) {
    tasks_.Spawn(InvalidateLargeFile(record));
  } else if (!TryInvalidateAttributes(*record)) {
    tasks_.Spawn(RepeatInvalidation(record));
  }
}

// The file has no timeout, so this needs no repetition. Replies wait for it.
Task<> CacheCoordinator::InvalidateLargeFile(InodePointer record) {
  ++attribute_invalidation_count_;
  ++record->pending_invalidation_count;
  record->RecordInvalidation(/*exists_in_kernel=*/true);
  co_await kernel_.InvalidateLargeFile(record->GetNode());
  record->RecordInvalidation(/*exists_in_kernel=*/true);
  if (--record->pending_invalidation_count == 0 && !record->grant_time) {
    if (const auto slot = std::exchange(record->grant_slot, std::nullopt))
      kernel_.RemoveGrant(*slot);
  }
  invalidation_ended_.NotifyAll();
}

void CacheCoordinator::InvalidateAttributes(FuseNodeId node) {
  if (const InodePointer record = policy_.inodes.FindRecord(node)) InvalidateAttributes(record);
}

bool CacheCoordinator::TryInvalidateAttributes(InodeRecord& record) {
  ++attribute_invalidation_count_;
  if (!record.RecordInvalidation(kernel_.InvalidateAttributes(record.GetNode()))) return false;
  if (const auto slot = std::exchange(record.grant_slot, std::nullopt)) kernel_.RemoveGrant(*slot);
  return true;
}

// A later reply synchronizes the inode first, which ends this too.
Task<> CacheCoordinator::RepeatInvalidation(InodePointer record) {
  const TimePoint boost_time = loop_.GetTime() + kBoostDelay;
  for (PollIntervals intervals;;) {
    co_await Sleep(intervals.TakeInterval());
    if (record->grant_time || !record->grant_slot || TryInvalidateAttributes(*record)) break;
    co_await CheckCalls(record->ListCallsWithTimeout());
    if (loop_.GetTime() > boost_time) {
      co_await processes_.BoostThreads(ListThreads(record->ListCallsWithTimeout()));
    }
  }
  invalidation_ended_.NotifyAll();
}

Task<> CacheCoordinator::WaitForInvalidation(FuseNodeId node) {
  const InodePointer record = policy_.inodes.FindRecord(node);
  while (record && record->grant_slot &&
         (!record->grant_time || record->pending_invalidation_count > 0)) {
    co_await invalidation_ended_.Wait();
  }
}

void CacheCoordinator::InvalidateAllAttributes() {
  for (const InodePointer& record : policy_.inodes.ListGrants()) InvalidateAttributes(record);
}

void CacheCoordinator::InvalidateDirectoryAttributes() {
  for (const InodePointer& record : policy_.inodes.ListGrants()) {
    if (S_ISDIR(record->GetAttributes().status.mode)) InvalidateAttributes(record);
  }
}

bool CacheCoordinator::AdmitFileTimeout(InodeRecord& record, const fs::Attributes& attributes,
                                        ReplyKind kind) {
  const Duration age = ComputeAge(attributes.status.change_time, loop_.GetWallTime());
  // `lookup_count` includes this reply.
  if (kind == ReplyKind::kLookup && record.lookup_count == 1 && age < kMinFirstLookupAge) {
    return false;
  }
  if (record.GetHandleCount() > 0) {
    if (record.ForbidsTimeouts()) return false;
    // A file that a rename has published rarely grows.
    const bool is_quiet = reader_scan_time_ && loop_.GetTime() < *reader_scan_time_ + kQuietFileAge
                              ? age >= kQuietFileAge
                              : age >= kMinOpenFileAge || attributes.naming_count > 0 ||
                                    ++record.unchanged_request_count > kMinUnchangedRequestCount;
    if (!is_quiet) return false;
    record.RecordUnknownReaders();
  } else if (policy_.large_files.ContainsFile(record.GetNode())) {
    return false;  // The event loop's invalidation could wait for the eviction of its pages.
  }
  record.has_file_timeout = true;
  return true;
}

void CacheCoordinator::ReviewFileTimeout(const InodePointer& record, bool forbids_timeouts) {
  if (forbids_timeouts) record->ForbidTimeouts();
  if (record->has_file_timeout &&
      !AdmitFileTimeout(*record, record->GetAttributes(), ReplyKind::kGetAttributes)) {
    InvalidateAttributes(record);
  }
}

void CacheCoordinator::RevokeInode(FuseNodeId node) {
  const InodePointer record = policy_.inodes.FindRecord(node);
  if (!record) return;
  InvalidateAttributes(record);
  record->unchanged_request_count = 0;
  // The next open drops the pages of a closed file.
  if (record->GetHandleCount() > 0 && record->HasCachedPages()) tasks_.Spawn(DropAllPages(record));
  if (record->HasReadableHandle() && revoked_files_.insert(node).second) {
    tasks_.Spawn(SynchronizeAfterDelay(record));
  }
}

// Asynchronous direct reads and splice(2) end at the kernel's size without any request. The delay
// bounds how often an idle descriptor takes the lock from a writer.
Task<> CacheCoordinator::SynchronizeAfterDelay(InodePointer record) {
  co_await Sleep(kMaxCacheTimeout);
  Result<fs::Attributes> attributes = MakePosixError(EBADF);
  if (record->HasReadableHandle()) {
    attributes = co_await file_system_.GetAttributes(policy_.nodes.ResolveNode(record->GetNode()));
  }
  revoked_files_.erase(record->GetNode());
  if (!attributes) co_return;
  std::ignore = co_await PrepareAttributes(record, *attributes, ReplyKind::kChange, Call());
}

void CacheCoordinator::RevokeName(FuseNodeId node) {
  if (const InodePointer record = policy_.inodes.FindRecord(node)) record->name_lock_time.reset();
  ExpireSuspectEntries(policy_.entries.SuspectEntryOfNode(node, loop_.GetTime()));
}

void CacheCoordinator::RevokeAll() {
  for (const InodePointer& record : policy_.inodes.ListRecords()) {
    record->name_lock_time.reset();
    RevokeInode(record->GetNode());
  }
  ExpireSuspectEntries(policy_.entries.SuspectAllEntries(loop_.GetTime()));
  policy_.entries.PublishChanges(std::nullopt);
}

Task<Result<CacheCoordinator::PreparedAttributes>> CacheCoordinator::PrepareAttributes(
    InodePointer record, fs::Attributes attributes, ReplyKind kind, const Call& call) {
  if (record->mutex.IsIdle() && record->pending_invalidation_count == 0 &&
      record->IsCurrent(attributes, kind, call)) {
    record->RecordSynchronizedThread(call.thread_id);
    co_return PreparedAttributes{attributes};
  }
  const auto waiter = waiting_threads_.insert(call.thread_id);
  const Semaphore::Permit permit = co_await record->mutex.Acquire();
  waiting_threads_.erase(waiter);
  while (record->pending_invalidation_count > 0) co_await invalidation_ended_.Wait();
  attributes = CO_TRY(co_await file_system_.GetAttributes(attributes.inode));
  if (!record->IsCurrent(attributes, kind, call)) {
    co_await SynchronizeInode(record, attributes, call.thread_id);
    // Newer attributes could need another synchronization, for as long as the file changes.
    attributes = record->GetAttributes();
  } else {
    record->RecordSynchronizedThread(call.thread_id);
  }
  co_return PreparedAttributes{attributes, /*is_covered=*/false};
}

Task<> CacheCoordinator::SynchronizeInode(InodePointer record, fs::Attributes attributes,
                                          ThreadId thread_id) {
  CHECK(!record->mutex.IsIdle());
  ++synchronization_count_;
  co_await WaitForSizeRefreshes(record);
  InvalidateAttributes(record);  // From here on, every cached read waits in its GETATTR.
  const fs::Permissions previous = fs::GetPermissions(record->GetAttributes());
  record->BeginSynchronization(attributes);
  record->RecordPermissionChange(previous, UINT64_MAX);
  if (record->GetHandleCount() > 0 && record->HasPages()) co_await DropAllPages(record);
  CallList calls = record->ListCalls(KernelInode::Effect::kRestoresCopy);
  std::vector<ThreadId> readers = record->TakeReaders();
  // A mapping can still fill the last page, whose write-back then zeroes it beyond the old size.
  if (!record->IsSizeKnown()) readers = record->ListReaders();
  if (!record->IsSizeKnown() && record->TakeUnknownReaders()) {
    for (const ThreadId reader : co_await ListPossibleReaders()) {
      if (std::ranges::count(readers, reader) == 0) readers.push_back(reader);
    }
  }
  co_await WaitForReaders(record, std::move(readers), thread_id);
  co_await WaitForCalls(std::move(calls));
  co_await WaitForInvalidation(record->GetNode());
  while (record->pending_invalidation_count > 0) co_await invalidation_ended_.Wait();
  std::optional<uint64_t> dropped_size;
  // A local change that needs no mutex can make the kernel discard the refresh too.
  for (PollIntervals intervals;; co_await Sleep(intervals.TakeInterval())) {
    const std::optional<fs::InodeStatus> copy = co_await RefreshAttributes(record);
    co_await WaitForSizeRefreshes(record);
    if (const CallList unlinks = record->GetDeferredUnlinks(); !unlinks.empty()) {
      co_await WaitForCalls(unlinks);
      record->ApplyDeferredUnlinks(unlinks.size());
    } else if (!copy || record->MatchesCopy(*copy)) {
      // A mapping may have filled the last page again, and the kernel zeroed it beyond an old size.
      const uint64_t size = record->GetAttributes().status.size;
      if (record->GetHandleCount() == 0 || !record->HasCachedPages() ||
          record->GetMinimumSize() >= size || std::exchange(dropped_size, size) == size) {
        break;
      }
      co_await DropAllPages(record);
    }
  }
  record->EndSynchronization(thread_id);
  const uint64_t time = policy_.lookups.AdvanceTime();
  record->permission_time = std::min(record->permission_time, time);
  record->acl_removal_time = std::min(record->acl_removal_time, time);
}

Task<std::optional<fs::InodeStatus>> CacheCoordinator::RefreshAttributes(InodePointer record) {
  const FuseNodeId node = record->GetNode();
  const auto completion = refresh_completions_[node] = std::make_shared<Event>();
  const absl::Cleanup end_refresh = [&] {
    refresh_completions_.erase(node);
    completion->Set();
  };
  co_return co_await kernel_.RefreshAttributes(RefreshTarget(*record));
}

// This cannot wait for the mutex: the kernel discards each refresh until the call has ended.
Task<> CacheCoordinator::PrepareGrowth(InodePointer record, uint64_t size) {
  if (!record->HasReadableHandle() || size <= record->GetMinimumSize()) co_return;
  // A refresh ends by truncating the pages to its size, and would erase a store beyond that.
  if (const auto refresh = refresh_completions_.find(record->GetNode());
      refresh != refresh_completions_.end()) {
    const std::shared_ptr<Event> completion = refresh->second;
    co_await completion->Wait();
  }
  // Linux 7.3 zeroes the last page beyond the old size, where a fill can put a peer's bytes.
  if (record->GetMinimumSize() % Buffer::kPageSize != 0) {
    record->ForgetSize(record->GetMinimumSize());
  }
}

// A thread that holds a dropped page has not slept interruptibly since it took it. Concurrent
// callers share one scan of the machine's threads, which starts after their calls.
Task<std::vector<ThreadId>> CacheCoordinator::ListPossibleReaders() {
  ++loop_.GetMetrics().GetValue("fuse_reader_grace_periods_total");
  const TimePoint call_time = loop_.GetTime();
  const Semaphore::Permit permit = co_await reader_scan_mutex_.Acquire();
  if (reader_scan_time_ <= call_time) {
    reader_scan_time_ = loop_.GetTime();
    possible_readers_ = co_await processes_.ListRunnableThreads();
  }
  co_return possible_readers_;
}

Task<> CacheCoordinator::RefreshSize(InodePointer record) {
  record->BeginSizeRefresh();
  co_await kernel_.RefreshSize(RefreshTarget(*record));
  record->EndSizeRefresh();
  invalidation_ended_.NotifyAll();
}

Task<> CacheCoordinator::WaitForSizeRefreshes(InodePointer record) {
  while (record->HasSizeRefresh()) co_await invalidation_ended_.Wait();
}

void CacheCoordinator::RecordReader(const InodePointer& record, ThreadId thread_id) {
  if (record->RecordReader(thread_id)) {
    tasks_.Spawn(WaitForReaders(record, record->ListReaders(), thread_id));
  }
}

// A reader stays recorded, because splice(2) reads pages without any request.
Task<> CacheCoordinator::WaitForReaders(InodePointer record, std::vector<ThreadId> readers,
                                        ThreadId own_thread_id) {
  std::erase(readers, own_thread_id);
  std::erase(readers, ThreadId::kInvisible);
  std::map<ThreadId, Call> reads;
  for (const ThreadId reader : readers) reads[reader].state = Call::State::kAnswered;
  const auto remove_ended_reads = [&] {
    std::erase_if(readers, [&](ThreadId reader) {
      return reads[reader].IsApplied() || waiting_threads_.contains(reader);
    });
    return readers.empty();
  };
  const TimePoint boost_time = loop_.GetTime() + kBoostDelay;
  for (PollIntervals intervals; !remove_ended_reads();) {
    std::vector<ThreadId> starved_ids;
    const std::vector<ThreadState> states =
        co_await processes_.ReadReaderStates(readers, record->GetAttributes().serial_number);
    for (size_t index = 0; index < readers.size(); ++index) {
      if (states[index].has_exited) record->RemoveReader(readers[index]);
      if (states[index].is_in_read) continue;
      CallTable::RecordThreadState(reads[readers[index]], states[index], loop_.GetTime());
      if (!reads[readers[index]].IsApplied() && loop_.GetTime() > boost_time) {
        starved_ids.push_back(readers[index]);
      }
    }
    if (!starved_ids.empty()) co_await processes_.BoostThreads(std::move(starved_ids));
    if (!remove_ended_reads()) co_await Sleep(intervals.TakeInterval());
  }
}

void CacheCoordinator::DropWrittenPages(InodePointer record, uint64_t offset, uint64_t size) {
  tasks_.Spawn(DropPages(std::move(record), offset, size));
}

Task<> CacheCoordinator::DropAllPages(InodePointer record) {
  return DropPages(std::move(record), 0, 0);
}

Task<> CacheCoordinator::DropPages(InodePointer record, uint64_t offset, uint64_t size) {
  const bool includes_all_pages = offset == 0 && size == 0;
  record->BeginPageDrop(includes_all_pages);
  co_await (includes_all_pages ? page_drops_.DropAllPages(record->GetNode())
                               : kernel_.DropPages(record->GetNode(), offset, size));
  record->EndPageDrop(includes_all_pages);
}

// The loss of the file's lock has started the drop, so only a larger size needs that lock. A page
// fill corrects a size that is too large.
Task<> CacheCoordinator::RefreshContents(FuseNodeId node, uint64_t size) {
  const InodePointer record = policy_.inodes.FindRecord(node);
  if (!record || !record->HasReadableHandle()) co_return;
  co_await page_drops_.WaitForDrops(node);
  if (record->GetMinimumSize() >= size &&
      record->ListCalls(KernelInode::Effect::kChangesSize).empty()) {
    co_return;
  }
  if (const auto attributes = co_await file_system_.GetAttributes(std::to_underlying(node))) {
    std::ignore =
        co_await PrepareAttributes(record, *attributes, ReplyKind::kGetAttributes, Call());
  }
}

// A new handle, a page or a smaller size needs the file's lock, and is recorded before its release.
uint64_t CacheCoordinator::GetMinRefreshSize(FuseNodeId node) {
  const InodePointer record = policy_.inodes.FindRecord(node);
  if (!record || !record->HasReadableHandle()) return UINT64_MAX;
  if (record->HasPages() || !record->ListCalls(KernelInode::Effect::kChangesSize).empty()) return 0;
  return record->GetMinimumSize() + 1;
}

void CacheCoordinator::ExpireSuspectEntries(const EntryList& entries) {
  for (const auto& entry : entries) {
    const InodePointer record = policy_.inodes.FindRecord(entry->node);
    if (record && !entry->is_pending_move) record->suspect_entry = entry;
  }
  for (auto first = entries.begin(); first != entries.end();) {
    const FuseNodeId directory = (*first)->key.parent;
    const auto last = std::find_if(first, entries.end(), [directory](const auto& entry) {
      return entry->key.parent != directory;
    });
    InvalidateAttributes(directory);
    tasks_.Spawn(ExpireEntries({std::exchange(first, last), last}));
  }
}

Task<> CacheCoordinator::ExpireEntries(EntryList entries) {
  const FuseNodeId directory = entries.front()->key.parent;
  CallList calls;
  for (const auto& entry : entries) {
    calls.insert(calls.end(), entry->calls.begin(), entry->calls.end());
  }
  // Dropping a present entry would detach the mounts on it. Its timeout ends it instead.
  if (!kernel_.GetFeatures().supports_entry_expiry) std::erase_if(entries, IsPresent);
  if (entries.empty()) co_return co_await WaitForCalls(std::move(calls));  // These start it.
  std::vector<std::string> names;
  for (const auto& entry : entries) names.push_back(entry->key.name);
  entry_invalidation_count_ += std::ssize(names);
  const auto time = std::ranges::any_of(entries, IsPresent)
                        ? suspect_entry_times_.insert(policy_.lookups.GetTime())
                        : suspect_entry_times_.end();
  co_await WaitForCalls(std::move(calls));
  co_await kernel_.ExpireEntries(directory, std::move(names));
  if (time != suspect_entry_times_.end()) suspect_entry_times_.erase(time);
  for (const auto& entry : entries) entry->has_ended = true;
  invalidation_ended_.NotifyAll();
}

// The waiting caller may hold the kernel lock that ExpireEntries needs. It proceeds if the entries
// turn out to be unchanged, or else releases the lock for a retry, or else waits for their
// timeouts.
Task<Result<>> CacheCoordinator::WaitForEntries(FuseNodeId directory, ThreadId thread_id) {
  ++entry_wait_count_;
  const auto is_blocked = [&] { return policy_.entries.IsBlocked(directory, loop_.GetTime()); };
  std::optional<TimePoint> deadlock_time = loop_.GetTime() + 2ms;
  for (PollIntervals intervals; is_blocked();) {
    if (deadlock_time && loop_.GetTime() > *deadlock_time) {
      deadlock_time.reset();
      if (co_await AreSuspectEntriesCurrent(directory)) break;
      if (is_blocked()) tasks_.Spawn(SuspendEntryGrants(directory));
      if (kernel_.GetFeatures().supports_entry_expiry && policy_.lookups.CanRetry(thread_id) &&
          co_await processes_.ReadSystemCall(thread_id) >= SystemCall::kOpen && is_blocked()) {
        PrepareRetry(thread_id);
        co_return MakePosixError(ESTALE);
      }
    }
    co_await invalidation_ended_.WaitUntil(loop_.GetTime() + intervals.TakeInterval());
    co_await CheckCalls(policy_.entries.ListPublishedChanges(directory));
  }
  co_return {};
}

// Where several nodes contend for cached names, each new entry could cause another wait.
Task<> CacheCoordinator::SuspendEntryGrants(FuseNodeId directory) {
  const std::shared_ptr<void> suspension = policy_.entries.SuspendGrants(directory);
  if (suspension.use_count() == 1) co_await Sleep(10s);
}

void CacheCoordinator::PrepareRetry(ThreadId thread_id, std::optional<EntryKey> absent_key) {
  policy_.lookups.RecordRetry(thread_id, std::move(absent_key));
  InvalidateDirectoryAttributes();
}

Task<bool> CacheCoordinator::AreSuspectEntriesCurrent(FuseNodeId directory) {
  constexpr size_t kMaxComparedCount = 256;
  const EntryList entries = policy_.entries.ListSuspectEntries(directory);
  if (entries.size() > kMaxComparedCount) co_return false;
  co_await WaitForCalls(policy_.entries.ListPublishedChanges(directory));
  for (const auto& cached : entries) {
    if (!cached->MayBeValid(loop_.GetTime())) continue;
    const Result<fs::Entry> entry =
        co_await file_system_.Lookup(policy_.nodes.ResolveNode(directory), cached->key.name);
    if (!entry || entry->attributes.inode != policy_.nodes.ResolveNode(cached->node)) {
      co_return false;
    }
    // The kernel checks the owner of a cached entry's inode without a request.
    const InodePointer record = policy_.inodes.FindRecord(cached->node);
    if (IsPresent(cached) && (!record || record->GetCheckedPermissions(false) !=
                                             fs::GetPermissions(entry->attributes))) {
      co_return false;
    }
  }
  co_return true;
}

Task<> CacheCoordinator::RunGracePeriod(std::vector<std::shared_ptr<bool>> end_flags) {
  CallList calls;
  for (const ThreadId thread_id : co_await processes_.ListRunnableThreads()) {
    calls.push_back(policy_.calls.ObserveThread(thread_id, loop_.GetTime()));
  }
  co_await WaitForCalls(std::move(calls));
  for (const std::shared_ptr<bool>& has_ended : end_flags) *has_ended = true;
}

Task<> CacheCoordinator::RunSweeps() {
  constexpr int kMaxInvalidationsPerStep = 64;
  // A check of /proc must not delay the end of a grant.
  TaskScope checks(loop_);
  while (true) {
    if (policy_.calls.IsEmpty() && policy_.entries.IsEmpty() && policy_.lookups.IsEmpty() &&
        !policy_.inodes.FindOldestGrant()) {
      co_await has_work_.Wait();
    }
    co_await Sleep(kSweepInterval);
    // The caller may have started the timeout late.
    const TimePoint expired_time = loop_.GetTime() - kMaxCacheTimeout;
    for (int count = 1;; ++count) {
      const InodePointer record = policy_.inodes.FindOldestGrant();
      if (!record || record->grant_time > expired_time) break;
      InvalidateAttributes(record);
      if (count % kMaxInvalidationsPerStep == 0) co_await Sleep(0ns);
    }
    if (checks.IsEmpty()) checks.Spawn(CheckCalls(policy_.calls.ListAwaitedCalls()));
    policy_.entries.RemoveExpiredEntries(loop_.GetTime());
    if (auto end_flags = policy_.lookups.ExpireRecentMoves(); !end_flags.empty()) {
      tasks_.Spawn(RunGracePeriod(std::move(end_flags)));
    }
    policy_.lookups.RemoveIdleThreads(policy_.calls, loop_.GetTime());
  }
}

}  // namespace wutong::fuse
