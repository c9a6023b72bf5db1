#include "block/local_replicas.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "block/block_client.h"
#include "block/block_regions.h"
#include "block/past_members.h"

namespace wutong::block {
namespace {

using RequestKind = BackgroundThrottle::RequestKind;

int64_t& GetMetric(cluster::Membership& membership, const std::string& name) {
  return membership.GetLoop().GetMetrics().GetValue(name);
}

Version GetHighestVersion(const store::SummaryPage& page) {
  Version version = 0;
  for (const store::BlockSummary& summary : page.summaries)
    version = std::max(version, summary.version);
  return version;
}

// Whether a running resync can merge the ranges that `disk` has lost from the other online disks.
bool MayResyncRestoreRanges(const cluster::ClusterMap& map, GroupId group, cluster::DiskId disk) {
  cluster::DiskList others = ListMembersInState(map, group, cluster::DiskState::kOnline);
  cluster::EraseDisk(others, disk);
  return std::ranges::any_of(map.groups[group].write_set, &cluster::Replica::NeedsResync) &&
         HaveEveryWrite(map.groups[group], others);
}

// Whether `store` has a placeholder in a group of `blocks`.
bool HasPlaceholders(const store::BlockStore& store, const std::vector<Block>& blocks) {
  std::optional<GroupId> last_group;
  return std::ranges::any_of(blocks, [&](const Block& block) {
    const GroupId group = GetGroupId(block.range.first);
    return std::exchange(last_group, group) != group && !store.ListPlaceholders(group).empty();
  });
}

bool IsLogBlock(const Block& block) {
  return block.IsPresent() && GetBlockIndex(block.range.first) >= kFirstCommitRecordIndex;
}

// A record must be written atomically with its other blocks and its attachments. The copy of a log
// that moves has many records, without attachments.
bool HasOnlyWholeRecords(const std::vector<Block>& blocks) {
  const auto continues_record = [](const Block& previous, const Block& block) {
    return previous.range.GetEnd() == block.range.first;
  };
  return std::ranges::all_of(blocks, IsLogBlock) &&
         std::ranges::adjacent_find(blocks, continues_record) == blocks.end();
}

// A deletion needs a log record, and freeing that record needs a checkpoint. Each of these steps
// has space that the earlier ones cannot take.
double GetReserveShare(const Block& block) {
  constexpr double kHomeShare = 0.5;
  constexpr double kRecordShare = 0.75;
  const uint64_t index = GetBlockIndex(block.range.first);
  if (!IsLogBlock(block)) return kHomeShare;
  return index % kLogBlockCount >= kRingOffset ? kRecordShare : 1;
}

}  // namespace

const cluster::Replica* FindReplica(const cluster::ClusterMap& map, GroupId group,
                                    cluster::DiskId disk) {
  if (group >= map.groups.size()) return nullptr;
  return map.groups[group].FindReplica(disk);
}

LocalReplicas::LocalReplicas(cluster::Membership& membership, cluster::DiskId disk,
                             store::BlockStore& store, BackgroundThrottle& throttle)
    : membership_(membership),
      disk_(disk),
      store_(store),
      throttle_(throttle),
      staged_blocks_(membership, store),
      drain_([&store] { return store.Drain(); }),
      stale_epoch_count_(GetMetric(membership, "block_stale_epoch_writes_rejected_total")),
      read_bytes_(GetMetric(membership, "block_read_bytes_total")),
      written_bytes_(GetMetric(membership, "block_written_bytes_total")) {
  // The store may hold tombstones that the previous incarnation received.
  for (const GroupId group : store.ListGroups()) {
    RecordTombstone(group, membership.GetVersionClock().GetHighest());
  }
}

void LocalReplicas::HandleMapChange() {
  const bool has_fenced_write = std::ranges::any_of(pending_writes_, [this](const auto& write) {
    return !membership_.GetMap().IsLive(write.writer);
  });
  if (has_fenced_write && IsRuleEnabled("drain_at_fence")) ++fence_count_;
}

// A batch of home writes need not be atomic. Its tombstones free space, and a block that replaces
// another needs space only until the store's next checkpoint, so its parts can fit one at a time.
// So can many small records, because the store assumes that each new row splits an index node.
Task<Result<>> LocalReplicas::Write(Incarnation writer, WriteBlocksRequest request) {
  const bool has_log_block = std::ranges::any_of(request.blocks, IsLogBlock);
  if (request.is_file_data || request.blocks.size() < 2 ||
      (has_log_block && !HasOnlyWholeRecords(request.blocks))) {
    co_return co_await WriteAtomically(writer, std::move(request));
  }
  const Result<> result = co_await WriteAtomically(writer, request);
  // The store refuses a batch that exceeds a journal record as an invalid argument. A log divides
  // such a batch itself.
  if (result || (result.error().code != ErrorCode::kNoSpace &&
                 (has_log_block || result.error().code != ErrorCode::kInvalidArgument))) {
    co_return result;
  }
  std::ranges::partition(request.blocks, std::not_fn(&Block::IsPresent));
  if (request.durability == store::Durability::kDeferred) {
    request.durability = store::Durability::kImmediate;
  }
  WriteBlocksRequest first_half = request;
  first_half.blocks.resize(request.blocks.size() / 2);
  request.blocks.erase(request.blocks.begin(), request.blocks.begin() + first_half.blocks.size());
  CO_TRY(co_await Write(writer, std::move(first_half)));
  co_return co_await Write(writer, std::move(request));
}

Task<Result<>> LocalReplicas::WriteAtomically(Incarnation writer, WriteBlocksRequest request) {
  if (!membership_.HasLease()) co_await membership_.WaitForLease();
  // Nothing suspends between these checks and the start of the store's write.
  CO_TRY(CheckWrite(writer, request));
  size_t byte_count = 0;
  for (const Block& block : request.blocks) byte_count += block.data.size();
  written_bytes_ += byte_count;
  RecordTombstones(request.blocks);
  if (request.durability == store::Durability::kVisible) staged_blocks_.AddBlocks(request.blocks);
  PendingWrite pending{.writer = writer, .epoch = membership_.GetMap().epoch};
  pending_writes_.push_back(pending);
  std::optional<BackgroundThrottle::ForegroundTimer> timer;
  if (request.durability == store::Durability::kImmediate) {
    timer.emplace(throttle_, RequestKind::kWrite).SetByteCount(byte_count);
  }
  store::StoreWriteOptions options{request.durability, request.is_file_data};
  // A log can write a version home for which a resync has stored a placeholder.
  options.is_repair = HasPlaceholders(store_, request.blocks);
  options.reserve_share = 0;
  for (const Block& block : request.blocks) {
    options.reserve_share = std::max(options.reserve_share, GetReserveShare(block));
  }
  co_return co_await store_.Write(std::move(request.blocks), std::move(options));
}

void LocalReplicas::RecordTombstones(const std::vector<Block>& blocks) {
  for (const Block& block : blocks) {
    if (block.IsPresent()) continue;
    RecordTombstone(GetGroupId(block.range.first), block.version);
    const uint64_t index = GetBlockIndex(block.range.first);
    if (index >= kFirstFileDataIndex && index < kFirstCommitRecordIndex) {
      discarded_data_block_count_ += block.range.count;
    }
  }
}

void LocalReplicas::RecordTombstone(GroupId group, Version version) {
  const auto [entry, is_new] = tombstone_versions_.try_emplace(group);
  entry->second = std::max(entry->second, version);
  if (is_new) tombstone_added_.NotifyAll();
}

Task<Result<>> LocalReplicas::DrainGroup(GroupId group) {
  const uint64_t fence_count = fence_count_;
  // This changes nothing, but like every write it waits for a DropGroup in progress.
  std::vector<GroupId> groups{group};
  CO_TRY(co_await store_.RaiseFloor(std::move(groups), 0));
  CO_TRY(co_await drain_.Run());
  drained_count_ = std::max(drained_count_, fence_count);
  co_return {};
}

Task<Result<>> LocalReplicas::PersistStaged(GroupId group) {
  co_await membership_.WaitForLease();
  CO_TRY(CheckRole(group, ServingRole::kPrimary));
  CO_TRY(co_await staged_blocks_.PersistGroup(group));
  co_return CheckRole(group, ServingRole::kPrimary);
}

void LocalReplicas::RaiseSyncFloor(GroupId group, Version floor) {
  std::erase_if(sync_floors_,
                [this](const auto& entry) { return entry.second <= membership_.GetHorizon(); });
  if (floor > std::max(membership_.GetHorizon(), GetFloor(group))) sync_floors_[group] = floor;
}

Version LocalReplicas::GetFloor(GroupId group) const {
  const auto entry = sync_floors_.find(group);
  return std::max(store_.GetFloor(group), entry == sync_floors_.end() ? 0 : entry->second);
}

Result<> LocalReplicas::CheckWrite(Incarnation writer, WriteBlocksRequest& request) {
  const cluster::ClusterMap& map = membership_.GetMap();
  if (!map.IsLive(writer) && IsRuleEnabled("fencing")) {
    request.CountFencedRequest(membership_.GetLoop().GetMetrics());
    return MakeError(ErrorCode::kFenced, "incarnation {} is fenced in epoch {}", writer, map.epoch);
  }
  const auto is_below_floor = [this](const Block& block) {
    return block.version <
               std::max(membership_.GetHorizon(), GetFloor(GetGroupId(block.range.first))) &&
           IsRuleEnabled("refuse_below_floor");
  };
  if (request.durability == store::Durability::kVisible) {
    for (const Block& block : request.blocks) {
      TRY(CheckRole(GetGroupId(block.range.first), ServingRole::kPrimary));
    }
    // The horizon passes a logged block only after its normal write.
    std::erase_if(request.blocks, is_below_floor);
    return {};
  }
  for (const Block& block : request.blocks) {
    const GroupId group = GetGroupId(block.range.first);
    if (FindReplica(map, group, disk_) == nullptr ||
        (request.epoch < map.groups[group].write_set_epoch && IsRuleEnabled("write_set_epoch"))) {
      ++stale_epoch_count_;
      return MakeError(ErrorCode::kStaleEpoch, "the write set of group {} changed after epoch {}",
                       group, request.epoch);
    }
    if (is_below_floor(block)) {
      ++GetMetric(membership_, "block_below_floor_writes_rejected_total");
      return MakeError(ErrorCode::kConflict,
                       "block {:#x} has version {:#x}, below horizon {:#x} or floor {:#x} of disk "
                       "{:016x} on node {}",
                       block.range.first, block.version, membership_.GetHorizon(), GetFloor(group),
                       store_.GetDiskId(), membership_.GetNodeId());
    }
  }
  return {};
}

Result<> LocalReplicas::CheckRole(GroupId group, ServingRole role) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  const NodeId node = membership_.GetNodeId();
  const cluster::Replica* replica = FindReplica(map, group, disk_);
  if (replica != nullptr && replica->is_complete &&
      (role == ServingRole::kComplete || map.groups[group].GetPrimary() == node)) {
    return {};
  }
  return MakeError(ErrorCode::kUnavailable, "node {} is not {} replica of group {} in epoch {}",
                   node, role == ServingRole::kPrimary ? "the primary" : "a complete", group,
                   map.epoch);
}

