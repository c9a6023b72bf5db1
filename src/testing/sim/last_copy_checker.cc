#include "sim/last_copy_checker.h"

#include "block_testing/intercepted_store.h"
#include "fs/space/regions.h"
#include "store/open_store.h"

namespace wutong::sim {
namespace {

const block::InterceptedStore::Hooks kNoHooks;

}  // namespace

class LastCopyChecker::CheckedClient final : public block::BlockClient {
 public:
  CheckedClient(LastCopyChecker& checker, const cluster::Membership& membership,
                std::unique_ptr<block::BlockClient> client)
      : checker_(checker), map_(membership.GetMap()), client_(std::move(client)) {}

  Task<Result<Epoch>> Write(std::vector<Block> blocks, block::WriteOptions options) override {
    std::vector<std::pair<BlockNumber, Version>> versions;
    for (const Block& block : blocks) {
      if (block.IsPresent()) {
        versions.emplace_back(block.range.first, block.version);
      } else {
        // A tombstone can take effect without an acknowledgement.
        checker_.RecordDiscard({block.range, block.version});
      }
    }
    const BlockNumber last_number = versions.empty() ? 0 : std::ranges::max(versions).first;
    if (GetBlockIndex(last_number) >= block::kFirstCommitRecordIndex &&
        !checker_.acknowledged_blocks_.contains(last_number)) {
      checker_.unacknowledged_records_.try_emplace(last_number, checker_.simulator_.GetTime(),
                                                   ListReplicaNames(GetGroupId(last_number)),
                                                   BlockVersions(versions.begin(), versions.end()));
    }
    const Epoch epoch = CO_TRY(co_await client_->Write(std::move(blocks), options));
    checker_.unacknowledged_records_.erase(last_number);
    for (const auto& [number, version] : versions) checker_.RecordAcknowledgement(number, version);
    co_return epoch;
  }
  Task<> Stage(std::vector<Block> blocks) override { return client_->Stage(std::move(blocks)); }

  Task<Result<Block>> Read(BlockSlice slice) override { return client_->Read(slice); }
  Task<Result<block::BlockOrRedirect>> ReadOrRedirect(BlockSlice slice, uint32_t size,
                                                      uint64_t stream_size) override {
    return client_->ReadOrRedirect(slice, size, stream_size);
  }
  Task<Result<ScanPage>> Scan(ScanRequest request, std::optional<NodeId> replica) override {
    return client_->Scan(request, replica);
  }

 private:
  std::vector<std::string> ListReplicaNames(GroupId group) const {
    std::vector<std::string> names;
    for (const cluster::Replica& replica : map_.groups.at(group).write_set) {
      names.push_back(map_.nodes.at(replica.node).name);
    }
    return names;
  }

  LastCopyChecker& checker_;
  const cluster::ClusterMap& map_;
  std::unique_ptr<block::BlockClient> client_;
};

class LastCopyChecker::CheckedStore final : public block::InterceptedStore {
 public:
  CheckedStore(LastCopyChecker& checker, CheckedDisk& disk,
               std::unique_ptr<store::BlockStore> store)
      : InterceptedStore(std::move(store), kNoHooks), checker_(checker), disk_(disk) {}

  Task<Result<>> Write(std::vector<Block> blocks, store::StoreWriteOptions options) override {
    BlockVersions replaced;
    for (const Block& block : blocks) {
      disk_.written_groups.insert(GetGroupId(block.range.first));
      if (!block.IsPresent() && options.durability == store::Durability::kVisible) {
        // A lock master stages a client's logged blocks without a block client.
        checker_.RecordDiscard({block.range, block.version});
      } else if (!HasContents(block)) {
        // Only a repair replaces a block of the same version.
        const Version max_version = options.is_repair ? block.version : block.version - 1;
        BlockVersions older = checker_.ListAcknowledgedBlocks(block.range, max_version);
        // Metadata goes home only from a durable record, which stays until that write is
        // acknowledged. So a placeholder proves that an earlier version is outdated.
        if (block.IsPresent() && GetBlockIndex(block.range.first) < fs::kFirstDataIndex) {
          std::erase_if(older, [&](const auto& entry) { return entry.second < block.version; });
        }
        replaced.merge(older);
      }
    }
    return RunDeletion("a tombstone or placeholder", std::move(replaced),
                       InterceptedStore::Write(std::move(blocks), options));
  }
  Task<Result<>> Prune(std::vector<store::BlockSummary> summaries) override {
    BlockVersions pruned;
    for (const store::BlockSummary& summary : summaries) {
      pruned.merge(checker_.ListAcknowledgedBlocks(summary.range, summary.version));
    }
    return RunDeletion("Prune", std::move(pruned), InterceptedStore::Prune(std::move(summaries)));
  }
  Task<Result<>> RevertBlock(Block block, Version later_version) override {
    BlockVersions reverted = checker_.ListAcknowledgedBlocks(block.range, later_version);
    std::erase_if(reverted, [&](const auto& entry) {
      return entry.second <= block.version && HasContents(block);
    });
    return RunDeletion("RevertBlock", std::move(reverted),
                       InterceptedStore::RevertBlock(std::move(block), later_version));
  }
  Task<Result<>> DropGroup(GroupId group) override {
    return RunDeletion(
        "DropGroup",
        checker_.ListAcknowledgedBlocks(GetGroupRange(group), cluster::kUnboundedVersion),
        InterceptedStore::DropGroup(group));
  }

