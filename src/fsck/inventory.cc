#include "fsck/inventory.h"

#include "fs/metadata_reader.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

constexpr int64_t kConcurrentGroupCount = 16;
constexpr uint32_t kPageBlockCount = 8192;

class GroupScan {
 public:
  GroupScan(CheckSource& source, Inventory& inventory, GroupId group)
      : source_(source), inventory_(inventory), group_(group) {}

  Task<Result<>> Run(bool compares_data) {
    if (!inventory_.state.map.groups[group_].GetPrimary()) {
      inventory_.unavailable_groups.insert(group_);
      AddFinding(FindingKind::kUnavailableGroup, MakeBlockNumber(group_, 0), 0,
                 fmt::format("group {} has no complete replica", group_));
      co_return {};
    }
    CO_TRY(co_await ScanRegion(0, kFirstDataIndex, true));
    CO_TRY(co_await ScanRegion(kFirstDataIndex, uint64_t{1} << kBlockIndexBitCount, false));
    for (ReplicaDifference& difference :
         CO_TRY(co_await source_.Compare({group_, compares_data}))) {
      // The tail of a live log may be on one replica only. The description names the versions.
      if (IsBlockOfCurrentLog(inventory_.state.map, difference.number)) continue;
      const Version witness = std::hash<std::string>()(difference.description);
      AddFinding(FindingKind::kReplicasDiffer, difference.number, witness,
                 std::move(difference.description));
    }
    co_return {};
  }

 private:
  Task<Result<>> ScanRegion(uint64_t first_index, uint64_t end_index, bool includes_data) {
    for (BlockRange range{MakeBlockNumber(group_, first_index), end_index - first_index};
         range.count > 0;) {
      const ScanPage page = CO_TRY(co_await source_.Scan({range, kPageBlockCount, includes_data}));
      for (const Block& block : page.blocks) {
        if (!IsBlockOfCurrentLog(inventory_.state.map, block.range.first)) AddBlock(block);
      }
      range = page.remainder;
    }
    co_return {};
  }

  void AddBlock(const Block& block) {
    const BlockNumber number = block.range.first;
    const uint64_t index = number - MakeBlockNumber(group_, 0);
    if (index >= kFirstLogIndex) {
      return AddFinding(FindingKind::kOrphanedBlock, number, block.version,
                        fmt::format("log block {:#x} belongs to no current log", number),
                        {DiscardBlock{number}});
    }
    const bool is_data = index >= kFirstDataIndex;
    const uint32_t loss_count = inventory_.state.map.groups[group_].loss_count;
    if (index >= std::max(is_data ? header_.next_data_index : header_.next_metadata_index,
                          GetAllocatableIndexes(is_data, loss_count).first)) {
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

  void AddFinding(FindingKind kind, BlockNumber block, Version witness, std::string description,
                  std::vector<Repair> repairs = {}) {
    inventory_.findings.insert(
        {kind, block, witness, std::move(description), "", std::move(repairs)});
  }

  CheckSource& source_;
  Inventory& inventory_;
  GroupId group_;
  GroupHeader header_;
};

}  // namespace

Inode InventoryInode::Decode() const { return *wutong::Decode<Inode>(encoding); }

Task<Result<Inventory>> TakeInventory(CheckSource& source, ClusterState state,
                                      const CheckOptions& options) {
  Inventory inventory{std::move(state)};
  const size_t group_count = inventory.state.map.groups.size();
  size_t scanned_count = 0;
  Semaphore limit(kConcurrentGroupCount);
  const auto scan_group = [&](GroupId group) -> Task<Result<>> {
    const Semaphore::Permit permit = co_await limit.Acquire();
    CO_TRY(co_await GroupScan(source, inventory, group).Run(options.compares_data));
    if (options.report_progress) options.report_progress(++scanned_count, group_count);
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
