#include "fuse/inode_tracker.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong {

Duration InodeTracker::ChooseTimeout(const Attributes& attributes, uint32_t thread_id) {
  Record* record = FindRecord(attributes.inode);
  if (record == nullptr ? !EvictRecords()
                        : record->has_uncovered_pages || record->is_dropping_pages ||
                              !TryConfirmSize(*record, thread_id)) {
    return 0ns;
  }
  return ChooseAttributeTimeout(attributes);
}

bool InodeTracker::TryConfirmSize(Record& record, uint32_t thread_id) {
  if (record.size_confirmation.IsConfirmed()) return true;
  if (!record.page_invalidation.expired() || readers_.IsWatched(record.inode) ||
      !record.size_confirmation.RecordReply(thread_id)) {
    return false;
  }
  record.has_new_size = true;
  return true;
}

void InodeTracker::RecordPossibleDiscard(Record& record) {
  ++record.invalidation_count;
  if (record.is_regular_file && IsRuleEnabled("unconfirmed_size"))
    record.size_confirmation.RecordInvalidation();
}

bool InodeTracker::MayDropPages(const Attributes& attributes) {
  const Record* record = FindRecord(attributes.inode);
  if (record == nullptr) return false;
  const bool is_changed = record->size != attributes.status.size ||
                          record->modify_time != attributes.status.modify_time;
  return record->has_new_pages ? is_changed : !record->page_invalidation.expired();
}

bool InodeTracker::MustDelayReply(const Attributes& attributes) {
  const Record* record = FindRecord(attributes.inode);
  return record != nullptr && (record->is_dropping_pages ||
                               record->padding.HasStalePaddingBelow(attributes.status.size));
}

Task<> InodeTracker::PrepareReply(InodeNumber inode) {
  Record* record = FindRecord(inode);
  if (record != nullptr && record->padding.HasStalePadding() &&
      !std::exchange(record->is_dropping_pages, true)) {
    retries_.Spawn(RetireStalePadding(inode));
  }
  while (IsDroppingPages(inode)) co_await retry_completed_.Wait();
}

bool InodeTracker::MustRefresh(const Attributes& attributes, uint32_t thread_id) {
  const Record* record = FindRecord(attributes.inode);
  if (record == nullptr || record->invalidation_count == 0) return false;
  const bool may_conflict = record->applied.MayHaveOtherPermissions(attributes.status) ||
                            (record->open_count > 0 && !record->size_confirmation.IsConfirmed() &&
                             record->applied.MayExceedSize(attributes.status.size));
  return may_conflict && thread_id != 0 && !notifier_.IsOwnThread(thread_id) &&
         IsRuleEnabled("refresh");
}

Task<> InodeTracker::RefreshAttributes(Attributes attributes, uint32_t thread_id) {
  // The callers that wait cause no further invalidation, but a mapping can.
  constexpr int kMaxAttemptCount = 10;
  const InodeNumber inode = attributes.inode;
  // A refresh can wait for a page invalidation, which needs another thread of the notifier.
  const Semaphore::Permit permit = co_await refresh_mutex_.Acquire();
  if (!MustRefresh(attributes, thread_id)) co_return;
  ++refresh_count_;
  refreshed_inode_ = inode;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    co_await WaitForPageInvalidation(inode);
    Record* record = FindRecord(inode);
    if (record == nullptr) break;
    const uint32_t invalidation_count = record->invalidation_count;
    const auto batch = std::make_shared<NotificationBatch>();
    batch->inode = inode;
    batch->refreshes = true;
    co_await SendBatch(batch);
    record = FindRecord(inode);
    if (record != nullptr && record->invalidation_count == invalidation_count) {
      record->applied.KeepLatestReply();
      break;
    }
  }
  refreshed_inode_ = 0;
  retry_completed_.NotifyAll();
}

Task<> InodeTracker::RetireStalePadding(InodeNumber inode) {
  Record& record = *records_.at(inode);
  record.padding.ClearStalePadding();
  TryInvalidateAttributes(record);
  RecordPossibleDiscard(record);
  for (Duration interval = kFirstCallerPollInterval;
       IsInvalidatingPages(inode) || HasPendingReply(inode) || replies_.HasReply(inode);
       interval = GetNextPollInterval(interval)) {
    co_await Sleep(interval);
  }
  co_await readers_.WaitForReaders(inode);
  EndDroppingPages(inode);
}

// The notifier holds a batch until it has been sent.
bool InodeTracker::IsInvalidatingPages(InodeNumber inode) {
  const Record* record = FindRecord(inode);
  return record != nullptr && !record->page_invalidation.expired();
}

