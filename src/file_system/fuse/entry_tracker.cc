#include "fuse/entry_tracker.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong::fuse {
namespace {

constexpr Duration kSweepInterval = 500ms;
constexpr Duration kBusyPollInterval = 250us;
// Invalidating the whole mount discards every cached path. It is used only if the remaining wait
// exceeds kMaxExpiryWait, and either a request has blocked the batch for kBlockedTimeout or the
// batch has already taken kMaxExpiryWait.
constexpr Duration kBlockedTimeout = 10ms;
constexpr Duration kMaxExpiryWait = 100ms;

bool IsDirectory(const fs::Entry& entry) {
  return entry.attributes.inode != 0 && S_ISDIR(entry.attributes.status.mode);
}

}  // namespace

Duration EntryTracker::ChooseTimeout(fs::InodeNumber parent, const fs::Entry& entry) {
  const Duration timeout = ChooseEntryTimeout(entry, loop_.GetWallTime());
  if (timeout == 0ns) return 0ns;
  const auto revoke = revokes_.find(IsDirectory(entry) ? entry.attributes.inode : parent);
  if (revoke != revokes_.end() && !revoke->second.expired()) return 0ns;
  if (loop_.GetTime() >= next_sweep_time_) RemoveExpiredRecords();
  if (entry_count_ >= options_.max_entry_count || parents_.size() >= options_.max_entry_count) {
    return 0ns;
  }
  if (IsDirectory(entry)) return timeout;
  Parent& record = parents_[parent];
  if (std::exchange(record.change_time, entry.parent_change_time) != entry.parent_change_time) {
    record.lookup_count = 0;
  }
  if (record.lookup_count == options_.uncached_lookup_count) return timeout;
  ++record.lookup_count;
  return 0ns;
}

void EntryTracker::RecordReply(const EntryKey& key, const fs::Entry& entry, Duration timeout) {
  if (timeout == 0ns) return;
  Record record{.expiry = ComputeExpiry(timeout),
                .directory = IsDirectory(entry) ? entry.attributes.inode : 0,
                .is_negative = entry.attributes.inode == 0};
  if (const auto previous = ExtractRecord(key)) {
    record.expiry = std::max(record.expiry, previous->expiry);
  }
  InsertRecord(key, record);
}

void EntryTracker::ExtendTimeout(const EntryKey& key, Duration timeout) {
  if (Record* record = FindRecord(key)) {
    record->expiry = std::max(record->expiry, ComputeExpiry(timeout));
  }
}

bool EntryTracker::MayBeCached(const EntryKey& key) {
  const Record* record = FindRecord(key);
  if (record == nullptr) return false;
  if (record->expiry <= loop_.GetTime()) replies_.ExtendTimeouts();
  return record->expiry > loop_.GetTime();
}

void EntryTracker::RecordRename(const fs::RenameRequest& request) {
  replies_.RecordRename(request);
  const EntryKey source{request.source_parent, request.source_name};
  const EntryKey target{request.target_parent, request.target_name};
  const auto source_record = ExtractRecord(source);
  const auto target_record = ExtractRecord(target);
  if (source_record) InsertRecord(target, *source_record);
  if (target_record && request.mode == fs::RenameMode::kExchange)
    InsertRecord(source, *target_record);
}

Task<> EntryTracker::InvalidateEntries(fs::InodeNumber directory) {
  std::shared_ptr<void> revoke;
  // A rename can add a record while a batch is in progress, so repeat until none is left.
  while (true) {
    auto parent = parents_.find(directory);
    if (parent == parents_.end() || parent->second.files.empty()) co_return;
    if (!revoke) revoke = BeginRevoke(directory);
    co_await replies_.WaitForEntries([directory](const PendingReply& reply) {
      return reply.key.parent == directory && !reply.is_directory;
    });
    parent = parents_.find(directory);
    if (parent == parents_.end()) co_return;

    const RecordMap records = parent->second.files;
    const auto batch = std::make_shared<NotificationBatch>();
    batch->inode = directory;
    const TimePoint now = loop_.GetTime();
    TimePoint last_expiry = now;
    for (const auto& [name, record] : records) {
      if (record.expiry <= now) continue;
      last_expiry = std::max(last_expiry, record.expiry);
      batch->names.push_back({name, record.is_negative});
    }
    if (!batch->names.empty()) co_await DeliverBatch(batch, last_expiry);

    const auto current_parent = parents_.find(directory);
    if (current_parent == parents_.end()) co_return;
    entry_count_ -= erase_if(current_parent->second.files, [&records](const auto& item) {
      const auto delivered = records.find(item.first);
      return delivered != records.end() && delivered->second.expiry == item.second.expiry;
    });
  }
}

Task<> EntryTracker::InvalidateName(fs::InodeNumber directory) {
  std::shared_ptr<void> revoke;
  while (directory_keys_.contains(directory)) {
    if (!revoke) revoke = BeginRevoke(directory);
    // A reply that the kernel applied after the notification would renew the timeout.
    co_await replies_.WaitForEntries(
        [directory](const PendingReply& reply) { return reply.inode == directory; });
    if (!directory_keys_.contains(directory)) break;
    const EntryKey key = directory_keys_.at(directory);
    const Record record = *FindDirectoryRecord(key);
    if (!notifier_.SupportsExpiry()) co_await Sleep(record.expiry - loop_.GetTime());
    if (record.expiry > loop_.GetTime()) {
      const auto batch = std::make_shared<NotificationBatch>();
      batch->inode = key.parent;
      batch->names.push_back({key.name, true});
      co_await DeliverBatch(batch, record.expiry);
    }
    const Record* current = FindDirectoryRecord(key);
    if (current != nullptr && current->expiry == record.expiry) ExtractRecord(key);
  }
}

