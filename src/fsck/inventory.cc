#include "fsck/inventory.h"

#include "fs/metadata_reader.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

constexpr int64_t kConcurrentGroupCount = 16;
constexpr uint32_t kPageBlockCount = 8192;

using VersionList = std::vector<std::pair<BlockNumber, Version>>;

class GroupScan {
 public:
  GroupScan(CheckSource& source, Inventory& inventory, GroupId group)
      : source_(source), inventory_(inventory), group_(group) {}

  Task<Result<>> Run() {
    const GroupRecord& record = inventory_.state.map.groups[group_];
    const std::optional<NodeId> primary = record.GetPrimary();
    if (!primary) {
      inventory_.unavailable_groups.insert(group_);
      AddFinding(FindingKind::kUnavailableGroup, MakeBlockNumber(group_, 0), 0,
                 fmt::format("group {} has no complete replica", group_));
      co_return {};
    }
    const VersionList versions = CO_TRY(co_await ScanReplica(*primary, true));
    for (const Replica& replica : record.write_set) {
      if (!replica.is_complete || replica.node == *primary) continue;
      VersionList differences;
      std::ranges::set_symmetric_difference(versions,
                                            CO_TRY(co_await ScanReplica(replica.node, false)),
                                            std::back_inserter(differences));
      for (const auto& [number, version] : differences) {
        AddFinding(FindingKind::kReplicasDiffer, number, version,
                   fmt::format("only one of nodes {} and {} has version {:#x} of block {:#x}",
                               *primary, replica.node, version, number));
      }
    }
    co_return {};
  }

 private:
  Task<Result<VersionList>> ScanReplica(NodeId node, bool is_primary) {
    VersionList versions;
    for (const bool is_metadata : {true, false}) {
      const uint64_t first = is_metadata ? 0 : kFirstDataIndex;
      const uint64_t end = is_metadata ? kFirstDataIndex : uint64_t{1} << kBlockIndexBitCount;
      for (BlockRange range{MakeBlockNumber(group_, first), end - first}; range.count > 0;) {
        const ScanPage page = CO_TRY(
            co_await source_.Scan({range, kPageBlockCount, is_primary && is_metadata}, node));
        for (const Block& block : page.blocks) {
          // The tail of a live log may be on one replica only.
          if (IsBlockOfCurrentLog(inventory_.state.map, block.range.first)) continue;
          versions.emplace_back(block.range.first, block.version);
          if (is_primary) AddBlock(block);
        }
        range = page.remainder;
      }
    }
    co_return versions;
  }

  void AddBlock(const Block& block) {
    const BlockNumber number = block.range.first;
    const uint64_t index = number - MakeBlockNumber(group_, 0);
    if (index >= kFirstLogIndex) {
      return AddFinding(FindingKind::kOrphanedBlock, number, block.version,
                        fmt::format("log block {:#x} belongs to no current log", number));
    }
    const bool is_data = index >= kFirstDataIndex;
    if (index >= (is_data ? header_.next_data_index : header_.next_metadata_index)) {
      AddFinding(FindingKind::kUnreservedBlock, number, 0,
                 fmt::format("block {:#x} is past its group's allocation counter", number));
    }
    if (is_data) return inventory_.data_blocks.push_back(number);
    if (index > 0 && index < kFirstMetadataIndex && number != kRootInode) return;
    if (const Result<> result = AddMetadata(block, index); !result) {
      AddFinding(FindingKind::kUnreadableBlock, number, block.version, result.error().message);
    }
  }

  Result<> AddMetadata(const Block& block, uint64_t index) {
    if (index == 0) {
      header_ = TRY(DecodeBlock<GroupHeader>(block));
    } else if (Decoder(block.data).ReadValue<uint8_t>() == Inode::kFormatTag) {
      Inode inode = TRY(DecodeBlock<Inode>(block));
      inode.inline_data = {};
      inode.extended_attributes.clear();
      inventory_.inodes[block.range.first] = {block.version, Encode(inode)};
    } else {
      inventory_.range_blocks[block.range.first] = block.data;
    }
    return {};
  }

  void AddFinding(FindingKind kind, BlockNumber block, Version witness, std::string description) {
    inventory_.findings.insert({kind, block, witness, std::move(description)});
  }

  CheckSource& source_;
  Inventory& inventory_;
  GroupId group_;
  GroupHeader header_;
};

}  // namespace

Inode InventoryInode::Decode() const { return *wutong::Decode<Inode>(encoding); }

Task<Result<Inventory>> TakeInventory(CheckSource& source, ClusterState state,
                                      const ProgressCallback& report_progress) {
  Inventory inventory{std::move(state)};
  const size_t group_count = inventory.state.map.groups.size();
  size_t scanned_count = 0;
  Semaphore limit(kConcurrentGroupCount);
  const auto scan_group = [&](GroupId group) -> Task<Result<>> {
    const Semaphore::Permit permit = co_await limit.Acquire();
    CO_TRY(co_await GroupScan(source, inventory, group).Run());
    if (report_progress) report_progress(++scanned_count, group_count);
    co_return {};
  };
  std::vector<Task<Result<>>> scans;
  scans.reserve(group_count);
  for (size_t group = 0; group < group_count; ++group) scans.push_back(scan_group(group));
  CO_TRY(co_await WhenAllSucceed(std::move(scans)));
  std::ranges::sort(inventory.data_blocks);
  co_return inventory;
}

}  // namespace wutong
