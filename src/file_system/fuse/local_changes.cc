#include "fuse/local_changes.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong::fuse {

Task<> LocalChanges::PrepareNameChange(const EntryKey& key) {
  for (const FuseNodeId node : nodes_.ListNodes(nodes_.ResolveNode(key.parent))) {
    if (node != key.parent) co_await entries_.InvalidateKey({node, key.name});
  }
}

std::shared_ptr<void> LocalChanges::BeginUnlinkBatch() {
  std::shared_ptr<void> batch = unlink_batch_.lock();
  if (!batch) unlink_batch_ = batch = std::make_shared<char>();
  return batch;
}

void LocalChanges::RecordAttributeChange(uint32_t thread_id, fs::InodeNumber inode) {
  AddRecord(thread_id, inode, Kind::kAttributes);
}

void LocalChanges::RecordContentChange(uint32_t thread_id, fs::InodeNumber inode) {
  AddRecord(thread_id, inode, Kind::kContents);
}

void LocalChanges::RecordNameChange(uint32_t thread_id, std::span<const EntryKey> keys,
                                    std::span<const fs::InodeNumber> inodes) {
  const bool is_cached =
      std::ranges::any_of(keys, [this](const EntryKey& key) { return entries_.MayBeCached(key); });
  const Kind kind = is_cached ? Kind::kCachedName : Kind::kAttributes;
  for (const EntryKey& key : keys) AddRecord(thread_id, nodes_.ResolveNode(key.parent), kind);
  for (const fs::InodeNumber inode : inodes) {
    if (inode != 0) AddRecord(thread_id, inode, kind);
  }
}

Task<> LocalChanges::InvalidateNameChange(std::span<const EntryKey> keys,
                                          std::span<const fs::InodeNumber> inodes) {
  const auto invalidation = std::make_shared<char>();
  for (const EntryKey& key : keys) {
    const fs::InodeNumber parent = nodes_.ResolveNode(key.parent);
    InvalidateAttributes(parent);
    records_.push_back({parent, 0, Kind::kDroppedReply, loop_.GetTime(), {}, invalidation});
  }
  record_added_.NotifyAll();
  for (const fs::InodeNumber inode : inodes) InvalidateAttributes(inode);
  for (const EntryKey& key : keys) co_await entries_.InvalidateKey(key);
}

void LocalChanges::RecordRequest(uint32_t thread_id) {
  if (thread_id == 0) return;
  std::erase_if(records_, [=](const Record& record) { return record.thread_id == thread_id; });
}

Task<> LocalChanges::WaitForInodeChanges(fs::InodeNumber inode) {
  // Removing an applied record leaves nothing to invalidate.
  co_await WaitForRecords([inode](const Record& record) {
    return record.kind != Kind::kAttributes && record.inode == inode;
  });
  if (std::ranges::count(records_, inode, &Record::inode) == 0 && unlink_batch_.expired()) {
    co_return;
  }
  InvalidateAttributes(inode);
  for (const FuseNodeId node : nodes_.ListNodes(inode)) co_await inodes_.WaitForInvalidation(node);
}

Task<> LocalChanges::WaitForNameChanges(std::optional<fs::InodeNumber> directory) {
  return WaitForRecords([directory](const Record& record) {
    return record.kind != Kind::kAttributes && record.kind != Kind::kContents &&
           record.inode == directory.value_or(record.inode);
  });
}

Task<> LocalChanges::WaitForCallers(fs::InodeNumber inode) {
  co_await Sleep(0ns);  // A change that waited for the same flush has yet to be recorded.
  co_await WaitForRecords([inode](const Record& record) { return record.inode == inode; });
}

Task<> LocalChanges::RunChecks() {
  while (true) {
    if (records_.empty()) co_await record_added_.Wait();
    const TimePoint cutoff = loop_.GetTime();
    co_await Sleep(kCallerCheckInterval);
    std::erase_if(records_,
                  [&](Record& record) { return record.time <= cutoff && IsApplied(record); });
  }
}

void LocalChanges::AddRecord(uint32_t thread_id, fs::InodeNumber inode, Kind kind) {
  // The kernel updates only the node that the request named, and nothing shows when a thread
  // outside this process's PID namespace has run.
  if (nodes_.HasAliases(inode) || thread_id == 0) InvalidateAttributes(inode);
  if ((thread_id == 0 && kind != Kind::kCachedName) || !IsRuleEnabled("unapplied_changes")) return;
  auto record = std::ranges::find_if(records_, [=](const Record& other) {
    return other.inode == inode && other.thread_id == thread_id && other.kind == kind;
  });
  if (record == records_.end()) record = records_.emplace(record);
  *record = {inode, thread_id, kind, loop_.GetTime()};
  record_added_.NotifyAll();
}

void LocalChanges::InvalidateAttributes(fs::InodeNumber inode) {
  for (const FuseNodeId node : nodes_.ListNodes(inode)) inodes_.InvalidateChangedAttributes(node);
}

bool LocalChanges::IsApplied(Record& record) const {
  if (record.kind == Kind::kDroppedReply) return record.invalidation.expired();
  if (record.thread_id == 0) return loop_.GetTime() > record.time + kMaxCacheTimeout + kLeaseMargin;
  return replies_.HasThreadRun(record.thread_id, record.progress);
}

template <typename Filter>
Task<> LocalChanges::WaitForRecords(Filter filter) {
  const TimePoint start_time = loop_.GetTime();
  const auto is_awaited = [&](const Record& record) {
    return record.time <= start_time && filter(record);
  };
  const auto is_awaited_name = [&](const Record& record) {
    return record.kind == Kind::kCachedName && is_awaited(record);
  };
  for (Duration interval = kFirstCallerPollInterval;; interval = GetNextPollInterval(interval)) {
    std::erase_if(records_,
                  [&](Record& record) { return is_awaited(record) && IsApplied(record); });
    const Duration elapsed = loop_.GetTime() - start_time;
    if (elapsed >= kMaxCallerWait && std::ranges::any_of(records_, is_awaited_name) &&
        replies_.InvalidateAllEntries(elapsed)) {
      for (Record& record : records_) {
        if (record.kind == Kind::kCachedName) record.kind = Kind::kAttributes;
      }
    }
    if (std::ranges::none_of(records_, is_awaited)) co_return;
    wait_count_ += interval == kFirstCallerPollInterval ? 1 : 0;
    co_await Sleep(interval);
  }
}

}  // namespace wutong::fuse