Task<> EntryTracker::InvalidateKey(EntryKey key) {
  const Record* record = FindDirectoryRecord(key);
  return record != nullptr ? InvalidateName(record->directory) : InvalidateEntries(key.parent);
}

Task<> EntryTracker::DeliverBatch(std::shared_ptr<NotificationBatch> batch, TimePoint expiry) {
  Metrics& metrics = loop_.GetMetrics();
  metrics.GetValue("fuse_entry_invalidations_total") += std::ssize(batch->names);
  if (!IsRuleEnabled("revoke_ends_at_timeout")) expiry = TimePoint::max();
  const TimePoint start_time = loop_.GetTime();
  bool is_submitted = false;
  while (!batch->is_complete) {
    const TimePoint now = loop_.GetTime();
    if (now >= expiry) {
      ++metrics.GetValue("fuse_revokes_ended_by_expiry_total");
      break;
    }
    const bool is_busy = options_.is_directory_busy(batch->inode);
    const bool is_overdue = now - start_time >= (is_busy ? kBlockedTimeout : kMaxExpiryWait);
    if (is_overdue && now + kMaxExpiryWait < expiry &&
        replies_.InvalidateAllEntries(expiry - now)) {
      break;
    }
    // A thread that waits for the directory's lock cannot be killed, so avoid a certain wait.
    if (!is_submitted && !is_busy) {
      notifier_.SubmitBatch(batch);
      is_submitted = true;
      continue;
    }
    const Duration poll_interval = is_submitted ? kBlockedTimeout : kBusyPollInterval;
    co_await batch->completed.WaitUntil(std::min(expiry, now + poll_interval));
  }
  batch->is_cancelled = true;
}

std::shared_ptr<void> EntryTracker::BeginRevoke(fs::InodeNumber inode) {
  std::shared_ptr<void> revoke = revokes_[inode].lock();
  if (!revoke) revokes_[inode] = revoke = std::make_shared<char>();
  return revoke;
}

// The kernel rounds the timeout up to a tick, and honours it through the end of that tick.
TimePoint EntryTracker::ComputeExpiry(Duration timeout) const {
  return loop_.GetTime() + timeout + 2 * options_.kernel_tick + kReplyDeliveryMargin;
}

void EntryTracker::InsertRecord(const EntryKey& key, const Record& record) {
  if (record.directory != 0) {
    // The kernel keeps one entry per directory.
    if (const auto previous = directory_keys_.find(record.directory);
        previous != directory_keys_.end()) {
      ExtractRecord(EntryKey(previous->second));
    }
    directory_keys_.emplace(record.directory, key);
  }
  Parent& parent = parents_[key.parent];
  (record.directory != 0 ? parent.directories : parent.files).emplace(key.name, record);
  ++entry_count_;
}

std::optional<EntryTracker::Record> EntryTracker::ExtractRecord(const EntryKey& key) {
  const auto parent = parents_.find(key.parent);
  if (parent == parents_.end()) return std::nullopt;
  for (RecordMap* records : {&parent->second.files, &parent->second.directories}) {
    const auto found = records->find(key.name);
    if (found == records->end()) continue;
    const Record record = found->second;
    records->erase(found);
    directory_keys_.erase(record.directory);
    --entry_count_;
    return record;
  }
  return std::nullopt;
}

EntryTracker::Record* EntryTracker::FindRecord(const EntryKey& key) {
  const auto parent = parents_.find(key.parent);
  if (parent == parents_.end()) return nullptr;
  for (RecordMap* records : {&parent->second.files, &parent->second.directories}) {
    if (const auto found = records->find(key.name); found != records->end()) return &found->second;
  }
  return nullptr;
}

const EntryTracker::Record* EntryTracker::FindDirectoryRecord(const EntryKey& key) const {
  const auto parent = parents_.find(key.parent);
  if (parent == parents_.end()) return nullptr;
  const auto found = parent->second.directories.find(key.name);
  return found == parent->second.directories.end() ? nullptr : &found->second;
}

void EntryTracker::RemoveExpiredRecords() {
  const TimePoint now = loop_.GetTime();
  replies_.ExtendTimeouts();
  next_sweep_time_ = now + kSweepInterval;
  const auto release_if_expired = [this, now](const auto& item) {
    if (item.second.expiry > now) return false;
    directory_keys_.erase(item.second.directory);
    return true;
  };
  for (auto& [inode, parent] : parents_) {
    for (RecordMap* records : {&parent.files, &parent.directories}) {
      entry_count_ -= erase_if(*records, release_if_expired);
      if (records->bucket_count() > 8 * records->size() + 64) records->rehash(0);
    }
  }
  erase_if(parents_, [](const auto& item) {
    return item.second.files.empty() && item.second.directories.empty();
  });
  erase_if(revokes_, [](const auto& item) { return item.second.expired(); });
}

}  // namespace wutong::fuse
