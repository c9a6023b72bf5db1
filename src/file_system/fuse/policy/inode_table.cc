#include "fuse/policy/inode_table.h"

#include <algorithm>

namespace wutong::fuse {
namespace {

// Bounds the time from the kernel's choice of an entry until the node reads its revalidation.
constexpr Duration kMaxRevalidationDelay = 1s;

bool IsAppliedBefore(const Call& call, TimePoint time) {
  return call.IsApplied() && call.apply_time < time;
}

bool IsUnused(const InodePointer& record) {
  return record.use_count() == 1 && record->ListCalls(KernelInode::Effect::kNone).empty();
}

}  // namespace

void InodeRecord::RecordEntryName(size_t key_hash, const CallPointer& call, TimePoint now) {
  const size_t former_hash = std::exchange(entry_key_hash, key_hash);
  if (former_hash == key_hash) return;
  earlier_name_calls = ListCalls(Effect::kNone);
  std::erase_if(earlier_name_calls,
                [&](const auto& earlier) { return earlier->thread_id == call->thread_id; });
  if (former_hash == 0) return;
  std::erase_if(former_names, [now](const auto& name) {
    return IsAppliedBefore(*name.second, now - 2 * kMaxRevalidationDelay);
  });
  former_names.emplace_back(former_hash, call);
}

bool InodeRecord::MayRevalidateFormerName(size_t key_hash, TimePoint start_time,
                                          TimePoint now) const {
  // RecordEntryName may have removed the name of so old a lookup.
  if (!former_names.empty() && now > start_time + kMaxRevalidationDelay) return true;
  return std::ranges::any_of(former_names, [&](const auto& name) {
    return name.first == key_hash &&
           !IsAppliedBefore(*name.second, start_time - kMaxRevalidationDelay);
  });
}

InodePointer InodeTable::FindRecord(FuseNodeId node) const {
  const auto found = records_.find(node);
  return found == records_.end() ? nullptr : found->second;
}

InodePointer InodeTable::CreateRecord(FuseNodeId node, bool exists_in_kernel) {
  InodePointer record = std::allocate_shared<InodeRecord>(
      std::pmr::polymorphic_allocator<>(&record_pool_), node, exists_in_kernel);
  record->counts_all_lookups = !exists_in_kernel;
  CHECK(records_.emplace(node, record).second);
  invalid_records_.push_back(*record);
  return record;
}

std::vector<InodePointer> InodeTable::ListRecords() const {
  std::vector<InodePointer> records;
  records.reserve(records_.size());
  for (const auto& [node, record] : records_) records.push_back(record);
  std::ranges::sort(records, {}, &InodeRecord::GetNode);
  return records;
}

void InodeTable::RecordGrant(InodeRecord& record, bool has_timeout, TimePoint now) {
  if (record.grant_time && !has_timeout) return;
  record.grant_time = now;
  record.unlink();
  granted_records_.push_back(record);
}

void InodeTable::RecordInvalidation(InodeRecord& record) {
  record.grant_time.reset();
  record.unlink();
  invalid_records_.push_back(record);
}

InodePointer InodeTable::FindOldestGrant() const {
  return granted_records_.empty() ? nullptr : FindRecord(granted_records_.front().GetNode());
}

std::vector<InodePointer> InodeTable::ListGrants() const {
  std::vector<InodePointer> records;
  for (const InodeRecord& record : granted_records_)
    records.push_back(FindRecord(record.GetNode()));
  return records;
}

InodePointer InodeTable::FindEvictionCandidate() {
  // Bounds the work if most records belong to open files.
  constexpr int kMaxVisitCount = 4;
  if (records_.size() < max_record_count_) return nullptr;
  for (int count = 0; count < kMaxVisitCount && !invalid_records_.empty(); ++count) {
    const InodePointer& record = records_.at(invalid_records_.front().GetNode());
    if (IsUnused(record)) return record;
    record->unlink();
    invalid_records_.push_back(*record);
  }
  int visit_count = 0;
  for (const InodeRecord& granted : granted_records_) {
    const InodePointer& record = records_.at(granted.GetNode());
    if (IsUnused(record)) return record;
    if (++visit_count == kMaxVisitCount) break;
  }
  return nullptr;
}

void InodeTable::RemoveRecord(InodePointer record) {
  if (record.use_count() != 2) return;
  CHECK(!record->grant_time && !record->grant_slot);
  records_.erase(std::exchange(record, nullptr)->GetNode());
}

void InodeTable::RemoveUnreferencedRecords() {
  boost::unordered::erase_if(records_, [](const auto& entry) {
    const InodePointer& record = entry.second;
    return record.use_count() == 1 && !record->grant_time && !record->grant_slot;
  });
  if (!records_.empty()) return;
  records_ = decltype(records_)();
  record_pool_.release();
}

}  // namespace wutong::fuse
