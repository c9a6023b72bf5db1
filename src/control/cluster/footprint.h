// What a node's log may change. The active controller holds it, so that a new lock master need not
// wait for a fenced node whose log is unavailable. See docs/locks.md#footprints.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::cluster {

inline constexpr uint32_t kFootprintFeatureLevel = 3;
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
};

// Answered with the id of the controller's term. Only if that is `term_id` has the request taken
// effect; otherwise the term was current at some time during the call.
struct DeclareFootprintRequest {
  static constexpr rpc::MethodId kMethod = 60;
  static constexpr size_t kBaseFieldCount = 5;
  using Response = uint64_t;

  uint64_t term_id = 0;
  uint64_t join_id = 0;
  uint64_t sequence = 0;               // Increases with each request of an incarnation.
  bool is_addition = false;            // Otherwise it replaces the sender's footprint.
  std::optional<Footprint> footprint;  // Unset if the log may change anything.
  std::vector<Incarnation> witnesses;  // See member/footprint_witness.h.
};

struct FencedFootprint {
  static constexpr size_t kBaseFieldCount = 3;

  Incarnation incarnation = 0;
  uint64_t join_id = 0;
  Footprint footprint;
  // Of its latest declaration. If there are witnesses, it is valid only once one has confirmed it.
  uint64_t sequence = 0;
  std::vector<Incarnation> witnesses;
};

// Answered for the fenced incarnations whose footprints are known, with the entries in `group`.
struct ListFencedFootprintsRequest {
  static constexpr rpc::MethodId kMethod = 61;
  using Response = std::vector<FencedFootprint>;

  GroupId group = 0;
};

// To a witness: the sender's declarations before `min_valid_sequence` no longer cover its log.
struct InvalidateFootprintRequest {
  static constexpr rpc::MethodId kMethod = 62;
  using Response = rpc::EmptyResponse;

  Incarnation witness = 0;
  uint64_t min_valid_sequence = 0;
};

// Answered with the highest `min_valid_sequence` that the fenced `owner` has sent, or 0.
struct CheckFootprintRequest {
  static constexpr rpc::MethodId kMethod = 63;
  using Response = uint64_t;

  Incarnation witness = 0;
  Incarnation owner = 0;
};

}  // namespace wutong::cluster
