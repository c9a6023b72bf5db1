#include "fuse/inode_tracker.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong::fuse {

Duration InodeTracker::ChooseTimeout(const fs::Attributes& attributes, uint32_t thread_id) {
  if (readers_.IsWatched(attributes.inode)) return 0ns;
  InodeRecord* record = records_.FindRecord(attributes.inode);
  if (record == nullptr ? !records_.EvictRecords()
                        : record->IsDroppingPages() || !TryConfirmSize(*record, thread_id)) {
    return 0ns;
  }
  return ChooseAttributeTimeout(attributes);
}

bool InodeTracker::TryConfirmSize(InodeRecord& record, uint32_t thread_id) {
  if (record.size_confirmation.IsConfirmed()) return true;
  if (!record.page_invalidation.expired() || !record.size_confirmation.RecordReply(thread_id)) {
    return false;
  }
  record.has_new_size = true;
  return true;
}

bool InodeTracker::MustRefresh(const fs::Attributes& attributes, uint32_t thread_id) {
  const InodeRecord* record = records_.FindRecord(attributes.inode);
  if (record == nullptr || record->invalidation_count == 0) return false;
  const bool may_conflict = record->applied.MayHaveOtherPermissions(attributes.status) ||
                            (record->open_count > 0 && !record->size_confirmation.IsConfirmed() &&
                             record->applied.MayExceedSize(attributes.status.size));
  return may_conflict && thread_id != 0 && !notifier_.IsOwnThread(thread_id) &&
         IsRuleEnabled("refresh");
}

Task<> InodeTracker::RefreshAttributes(fs::Attributes attributes, uint32_t thread_id) {
  // The callers that wait cause no further invalidation, but a mapping can.
  constexpr int kMaxAttemptCount = 10;
  const fs::InodeNumber inode = attributes.inode;
  // A refresh can wait for a page invalidation, which needs another thread of the notifier.
  const Semaphore::Permit permit = co_await refresh_mutex_.Acquire();
  if (!MustRefresh(attributes, thread_id)) co_return;
  ++refresh_count_;
  refreshed_inode_ = inode;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    co_await pages_.WaitForPageInvalidation(inode);
    InodeRecord* record = records_.FindRecord(inode);
    if (record == nullptr) break;
    const uint32_t invalidation_count = record->invalidation_count;
    const auto batch = std::make_shared<NotificationBatch>();
    batch->inode = inode;
    batch->refreshes = true;
    co_await notifier_.RunBatch(batch);
    record = records_.FindRecord(inode);
    if (record != nullptr && record->invalidation_count == invalidation_count) {
      record->applied.KeepLatestReply();
      break;
    }
  }
  refreshed_inode_ = 0;
  refresh_completed_.NotifyAll();
}

bool InodeTracker::HasLostLink(const fs::Attributes& attributes) {
  const InodeRecord* record = records_.FindRecord(attributes.inode);
  const fs::InodeStatus& status = attributes.status;
  return record != nullptr && !S_ISDIR(status.mode) && status.link_count > 0 &&
         status.link_count < record->link_count;
}

void InodeTracker::RecordAttributes(const fs::Attributes& attributes, Duration timeout,
                                    bool is_lookup) {
  if (timeout == 0ns && records_.FindRecord(attributes.inode) == nullptr &&
      !records_.EvictRecords())
    return;
  InodeRecord& record = records_.TouchRecord(attributes.inode);
  if (is_lookup) ++record.lookup_count;
  record.has_set_id_bits = (attributes.status.mode & (S_ISUID | S_ISGID)) != 0;
  record.is_regular_file = S_ISREG(attributes.status.mode);
  record.link_count = attributes.status.link_count;
  record.modify_time = attributes.status.modify_time;
  record.minimum_size.RecordLimit(attributes.status.size);
  if (record.open_count == 0 && record.size_confirmation.IsConfirmed()) {
    record.minimum_size.RecordAppliedSize(attributes.status.size);
  }
  record.applied.RecordReply(attributes.status);
  if (record.invalidation_count == 0) record.applied.KeepLatestReply();
  record.has_new_size |=
      std::exchange(record.size, attributes.status.size) != attributes.status.size ||
      (!record.size_confirmation.IsConfirmed() && record.has_cached_handle);
  if (record.has_new_size && record.has_cached_handle)
    pages_.RecordPaddedPage(record.inode, record.size);
  if (timeout == 0ns) return;
  record.attribute_expiry =
      std::max(record.attribute_expiry, loop_.GetTime() + timeout + kLeaseMargin);
}

