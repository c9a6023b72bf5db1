#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "wal/log_format.h"

namespace wutong::wal {

// The groups, other than that of its checkpoint, to which a log writes records. Invariant: every
// checkpoint that a recoverer may read names each group with a later record.
class RecordGroups {
 public:
  // Returns what a checkpoint of the records up to `sequence` must name. `next` is to take the new
  // records afterwards. A group that the result omits takes no further record.
  std::vector<RecordGroup> BeginCheckpoint(const cluster::ClusterMap& map, Sequence sequence,
                                           std::optional<GroupId> next);
  // That checkpoint is durable. Returns the groups that it omits, and removes them.
  std::vector<GroupId> EndCheckpoint(std::optional<GroupId> next);

  // Returns the group for record `sequence`: `preferred` if it takes records, else the current one.
  std::optional<GroupId> AddRecord(Sequence sequence, std::optional<GroupId> preferred);

  // Unset while records go to the group of the checkpoint.
  std::optional<GroupId> GetCurrent() const { return current_; }
  // Those with a record from `first_sequence` on. The default lists all.
  std::vector<GroupId> ListGroups(Sequence first_sequence = 0) const;
  bool HasLostMember(const cluster::ClusterMap& map) const;

 private:
  enum class State : uint8_t { kOpening, kOpen, kClosing };
  struct Entry {
    std::vector<cluster::Replica> write_set;  // Each of these has all its records.
    uint32_t loss_count = 0;
    State state = State::kOpening;
    Sequence last_sequence = 0;
  };

  std::map<GroupId, Entry> entries_;
  std::optional<GroupId> current_;
};

}  // namespace wutong::wal
