#include "usage/usage_scan.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "block/partial_scan.h"
#include "fs/space/serial_numbers.h"
#include "runtime/combinators.h"
#include "usage/inode_usage.h"

namespace wutong::usage {
namespace {

// A foreground request can wait behind this many blocks, in the event loop and on the disk.
constexpr uint32_t kScanBlockCount = 256;
// Bounds a page to 1 MiB.
constexpr size_t kMaxRowCount = 16'384;
constexpr Duration kPageDuration = 200ms;
constexpr Duration kCallTimeout = 20s;
// Outlasts a failover.
constexpr int kMaxAttemptCount = 6;
constexpr Duration kRetryInterval = 1s;

class PageBuilder {
 public:
  explicit PageBuilder(int64_t min_change_seconds) : min_change_seconds_(min_change_seconds) {}

  Result<> AddBlock(const Block& block) {
    if (const auto inode = TRY(DecodeLinkedInode(block))) AddInode(block.range.first, *inode);
    return {};
  }

  bool IsFull() const {
    return page_.file_sums.size() + page_.directories.size() + page_.linked_files.size() >=
           kMaxRowCount;
  }

  UsagePage TakePage(uint64_t next_index) {
    page_.next_index = next_index;
    return std::move(page_);
  }

 private:
  void AddInode(fs::InodeNumber number, const fs::Inode& inode) {
    const fs::InodeStatus& status = inode.status;
    InodeUsage row{number, fs::PackSerialNumber(number).value_or(0), {inode.parent, status.uid}};
    if (status.change_time.seconds >= min_change_seconds_) {
      const bool is_directory = inode.IsDirectory();
      row.owned.usage = {.allocated_bytes = ComputeAllocatedBytes(inode),
                         .apparent_bytes = status.size,
                         .file_count = is_directory ? 0U : 1U,
                         .directory_count = is_directory ? 1U : 0U};
    }
    if (inode.IsDirectory()) return page_.directories.push_back(row);
    if (row.owned.usage.IsEmpty()) return;
    if (status.link_count > 1 || inode.parent == 0) return page_.linked_files.push_back(row);
    const auto [index, is_new] =
        sum_indexes_.try_emplace({inode.parent, status.uid}, page_.file_sums.size());
    if (is_new) page_.file_sums.push_back({inode.parent, status.uid});
    page_.file_sums[index->second].usage += row.owned.usage;
  }

  int64_t min_change_seconds_;
  UsagePage page_;
  boost::unordered_flat_map<std::pair<fs::InodeNumber, uint32_t>, size_t> sum_indexes_;
};

Result<> ValidateRequest(const cluster::ClusterMap& map, const ScanUsageRequest& request) {
  if (request.group < map.groups.size() && request.first_index < fs::kFirstDataIndex) return {};
  return MakeError(ErrorCode::kInvalidArgument, "group {} has no metadata at index {}",
                   request.group, request.first_index);
}

Task<Result<UsagePage>> BuildPage(cluster::Membership& membership, block::BlockClient& blocks,
                                  std::shared_ptr<Semaphore> mutex, ScanUsageRequest request) {
  CO_TRY(ValidateRequest(membership.GetMap(), request));
  const Semaphore::Permit permit = co_await mutex->Acquire();
  const TimePoint deadline = membership.GetLoop().ComputeDeadline(kPageDuration);
  PageBuilder builder(request.min_change_seconds);
  BlockRange range{MakeBlockNumber(request.group, request.first_index),
                   fs::kFirstDataIndex - request.first_index};
  while (range.count > 0 && !builder.IsFull() && membership.GetLoop().GetTime() < deadline) {
    const block::PartialScanPage scan = CO_TRY(co_await block::ScanValidBlocks(
        membership, blocks, {range, kScanBlockCount}, membership.GetNodeId()));
    if (!scan.corrupt_blocks.empty()) {
      co_return MakeError(ErrorCode::kCorrupt,
                          "block {:#x} is corrupt on every replica; run 'wutong fsck'",
                          scan.corrupt_blocks.front().range.first);
    }
    for (const Block& block : scan.page.blocks) CO_TRY(builder.AddBlock(block));
    range = scan.page.remainder;
  }
  co_return builder.TakePage(range.count == 0 ? 0 : GetBlockIndex(range.first));
}

Task<Result<UsagePage>> CallPrimary(cluster::Membership& membership, ScanUsageRequest request) {
  const std::optional<NodeId> primary = membership.GetMap().groups[request.group].GetPrimary();
  if (!primary) co_return MakeError(ErrorCode::kUnavailable, "it has no complete replica");
  co_return co_await membership.Call(*primary, request, {rpc::Channel::kBackground, kCallTimeout});
}

}  // namespace

void ServeUsageScans(cluster::Membership& membership, block::BlockClient& blocks) {
  membership.Serve<ScanUsageRequest>([&membership, &blocks, mutex = std::make_shared<Semaphore>()](
                                         rpc::CallHeader, ScanUsageRequest request) {
    return BuildPage(membership, blocks, mutex, request);
  });
}

Task<Result<UsagePage>> ScanUsage(cluster::Membership& membership, ScanUsageRequest request) {
  CO_TRY(ValidateRequest(membership.GetMap(), request));
  for (int attempt = 1;; ++attempt) {
    Result<UsagePage> page = co_await CallPrimary(membership, request);
    if (page) co_return page;
    if (attempt == kMaxAttemptCount || page.error().code == ErrorCode::kCorrupt) {
      co_return MakeError(page.error().code, "cannot scan group {}: {}", request.group,
                          page.error().message);
    }
    co_await Sleep(kRetryInterval);
  }
}

}  // namespace wutong::usage
