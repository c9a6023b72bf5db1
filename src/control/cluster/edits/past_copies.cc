#include "cluster/edits/past_copies.h"

namespace wutong::cluster {
namespace {

size_t CountDomains(const SpaceLedger& ledger, const PastWriteSet& set, const auto& is_counted) {
  DiskList disks;  // One of each failure domain.
  for (const PastMember& member : set.members) {
    if (is_counted(member.disk) && !ledger.SharesDomain(member.disk, disks)) {
      disks.push_back(member.disk);
    }
  }
  return disks.size();
}

}  // namespace

bool HasLostPastCopy(const ClusterMap& map, const SpaceLedger& ledger, const GroupRecord& group) {
  const auto is_staying = [&ledger](DiskId disk) {
    return !ledger[disk].is_lost && !ledger[disk].is_draining;
  };
  return std::ranges::any_of(group.past_write_sets, [&](const PastWriteSet& set) {
    const bool has_lost_member = !set.former_members.empty() ||
                                 !std::ranges::all_of(set.members, is_staying, &PastMember::disk);
    return has_lost_member && CountDomains(ledger, set, is_staying) < map.replica_count;
  });
}

bool IsCopyNeeded(const ClusterMap& map, const SpaceLedger& ledger, const GroupRecord& group,
                  DiskId disk) {
  const auto is_other_copy = [&](DiskId other) {
    const DiskAccount& account = ledger[other];
    return other != disk && !account.is_draining &&
           (account.is_online || (account.is_in_maintenance && !account.is_lost));
  };
  return std::ranges::count(group.assigned_disks, disk) > 0 ||
         std::ranges::any_of(group.past_write_sets, [&](const PastWriteSet& set) {
           return set.Contains(disk) &&
                  (group.write_set.empty() ||
                   CountDomains(ledger, set, is_other_copy) < map.replica_count);
         });
}

}  // namespace wutong::cluster
