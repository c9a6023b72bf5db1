#include "fuse/page_tracker.h"

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong::fuse {

bool PageTracker::MayDropPages(const fs::Attributes& attributes) {
  const InodeRecord* record = records_.FindRecord(attributes.inode);
  if (record == nullptr) return false;
  const bool is_changed = record->size != attributes.status.size ||
                          record->modify_time != attributes.status.modify_time;
  return record->has_new_pages ? is_changed : !record->page_invalidation.expired();
}

bool PageTracker::MustDelayReply(const fs::Attributes& attributes) {
  const InodeRecord* record = records_.FindRecord(attributes.inode);
  return record != nullptr && record->MustDelaySize(attributes.status.size);
}

Task<> PageTracker::PrepareReply(fs::InodeNumber inode) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record != nullptr && record->padding.HasStalePadding() && !record->IsDroppingPages()) {
    ++record->page_drop_count;
    drops_.Spawn(RetireStalePadding(inode));
  }
  while (IsDroppingPages(inode)) co_await drop_completed_.Wait();
}

Task<> PageTracker::RetireStalePadding(fs::InodeNumber inode) {
  InodeRecord& record = records_.GetRecord(inode);
  record.padding.ClearStalePadding();
  records_.TryInvalidateAttributes(record);
  record.RecordPossibleDiscard();
  for (Duration interval = kFirstCallerPollInterval;
       IsInvalidatingPages(inode) || replies_.CheckInodeReplies(inode) || replies_.HasReply(inode);
       interval = GetNextPollInterval(interval)) {
    co_await Sleep(interval);
  }
  co_await readers_.WaitForReaders(inode);
  EndDroppingPages(inode);
}

void PageTracker::MarkPaddingStale(InodeRecord& record) {
  if (record.open_count > 0 && IsRuleEnabled("stale_padding")) record.padding.MarkStale();
}

void PageTracker::RecordPagesDropped(fs::InodeNumber inode, uint64_t data_version) {
  records_.GetRecord(inode).page_version = data_version;
}

void PageTracker::RecordPageAccess(fs::InodeNumber inode) {
  InodeRecord& record = records_.GetRecord(inode);
  record.has_new_pages = record.has_pages_since_open = true;
}

void PageTracker::RecordPaddedPage(fs::InodeNumber inode, uint64_t file_size) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record != nullptr && (record->has_new_pages || record->has_cached_handle)) {
    record->padding.RecordPadding(file_size, /*is_stale=*/!record->page_invalidation.expired());
  }
}

void PageTracker::RecordWrite(InodeRecord& record, uint64_t end) {
  // The next open drops the pages, and until then no reader has them.
  if (record.open_count == 1) record.padding = {};
  if (record.padding.HasCurrentPaddingBelow(end)) InvalidatePages(record, /*is_awaited=*/false);
}

Task<> PageTracker::DropChangedRange(fs::InodeNumber inode, uint64_t offset, uint64_t length,
                                     uint64_t min_size) {
  const InodeRecord* record = records_.FindRecord(inode);
  if (length == 0 || record == nullptr || !record->has_pages_since_open) co_return;
  const auto batch = std::make_shared<NotificationBatch>();
  batch->inode = inode;
  batch->min_size = min_size;
  batch->offset = offset;
  batch->length = length;
  co_await notifier_.RunBatch(batch);
}

void PageTracker::InvalidateNewPages(InodeRecord& record) {
  MarkPaddingStale(record);
  // The next open drops the stale pages of a file that is closed now.
  if (record.open_count > 0 && std::exchange(record.has_new_pages, false)) {
    InvalidatePages(record, /*is_awaited=*/false);
  }
}

std::shared_ptr<NotificationBatch> PageTracker::InvalidatePages(InodeRecord& record,
                                                                bool is_awaited) {
  record.RecordPossibleDiscard();
  MarkPaddingStale(record);
  const auto previous = record.page_invalidation.lock();
  if (previous && !previous->is_awaited) previous->is_cancelled = true;
  auto batch = std::make_shared<NotificationBatch>();
  batch->inode = record.inode;
  batch->is_awaited = is_awaited;
  record.page_invalidation = batch;
  notifier_.SubmitBatch(batch);
  return batch;
}

// The notifier holds a batch until it has been sent.
bool PageTracker::IsInvalidatingPages(fs::InodeNumber inode) {
  const InodeRecord* record = records_.FindRecord(inode);
  return record != nullptr && !record->page_invalidation.expired();
}

Task<> PageTracker::WaitForPageInvalidation(fs::InodeNumber inode) {
  if (IsInvalidatingPages(inode)) co_await DropPages(inode);
}

Task<> PageTracker::DropPages(fs::InodeNumber inode) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record == nullptr) co_return;
  const std::shared_ptr<NotificationBatch> batch = InvalidatePages(*record, /*is_awaited=*/true);
  while (!batch->is_complete) co_await batch->completed.Wait();
}

void PageTracker::RecordLostLock(fs::InodeNumber inode) {
  InodeRecord* record = records_.FindRecord(inode);
  if (record == nullptr) return;
  record->RecordPossibleDiscard();
  if (!std::exchange(record->has_new_pages, false) && !IsInvalidatingPages(inode)) return;
  // Otherwise a caller could combine the size in a reply with the old pages.
  ++record->page_drop_count;
  drops_.Spawn(DropUncoveredPages(inode));
}

Task<> PageTracker::DropUncoveredPages(fs::InodeNumber inode) {
  co_await DropPages(inode);
  EndDroppingPages(inode);
}

bool PageTracker::IsDroppingPages(fs::InodeNumber inode) {
  const InodeRecord* record = records_.FindRecord(inode);
  return record != nullptr && record->IsDroppingPages();
}

void PageTracker::EndDroppingPages(fs::InodeNumber inode) {
  if (IsDroppingPages(inode)) --records_.GetRecord(inode).page_drop_count;
  drop_completed_.NotifyAll();
}

}  // namespace wutong::fuse
