#include "wal/record_groups.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "wal/log_placement.h"

namespace wutong::wal {

std::vector<RecordGroup> RecordGroups::BeginCheckpoint(const cluster::ClusterMap& map,
                                                       Sequence sequence,
                                                       std::optional<GroupId> next) {
  if (next) {
    entries_.try_emplace(*next, Entry{map.groups[*next].write_set, map.groups[*next].loss_count});
  }
  if (!IsRuleEnabled("record_group_is_named_first")) current_ = next;
  std::vector<RecordGroup> named;
  for (auto& [group, entry] : entries_) {
    if (group == current_ || group == next || entry.last_sequence > sequence) {
      named.push_back({group, entry.loss_count});
    } else {
      entry.state = State::kClosing;
    }
  }
  return named;
}

std::vector<GroupId> RecordGroups::EndCheckpoint(std::optional<GroupId> next) {
  current_ = next;
  if (next) entries_.at(*next).state = State::kOpen;
  std::vector<GroupId> omitted;
  for (const auto& [group, entry] : entries_) {
    if (entry.state == State::kClosing) omitted.push_back(group);
  }
  for (const GroupId group : omitted) entries_.erase(group);
  return omitted;
}

std::optional<GroupId> RecordGroups::AddRecord(Sequence sequence,
                                               std::optional<GroupId> preferred) {
  const auto entry = preferred ? entries_.find(*preferred) : entries_.end();
  const std::optional<GroupId> group =
      entry != entries_.end() && entry->second.state == State::kOpen ? preferred : current_;
  if (group) entries_.at(*group).last_sequence = sequence;
  return group;
}

std::vector<GroupId> RecordGroups::ListGroups(Sequence first_sequence) const {
  std::vector<GroupId> groups;
  for (const auto& [group, entry] : entries_) {
    if (entry.last_sequence >= first_sequence) groups.push_back(group);
  }
  return groups;
}

bool RecordGroups::HasLostMember(const cluster::ClusterMap& map) const {
  return std::ranges::any_of(entries_, [&map](const auto& entry) {
    return wal::HasLostMember(map, entry.first, entry.second.write_set);
  });
}

}  // namespace wutong::wal