void InodeTracker::MarkPaddingStale(Record& record) {
  if (record.open_count > 0 && IsRuleEnabled("stale_padding")) record.padding.MarkStale();
}

void InodeTracker::RecordAttributes(const Attributes& attributes, Duration timeout,
                                    bool is_lookup) {
  if (timeout == 0ns && !records_.contains(attributes.inode) && !EvictRecords()) return;
  Record& record = TouchRecord(attributes.inode);
  if (is_lookup) ++record.lookup_count;
  record.has_set_id_bits = (attributes.status.mode & (S_ISUID | S_ISGID)) != 0;
  record.is_regular_file = S_ISREG(attributes.status.mode);
  record.modify_time = attributes.status.modify_time;
  record.applied.RecordReply(attributes.status);
  if (record.invalidation_count == 0) record.applied.KeepLatestReply();
  record.has_new_size |=
      std::exchange(record.size, attributes.status.size) != attributes.status.size ||
      (!record.size_confirmation.IsConfirmed() && record.has_cached_handle);
  if (record.has_new_size && record.has_cached_handle) RecordPaddedPage(record.inode, record.size);
  if (std::exchange(record.has_uncovered_pages, false)) {
    record.is_dropping_pages = true;
    retries_.Spawn(DropUncoveredPages(record.inode));
  }
  if (timeout == 0ns) return;
  record.attribute_expiry =
      std::max(record.attribute_expiry, loop_.GetTime() + timeout + kLeaseMargin);
}

void InodeTracker::ExtendTimeout(InodeNumber inode, Duration timeout) {
  Record* record = FindRecord(inode);
  if (record == nullptr || record->attribute_expiry == TimePoint()) return;
  record->attribute_expiry =
      std::max(record->attribute_expiry, loop_.GetTime() + timeout + kLeaseMargin);
}

void InodeTracker::RecordForget(InodeNumber inode, uint64_t lookup_count) {
  Record* record = FindRecord(inode);
  if (record == nullptr) return;
  record->lookup_count -= std::min<int64_t>(record->lookup_count, lookup_count);
  // The count omits the replies that preceded the record, so it cannot end a timeout.
  if (record->lookup_count == 0 && record->open_count == 0 && !MayHaveAttributes(*record)) {
    EraseRecord(*record);
  }
}

void InodeTracker::RecordAclRead(InodeNumber inode) { TouchRecord(inode).has_acl = true; }

bool InodeTracker::RecordOpen(const Attributes& attributes, bool is_direct) {
  Record& record = TouchRecord(attributes.inode);
  record.is_regular_file = S_ISREG(attributes.status.mode);
  record.has_cached_handle |= !is_direct && record.is_regular_file;
  if (record.open_count++ == 0) {
    record.unlink();
    ++open_inode_count_;
    if (record.page_version != attributes.data_version) record.padding = {};
  }
  return record.page_version == attributes.data_version || !IsRuleEnabled("keep_cache");
}

void InodeTracker::RecordPagesDropped(InodeNumber inode, uint64_t data_version) {
  records_.at(inode)->page_version = data_version;
}

void InodeTracker::RecordPageAccess(InodeNumber inode) {
  Record& record = *records_.at(inode);
  record.has_new_pages = record.has_pages_since_write = true;
}

void InodeTracker::RecordPaddedPage(InodeNumber inode, uint64_t file_size) {
  Record* record = FindRecord(inode);
  if (record != nullptr && (record->has_new_pages || record->has_cached_handle)) {
    record->padding.RecordPadding(file_size, /*is_stale=*/!record->page_invalidation.expired());
  }
}

Task<> InodeTracker::PrepareWriteReply(InodeNumber inode, uint64_t offset, uint64_t length) {
  Record& record = *records_.at(inode);  // The writer's handle keeps it.
  const uint64_t end = offset + length;
  ++record.write_count;
  record.applied.RecordWrite(end);
  // Applying a write also makes the kernel discard earlier replies.
  if (!record.size_confirmation.IsConfirmed() ||
      (record.has_new_size && replies_.HasReply(inode))) {
    RecordPossibleDiscard(record);
  }
  record.has_unflushed_write = true;
  // The next open drops the pages, and until then no reader has them.
  if (record.open_count == 1) record.padding = {};
  const bool may_overlap_read = std::exchange(record.has_pages_since_write, false);
  if (record.padding.HasCurrentPaddingBelow(end)) {
    InvalidatePages(record, /*is_awaited=*/false);
  } else if (may_overlap_read) {
    // Older kernels drop these pages only before the write, and a mapping may have read them since.
    const auto batch = std::make_shared<NotificationBatch>();
    batch->inode = inode;
    batch->offset = offset;
    batch->length = length;
    co_await SendBatch(batch);
  }
  while (refreshed_inode_ == inode) co_await retry_completed_.Wait();
  while (record.is_dropping_pages || record.padding.HasStalePaddingBelow(end)) {
    co_await PrepareReply(inode);
  }
}

