#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/membership.h"
#include "fs/space/fill_limits.h"

namespace wutong::fs {

// A removal of a link or of a part of a file may fill a disk further than other changes.
enum class UpdateKind : uint8_t { kRemoval, kOther };
// A removal that leaves at most this much of an inode needs about as much space as a tombstone.
inline constexpr size_t kMaxUncheckedInodeBytes = 512;

// Each rotates over the preferred groups by itself, so that each is spread evenly.
enum class GroupUse : uint8_t { kInodes, kData, kLogRecords };

// Decides in which placement groups a node allocates. It prefers its healthy home groups, and
// spills to other nodes when those are degraded or fuller than the cluster, or it has none.
class GroupSelector {
 public:
  explicit GroupSelector(cluster::Membership& membership) : membership_(membership) {}

  // Whether some group accepts writes. The next three functions require that.
  bool HasGroups();
  Task<> WaitForGroups();
  // Returns the next of the preferred groups, if possible one that is not in `avoided`.
  using AvoidedGroups = std::initializer_list<std::optional<GroupId>>;
  GroupId SelectGroup(GroupUse use, AvoidedGroups avoided = {});
  GroupId PeekGroup(GroupUse use, AvoidedGroups avoided);  // The result stays the next.
  // Returns `count` random groups, whose primaries are distinct as far as possible.
  std::vector<GroupId> SelectSpreadGroups(size_t count);

  // Whether SelectGroup may return `group`.
  bool IsPreferred(GroupId group);
  // Whether what has started in `group` should continue there.
  bool IsAcceptable(GroupId group);
  bool IsLocal(GroupId group) const;
  // Whether the metadata block `number` may be created or grow.
  bool HasMetadataSpace(BlockNumber number);
  // Whether block `number` may be written again. An incomplete replica stores it as a new block.
  bool HasSpaceForUpdate(BlockNumber number, UpdateKind kind = UpdateKind::kOther);
  // Whether `group` is available, and its disks are below FillLimits::kExhausted.
  bool HasHeadroom(GroupId group);
  // Whether every group has a disk beyond FillLimits::kExhausted.
  bool IsExhausted();
  FillLimits GetFillLimits();
  // What the disks that are online can hold, after replication.
  uint64_t GetOnlineCapacity();

  // Avoids the group's disks for a while, after one of them refused a write.
  void MarkFull(GroupId group);
  // A stalled group ranks as a degraded one.
  void SetStalled(GroupId group, bool is_stalled);

 private:
  enum class FillLevel : uint8_t { kFree, kFull, kOverfull, kExhausted, kAtCapacity };
  // Lower is better, in both.
  struct Condition {
    FillLevel fill_level = FillLevel::kFree;
    bool is_slow = false;
    bool is_degraded = false;
    bool strands_space = false;  // It has no replica in `dominant_domain_`.
    friend auto operator<=>(const Condition&, const Condition&) = default;
  };
  struct Rank {
    Condition condition;
    bool is_fuller_than_cluster = false;
    bool is_remote = false;
    friend auto operator<=>(const Rank&, const Rank&) = default;
  };

  void Refresh();
  void SummarizeDisks();
  std::optional<double> ComputeLowerQuartile() const;
  void RankGroups();
  bool IsAvailable(GroupId group) const;
  double GetUtilization(GroupId group) const;
  FillLevel GetFillLevel(double utilization) const;
  Rank GetRank(GroupId group) const;

  cluster::Membership& membership_;
  FillLimits limits_;
  uint64_t online_capacity_bytes_ = 0;
  double reference_utilization_ = 0;  // Of the emptiest disk, or the groups' lower quartile.
  // A failure domain with so much of the free space that it can be filled only if it gets a replica
  // of every block.
  std::optional<std::string> dominant_domain_;

  std::vector<GroupId> local_groups_;
  std::vector<GroupId> groups_;  // The preferred ones.
  Rank best_rank_;
  std::array<size_t, 3> rotation_indexes_{};  // By GroupUse.
  Epoch refresh_epoch_ = 0;
  uint64_t refresh_change_count_ = 0;
  TimePoint refresh_deadline_;
  std::map<GroupId, TimePoint> full_until_;
  std::set<GroupId> stalled_groups_;
};

}  // namespace wutong::fs
