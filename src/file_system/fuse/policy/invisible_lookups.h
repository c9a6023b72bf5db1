#pragma once

#include <map>

#include "fuse/policy/node_id_table.h"

namespace wutong::fuse {

// The directories that invisible threads have looked up, by name. Their threads cannot be told
// apart, but the lock of the parent serializes the calls that rename or remove one name.
class InvisibleLookups {
 public:
  void RecordDirectory(const EntryKey& key, FuseNodeId node, TimePoint now) {
    has_seen_caller_ = true;
    Name& name = names_[key.ComputeHash()];
    if (std::ranges::count(name.nodes, node) == 0) name.nodes.push_back(node);
    name.use_time = now;
  }
  // Returns those that the caller of a request for `key` may have found there.
  NodeIdTable::NodeList TakeDirectories(const EntryKey& key) {
    const auto name = names_.find(key.ComputeHash());
    return name == names_.end() ? NodeIdTable::NodeList() : std::exchange(name->second.nodes, {});
  }

  // A request for `key` has got ESTALE, so a later one is its only retry.
  void RecordRetry(const EntryKey& key, TimePoint now) {
    Name& name = names_[key.ComputeHash()];
    ++name.retry_count;
    name.use_time = now;
  }
  // Returns whether the request for `key` that has just arrived may be such a retry.
  bool TakeRetry(const EntryKey& key) {
    const auto name = names_.find(key.ComputeHash());
    if (name == names_.end() || name->second.retry_count == 0) return false;
    --name->second.retry_count;
    return true;
  }

  void RemoveIdleNames(TimePoint now) {
    std::erase_if(names_,
                  [now](const auto& item) { return now > item.second.use_time + kMaxIdleTime; });
  }
  bool HasSeenCaller() const { return has_seen_caller_; }

 private:
  static constexpr Duration kMaxIdleTime = 5s;

  struct Name {
    NodeIdTable::NodeList nodes;
    TimePoint use_time;
    int retry_count = 0;
  };

  std::map<size_t, Name> names_;
  bool has_seen_caller_ = false;
};

}  // namespace wutong::fuse
