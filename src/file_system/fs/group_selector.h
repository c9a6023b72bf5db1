#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/membership.h"

namespace wutong::fs {

// Decides in which placement groups a node allocates. It prefers its healthy home groups, and
// spills to other nodes when those are degraded or fuller than the cluster, or it has none.
class GroupSelector {
 public:
  explicit GroupSelector(cluster::Membership& membership) : membership_(membership) {}

  // Below 1, so that `write` reports ENOSPC while buffered data still fits.
  double GetFullUtilization() const;
  // Whether new writes can be accepted.
  bool HasDataSpace();
  // Whether `buffered_bytes` may not fit in the space that remains, so that they must be stored
  // before more are accepted.
  bool IsSpaceScarce(uint64_t buffered_bytes);
  // Returns `preferred` if it is suitable, or else the next group in rotation; nullopt if even
  // the space beyond GetFullUtilization is used up.
  Task<std::optional<GroupId>> SelectDataGroup(std::optional<GroupId> preferred);
  // Metadata uses reserved space, so there is always a group.
  Task<GroupId> SelectMetadataGroup();
  // Returns `count` random groups, whose primaries are distinct as far as possible.
  Task<std::vector<GroupId>> SelectSpreadGroups(size_t count);
  // Whether `group` is still one that SelectMetadataGroup would return.
  bool IsSuitable(GroupId group);
  // Avoids the group's disks for a while, after one of them refused a write.
  void MarkFull(GroupId group);

 private:
  void Refresh();
  Task<> WaitForGroups();
  bool IsAvailable(GroupId group) const;
  double GetUtilization(GroupId group) const;

  cluster::Membership& membership_;
  std::vector<GroupId> groups_;
  bool has_data_space_ = true;
  bool is_exhausted_ = false;
  size_t rotation_index_ = 0;
  Epoch refresh_epoch_ = 0;
  uint64_t refresh_change_count_ = 0;
  TimePoint refresh_deadline_;
  std::map<GroupId, TimePoint> full_until_;
};

}  // namespace wutong::fs
