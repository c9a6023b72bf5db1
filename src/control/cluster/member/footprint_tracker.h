#pragma once

#include <functional>
#include <map>

#include "cluster/footprint.h"
#include "cluster/membership.h"

namespace wutong::cluster {

// Keeps the controller's copy of this incarnation's footprint a superset of the true one. An entry
// is declared at its first use, and stays for minutes, so most changes send no message.
class FootprintTracker {
 public:
  // These retry until a controller answers.
  struct Controller {
    std::function<Task<Result<uint64_t>>(DeclareFootprintRequest)> declare;
    std::function<Task<Result<std::vector<FencedFootprint>>>(GroupId)> list_fenced;
  };

  bool ShouldStart(const ClusterMap& map) const {
    return !IsStarted() && map.feature_level >= kFootprintFeatureLevel &&
           map.disks.size() >= min_disk_count_;
  }
  // Until then, no controller knows the footprint, and no change waits for one.
  void Start(Membership& membership, Controller controller);
  bool IsStarted() const { return membership_ != nullptr; }
  void SetMinDiskCount(size_t count) { min_disk_count_ = count; }
  // `add_pinned_locks` adds those that are in use. It is called until the scope closes.
  void SetPinSource(std::function<void()> add_pinned_locks) {
    add_pinned_locks_ = std::move(add_pinned_locks);
  }

  // These also keep an existing entry from expiring.
  void AddRange(BlockRange range);
  void AddIntentLock(BlockNumber name);
  // Adds the ranges of `count` blocks from each of `firsts`, unless that of `used_number` is there.
  void AddRangesTogether(const std::vector<BlockNumber>& firsts, uint64_t count,
                         BlockNumber used_number);

  // No master can use a footprint that lacks the entries so far once IsDeclared is true for this
  // value.
  uint64_t GetRevision() const { return revision_; }
  bool IsDeclared(uint64_t revision) const { return revision <= declared_revision_; }
  Task<> WaitUntilDeclared(uint64_t revision);
  // Each term of a controller starts without footprints.
  void RequestRefresh();

  // Requires IsStarted.
  Task<Result<std::vector<FencedFootprint>>> ListFencedFootprints(GroupId group) const {
    return controller_.list_fenced(group);
  }

 private:
  struct RangeEntry {
    BlockNumber end = 0;
    uint64_t generation = 0;  // Of its last use.
  };

  bool IsBounded() const { return term_id_ != 0 && !untracked_generation_; }
  size_t CountEntries() const { return ranges_.size() + intent_locks_.size(); }
  bool TouchRange(BlockRange range);
  void InsertRange(BlockRange range);
  // Returns whether `entry_count` new entries may be inserted. Otherwise unbounds the footprint.
  bool AdmitEntries(size_t entry_count);
  void BeginRevision();
  DeclareFootprintRequest TakeRequest();
  Task<> SendDeclarations();
  Task<> BypassSlowController();
  void RecordDeclaredRevision(uint64_t revision);
  Task<> ExpireEntries();
  void RemoveEntriesUpTo(uint64_t generation);

  // Below this, an unavailable log is rare, and its nodes have masters that most calls need anyway.
  size_t min_disk_count_ = 24;
  Membership* membership_ = nullptr;
  Controller controller_;
  std::function<void()> add_pinned_locks_;

  std::map<BlockNumber, RangeEntry> ranges_;      // Disjoint, by their first number.
  std::map<BlockNumber, uint64_t> intent_locks_;  // With the generation of their last use.
  uint64_t generation_ = 0;
  std::optional<uint64_t> untracked_generation_;  // The last in which an entry was omitted.
  size_t miss_count_ = 0;                         // In the current interval.

  uint64_t term_id_ = 0;
  uint64_t sequence_ = 0;
  uint64_t interval_sequence_ = 0;  // At the start of the current interval.
  Footprint additions_;             // Since the last request.
  bool needs_refresh_ = true;
  std::vector<Incarnation> witnesses_;
  bool has_declared_witnesses_ = false;  // No controller can have a declaration without any.
  uint64_t revision_ = 0;
  uint64_t declared_revision_ = 0;
  Condition changed_;
  Condition declared_;
};

}  // namespace wutong::cluster
