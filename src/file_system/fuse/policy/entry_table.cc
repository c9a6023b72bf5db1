#include "fuse/policy/entry_table.h"

#include <algorithm>
#include <ranges>

#include "base/safety_rules.h"
#include "fuse/policy/timeouts.h"

namespace wutong::fuse {

bool CachedEntry::MayBeValid(TimePoint now) {
  std::erase_if(calls, [this](const CallPointer& call) {
    if (!call->IsApplied()) return false;
    expiry = std::max(expiry, call->apply_time + timeout + kMaxTimeoutRounding);
    return true;
  });
  return !has_ended && (!calls.empty() || expiry > now);
}

bool EntryTable::TryGrant(const EntryKey& key, FuseNodeId node, Duration timeout,
                          const CallPointer& call, TimePoint now) {
  CHECK(timeout > 0ns && timeout <= kMaxCacheTimeout);
  if (are_all_grants_suspended_) return false;
  // Nothing shows when an invisible thread starts the timeout.
  if (call->thread_id == ThreadId::kInvisible || IsBlocked(key.parent, now)) return false;
  if (const auto directory = directories_.find(key.parent);
      directory != directories_.end() && !directory->second.suspension.expired()) {
    return false;
  }
  std::shared_ptr<CachedEntry> entry = FindEntry(key);
  if (!entry) {
    if (entry_count_ >= max_entry_count_ || entries_by_node_.contains(node)) return false;
    entry = std::make_shared<CachedEntry>(CachedEntry{key, node});
    InsertCoveredEntry(entry);
  }
  if (entry->node != node) return false;
  entry->MayBeValid(now);  // Removes the applied calls.
  entry->timeout = std::max(entry->timeout, timeout);
  entry->calls.push_back(call);
  return true;
}

std::shared_ptr<void> EntryTable::SuspendGrants(FuseNodeId directory) {
  std::weak_ptr<void>& current = directories_[directory].suspension;
  std::shared_ptr<void> suspension = current.lock();
  if (!suspension) current = suspension = std::make_shared<char>();
  return suspension;
}

std::shared_ptr<CachedEntry> EntryTable::FindEntry(const EntryKey& key) const {
  const auto directory = directories_.find(key.parent);
  if (directory == directories_.end()) return nullptr;
  const auto& [covered_entries, suspect_entries, suspension] = directory->second;
  if (const auto found = covered_entries.find(key.name); found != covered_entries.end()) {
    return found->second;
  }
  const auto suspect = std::ranges::find_if(suspect_entries, [&key](const auto& entry) {
    return !entry->has_ended && !entry->is_pending_move && entry->key == key;
  });
  return suspect == suspect_entries.end() ? nullptr : *suspect;
}

EntryList EntryTable::SuspectEntry(const EntryKey& key, TimePoint now) {
  const std::shared_ptr<CachedEntry> entry = FindEntry(key);
  return entry ? SuspectEntries({entry}, now) : EntryList();
}

EntryList EntryTable::SuspectEntryOfNode(FuseNodeId node, TimePoint now) {
  const auto found = entries_by_node_.find(node);
  return found == entries_by_node_.end() ? EntryList() : SuspectEntries({found->second}, now);
}

EntryList EntryTable::SuspectEntriesIn(FuseNodeId directory, bool includes_present_names,
                                       TimePoint now) {
  const auto found = directories_.find(directory);
  if (found == directories_.end()) return {};
  EntryList entries;
  for (const auto& [name, entry] : found->second.covered_entries) {
    if (includes_present_names || entry->node == FuseNodeId::kNone) entries.push_back(entry);
  }
  return SuspectEntries(entries, now);
}

EntryList EntryTable::SuspectAllEntries(TimePoint now) {
  EntryList entries;
  for (const auto& [node, directory] : directories_) {
    for (const auto& [name, entry] : directory.covered_entries) entries.push_back(entry);
  }
  return SuspectEntries(entries, now);
}

EntryList EntryTable::SuspectPendingMove(const EntryKey& source, const EntryKey& target,
                                         TimePoint now) {
  const std::shared_ptr<CachedEntry> entry = FindEntry(source);
  if (!entry || !entry->MayBeValid(now)) return {};
  const auto moved = std::make_shared<CachedEntry>(*entry);
  moved->key = target;
  moved->is_pending_move = true;
  directories_[target.parent].suspect_entries.push_back(moved);
  return {moved};
}

EntryList EntryTable::SuspectEntries(const EntryList& entries, TimePoint now) {
  EntryList suspect_entries;
  if (!IsRuleEnabled("suspect_entries")) return suspect_entries;
  for (const std::shared_ptr<CachedEntry>& entry : entries) {
    if (!ExtractCoveredEntry(entry->key) || !entry->MayBeValid(now)) continue;
    directories_.at(entry->key.parent).suspect_entries.push_back(entry);
    suspect_entries.push_back(entry);
  }
  return suspect_entries;
}

std::shared_ptr<CachedEntry> EntryTable::RecordChange(const EntryKey& key, fs::InodeNumber parent,
                                                      fs::InodeNumber child,
                                                      const CallPointer& call, TimePoint now) {
  std::shared_ptr<CachedEntry> entry = FindEntry(key);
  if (!entry) return nullptr;
  const bool is_suspect = ExtractCoveredEntry(key) == nullptr;
  if (!entry->MayBeValid(now)) return nullptr;
  entry->has_ended = true;
  std::erase_if(changes_, [](const Change& change) { return change.call->IsApplied(); });
  changes_.push_back({key.parent, {parent, child}, call, /*is_published=*/is_suspect});
  return entry;
}

void EntryTable::RecordMove(const CachedEntry& entry, const EntryKey& key) {
  auto moved = std::make_shared<CachedEntry>(entry);
  moved->key = key;
  moved->has_ended = false;
  InsertCoveredEntry(std::move(moved));
}

std::vector<FuseNodeId> EntryTable::PublishChanges(std::optional<fs::InodeNumber> inode) {
  std::vector<FuseNodeId> directories;
  for (Change& change : changes_) {
    if (change.call->IsApplied() || (inode && std::ranges::count(change.inodes, *inode) == 0)) {
      continue;
    }
    if (!std::exchange(change.is_published, true)) directories.push_back(change.directory);
  }
  return directories;
}

bool EntryTable::IsBlocked(FuseNodeId directory, TimePoint now) {
  if (const auto found = directories_.find(directory); found != directories_.end()) {
    EntryList& entries = found->second.suspect_entries;
    if (!IsRuleEnabled("blocked_directories")) entries.clear();
    while (!entries.empty() && !entries.back()->MayBeValid(now)) entries.pop_back();
    if (!entries.empty()) return true;
  }
  return !ListPublishedChanges(directory).empty();
}

EntryList EntryTable::ListSuspectEntries(FuseNodeId directory) const {
  const auto found = directories_.find(directory);
  return found == directories_.end() ? EntryList() : found->second.suspect_entries;
}

CallList EntryTable::ListPublishedChanges(FuseNodeId directory) const {
  CallList calls;
  for (const Change& change : changes_) {
    if (change.directory == directory && change.is_published && !change.call->IsApplied()) {
      calls.push_back(change.call);
    }
  }
  return calls;
}

void EntryTable::RemoveExpiredEntries(TimePoint now) {
  const auto has_expired = [now](const auto& entry) { return !entry->MayBeValid(now); };
  EntryList expired_entries;
  for (auto& [node, directory] : directories_) {
    std::erase_if(directory.suspect_entries, has_expired);
    for (const auto& [name, entry] : directory.covered_entries) {
      if (has_expired(entry)) expired_entries.push_back(entry);
    }
  }
  for (const auto& entry : expired_entries) ExtractCoveredEntry(entry->key);
  std::erase_if(directories_, [](const auto& item) {
    const auto& [covered_entries, suspect_entries, suspension] = item.second;
    return covered_entries.empty() && suspect_entries.empty() && suspension.expired();
  });
  std::erase_if(changes_, [](const Change& change) { return change.call->IsApplied(); });
}

bool EntryTable::HasValidEntries(TimePoint now) {
  RemoveExpiredEntries(now);
  return entry_count_ > 0 || std::ranges::any_of(directories_, [](const auto& item) {
           return !item.second.suspect_entries.empty();
         });
}

void EntryTable::InsertCoveredEntry(std::shared_ptr<CachedEntry> entry) {
  if (entry->node != FuseNodeId::kNone) entries_by_node_.emplace(entry->node, entry);
  const EntryKey& key = entry->key;
  CHECK(directories_[key.parent].covered_entries.emplace(key.name, std::move(entry)).second);
  ++entry_count_;
}

std::shared_ptr<CachedEntry> EntryTable::ExtractCoveredEntry(const EntryKey& key) {
  const auto directory = directories_.find(key.parent);
  if (directory == directories_.end()) return nullptr;
  auto item = directory->second.covered_entries.extract(key.name);
  if (!item) return nullptr;
  --entry_count_;
  if (const auto found = entries_by_node_.find(item.mapped()->node);
      found != entries_by_node_.end() && found->second == item.mapped()) {
    entries_by_node_.erase(found);
  }
  return std::move(item.mapped());
}

}  // namespace wutong::fuse