Task<Result<>> LocalReplicas::WaitUntilReadyToRead() {
  while (!IsReadyToRead()) {
    if (const uint64_t fence_count = fence_count_; drained_count_ < fence_count) {
      // The drain includes a paced write of a resync.
      const BackgroundThrottle::Suspension suspension(throttle_);
      CO_TRY(co_await drain_.Run());
      drained_count_ = std::max(drained_count_, fence_count);
    }
    co_await membership_.WaitForLease();
  }
  co_return {};
}

Task<Result<Block>> LocalReplicas::Read(BlockSlice slice, ServingRole role) {
  const GroupId group = GetGroupId(slice.number);
  if (!IsReadyToRead()) CO_TRY(co_await WaitUntilReadyToRead());
  CO_TRY(CheckRole(group, role));
  BackgroundThrottle::ForegroundTimer timer(throttle_, RequestKind::kRead);
  Result<Block> block = co_await store_.Read(slice);
  if (IsCorrupt(block)) {
    CO_TRY(co_await RepairBlock(slice.number));
    block = co_await store_.Read(slice);
  }
  // A group that left this node meanwhile may have been dropped from the store.
  CO_TRY(CheckRole(group, role));
  if (block) {
    // A slice of no chunks has no data even if the block is present, and asks for its version.
    if (!block->IsPresent() && slice.chunk_count > 0) {
      block->version = std::max(block->version, store_.GetFloor(group));
    }
    read_bytes_ += block->data.size();
    timer.SetByteCount(block->data.size());
  }
  co_return block;
}

