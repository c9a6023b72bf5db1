#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/block.h"
#include "runtime/sync.h"

namespace wutong::fs {

struct Session;

// Hands out block numbers for pre-images. A Change cannot wait for them, so they are reserved
// while the map has any snapshot, before an inode is locked for a change.
class PreImageAllocator {
 public:
  explicit PreImageAllocator(Session& session) : session_(session) {}

  bool IsReady() const;
  Task<> WaitUntilReady();
  // Requires that IsReady was true when the caller's operation took its locks.
  BlockNumber TakeNumber();
  // False if the disks that take pre-images are overfull.
  bool HasSpace();

 private:
  // The log's group if it is acceptable, because a pre-image then shares its record's write.
  std::optional<GroupId> SelectGroup();
  void StartRefillIfLow(GroupId group);
  Task<> RefillPool(GroupId group);

  Session& session_;
  std::map<GroupId, BlockRange> pools_;  // Their reservations are durable.
  std::set<GroupId> refilling_groups_;
  std::optional<GroupId> other_group_;
  Condition refilled_;
};

}  // namespace wutong::fs
