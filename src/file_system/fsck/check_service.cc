#include "fsck/check_service.h"

#include "block/lost_ranges.h"
#include "block/partial_scan.h"
#include "block/past_members.h"
#include "block/replica_comparison.h"
#include "fsck/block_check.h"
#include "fsck/history_check.h"
#include "fsck/range_loss.h"
#include "runtime/combinators.h"
#include "wal/write_ahead_log.h"

namespace wutong::fsck {
namespace {

constexpr Duration kRequestDuration = 2s;
constexpr size_t kMaxFindingCount = 1024;  // In one comparison request.
// A foreground request can wait behind one page, in the event loop and in the disk's queue.
constexpr uint32_t kPageBlockCount = 256;
constexpr uint8_t kMaxStripeBitCount = 16;

// Steps through the ranges of the items of a request.
template <typename Item>
class ItemCursor {
 public:
  ItemCursor(EventLoop& loop, const std::vector<Item>& items)
      : loop_(loop), items_(items), deadline_(loop.ComputeDeadline(kRequestDuration)) {}

  bool ShouldContinue() const {
    return progress_.item_count < items_.size() && loop_.GetTime() < deadline_;
  }
  const Item& GetItem() const { return items_[progress_.item_count]; }
  // What is left of the current item.
  BlockRange GetRange() const {
    return GetItem().range.GetSuffix(std::max(GetItem().range.first, progress_.next_number));
  }
  void SetRemainder(BlockRange remainder) {
    progress_.item_count += remainder.count == 0;
    progress_.next_number = remainder.count == 0 ? 0 : remainder.first;
  }
  ScanProgress GetProgress() const { return progress_; }
  TimePoint GetDeadline() const { return deadline_; }

 private:
  EventLoop& loop_;
  const std::vector<Item>& items_;
  TimePoint deadline_;
  ScanProgress progress_;
};

// For a block of which no complete replica has a valid copy.
Finding MakeLostBlockFinding(const cluster::ClusterMap& map, const Block& block) {
  const BlockNumber number = block.range.first;
  const GroupId group = GetGroupId(number);
  Finding finding{FindingKind::kUnreadableBlock, number, block.version,
                  fmt::format("block {:#x} is corrupt on every replica", number)};
  const bool is_lost_range = block.version == 0;
  if (is_lost_range) {
    finding.description = fmt::format("the index has lost the blocks {:#x} to {:#x}", number,
                                      block.range.GetEnd() - 1);
  }
  if (block::MayHaveAbsentCopy(map, group)) {
    finding.description += "; an absent disk may have it";
  } else if (is_lost_range) {
    finding.lost_number_count = block.range.count;
  } else if (fs::FindRegion(GetBlockIndex(number))) {
    finding.kind = FindingKind::kLostBlock;
    finding.repairs = {fs::DiscardBlock{number}};
  }
  return finding;
}

Result<> ValidateMode(const ScanMode& mode) {
  if (mode.filter.IsValid() && (!mode.cells || mode.cells->IsValid())) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the filter or the cell mapping is malformed");
}

}  // namespace

CheckService::CheckService(rpc::RpcEndpoint& rpc, cluster::Membership& membership,
                           block::BlockClient& blocks, block::BlockServer& server)
    : membership_(membership), blocks_(blocks), server_(server) {
  // The checker is no member of the cluster, so these do not go through Membership::Serve.
  const auto admit = [this](rpc::CallHeader, auto request) {
    return AdmitRequest(std::move(request));
  };
  registrations_ = {rpc.Serve<ScanGroupRequest>(membership.GetScope(), admit),
                    rpc.Serve<ScanRangesRequest>(membership.GetScope(), admit),
                    rpc.Serve<CompareReplicasRequest>(membership.GetScope(), admit),
                    rpc.Serve<DiscardLostRangesRequest>(membership.GetScope(), admit)};
}

template <typename Request>
rpc::ResponseTask<Request> CheckService::AdmitRequest(Request request) {
  for (const auto& item : request.items) CO_TRY(ValidateRange(item.range));
  auto response = co_await RunWithTimeout(RunExclusively(std::move(request)), kCheckRequestTimeout);
  if (response) co_return *std::move(response);
  co_return MakeError(ErrorCode::kTimeout, "node {} did not complete a scan in {} s",
                      membership_.GetNodeId(), kCheckRequestTimeout / 1s);
}

template <typename Request>
rpc::ResponseTask<Request> CheckService::RunExclusively(Request request) {
  co_await membership_.WaitForEpoch(request.epoch);
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  co_return co_await HandleRequest(std::move(request));
}

Task<Result<ScanPage>> CheckService::ReadPage(BlockRange range, bool includes_data,
                                              ReferenceRecorder& recorder) {
  const ScanRequest request{range, kPageBlockCount, includes_data};
  const cluster::ClusterMap& map = membership_.GetMap();
  // The block server serves only complete replicas.
  const GroupId group = GetGroupId(range.first);
  if (const auto disk = group < map.groups.size() ? map.FindUnverifiedCopy(group) : std::nullopt) {
    if (const auto store = server_.ListStores()[*disk]) co_return co_await store->Scan(request);
  }
  auto [page, corrupt_blocks] = CO_TRY(
      co_await ScanValidBlocksForCheck(membership_, blocks_, request, membership_.GetNodeId()));
  for (const Block& block : corrupt_blocks) recorder.AddFinding(MakeLostBlockFinding(map, block));
  co_return std::move(page);
}

Task<Result<>> CheckService::CheckHistories(const std::vector<Block>& blocks,
                                            ReferenceRecorder& recorder) {
  const cluster::ClusterMap& map = membership_.GetMap();
  for (const BlockNumber number :
       CO_TRY(co_await RecordHistories(map, blocks_, blocks, recorder))) {
    recorder.AddFinding(MakeLostBlockFinding(map, {{number, 1}, /*version=*/1}));
  }
  co_return {};
}

Task<Result<ScanGroupResponse>> CheckService::HandleRequest(ScanGroupRequest request) {
  CO_TRY(ValidateMode(request.mode));
  ScanGroupResponse response{.reports_losses = true};
  ReferenceRecorder recorder(request.mode);
  GroupCheck check(membership_.GetMap(), recorder, response);
  ItemCursor cursor(membership_.GetLoop(), request.items);
  while (cursor.ShouldContinue() && !recorder.IsFull()) {
    const BlockRange range = cursor.GetRange();
    const BlockNumber header_number = MakeBlockNumber(GetGroupId(range.first), 0);
    const ScanPage page = CO_TRY(
        co_await ReadPage(range, GetBlockIndex(range.first) < fs::kFirstDataIndex, recorder));
    // HandleRequest(ScanRangesRequest) checks the other blocks.
    std::vector<Block> inodes;
    std::ranges::copy_if(page.blocks, std::back_inserter(inodes), HasInodeTag);
    CO_TRY(co_await CheckHistories(inodes, recorder));
    bool is_header_current = false;
    for (const Block& block : page.blocks) {
      // The counters advance during the scan.
      if (check.IsUnreserved(block.range.first) && !std::exchange(is_header_current, true)) {
        const ScanPage header = CO_TRY(co_await ReadPage({header_number, 1}, true, recorder));
        check.SetHeader(header.blocks.empty() ? Block() : header.blocks.front());
      }
      check.CheckBlock(block);
    }
    cursor.SetRemainder(page.remainder);
  }
  response.progress = cursor.GetProgress();
  response.output = recorder.TakeOutput();
  co_return response;
}

Task<Result<ScanRangesResponse>> CheckService::HandleRequest(ScanRangesRequest request) {
  CO_TRY(ValidateMode(request.mode));
  ScanRangesResponse response;
  ReferenceRecorder recorder(request.mode);
  ItemCursor cursor(membership_.GetLoop(), request.items);
  while (cursor.ShouldContinue() && !recorder.IsFull()) {
    if (cursor.GetItem().stripe_bit_count > kMaxStripeBitCount ||
        cursor.GetItem().bucket_bit_count > fs::kMaxBucketBitCount) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "inode {} has more than 2^{} stripes of 2^{} buckets",
                          cursor.GetItem().owner, kMaxStripeBitCount, fs::kMaxBucketBitCount);
    }
    const ScanPage page = CO_TRY(co_await ReadPage(cursor.GetRange(), true, recorder));
    // The blocks of an unowned range are inodes, which have been checked, or orphans.
    if (cursor.GetItem().kind != RangeKind::kUnowned)
      CO_TRY(co_await CheckHistories(page.blocks, recorder));
    for (const Block& block : page.blocks) {
      CheckRangeBlock(cursor.GetItem(), block, recorder, response);
    }
    cursor.SetRemainder(page.remainder);
  }
  response.progress = cursor.GetProgress();
  response.output = recorder.TakeOutput();
  co_return response;
}