Task<Result<ScanPage>> LocalReplicas::Scan(ScanRequest request, ServingRole role) {
  CO_TRY(ValidateRange(request.range));
  const GroupId group = GetGroupId(request.range.first);
  if (!IsReadyToRead()) CO_TRY(co_await WaitUntilReadyToRead());
  CO_TRY(CheckRole(group, role));
  Result<ScanPage> page = co_await store_.Scan(request);
  if (IsCorrupt(page)) {
    CO_TRY(co_await RepairScanRange(request));
    page = co_await store_.Scan(request);
  }
  CO_TRY(CheckRole(group, role));
  co_return page;
}

// Verifies, and repairs if necessary, every block that one page of `request` can contain.
Task<Result<>> LocalReplicas::RepairScanRange(ScanRequest request) {
  constexpr size_t kMaxPageBytes = 8 * kMiB;
  size_t block_count = 0;
  size_t byte_count = 0;
  for (BlockRange range = request.range; range.count > 0;) {
    const store::SummaryPage page =
        CO_TRY(co_await store_.ListSummaries(range, std::min(request.max_block_count, 1024U)));
    if (!page.damaged_ranges.empty()) {
      const BlockNumber number = page.damaged_ranges.begin()->range.first;
      CO_TRY(co_await WaitForRangeRepair(page.damaged_ranges, number));
      continue;
    }
    for (const store::BlockSummary& summary : page.summaries) {
      if (summary.size == 0) continue;
      if (IsCorrupt(co_await store_.Read({summary.range.first}))) {
        CO_TRY(co_await RepairBlock(summary.range.first));
      }
      byte_count += summary.size;
      if (++block_count >= request.max_block_count || byte_count >= kMaxPageBytes) co_return {};
    }
    range = page.remainder;
  }
  co_return {};
}

