#include "sim/snapshot_workload.h"

#include <sys/stat.h>

#include "base/checksum.h"
#include "fs/snapshots/block_history.h"
#include "fs/snapshots/snapshot_diff.h"

namespace wutong::sim {
namespace {

constexpr size_t kMaxKeptCount = 5;
constexpr uint32_t kComparedBytes = 128 * kKiB;  // At each end of a file.
constexpr Duration kTimeout = 120s;

}  // namespace

fs::SnapshotClient MakeSnapshotClient(fs::NodeFileSystem& file_system) {
  return fs::SnapshotClient(
      std::bind_front(&fs::NodeFileSystem::CallSnapshotService, &file_system));
}

std::vector<BlockNumber> ListBlocksWithHistory(SimulatedFarm& farm) {
  std::vector<BlockNumber> numbers;
  const auto scan = [&]() -> Task<> {
    block::BlockClient& client = *farm.GetNode(0)->GetIncarnation()->block_client;
    for (size_t group = 0; group < farm.GetMembership(0).GetMap().groups.size(); ++group) {
      for (BlockRange range = fs::GetHistoryRange(group); range.count > 0;) {
        const ScanPage page = (co_await client.Scan({range})).value();
        for (const Block& block : page.blocks) {
          const auto references = fs::DecodeReferences(block.data);
          if (references &&
              (references->history.is_stub || !references->history.pre_images.empty()))
            numbers.push_back(block.range.first);
        }
        range = page.remainder;
      }
    }
  };
  farm.RunTask(0, scan());
  return numbers;
}

SnapshotWorkload::SnapshotWorkload(SimulatedFarm& farm, fs::InodeNumber directory)
    : farm_(farm), random_(~farm.GetSimulator().GetSeed() - 1), increments_(farm.GetNodeCount()) {
  for (size_t node = 0; node < farm.GetNodeCount(); ++node) {
    const fs::Entry file =
        farm.RunTask(node, farm.GetFileSystem(node).MakeInode(
                               directory, fmt::format("counter{}", node), {S_IFREG}))
            .value();
    counter_files_.push_back(file.attributes.inode);
  }
}

void SnapshotWorkload::StartTasks(size_t node) {
  if (is_stopping_) return;
  TaskScope& scope = farm_.GetMachine(node).GetScope();
  if (node < counter_files_.size()) scope.Spawn(RunCounter(node));
  scope.Spawn(RunOperator(node));
}

Task<> SnapshotWorkload::RunCounter(size_t node) {
  while (!is_stopping_) {
    const bool is_busy = farm_.GetSimulator().GetTime() < busy_end_time_;
    co_await Sleep(random_.GenerateDuration(0ms, is_busy ? 2ms : 20ms));
    if (!is_busy && !random_.GenerateBool(0.02)) continue;
    const size_t index = increments_[node].size();
    increments_[node].push_back({++last_order_});
    if (co_await farm_.GetFileSystem(node).SetAttributes(counter_files_[node],
                                                         {.size = index + 1})) {
      increments_[node][index].end_order = ++last_order_;
    }
  }
}

Task<> SnapshotWorkload::RunOperator(size_t node) {
  for (;;) {
    co_await Sleep(random_.GenerateDuration(0s, 1s * farm_.GetNodeCount()));
    if (is_stopping_) co_return;
    RecordResult(co_await RunAction(MakeSnapshotClient(farm_.GetFileSystem(node))));
  }
}

void SnapshotWorkload::RecordResult(const Result<>& result) {
  // Another operator can delete a snapshot at any time.
  if (result || result.error().code == ErrorCode::kNotFound ||
      result.error().code == ErrorCode::kConflict ||
      result.error().code == ErrorCode::kUnavailable) {
    return;
  }
  (result.error().code == ErrorCode::kCorrupt ? corruptions_ : violations_)
      .insert("a snapshot request failed: " + DescribeError(result.error()));
}

Task<Result<>> SnapshotWorkload::RunAction(fs::SnapshotClient client) {
  const fs::SnapshotList list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
  const std::vector<cluster::SnapshotRecord>& records = list.table.records;
  if (is_stopping_) co_return {};
  if (records.size() < kMaxKeptCount && random_.GenerateBool(records.size() < 2 ? 0.8 : 0.3)) {
    const fs::SnapshotId id = snapshots_.size() + 1;
    snapshots_[id].start_order = ++last_order_;
    busy_end_time_ = farm_.GetSimulator().GetTime() + 60ms;
    CO_TRY(co_await client.ChangeSnapshots(cluster::CreateSnapshot{id, std::to_string(id)}));
    snapshots_[id].ready_order = ++last_order_;
    co_return co_await CheckSnapshot(client, id);
  }
  if (records.empty() || !list.damaged_ids.empty()) co_return {};
  const fs::SnapshotId id = records[random_.GenerateIndex(records.size())].id;
  if (random_.GenerateBool(0.25)) {
    CO_TRY(co_await client.ChangeSnapshots(cluster::DeleteSnapshot{id}));
    co_return {};
  }
  CO_TRY(co_await CheckSnapshot(client, id));
  co_return co_await CheckDiff(client, records[random_.GenerateIndex(records.size())].id, id);
}

Task<Result<SnapshotWorkload::Tree>> SnapshotWorkload::ReadTree(fs::SnapshotClient client,
                                                                fs::SnapshotId id) {
  Tree tree;
  std::map<fs::InodeNumber, int64_t> missing_link_counts;
  for (std::vector<std::pair<fs::InodeNumber, std::string>> pending{{fs::kRootInode, ""}};
       !pending.empty();) {
    const auto [number, path] = pending.back();
    pending.pop_back();
    const auto inode = CO_TRY(co_await client.Call(fs::SnapshotLookupRequest{id, number}));
    if (!inode) co_return MakeError(ErrorCode::kCorrupt, "snapshot {} lacks {:?}", id, path);
    fs::InodeStatus status = inode->status;
    status.allocated_bytes = 0;
    std::string& state = tree[path.empty() ? "./" : path];
    state = fmt::format("{} {:x}", number,
                        ComputeCrc32c(Encode(status, inode->extended_attributes).GetView()));
    --missing_link_counts.try_emplace(number, status.link_count).first->second;
    if (S_ISDIR(status.mode)) {
      for (const fs::StoredEntry& entry : CO_TRY(co_await client.ListDirectory(id, number))) {
        pending.emplace_back(entry.inode, path + entry.name + (S_ISDIR(entry.type) ? "/" : ""));
      }
      continue;
    }
    for (const uint64_t offset :
         std::set<uint64_t>{0, status.size - std::min<uint64_t>(status.size, kComparedBytes)}) {
      const Buffer data =
          CO_TRY(co_await client.Call(fs::SnapshotReadRequest{id, number, offset, kComparedBytes}));
      state += fmt::format(" {:x}", ComputeCrc32c(data.GetView()));
    }
  }
  for (const auto& [number, count] : missing_link_counts) {
    if (count == 0) continue;
    violations_.insert(fmt::format("snapshot {} has a wrong link count in inode {}", id, number));
  }
  co_return tree;
}

Task<Result<>> SnapshotWorkload::CheckSnapshot(fs::SnapshotClient client, fs::SnapshotId id) {
  CO_TRY(co_await CheckCut(client, id));
  const Tree tree = CO_TRY(co_await ReadTree(client, id));
  std::optional<Tree>& first_tree = snapshots_.at(id).tree;
  if (!first_tree) first_tree = tree;
  if (const auto [left, right] = std::ranges::mismatch(tree, *first_tree); tree != *first_tree) {
    violations_.insert(fmt::format("snapshot {} has changed at {:?}", id,
                                   left != tree.end() ? left->first : right->first));
  }
  co_return {};
}

Task<Result<>> SnapshotWorkload::CheckCut(fs::SnapshotClient client, fs::SnapshotId id) {
  // The instant of the cut lies between these.
  uint64_t min_order = snapshots_.at(id).start_order;
  uint64_t max_order = UINT64_MAX;
  for (size_t node = 0; node < counter_files_.size(); ++node) {
    const auto file =
        CO_TRY(co_await client.Call(fs::SnapshotLookupRequest{id, counter_files_[node]}));
    if (!file) co_return MakeError(ErrorCode::kCorrupt, "snapshot {} lacks counter {}", id, node);
    const std::vector<Increment>& increments = increments_[node];
    const uint64_t count = file->status.size;
    if (count > 0) min_order = std::max(min_order, increments.at(count - 1).start_order);
    for (size_t index = count; index < increments.size(); ++index) {
      max_order = std::min(max_order, increments[index].end_order);
    }
  }
  if (min_order > std::min(max_order, snapshots_.at(id).ready_order)) {
    violations_.insert(fmt::format("snapshot {} is no consistent cut", id));
  }
  co_return {};
}

// Applying the differences to the old tree must give the new one.
Task<Result<>> SnapshotWorkload::CheckDiff(fs::SnapshotClient client, fs::SnapshotId old_id,
                                           fs::SnapshotId new_id) {
  if (!snapshots_.at(old_id).tree) co_return {};
  Tree tree = *snapshots_.at(old_id).tree;
  const Tree new_tree = *snapshots_.at(new_id).tree;
  for (const auto& [path, kind] : CO_TRY(co_await fs::CompareSnapshots(client, old_id, new_id))) {
    if (tree.contains(path) == (kind == fs::PathChangeKind::kAdded) ||
        new_tree.contains(path) == (kind == fs::PathChangeKind::kDeleted)) {
      violations_.insert(
          fmt::format("the diff of {} and {} misreports {:?}", old_id, new_id, path));
    } else if (kind == fs::PathChangeKind::kDeleted) {
      std::erase_if(tree, [&path](const auto& entry) {
        return path.ends_with('/') ? entry.first.starts_with(path) : entry.first == path;
      });
    } else {
      tree[path] = new_tree.at(path);
    }
  }
  if (const auto [left, right] = std::ranges::mismatch(tree, new_tree); tree != new_tree) {
    violations_.insert(fmt::format("the diff of {} and {} omits {:?}", old_id, new_id,
                                   left != tree.end() ? left->first : right->first));
  }
  co_return {};
}

void SnapshotWorkload::CheckAndDeleteAll() {
  const auto check_all = [this]() -> Task<Result<>> {
    const fs::SnapshotClient client = MakeSnapshotClient(farm_.GetFileSystem(0));
    const fs::SnapshotList list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
    for (const cluster::SnapshotRecord& record : list.table.records) {
      if (list.damaged_ids.empty()) RecordResult(co_await CheckSnapshot(client, record.id));
    }
    co_return {};
  };
  if (!farm_.GetSimulator().TryRunTask(farm_.GetMachine(0), check_all(), kTimeout)) {
    violations_.insert("the final read of the snapshots does not complete");
    return;
  }
  const auto delete_all = [this]() -> Task<Result<>> {
    const fs::SnapshotClient client = MakeSnapshotClient(farm_.GetFileSystem(0));
    for (;; co_await Sleep(1s)) {
      const fs::SnapshotList list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
      if (list.table.records.empty()) co_return {};
      for (const cluster::SnapshotRecord& record : list.table.records) {
        CO_TRY(co_await client.ChangeSnapshots(cluster::DeleteSnapshot{record.id}));
      }
    }
  };
  if (!farm_.GetSimulator().TryRunTask(farm_.GetMachine(0), delete_all(), kTimeout)) {
    violations_.insert("the deletion of the snapshots does not complete");
    return;
  }
  farm_.GetSimulator().RunFor(20s);
  if (const std::vector<BlockNumber> blocks = ListBlocksWithHistory(farm_); !blocks.empty()) {
    violations_.insert(fmt::format("block {:#x} has a history without a snapshot", blocks.front()));
  }
}

std::vector<std::string> SnapshotWorkload::ListViolations(bool tolerates_corruption) const {
  std::vector<std::string> violations(violations_.begin(), violations_.end());
  if (!tolerates_corruption) std::ranges::copy(corruptions_, std::back_inserter(violations));
  return violations;
}

}  // namespace wutong::sim
