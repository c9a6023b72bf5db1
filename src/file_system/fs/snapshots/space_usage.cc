#include "fs/snapshots/space_usage.h"

#include "fs/snapshots/block_history.h"
#include "fs/snapshots/group_scan.h"

namespace wutong::fs {
namespace {

struct RetainedBlock {
  uint32_t size = 0;
  std::set<SnapshotId> snapshots;
};

Task<Result<>> MeasureBlock(Session& session, BlockReferences live, SnapshotUsage& usage) {
  std::map<BlockNumber, RetainedBlock> retained;
  for (const PreImage& image : live.history.pre_images) {
    const Result<Buffer> data = co_await ReadPreImage(session, image);
    if (!data && data.error().code == ErrorCode::kNotFound) continue;  // It has been freed.
    BlockSizes sizes = DecodeReferences(CO_TRY(data)).value_or(BlockReferences()).data_blocks;
    sizes[image.number] = image.size;
    for (const auto& [number, size] : sizes) {
      if (live.data_blocks.contains(number)) continue;
      retained[number].size = size;
      for (const cluster::SnapshotRecord& record : session.membership.GetMap().snapshots.records) {
        if (record.phase <= cluster::SnapshotPhase::kReady && record.IsPreserved() &&
            image.first_generation <= record.generation &&
            record.generation <= image.last_generation) {
          retained[number].snapshots.insert(record.id);
        }
      }
    }
  }
  for (const auto& [number, block] : retained) {
    usage.total_bytes += block.size;
    if (block.snapshots.size() == 1) usage.exclusive_bytes[*block.snapshots.begin()] += block.size;
  }
  co_return {};
}

}  // namespace

Task<Result<SnapshotUsagePage>> MeasureHistory(Session& session, MeasureHistoryRequest request) {
  uint64_t min_tick = UINT64_MAX;
  for (const cluster::SnapshotRecord& record : session.membership.GetMap().snapshots.records) {
    if (record.phase > cluster::SnapshotPhase::kPreparing)
      min_tick = std::min(min_tick, record.tick);
  }
  SnapshotUsagePage result;
  if (min_tick == UINT64_MAX) co_return result;
  const ScanPage page =
      CO_TRY(co_await ScanChangedBlocks(session, request.range, GetFirstVersion(min_tick)));
  std::vector<Task<Result<>>> tasks;
  for (const Block& block : page.blocks) {
    if (std::optional<BlockReferences> references = DecodeReferences(block.data)) {
      tasks.push_back(MeasureBlock(session, *std::move(references), result.usage));
    }
  }
  CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
  if (page.remainder.count > 0) result.remainders.push_back(page.remainder);
  co_return result;
}

Task<Result<SnapshotUsagePage>> MeasureSnapshots(Session& session, SnapshotUsageRequest request) {
  SnapshotUsagePage sum;
  for (const SnapshotUsagePage& page :
       CO_TRY(co_await CallPrimaries(session, MeasureHistoryRequest(), request.ranges))) {
    sum.usage.Add(page.usage);
    std::ranges::copy(page.remainders, std::back_inserter(sum.remainders));
  }
  co_return sum;
}

}  // namespace wutong::fs