Task<Result<CompareReplicasResponse>> CheckService::HandleRequest(CompareReplicasRequest request) {
  CompareReplicasResponse response;
  ItemCursor cursor(membership_.GetLoop(), request.items);
  while (cursor.ShouldContinue() && response.findings.size() < kMaxFindingCount) {
    block::ReplicaComparison comparison = CO_TRY(co_await block::CompareReplicas(
        membership_, blocks_, cursor.GetRange(), request.compares_data, cursor.GetDeadline()));
    for (block::ReplicaDifference& difference : comparison.differences) {
      // The tail of a live log may be on one replica only. The description names the versions.
      if (wal::IsBlockOfCurrentLog(membership_.GetMap(), difference.number)) continue;
      const Version witness = std::hash<std::string>()(difference.description);
      response.findings.push_back({FindingKind::kReplicasDiffer, difference.number, witness,
                                   std::move(difference.description)});
    }
    for (const Block& block : comparison.corrupt_blocks) {
      response.findings.push_back(MakeLostBlockFinding(membership_.GetMap(), block));
    }
    cursor.SetRemainder(comparison.remainder);
  }
  response.progress = cursor.GetProgress();
  co_return response;
}

rpc::ResponseTask<DiscardLostRangesRequest> CheckService::HandleRequest(
    DiscardLostRangesRequest request) {
  DiscardLostRangesRequest::Response response;
  for (const RangeItem& item : request.items) {
    CO_TRY(CheckNoLogCheckpoint(membership_.GetMap(), item.range));
    for (const auto& [disk, store] : server_.ListStores()) {
      response.has_damage |= CO_TRY(co_await block::DiscardLostRanges(
          membership_, disk, *store, item.range, fs::SalvageBlock));
    }
  }
  for (const BlockNumber number : request.differing_blocks) {
    for (const auto& [disk, store] : server_.ListStores()) {
      response.has_copied_block |=
          CO_TRY(co_await block::CopyLatestVersion(membership_, disk, *store, number));
    }
  }
  co_return response;
}

}  // namespace wutong::fsck