Task<Result<>> LocalReplicas::WaitForRangeRepair(store::DamagedRanges damage, BlockNumber number) {
  const GroupId group = GetGroupId(number);
  bool has_source = MayResyncRestoreRanges(membership_.GetMap(), group, disk_);
  const std::vector<cluster::Replica> write_set = membership_.GetMap().groups[group].write_set;
  for (const cluster::Replica& replica : write_set) {
    if (has_source || replica.disk == disk_ || !replica.is_complete) continue;
    has_source = !IsCorrupt(co_await membership_.Call(
        replica.node, ReadCopyRequest{number, replica.disk}, {rpc::Channel::kBulk, 2s}));
  }
  for (Duration interval = 2ms; has_source && interval < 500ms; interval *= 2) {
    co_await Sleep(interval);
    const store::DamagedRanges remaining = store_.ListDamagedRanges(group);
    std::erase_if(damage, [&](const auto& damaged) { return !remaining.contains(damaged); });
    if (damage.empty()) co_return {};
  }
  co_return MakeError(has_source ? ErrorCode::kUnavailable : ErrorCode::kCorrupt,
                      "the index of node {} has lost block {:#x}", membership_.GetNodeId(), number);
}

Task<Result<>> LocalReplicas::RepairBlock(BlockNumber number) {
  const GroupId group = GetGroupId(number);
  ++GetMetric(membership_, "block_corrupt_copies_total");
  const store::SummaryPage page = CO_TRY(co_await store_.ListSummaries({number, 1}, 16));
  const Version version = GetHighestVersion(page);
  if (std::ranges::any_of(page.damaged_ranges,
                          [&](const auto& item) { return version < item.end_version; })) {
    co_return co_await WaitForRangeRepair(page.damaged_ranges, number);
  }
  bool may_succeed_later = false;
  const cluster::ClusterMap& map = membership_.GetMap();
  std::vector<cluster::Replica> sources = map.groups[group].write_set;
  const size_t replica_count = sources.size();
  cluster::DiskList disks = ListMembers(map.groups[group]);
  for (const cluster::DiskId disk : map.groups[group].absent_disks) {
    if (std::ranges::count(disks, disk) == 0) disks.push_back(disk);
  }
  for (const cluster::DiskId disk : disks) {
    if (map.IsOnline(disk) && FindReplica(map, group, disk) == nullptr)
      sources.push_back({map.disks.at(disk).node, disk});
  }
  for (size_t index = 0; index < sources.size(); ++index) {
    const cluster::Replica& replica = sources[index];
    if (replica.disk == disk_) continue;
    Result<Block> copy = co_await membership_.Call(
        replica.node, ReadCopyRequest{number, replica.disk}, {rpc::Channel::kBulk, 2s});
    if (IsCorrupt(copy)) continue;
    if (!copy || !copy->HasValidChecksums()) {
      may_succeed_later = true;
    } else if (copy->version < version) {
      // The local version may be staged, or its write to that replica may be in flight.
      may_succeed_later |= replica.is_complete && version >= membership_.GetHorizon();
    } else if (copy->version == version || index < replica_count) {
      // The block may have been deleted during the calls, and its tombstone may have expired.
      if (GetHighestVersion(CO_TRY(co_await store_.ListSummaries({number, 1}, 16))) < version)
        co_return {};
      std::vector<Block> blocks{*std::move(copy)};
      CO_TRY(co_await store_.Write(std::move(blocks), {.is_repair = true}));
      ++GetMetric(membership_, "block_repairs_total");
      Log(LogLevel::kWarning, "repaired corrupt block {:#x} from node {}", number, replica.node);
      co_return {};
    }
  }
  co_return MakeError(may_succeed_later ? ErrorCode::kUnavailable : ErrorCode::kCorrupt,
                      "block {:#x} is corrupt on node {}, and no replica supplied version {:#x}",
                      number, membership_.GetNodeId(), version);
}

}  // namespace wutong::block