bool InodeTracker::IsChanging(InodeNumber inode) {
  const Record* record = FindRecord(inode);
  return record != nullptr &&
         (!record->size_confirmation.IsConfirmed() || record->has_unflushed_write);
}

Task<> InodeTracker::RaiseSize(InodeNumber inode, uint64_t size) {
  if (size == 0 || !IsRuleEnabled("raise_size")) co_return;
  const auto batch = std::make_shared<NotificationBatch>();
  batch->inode = inode;
  batch->min_size = size;
  co_await SendBatch(batch);
  if (Record* record = FindRecord(inode)) RecordPossibleDiscard(*record);
}

Task<> InodeTracker::SendBatch(std::shared_ptr<NotificationBatch> batch) {
  batch->awaits_pages = true;
  notifier_.SubmitBatch(batch);
  while (!batch->is_complete) co_await batch->completed.Wait();
}

Task<> InodeTracker::DropPages(InodeNumber inode) {
  Record* record = FindRecord(inode);
  if (record == nullptr) co_return;
  const std::shared_ptr<NotificationBatch> batch = InvalidatePages(*record, /*is_awaited=*/true);
  while (!batch->is_complete) co_await batch->completed.Wait();
}

void InodeTracker::RecordClose(InodeNumber inode) {
  Record& record = *records_.at(inode);
  if (--record.open_count > 0) return;
  --open_inode_count_;
  record.padding.ClearStalePadding();
  record.has_unflushed_write = record.has_cached_handle = false;
  closed_records_.push_back(record);
}

void InodeTracker::InvalidateInode(InodeNumber inode) {
  Record* record = FindRecord(inode);
  if (record == nullptr) return;
  if (record->open_count > 0 || !record->size_confirmation.IsConfirmed())
    RecordPossibleDiscard(*record);
  if (HasUnappliedSize(*record)) return StartRetries(*record, /*includes_pages=*/true);
  InvalidateNewPages(*record);
  InvalidateAttributes(*record);
}

void InodeTracker::RecordLostLock(InodeNumber inode) {
  Record* record = FindRecord(inode);
  if (record == nullptr) return;
  record->has_uncovered_pages = record->has_new_pages;
  RecordPossibleDiscard(*record);
}

bool InodeTracker::MustAwaitReply(InodeNumber inode) {
  const Record* record = FindRecord(inode);
  return record != nullptr &&
         (record->is_dropping_pages || (record->has_new_size && record->has_cached_handle));
}

bool InodeTracker::IsDroppingPages(InodeNumber inode) {
  const Record* record = FindRecord(inode);
  return record != nullptr && record->is_dropping_pages;
}

// The first reply after a fence gives the kernel the new size, and its caller then drops the pages.
// Until then another caller would combine that size with the old pages, so its reply has to wait.
Task<> InodeTracker::DropUncoveredPages(InodeNumber inode) {
  do {
    co_await Sleep(kMaxCallerPollInterval);
  } while (HasPendingReply(inode));
  co_await DropPages(inode);
  EndDroppingPages(inode);
}

void InodeTracker::EndDroppingPages(InodeNumber inode) {
  if (Record* record = FindRecord(inode)) record->is_dropping_pages = false;
  retry_completed_.NotifyAll();
}

bool InodeTracker::HasPendingReply(InodeNumber inode) {
  return replies_.CheckReplies([inode](const PendingReply& reply) { return reply.inode == inode; });
}

// Any invalidation makes the kernel discard the replies that it has yet to apply. Their callers
// then continue with the previous size, at which a read would end.
bool InodeTracker::HasUnappliedSize(Record& record) {
  record.has_new_size = record.has_new_size && HasPendingReply(record.inode);
  return record.has_new_size;
}

void InodeTracker::InvalidateNewPages(Record& record) {
  MarkPaddingStale(record);
  // The next open drops the stale pages of a file that is closed now.
  if (record.open_count > 0 && std::exchange(record.has_new_pages, false)) {
    InvalidatePages(record, /*is_awaited=*/false);
  }
}

Task<> InodeTracker::WaitForInvalidation(InodeNumber inode) {
  for (const Record* record = FindRecord(inode); record != nullptr && record->is_retrying;
       record = FindRecord(inode)) {
    co_await retry_completed_.Wait();
  }
}

