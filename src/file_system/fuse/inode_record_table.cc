#include "fuse/inode_record_table.h"

#include "base/safety_rules.h"

namespace wutong::fuse {

void InodeRecord::RecordPossibleDiscard() {
  ++invalidation_count;
  if (is_regular_file && IsRuleEnabled("unconfirmed_size")) size_confirmation.RecordInvalidation();
}

InodeRecord* InodeRecordTable::FindRecord(fs::InodeNumber inode) {
  const auto found = records_.find(inode);
  return found == records_.end() ? nullptr : found->second.get();
}

InodeRecord& InodeRecordTable::TouchRecord(fs::InodeNumber inode) {
  InodeRecord* record = FindRecord(inode);
  if (record == nullptr) {
    EvictRecords();
    record = std::pmr::polymorphic_allocator<>(&record_pool_).new_object<InodeRecord>();
    records_.emplace(inode, RecordPointer(record, {&record_pool_}));
    record->inode = inode;
  }
  if (record->open_count == 0) {
    record->unlink();
    closed_records_.push_back(*record);
  }
  return *record;
}

void InodeRecordTable::AddHandle(InodeRecord& record) {
  if (record.open_count++ > 0) return;
  record.unlink();
  ++open_inode_count_;
}

void InodeRecordTable::RemoveHandle(InodeRecord& record) {
  if (--record.open_count > 0) return;
  --open_inode_count_;
  closed_records_.push_back(record);
}

// Invalidating the oldest record takes about 2 us, which is less than a reply without a timeout
// would cost.
bool InodeRecordTable::EvictRecords() {
  while (records_.size() - open_inode_count_ >= max_record_count_) {
    InodeRecord& oldest = closed_records_.front();
    if (!TryInvalidateAttributes(oldest)) return false;
    EraseRecord(oldest);
  }
  return true;
}

void InodeRecordTable::EraseRecord(InodeRecord& record) {
  records_.erase(fs::InodeNumber{record.inode});
}

// An invalidation resets `attribute_expiry`, and also voids the replies that are still pending.
bool InodeRecordTable::MayHaveAttributes(const InodeRecord& record) const {
  return record.attribute_expiry > loop_.GetTime() ||
         (record.attribute_expiry != TimePoint() && replies_.HasReply(record.inode));
}

bool InodeRecordTable::TryInvalidateAttributes(InodeRecord& record) {
  const bool has_attributes = MayHaveAttributes(record);
  if (!has_attributes && !record.has_acl) return true;
  ++invalidation_count_;
  // If the kernel lacks the inode, it has yet to either apply a LOOKUP reply or send FORGET.
  if (!notifier_.InvalidateAttributes(record.inode) && has_attributes && record.lookup_count > 0 &&
      IsRuleEnabled("retry_overtaking_invalidation")) {
    return false;
  }
  record.RecordPossibleDiscard();
  record.attribute_expiry = {};
  record.has_acl = false;
  return true;
}

void InodeRecordTable::InvalidateAllAttributes() {
  for (const auto& [inode, record] : records_) TryInvalidateAttributes(*record);
}

}  // namespace wutong::fuse
