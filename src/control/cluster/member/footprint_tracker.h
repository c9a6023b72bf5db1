#pragma once

#include <functional>
#include <map>
#include <memory>

#include "cluster/footprint.h"
#include "cluster/membership.h"

namespace wutong::cluster {

class FootprintReplicator;

// Keeps the copies of this incarnation's footprint, and of the set of groups that it has used,
// supersets of the true ones. An entry is declared at its first use, and stays for minutes, so most
// changes send no message. The copies are at witnesses, or at feature level 3 at the controller.
class FootprintTracker {
 public:
  // These retry until a controller answers.
  struct Controller {
    template <typename Request>
    using Call = std::function<rpc::ResponseTask<Request>(Request)>;

    Call<DeclareFootprintRequest> declare;
    Call<ListFencedFootprintsRequest> list_fenced;
    Call<SetWitnessesRequest> set_witnesses;
    Call<ListWitnessesRequest> list_witnesses;
  };

  FootprintTracker();
  ~FootprintTracker();

  // Whether Start or ApplyMap would start to record the footprint.
  bool ShouldStart(const ClusterMap& map) const { return !tracks_ranges_ && NeedsRanges(map); }
  // Until then, no other node knows the footprint, and no change waits for one.
  void Start(Membership& membership, Controller controller);
  bool IsStarted() const { return membership_ != nullptr; }
  // Call it regularly once started. It starts the declarations that the cluster has come to need.
  void ApplyMap();
  bool NeedsRanges(const ClusterMap& map) const { return map.disks.size() >= min_disk_count_; }
  // Whether other incarnations of `map` may have declared anything.
  bool MayHaveDeclarations(const ClusterMap& map) const {
    return NeedsRanges(map) || map.feature_level >= kFootprintWitnessFeatureLevel;
  }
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

  // Call it before a request to a master of `group`, and use no answer until IsGroupDeclared. A new
  // master may have skipped this node's report until then. AddRange implies it.
  void AddGroup(GroupId group) { UseGroup(group).is_permanent = true; }
  // Like AddGroup, for a request that takes no lock. The first such burst leaves no entry, because
  // every node reads the root at its start.
  void AddGroupForRead(GroupId group) { UseGroup(group); }
  // True for a group that has not been added.
  bool IsGroupDeclared(GroupId group) const {
    return group >= groups_.size() || IsDeclared(groups_[group].revision);
  }
  Task<> WaitUntilGroupIsDeclared(GroupId group);

  // No master can use a footprint that lacks the entries so far once IsDeclared is true for this
  // value.
  uint64_t GetRevision() const { return revision_; }
  bool IsDeclared(uint64_t revision) const { return revision <= declared_revision_; }
  Task<> WaitUntilDeclared(uint64_t revision);
  // Each term of a controller starts without footprints.
  void RequestRefresh();

  std::vector<Incarnation> ListOwnWitnesses() const;

  // These require IsStarted.
  Task<Result<std::vector<FencedFootprint>>> ListFencedFootprints(GroupId group) const {
    return controller_.list_fenced({group});
  }
  rpc::ResponseTask<ListWitnessesRequest> ListWitnessesOf(std::vector<Incarnation> owners) const {
    return controller_.list_witnesses({std::move(owners)});
  }

 private:
  struct RangeEntry {
    BlockNumber end = 0;
    uint64_t generation = 0;  // Of its last use.
  };
  struct GroupEntry {
    uint64_t revision = 0;  // The one that has added it.
    bool is_used = false;
    bool is_permanent = false;  // Its next use stays.
  };

  bool IsBounded() const {
    return tracks_ranges_ && (term_id_ != 0 || replicator_) && !untracked_generation_;
  }
  GroupEntry& UseGroup(GroupId group) {
    if (group >= groups_.size() || !groups_[group].is_used) InsertGroup(group);
    return groups_[group];
  }
  void InsertGroup(GroupId group);
  // Returns false if the image allows any group already.
  bool AllowAnyGroup();
  Task<> BoundGroupsAtDeadline();
  size_t CountEntries() const { return ranges_.size() + intent_locks_.size(); }
  bool TouchRange(BlockRange range);
  void InsertRange(BlockRange range);
  // Returns whether `entry_count` new entries may be inserted. Otherwise unbounds the footprint.
  bool AdmitEntries(size_t entry_count);
  void BeginRevision();
  Footprint CopyFootprint() const;
  FootprintImage TakeImage();
  DeclareFootprintRequest TakeRequest();
  void CountDeclaration();
  Task<> RunDeclarations();
  Task<> DeclareToController();
  Task<> DeclareToWitnesses();
  void RecordDeclaredRevision(uint64_t revision);
  Task<> ExpireEntries();
  void RemoveEntriesUpTo(uint64_t generation);

  // Below this, an unavailable log is rare, and its nodes have masters that most calls need anyway.
  size_t min_disk_count_ = 24;
  Membership* membership_ = nullptr;
  Controller controller_;
  std::function<void()> add_pinned_locks_;

  bool tracks_ranges_ = false;
  std::map<BlockNumber, RangeEntry> ranges_;      // Disjoint, by their first number.
  std::map<BlockNumber, uint64_t> intent_locks_;  // With the generation of their last use.
  uint64_t generation_ = 0;
  std::optional<uint64_t> untracked_generation_;  // The last in which an entry was omitted.
  size_t miss_count_ = 0;                         // In the current interval.
  size_t declaration_count_ = 0;                  // Likewise.

  std::vector<GroupEntry> groups_;           // By GroupId.
  std::optional<TimePoint> group_deadline_;  // Set while the image allows any group.
  bool has_bounded_groups_ = false;

  // For the declarations to the controller.
  uint64_t term_id_ = 0;
  uint64_t sequence_ = 0;
  Footprint additions_;  // Since the last request.
  bool needs_refresh_ = true;

  std::unique_ptr<FootprintReplicator> replicator_;
  bool has_new_entries_ = false;  // Since the last image.
  uint64_t revision_ = 0;
  uint64_t declared_revision_ = 0;
  Condition changed_;
  Condition declared_;
};

}  // namespace wutong::cluster