Task<> InodeTracker::WaitForPageInvalidation(InodeNumber inode) {
  if (IsInvalidatingPages(inode)) co_await DropPages(inode);
}

std::shared_ptr<NotificationBatch> InodeTracker::InvalidatePages(Record& record, bool is_awaited) {
  RecordPossibleDiscard(record);
  MarkPaddingStale(record);
  const auto previous = record.page_invalidation.lock();
  if (previous && !previous->awaits_pages) previous->is_cancelled = true;
  auto batch = std::make_shared<NotificationBatch>();
  batch->inode = record.inode;
  batch->awaits_pages = is_awaited;
  record.page_invalidation = batch;
  notifier_.SubmitBatch(batch);
  return batch;
}

void InodeTracker::InvalidateAttributesNow(InodeNumber inode) {
  if (Record* record = FindRecord(inode)) InvalidateAttributes(*record);
}

void InodeTracker::InvalidateChangedAttributes(InodeNumber inode) {
  Record* record = FindRecord(inode);
  if (record == nullptr) return;
  if (HasUnappliedSize(*record)) return StartRetries(*record, /*includes_pages=*/false);
  InvalidateAttributes(*record);
}

void InodeTracker::InvalidateAllAttributes() {
  for (const auto& [inode, record] : records_) TryInvalidateAttributes(*record);
}

void InodeTracker::InvalidateSetIdBits(InodeNumber inode) {
  Record* record = FindRecord(inode);
  if (record != nullptr && record->has_set_id_bits) InvalidateAttributes(*record);
}

InodeTracker::Record* InodeTracker::FindRecord(InodeNumber inode) {
  const auto found = records_.find(inode);
  return found == records_.end() ? nullptr : found->second.get();
}

// An invalidation resets `attribute_expiry`, and also voids the replies that are still pending.
bool InodeTracker::MayHaveAttributes(const Record& record) const {
  return record.attribute_expiry > loop_.GetTime() ||
         (record.attribute_expiry != TimePoint() && replies_.HasReply(record.inode));
}

InodeTracker::Record& InodeTracker::TouchRecord(InodeNumber inode) {
  Record* record = FindRecord(inode);
  if (record == nullptr) {
    EvictRecords();
    record = records_.emplace(inode, std::make_unique<Record>()).first->second.get();
    record->inode = inode;
  }
  if (record->open_count == 0) {
    record->unlink();
    closed_records_.push_back(*record);
  }
  return *record;
}

// Invalidating the oldest record takes about 2 us, which is less than a reply without a timeout
// would cost.
bool InodeTracker::EvictRecords() {
  while (records_.size() - open_inode_count_ >= max_record_count_) {
    Record& oldest = closed_records_.front();
    if (!TryInvalidateAttributes(oldest)) return false;
    EraseRecord(oldest);
  }
  return true;
}

void InodeTracker::EraseRecord(Record& record) { records_.erase(InodeNumber{record.inode}); }

bool InodeTracker::TryInvalidateAttributes(Record& record) {
  const bool has_attributes = MayHaveAttributes(record);
  if (!has_attributes && !record.has_acl) return true;
  ++invalidation_count_;
  // If the kernel lacks the inode, it has yet to either apply a LOOKUP reply or send FORGET.
  if (!notifier_.InvalidateAttributes(record.inode) && has_attributes && record.lookup_count > 0 &&
      IsRuleEnabled("retry_overtaking_invalidation")) {
    return false;
  }
  RecordPossibleDiscard(record);
  record.attribute_expiry = {};
  record.has_acl = false;
  return true;
}

void InodeTracker::InvalidateAttributes(Record& record) {
  if (!TryInvalidateAttributes(record)) StartRetries(record, /*includes_pages=*/false);
}

void InodeTracker::StartRetries(Record& record, bool includes_pages) {
  record.retry_includes_pages |= includes_pages;
  if (!std::exchange(record.is_retrying, true)) retries_.Spawn(RetryInvalidation(record.inode));
}

Task<> InodeTracker::RetryInvalidation(InodeNumber inode) {
  for (Duration interval = kFirstCallerPollInterval;; interval = GetNextPollInterval(interval)) {
    co_await Sleep(interval);
    Record* record = FindRecord(inode);
    if (record == nullptr) break;
    if (HasUnappliedSize(*record)) continue;
    if (std::exchange(record->retry_includes_pages, false)) InvalidateNewPages(*record);
    if (TryInvalidateAttributes(*record)) {
      record->is_retrying = false;
      break;
    }
  }
  retry_completed_.NotifyAll();
}

}  // namespace wutong
