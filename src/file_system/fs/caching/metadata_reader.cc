#include "fs/caching/metadata_reader.h"

#include "base/safety_rules.h"
#include "cluster/protocol.h"
#include "fs/stall_guard.h"
#include "runtime/combinators.h"

namespace wutong::fs {

Task<> MetadataReader::StageRanges(std::vector<BlockRange> ranges) {
  std::erase_if(ranges, [this](BlockRange range) { return !log_.HasPendingBlocks(range); });
  if (ranges.empty()) co_return;
  std::vector<Block> pending = co_await log_.CollectBlocks(std::move(ranges));
  if (!pending.empty()) co_await blocks_.Stage(std::move(pending));
}

Task<> MetadataReader::PublishRanges(std::vector<BlockRange> ranges,
                                     const cluster::Membership& membership) {
  std::erase_if(ranges, [this](BlockRange range) { return !log_.HasPendingBlocks(range); });
  if (!ranges.empty()) co_await StageAvailableRanges(ranges);
  std::vector<Task<>> waits;
  for (const BlockRange range : ranges) {
    const GroupId group = GetGroupId(range.first);
    const cluster::GroupRecord& record = membership.GetMap().groups.at(group);
    if (record.primary_epoch > std::max(record.creation_epoch, serving_epochs_[group]) &&
        IsRuleEnabled("staging_waits_for_master")) {
      waits.push_back(WaitForMaster(range.first, record.primary_epoch));
    }
  }
  if (!waits.empty()) co_await WhenAll(std::move(waits));
}

Task<> MetadataReader::StageAvailableRanges(std::vector<BlockRange>& ranges) {
  // A slow staging still ends, because the blocks go home meanwhile.
  constexpr int kMaxStallCount = 2;
  const auto has_no_master = [this](BlockRange range) { return stalls_.HasNoMaster(range.first); };
  const auto stage_ranges = [&]() -> Task<bool> {
    co_await StageRanges(ranges);
    co_return true;
  };
  for (int stall_count = 0;; stall_count = std::min(stall_count + 1, kMaxStallCount)) {
    if (std::ranges::any_of(ranges, has_no_master) && IsRuleEnabled("stall_holds_no_pin")) {
      // A report includes only the blocks that were durable when its master was appointed.
      co_await log_.CollectBlocks(ranges);
      std::erase_if(ranges, has_no_master);
    }
    if (co_await stalls_.Watch(stage_ranges(), stall_count)) co_return;
  }
}

// The master may be waiting for an unavailable log. After kFenceDelay, every node with a lease has
// its map too. An error is an answer.
Task<> MetadataReader::WaitForMaster(BlockNumber number, Epoch primary_epoch) {
  co_await RunWithTimeout(locks_.Scan({.range = {number, 1}, .includes_data = false},
                                      /*collects_from_holders=*/false),
                          cluster::kFenceDelay);
  serving_epochs_[GetGroupId(number)] = primary_epoch;
}

Task<> MetadataReader::WaitForRanges(std::vector<BlockRange> ranges, bool collects_from_holders) {
  std::vector<Task<Result<ScanPage>>> scans;
  scans.reserve(ranges.size());
  for (const BlockRange range : ranges) {
    scans.push_back(Scan({range, 1, false}, collects_from_holders));
  }
  co_await WhenAll(std::move(scans));  // An error is an answer too.
}

Task<Result<Block>> MetadataReader::Read(BlockNumber number) {
  co_return std::get<Block>(CO_TRY(co_await ReadReferences({number})));
}

Task<Result<lock::BlockOrHint>> MetadataReader::ReadReferences(lock::ReferenceRead request) {
  if (log_.HasPendingBlocks({request.name, 1})) co_await StageRanges({{request.name, 1}});
  co_return co_await locks_.ReadReferences(request);
}

Task<Result<ScanPage>> MetadataReader::Scan(ScanRequest request, bool collects_from_holders) {
  co_await StageRanges({request.range});
  co_return co_await locks_.Scan(request, collects_from_holders);
}

Task<Result<std::optional<Block>>> MetadataReader::FindLatestBlock(BlockRange range) {
  co_await StageRanges({range});
  std::optional<Block> latest;
  while (range.count > 0) {
    ScanPage page = CO_TRY(co_await locks_.ScanForLatest(range));
    for (Block& block : page.blocks) {
      if (!latest || block.version > latest->version) latest = std::move(block);
    }
    range = page.remainder;
  }
  co_return latest;
}

}  // namespace wutong::fs