void InodeTracker::ExtendTimeout(fs::InodeNumber inode, Duration timeout) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record == nullptr || record->attribute_expiry == TimePoint()) return;
  record->attribute_expiry =
      std::max(record->attribute_expiry, loop_.GetTime() + timeout + kLeaseMargin);
}

void InodeTracker::RecordForget(fs::InodeNumber inode, uint64_t lookup_count) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record == nullptr) return;
  record->lookup_count -= std::min<int64_t>(record->lookup_count, lookup_count);
  // The count omits the replies that preceded the record, so it cannot end a timeout.
  if (record->lookup_count == 0 && record->open_count == 0 &&
      !records_.MayHaveAttributes(*record)) {
    records_.EraseRecord(*record);
  }
}

void InodeTracker::RecordAclRead(fs::InodeNumber inode) {
  records_.TouchRecord(inode).has_acl = true;
}

bool InodeTracker::RecordOpen(const fs::Attributes& attributes, bool is_direct) {
  InodeRecord& record = records_.TouchRecord(attributes.inode);
  record.is_regular_file = S_ISREG(attributes.status.mode);
  record.has_cached_handle |= !is_direct && record.is_regular_file;
  records_.AddHandle(record);
  if (record.open_count == 1 && record.page_version != attributes.data_version) record.padding = {};
  return record.page_version == attributes.data_version || !IsRuleEnabled("keep_cache");
}

Task<> InodeTracker::PrepareWriteReply(fs::InodeNumber inode, uint64_t offset, uint64_t length,
                                       uint32_t thread_id) {
  InodeRecord& record = records_.GetRecord(inode);  // The writer's handle keeps it.
  const uint64_t end = offset + length;
  ++record.write_count;
  record.applied.RecordWrite(end);
  // Applying a write also makes the kernel discard earlier replies.
  if (!record.size_confirmation.IsConfirmed() ||
      (record.has_new_size && replies_.HasReply(inode))) {
    record.RecordPossibleDiscard();
  }
  record.has_unflushed_write = true;
  pages_.RecordWrite(record, end);
  while (refreshed_inode_ == inode) co_await refresh_completed_.Wait();
  while (record.MustDelaySize(end)) co_await pages_.PrepareReply(inode);
  record.writer_thread = record.has_pages_since_open ? 0 : thread_id;
  record.minimum_size.BeginGrowth(end, thread_id);
  if (record.has_pages_since_open) co_await pages_.DropChangedRange(inode, offset, length, end);
  ++record.answered_write_count;
  write_answered_.NotifyAll();
}

// A write waits for a refresh, whose own thread must therefore not wait.
bool InodeTracker::HasUnansweredWrite(fs::InodeNumber inode, uint32_t thread_id) {
  const InodeRecord* record = records_.FindRecord(inode);
  return record != nullptr && record->answered_write_count != record->write_count &&
         !notifier_.IsOwnThread(thread_id);
}

Task<> InodeTracker::WaitForWriteReplies(fs::InodeNumber inode) {
  const InodeRecord* record = &records_.GetRecord(inode);
  const uint32_t first_count = record->answered_write_count;
  const uint32_t awaited_count = record->write_count - first_count;
  while (record != nullptr && record->answered_write_count != record->write_count &&
         record->answered_write_count - first_count < awaited_count) {
    co_await write_answered_.Wait();
    record = records_.FindRecord(inode);
  }
}

Task<> InodeTracker::WaitForWriter(fs::InodeNumber inode) {
  InodeRecord& record = records_.GetRecord(inode);
  const uint32_t thread_id = record.writer_thread;
  ThreadProgress progress;
  for (Duration interval = kFirstCallerPollInterval; !replies_.HasThreadRun(thread_id, progress);
       interval = GetNextPollInterval(interval)) {
    co_await Sleep(interval);
  }
  if (record.writer_thread == thread_id) record.writer_thread = 0;
}

bool InodeTracker::IsChanging(fs::InodeNumber inode) {
  // A peer has often finished a larger file, and a request for each read would be 8 times slower.
  constexpr uint64_t kMaxUnconfirmedSize = kMiB;
  const InodeRecord* record = records_.FindRecord(inode);
  return record != nullptr &&
         (record->has_unflushed_write ||
          (!record->size_confirmation.IsConfirmed() && record->size <= kMaxUnconfirmedSize));
}

bool InodeTracker::MustRaiseSize(const fs::Attributes& attributes, uint32_t thread_id) {
  const InodeRecord* record = records_.FindRecord(attributes.inode);
  return record != nullptr && record->open_count > 0 && record->is_regular_file &&
         !record->minimum_size.CoversSize(attributes.status.size, thread_id) &&
         !notifier_.IsOwnThread(thread_id);
}