 private:
  // False for a tombstone or a placeholder.
  static bool HasContents(const Block& block) {
    return block.IsPresent() && block.HasValidChecksums();
  }

  Task<Result<>> RunDeletion(std::string_view call_name, BlockVersions blocks,
                             Task<Result<>> call) {
    checker_.CheckDeletion(disk_, call_name, blocks);
    Deletion deletion{.blocks = std::move(blocks)};
    disk_.deletions.push_back(deletion);
    co_return co_await call;
  }

  LastCopyChecker& checker_;
  CheckedDisk& disk_;
};

std::unique_ptr<block::BlockClient> LastCopyChecker::WrapClient(
    const cluster::Membership& membership, std::unique_ptr<block::BlockClient> client) {
  return std::make_unique<CheckedClient>(*this, membership, std::move(client));
}

std::unique_ptr<store::BlockStore> LastCopyChecker::WrapStore(
    std::string disk_name, const sim_runtime::SimulatedDisk& device,
    std::unique_ptr<store::BlockStore> store) {
  const auto known = std::ranges::find(disks_, &device, &CheckedDisk::device);
  CheckedDisk& disk =
      known != disks_.end() ? *known : disks_.emplace_back(std::move(disk_name), &device);
  return std::make_unique<CheckedStore>(*this, disk, std::move(store));
}

std::map<BlockNumber, RecordWrite> LastCopyChecker::ListInvalidUnacknowledgedRecords() const {
  std::map<BlockNumber, RecordWrite> records;
  for (auto [number, write] : unacknowledged_records_) {
    for (const CheckedDisk& disk : disks_) {
      write.blocks = ListMissingBlocks(disk, std::move(write.blocks));
    }
    if (!write.blocks.empty()) records[number] = write;
  }
  return records;
}

void LastCopyChecker::RecordDiscard(const store::RangeTombstone& tombstone) {
  discards_[GetGroupId(tombstone.range.first)].Add(tombstone);
  for (const auto& [number, version] : ListAcknowledgedBlocks(tombstone.range, tombstone.version)) {
    acknowledged_blocks_.erase(number);
  }
}

void LastCopyChecker::RecordAcknowledgement(BlockNumber number, Version version) {
  if (version <= discards_[GetGroupId(number)].GetVersion(number)) return;
  acknowledged_blocks_[number] = std::max(acknowledged_blocks_[number], version);
}

LastCopyChecker::BlockVersions LastCopyChecker::ListAcknowledgedBlocks(BlockRange range,
                                                                       Version max_version) const {
  BlockVersions blocks;
  for (auto block = acknowledged_blocks_.lower_bound(range.first);
       block != acknowledged_blocks_.end() && range.Contains(block->first); ++block) {
    if (block->second <= max_version) blocks.insert(*block);
  }
  return blocks;
}

LastCopyChecker::BlockVersions LastCopyChecker::ListMissingBlocks(const CheckedDisk& disk,
                                                                  BlockVersions blocks) const {
  if (std::ranges::none_of(blocks, [&](const auto& entry) {
        return disk.written_groups.contains(GetGroupId(entry.first));
      })) {
    return blocks;
  }
  sim_runtime::Simulator simulator;
  sim_runtime::SimulatedMachine& machine = simulator.AddMachine();
  sim_runtime::SimulatedDisk& copy = machine.AddDisk(disk.device->GetSize());
  copy.RestoreImage(disk.device->CopyImage());
  const auto store =
      simulator.RunTask(machine, store::OpenBlockStore(machine, copy, {.cluster_id = cluster_id_}));
  if (!store) return blocks;
  std::erase_if(blocks, [&](const auto& entry) {
    const auto [number, version] = entry;
    for (const Deletion& deletion : disk.deletions) {
      if (deletion.blocks.contains(number)) return false;
    }
    const Result<Block> block = simulator.RunTask(machine, (*store)->Read({number}));
    return block && block->IsPresent() && block->version >= version;
  });
  return blocks;
}

void LastCopyChecker::CheckDeletion(const CheckedDisk& disk, std::string_view call_name,
                                    BlockVersions blocks) {
  for (const CheckedDisk& other : disks_) {
    if (&other != &disk) blocks = ListMissingBlocks(other, std::move(blocks));
  }
  for (const auto& [number, version] : ListMissingBlocks(disk, blocks)) blocks.erase(number);
  if (blocks.empty()) return;
  violations_.push_back(fmt::format(
      "[{:.6f}] {} on {} deletes the last valid copy: block={:#x} version={:#x} block_count={}",
      simulator_.GetTime() / 1.0s, call_name, disk.name, blocks.begin()->first,
      blocks.begin()->second, blocks.size()));
  Log(LogLevel::kInfo, "{}", violations_.back());
}

}  // namespace wutong::sim
