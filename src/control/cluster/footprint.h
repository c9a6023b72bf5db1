// What a node's log may change. The active controller holds it, so that a new lock master need not
// wait for a fenced node whose log is unavailable. See docs/locks.md#footprints.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::cluster {

inline constexpr uint32_t kFootprintFeatureLevel = 3;

struct Footprint {
  // A tracker has at most this many entries.
  static constexpr size_t kMaxEntryCount = 1024;

  // Each is within one group. They have every logged metadata block that is not home, and every
  // lock whose exclusive rights such a change has relied on.
  std::vector<BlockRange> ranges;
  // The locks whose mode IX such a change has relied on.
  std::vector<BlockNumber> intent_locks;

  size_t CountEntries() const { return ranges.size() + intent_locks.size(); }
};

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
  Incarnation incarnation = 0;
  uint64_t join_id = 0;
  Footprint footprint;
};

// Answered for the fenced incarnations whose footprints are known, with the entries in `group`.
struct ListFencedFootprintsRequest {
  static constexpr rpc::MethodId kMethod = 61;
  using Response = std::vector<FencedFootprint>;

  GroupId group = 0;
};

}  // namespace wutong::cluster