void InodeTracker::RecordGrowth(fs::InodeNumber inode, uint64_t size, uint32_t thread_id) {
  if (InodeRecord* record = records_.FindRecord(inode))
    record->minimum_size.BeginGrowth(size, thread_id);
}

void InodeTracker::RecordSizeLimit(fs::InodeNumber inode, uint64_t size) {
  if (InodeRecord* record = records_.FindRecord(inode)) record->minimum_size.RecordLimit(size);
}

Task<> InodeTracker::RaiseSize(fs::InodeNumber inode, uint64_t size) {
  if (size == 0 || !IsRuleEnabled("raise_size")) co_return;
  const auto batch = std::make_shared<NotificationBatch>();
  batch->inode = inode;
  batch->min_size = size;
  const uint64_t old_size = GetMinimumSize(inode);
  records_.GetRecord(inode).minimum_size.BeginGrowth(size, std::nullopt);
  co_await notifier_.RunBatch(batch);
  if (InodeRecord* record = records_.FindRecord(inode)) record->minimum_size.EndGrowth(size);
  // A write-back may have zeroed bytes that were read beyond the old size.
  if (old_size < size)
    co_await pages_.DropChangedRange(inode, old_size, size - old_size, /*min_size=*/0);
  if (InodeRecord* record = records_.FindRecord(inode)) record->RecordPossibleDiscard();
}

void InodeTracker::RecordClose(fs::InodeNumber inode) {
  InodeRecord& record = records_.GetRecord(inode);
  records_.RemoveHandle(record);
  if (record.open_count > 0) return;
  record.padding.ClearStalePadding();
  record.writer_thread = 0;
  record.has_unflushed_write = record.has_cached_handle = record.has_pages_since_open = false;
}

void InodeTracker::InvalidateInode(fs::InodeNumber inode) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record == nullptr) return;
  if (record->open_count > 0 || !record->size_confirmation.IsConfirmed())
    record->RecordPossibleDiscard();
  if (HasUnappliedSize(*record)) return StartRetries(*record, /*includes_pages=*/true);
  pages_.InvalidateNewPages(*record);
  InvalidateAttributes(*record);
}

bool InodeTracker::MustAwaitReply(fs::InodeNumber inode) {
  const InodeRecord* record = records_.FindRecord(inode);
  return record != nullptr &&
         (record->IsDroppingPages() || (record->has_new_size && record->has_cached_handle));
}

// Any invalidation makes the kernel discard the replies that it has yet to apply. Their callers
// then continue with the previous size, at which a read would end.
bool InodeTracker::HasUnappliedSize(InodeRecord& record) {
  record.has_new_size = record.has_new_size && replies_.CheckInodeReplies(record.inode);
  return record.has_new_size;
}

Task<> InodeTracker::WaitForInvalidation(fs::InodeNumber inode) {
  for (const InodeRecord* record = records_.FindRecord(inode);
       record != nullptr && record->is_retrying; record = records_.FindRecord(inode)) {
    co_await retry_completed_.Wait();
  }
}

void InodeTracker::InvalidateAttributesNow(fs::InodeNumber inode) {
  if (InodeRecord* record = records_.FindRecord(inode)) InvalidateAttributes(*record);
}

void InodeTracker::InvalidateChangedAttributes(fs::InodeNumber inode) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record == nullptr) return;
  if (HasUnappliedSize(*record)) return StartRetries(*record, /*includes_pages=*/false);
  InvalidateAttributes(*record);
}

void InodeTracker::InvalidateSetIdBits(fs::InodeNumber inode) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record != nullptr && record->has_set_id_bits) InvalidateAttributes(*record);
}

void InodeTracker::InvalidateAttributes(InodeRecord& record) {
  if (!records_.TryInvalidateAttributes(record)) StartRetries(record, /*includes_pages=*/false);
}

void InodeTracker::StartRetries(InodeRecord& record, bool includes_pages) {
  record.retry_includes_pages |= includes_pages;
  if (!std::exchange(record.is_retrying, true)) retries_.Spawn(RetryInvalidation(record.inode));
}

Task<> InodeTracker::RetryInvalidation(fs::InodeNumber inode) {
  for (Duration interval = kFirstCallerPollInterval;; interval = GetNextPollInterval(interval)) {
    co_await Sleep(interval);
    InodeRecord* record = records_.FindRecord(inode);
    if (record == nullptr) break;
    if (HasUnappliedSize(*record)) continue;
    if (std::exchange(record->retry_includes_pages, false)) pages_.InvalidateNewPages(*record);
    if (records_.TryInvalidateAttributes(*record)) {
      record->is_retrying = false;
      break;
    }
  }
  retry_completed_.NotifyAll();
}

}  // namespace wutong::fuse
