#include "cluster/member/space_ledger.h"

#include "cluster/map/domain_numbering.h"
#include "cluster/map/usable_bytes.h"

namespace wutong::cluster {
namespace {

bool SpanTwoServingDomains(const std::vector<DiskAccount>& accounts) {
  std::optional<uint32_t> first_domain;
  for (const DiskAccount& disk : accounts) {
    if (!disk.is_serving || disk.is_draining) continue;
    if (first_domain.value_or(disk.domain) != disk.domain) return true;
    first_domain = disk.domain;
  }
  return false;
}

}  // namespace

int64_t DiskAccount::GetStoredBytes(GroupId group) const {
  if (status == nullptr) return 0;
  const auto entry =
      std::ranges::lower_bound(status->groups, group, {}, &GroupUsage::value_type::first);
  return entry != status->groups.end() && entry->first == group ? entry->second : 0;
}

SpaceLedger::SpaceLedger(const ClusterMap& map, const PlacementInputs& inputs)
    : map_(map),
      reports_(inputs.reports),
      accounts_(map.disks.empty() ? 0 : std::to_underlying(map.disks.rbegin()->first) + 1) {
  DomainNumbering domains(map);
  for (const auto& [id, disk] : map.disks) {
    const NodeRecord& node = map.nodes.at(disk.node);
    DiskAccount& account = GetAccount(id);
    account.id = id;
    account.node = disk.node;
    account.domain = domains.GetNumber(node);
    account.is_online = disk.state == DiskState::kOnline;
    account.is_draining = disk.is_draining || node.is_draining;
    SetState(account, inputs, node.IsInMaintenance());
    has_maintenance_ |= account.is_in_maintenance;
    account.status = reports_.FindStatus(disk);
    account.capacity_bytes = disk.capacity_bytes;
    if (account.status != nullptr) account.promised_bytes = account.status->used_bytes;
    has_all_reports_ &= !account.is_online || account.status != nullptr;
  }
  // After failures outside the maintenance, writes need those of its disks that still run.
  if (has_maintenance_ && !SpanTwoServingDomains(accounts_)) {
    for (DiskAccount& account : accounts_) {
      if (account.is_online) SetState(account, inputs, /*is_in_maintenance=*/false);
    }
  }
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    used_bytes_ += GetGroupBytes(id);
    for (const DiskId disk : group.assigned_disks) RecordAssignment(id, disk);
    if (!group.assigned_disks.empty()) AddHomeCount(group.assigned_disks.front(), 1);
    const Replica* primary = group.FindPrimaryReplica();
    if (primary != nullptr && !map.IsHealthy(id)) RecordTransfer(primary->disk);
  }
  usable_bytes_ = ComputeUsableBytes();
}

void SpaceLedger::SetState(DiskAccount& account, const PlacementInputs& inputs,
                           bool is_in_maintenance) const {
  const DiskRecord& disk = map_.disks.at(account.id);
  account.is_in_maintenance = is_in_maintenance;
  account.is_serving =
      account.is_online && map_.nodes.at(disk.node).stability.IsTrusted() && !is_in_maintenance;
  account.is_lost = disk.state >= DiskState::kFailed ||
                    (!account.is_serving && !is_in_maintenance &&
                     map_.tick >= disk.detach_tick + inputs.backfill_delay_ticks);
  account.can_take_replica = account.is_serving && !account.is_draining &&
                             disk.capacity_bytes > 0 && inputs.is_responsive(disk.node);
}

int64_t SpaceLedger::ComputeUsableBytes() const {
  std::vector<int64_t> domain_bytes(accounts_.size() + 1);
  for (const DiskAccount& disk : accounts_) {
    if (!disk.is_lost && !disk.is_draining) domain_bytes[disk.domain] += disk.capacity_bytes;
  }
  return cluster::ComputeUsableBytes(std::move(domain_bytes), map_.replica_count);
}

uint32_t SpaceLedger::CountUnplacedReplicas(const GroupRecord& group) const {
  if (group.write_set.empty()) return 0;
  const uint32_t staying_count = std::ranges::count_if(
      group.assigned_disks, [this](DiskId disk) { return !(*this)[disk].is_draining; });
  return map_.replica_count - std::min(staying_count, map_.replica_count);
}

uint32_t SpaceLedger::CountUnplacedReplicas() const {
  uint32_t count = 0;
  for (const GroupRecord& group : map_.groups) count += CountUnplacedReplicas(group);
  return count;
}

int64_t SpaceLedger::ComputeMissingBytes() const {
  int64_t missing_bytes = 0;
  for (size_t id = 0; id < map_.groups.size(); ++id) {
    missing_bytes += CountUnplacedReplicas(map_.groups[id]) * GetGroupBytes(id);
  }
  for (const DiskAccount& disk : accounts_) {
    if (!disk.is_online || disk.status == nullptr) continue;
    const int64_t limit = std::max<int64_t>(disk.capacity_bytes, disk.status->used_bytes);
    missing_bytes += std::max<int64_t>(0, disk.promised_bytes - limit);
  }
  return missing_bytes;
}

bool SpaceLedger::HasRoom(const DiskAccount& disk, GroupId group, double fill_limit) const {
  const double free_bytes = std::max(0.0, (fill_limit * disk.capacity_bytes) - disk.promised_bytes);
  const int64_t group_bytes = GetGroupBytes(group);
  return group_bytes <= free_bytes || group_bytes - disk.GetStoredBytes(group) <= free_bytes;
}

bool SpaceLedger::SharesDomain(DiskId disk, const DiskList& others) const {
  return std::ranges::any_of(
      others, [&](DiskId other) { return (*this)[other].domain == (*this)[disk].domain; });
}

double SpaceLedger::GetGrowthBytes() const {
  return std::max<double>(0, usable_bytes_ - used_bytes_) / std::max<size_t>(1, map_.groups.size());
}

void SpaceLedger::RecordAssignment(GroupId group, DiskId disk) {
  GetAccount(disk).groups.push_back(group);
  AddAssignedBytes(group, GetAccount(disk), 1);
}

void SpaceLedger::RecordUnassignment(GroupId group, DiskId disk) {
  CHECK(std::erase(GetAccount(disk).groups, group) == 1);
  AddAssignedBytes(group, GetAccount(disk), -1);
}

void SpaceLedger::AddAssignedBytes(GroupId group, DiskAccount& disk, int sign) {
  disk.assigned_bytes += sign * GetGroupBytes(group);
  const Replica* replica = map_.groups[group].FindReplica(disk.id);
  if (replica != nullptr && replica->is_complete) return;
  disk.transfer_count += sign;
  disk.promised_bytes +=
      sign * std::max<int64_t>(0, GetGroupBytes(group) - disk.GetStoredBytes(group));
}

}  // namespace wutong::cluster
