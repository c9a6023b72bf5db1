#include "fuse/handover/request_drain.h"

#include "fuse/pages/mapped_stores.h"

namespace wutong::fuse {
namespace {

// Each round admits more work, so the interval grows until slow work can end within it.
constexpr Duration kRoundIntervalStep = 10ms;
constexpr uint64_t kPageSize = Buffer::kPageSize;

}  // namespace

bool IsWriteBack(const DeviceMessage& message) {
  return message.header.opcode == FUSE_WRITE &&
         (message.GetArguments().ReadStruct<fuse_write_in>().write_flags & FUSE_WRITE_CACHE) != 0;
}

std::optional<std::pair<uint64_t, uint64_t>> FindLockedPages(const DeviceMessage& message) {
  if (message.header.opcode == FUSE_READ) {
    const auto read = message.GetArguments().ReadStruct<fuse_read_in>();
    if ((read.read_flags & FUSE_READ_LOCKOWNER) != 0) return std::nullopt;
    return std::pair(read.offset, read.offset + ((read.size + kPageSize - 1) & ~(kPageSize - 1)));
  }
  if (message.header.opcode != FUSE_WRITE) return std::nullopt;
  // Only the last page of a write through the cache stays locked.
  const auto write = message.GetArguments().ReadStruct<fuse_write_in>();
  if ((write.write_flags & FUSE_WRITE_LOCKOWNER) != 0) return std::nullopt;
  const uint64_t last_page = (write.offset + write.size - 1) & ~(kPageSize - 1);
  if (write.offset <= last_page && write.offset + write.size == last_page + kPageSize) {
    return std::nullopt;
  }
  return std::pair(last_page, last_page + kPageSize);
}

void RequestDrain::HandleMessage(DeviceMessage message) {
  if (!is_deferring_) return dispatch_(std::move(message));
  switch (message.header.opcode) {
    case FUSE_INTERRUPT:  // Its request is either running or deferred.
      deferred_.push_back(message);
      [[fallthrough]];
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return dispatcher_.DispatchMessage(std::move(message));
    case FUSE_NOTIFY_REPLY:  // QueueBarrier relies on the earlier write-backs and releases.
      DispatchDeferred(
          [](const DeviceMessage& deferred) { return deferred.header.opcode == FUSE_RELEASE; });
      return dispatcher_.DispatchMessage(std::move(message));
    default:
      if (MustDispatch(message)) return DispatchMessage(std::move(message));
      deferred_.push_back(std::move(message));
  }
}

void RequestDrain::StartPageDrops() {
  for (const InodePointer& record : ListFilesWithPages()) {
    page_drops_.Spawn(context_.cache.DropAllPages(record));
  }
}

std::optional<std::string> RequestDrain::AdvanceDrain(bool has_busy_worker) {
  is_deferring_ = true;
  dispatcher_.WithdrawLockWaits(std::bind_front(&RequestDrain::DeferLockWait, this));
  std::optional<std::string> obstacle = FindBlockedWork(has_busy_worker);
  if (!obstacle) {
    round_time_.reset();
    return EndGrants();
  }
  DispatchDeferred([this](const DeviceMessage& message) {
    return MustDispatch(message) || MayBlockPageDrop(message);
  });
  const TimePoint now = context_.loop.GetTime();
  if (!round_time_) round_time_ = now + (kRoundIntervalStep * (round_count_ + 1));
  if (now >= *round_time_) {
    ++round_count_;
    round_time_.reset();
    DispatchRound();
  }
  return obstacle;
}

void RequestDrain::ResumeRequests() {
  is_deferring_ = false;
  DispatchDeferred([](const DeviceMessage&) { return true; });
  dropped_nodes_.clear();
  skipped_uniques_.clear();
  round_time_.reset();
  round_count_ = 0;
}

bool RequestDrain::MustDispatch(const DeviceMessage& message) const {
  return IsWriteBack(message) ||
         (message.header.opcode == FUSE_WRITE && context_.appends.IsEnding(message.header.nodeid));
}

// A round would let every reader continue, and each could then block one of the next drops.
bool RequestDrain::MayBlockPageDrop(const DeviceMessage& message) const {
  return running_drop_counts_.contains(FuseNodeId{message.header.nodeid}) &&
         FindLockedPages(message) && !skipped_uniques_.contains(message.header.unique);
}

void RequestDrain::DispatchMessage(DeviceMessage message) {
  if (!IsWriteBack(message)) dropped_nodes_.erase(FuseNodeId{message.header.nodeid});
  dispatch_(std::move(message));
}

void RequestDrain::DispatchDeferred(const std::function<bool(const DeviceMessage&)>& is_selected) {
  if (std::ranges::none_of(deferred_, is_selected)) return;
  std::vector<DeviceMessage> messages;
  for (DeviceMessage& message : std::exchange(deferred_, {})) {
    (is_selected(message) ? messages : deferred_).push_back(std::move(message));
  }
  for (DeviceMessage& message : messages) DispatchMessage(std::move(message));
}

// The caller of a deferred request can hold a kernel lock that running work needs. A wait for a
// file lock holds none.
void RequestDrain::DispatchRound() {
  DispatchDeferred([](const DeviceMessage& message) {
    return message.header.opcode != FUSE_SETLKW && message.header.opcode != FUSE_INTERRUPT;
  });
}

void RequestDrain::DeferLockWait(DeviceMessage message) {
  if (!is_deferring_) return dispatch_(std::move(message));
  deferred_.insert(deferred_.begin(), std::move(message));
}

std::optional<std::string> RequestDrain::FindBlockedWork(bool has_busy_worker) {
  const bool has_split_write = context_.appends.EndAllCalls();
  if (const std::optional<std::string> call = dispatcher_.DescribeRunningCall()) {
    return *call + " has not ended";
  }
  if (has_split_write) return "a large write has not ended";
  if (context_.policy.lookups.HasRetryInProgress() || context_.policy.lookups.HasRecentMoves()) {
    return "the kernel is repeating a call, or moving a directory";
  }
  if (has_busy_worker || context_.checksums.IsEvicting() || DropRemainingPages()) {
    return "mapped pages are not written back, or the kernel's caches are being updated";
  }
  return std::nullopt;
}

std::vector<InodePointer> RequestDrain::ListFilesWithPages() const {
  std::vector<InodePointer> records = context_.policy.inodes.ListRecords();
  std::erase_if(records, [this](const InodePointer& record) {
    return !MayHaveMappedStores(context_, *record) &&
           !(record->HasReadableHandle() && record->HasPages());
  });
  return records;
}

// A remaining page needs no request. So a mapping or splice(2) would read it after a peer's write,
// and syncfs(2) would not wait for a store into it.
bool RequestDrain::DropRemainingPages() {
  bool has_started = false;
  for (const InodePointer& record : ListFilesWithPages()) {
    const FuseNodeId node = record->GetNode();
    if (!dropped_nodes_.insert(node).second) continue;
    has_started = true;
    std::set<std::pair<uint64_t, uint64_t>> locked_ranges;
    for (const DeviceMessage& message : deferred_) {
      if (FuseNodeId{message.header.nodeid} != node) continue;
      if (const auto range = FindLockedPages(message)) {
        locked_ranges.insert(*range);
        skipped_uniques_.insert(message.header.unique);
      }
    }
    uint64_t offset = 0;
    for (const auto& [first, end] : locked_ranges) {
      if (offset < first) page_drops_.Spawn(DropPages(record, offset, first - offset));
      offset = std::max(offset, end);
    }
    page_drops_.Spawn(DropPages(record, offset, /*size=*/0));
  }
  return has_started;
}

Task<> RequestDrain::DropPages(InodePointer record, uint64_t offset, uint64_t size) {
  const FuseNodeId node = record->GetNode();
  ++running_drop_counts_[node];
  co_await context_.cache.DropPages(std::move(record), offset, size);
  if (--running_drop_counts_.at(node) == 0) running_drop_counts_.erase(node);
}

std::optional<std::string> RequestDrain::EndGrants() {
  if (!context_.unlinked_inodes.OpenAllHandles()) return "unlinked files are being opened";
  context_.cache.InvalidateAllAttributes();
  if (CallList calls = context_.policy.calls.ListAwaitedCalls(); !calls.empty()) {
    const ThreadId thread_id = calls.front()->thread_id;
    if (call_waits_.IsEmpty()) call_waits_.Spawn(context_.cache.WaitForCalls(std::move(calls)));
    return fmt::format("thread {} has not run since its last call", std::to_underlying(thread_id));
  }
  const bool has_grant = std::ranges::any_of(
      context_.policy.inodes.ListRecords(),
      [](const InodePointer& record) { return record->grant_slot.has_value(); });
  if (has_grant || context_.policy.entries.HasValidEntries(context_.loop.GetTime())) {
    return "the kernel still caches a name or attributes";
  }
  return std::nullopt;
}

}  // namespace wutong::fuse
