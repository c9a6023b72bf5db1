// What a node's log may change, and which groups it has used. Other nodes hold that, so that a new
// lock master need not wait for a node that has nothing to report. See docs/locks.md#footprints.
#pragma once

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::cluster {

inline constexpr uint32_t kFootprintWitnessFeatureLevel = 4;

struct Footprint {
  // A tracker has at most this many entries.
  static constexpr size_t kMaxEntryCount = 1024;

  // Each is within one group. They have every logged metadata block that is not home, and every
  // lock whose exclusive rights such a change has relied on.
  std::vector<BlockRange> ranges;
  // The locks whose mode IX such a change has relied on.
  std::vector<BlockNumber> intent_locks;

  size_t CountEntries() const { return ranges.size() + intent_locks.size(); }
  Footprint SelectGroup(GroupId group) const {
    Footprint part;
    std::ranges::copy_if(ranges, std::back_inserter(part.ranges),
                         [group](BlockRange range) { return GetGroupId(range.first) == group; });
    std::ranges::copy_if(intent_locks, std::back_inserter(part.intent_locks),
                         [group](BlockNumber name) { return GetGroupId(name) == group; });
    return part;
  }
};

// Below kFootprintWitnessFeatureLevel, the active controller holds the footprints.
// Answered with the id of the controller's term. Only if that is `term_id` has the request taken
// effect; otherwise the term was current at some time during the call.
struct DeclareFootprintRequest {
  static constexpr rpc::MethodId kMethod = 60;
  using Response = uint64_t;

  uint64_t term_id = 0;
  uint64_t join_id = 0;
  uint64_t sequence = 0;               // Increases with each request of an incarnation.
  bool is_addition = false;            // Otherwise it replaces the sender's footprint.
  std::optional<Footprint> footprint;  // Unset if the log may change anything.
};

struct FencedFootprint {
  static constexpr size_t kBaseFieldCount = 3;

  Incarnation incarnation = 0;
  uint64_t join_id = 0;
  Footprint footprint;
  std::vector<Incarnation> witnesses;  // If there are any, they have the footprint instead.
};

// Answered for the fenced incarnations whose footprints are known, with the entries in `group`.
struct ListFencedFootprintsRequest {
  static constexpr rpc::MethodId kMethod = 61;
  using Response = std::vector<FencedFootprint>;

  GroupId group = 0;
};

// What an incarnation stores at its witnesses. An unset field means "anything".
struct FootprintImage {
  static constexpr size_t kWordBitCount = 64;

  std::optional<Footprint> footprint;
  // A bit for each group in which it has logged metadata, or may hold a lock.
  std::optional<std::vector<uint64_t>> used_groups;

  void AddGroup(GroupId group) {
    used_groups->resize(std::max(used_groups->size(), (group / kWordBitCount) + 1));
    (*used_groups)[group / kWordBitCount] |= uint64_t{1} << (group % kWordBitCount);
  }
  bool MayHaveUsed(GroupId group) const {
    return !used_groups ||
           (group / kWordBitCount < used_groups->size() &&
            (((*used_groups)[group / kWordBitCount] >> (group % kWordBitCount)) & 1) != 0);
  }
};

// To a witness. Answered with the latest epoch of a node that has read the sender's image. The
// sender installs it before it relies on `image`, so it uses no master that a reader has replaced.
struct StoreFootprintRequest {
  static constexpr rpc::MethodId kMethod = 62;
  using Response = Epoch;

  Incarnation witness = 0;
  uint64_t sequence = 0;  // Increases with each request of an incarnation.
  FootprintImage image;
};

// To a witness of `owner`.
struct ReadFootprintRequest {
  static constexpr rpc::MethodId kMethod = 63;
  struct Response {
    std::vector<GroupId> unused_groups;
    std::optional<Footprint> footprint;  // Only of a fenced owner, and for a single group.
  };

  Incarnation witness = 0;
  Incarnation owner = 0;
  std::vector<GroupId> groups;
};

// To the controller, like a DeclareFootprintRequest, whose footprint it also removes.
struct SetWitnessesRequest {
  static constexpr rpc::MethodId kMethod = 64;
  struct Response {
    uint64_t term_id = 0;
    Epoch epoch = 0;  // No node with a later one has been told of an omitted witness by this term.
  };

  uint64_t term_id = 0;
  uint64_t join_id = 0;
  uint64_t sequence = 0;
  std::vector<Incarnation> witnesses;
};

// To the controller. Answered for those of `owners` that have witnesses.
struct ListWitnessesRequest {
  static constexpr rpc::MethodId kMethod = 65;
  using Response = std::map<Incarnation, std::vector<Incarnation>>;

  std::vector<Incarnation> owners;
};

}  // namespace wutong::cluster
