#include "block/replica_comparison.h"

#include <deque>

#include "block/messages.h"
#include "block/partial_scan.h"

namespace wutong::block {
namespace {

constexpr size_t kMaxDifferenceCount = 1024;

// Iterates over the present blocks of one replica.
struct ReplicaCursor {
  NodeId node = 0;
  ScanRequest request;
  std::deque<Block> blocks;
};

// Leaves `cursor.blocks` empty only at the end of the range.
Task<Result<>> FillCursor(cluster::Membership& membership, BlockClient& client,
                          ReplicaCursor& cursor, std::vector<Block>& corrupt_blocks) {
  while (cursor.blocks.empty() && cursor.request.range.count > 0) {
    auto [page, corrupt] =
        CO_TRY(co_await ScanValidBlocksForCheck(membership, client, cursor.request, cursor.node));
    std::ranges::move(corrupt, std::back_inserter(corrupt_blocks));
    std::ranges::move(page.blocks, std::back_inserter(cursor.blocks));
    // The scan may have taken the index, with the small blocks in it, from the cache.
    BlockRange range{cursor.request.range.first, cursor.request.range.count - page.remainder.count};
    while (cursor.request.includes_data && range.count > 0) {
      const ScanBlocksRequest request{{.range = range, .includes_data = false},
                                      /*verifies_index=*/true};
      range = CO_TRY(co_await membership.Call(cursor.node, request, {rpc::Channel::kBackground}))
                  .remainder;
    }
    cursor.request.range = page.remainder;
  }
  co_return {};
}

std::optional<Block> TakeBlock(ReplicaCursor& cursor, BlockNumber number) {
  if (cursor.blocks.empty() || cursor.blocks.front().range.first != number) return std::nullopt;
  Block block = std::move(cursor.blocks.front());
  cursor.blocks.pop_front();
  return block;
}

std::string DescribeCopy(NodeId node, const std::optional<Block>& block) {
  if (!block) return fmt::format("absent on node {}", node);
  return fmt::format("version {:#x} on node {}", block->version, node);
}

}  // namespace

Task<Result<ReplicaComparison>> CompareReplicas(cluster::Membership& membership,
                                                BlockClient& blocks, BlockRange range,
                                                bool compares_data, TimePoint deadline) {
  const GroupId group = GetGroupId(range.first);
  std::deque<ReplicaCursor> cursors;
  if (group < membership.GetMap().groups.size()) {
    for (const cluster::Replica& replica : membership.GetMap().groups[group].write_set) {
      if (!replica.is_complete) continue;
      cursors.push_back({replica.node, {.range = range, .includes_data = compares_data}});
    }
  }
  if (cursors.empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "group {} has no complete replica", group);
  }

  std::vector<ReplicaDifference> differences;
  std::vector<Block> corrupt_blocks;
  for (bool is_overdue = false;;) {
    std::optional<BlockNumber> number;
    for (ReplicaCursor& cursor : cursors) {
      if (cursor.blocks.empty() && cursor.request.range.count > 0) {
        CO_TRY(co_await FillCursor(membership, blocks, cursor, corrupt_blocks));
        is_overdue = membership.GetLoop().GetTime() >= deadline;
      }
      if (cursor.blocks.empty()) continue;
      const BlockNumber first = cursor.blocks.front().range.first;
      number = std::min(first, number.value_or(first));
    }
    if (!number) co_return ReplicaComparison{std::move(differences), std::move(corrupt_blocks)};

    const std::optional<Block> reference = TakeBlock(cursors.front(), *number);
    for (size_t i = 1; i < cursors.size(); ++i) {
      const std::optional<Block> copy = TakeBlock(cursors[i], *number);
      const bool has_same_version = reference && copy && reference->version == copy->version;
      if ((!reference && !copy) || (has_same_version && reference->data == copy->data)) continue;
      differences.push_back(
          {*number, fmt::format("block {:#x}: {}, {}{}", *number,
                                DescribeCopy(cursors.front().node, reference),
                                DescribeCopy(cursors[i].node, copy),
                                has_same_version ? ", with other contents" : "")});
    }
    if (is_overdue || differences.size() + corrupt_blocks.size() >= kMaxDifferenceCount) {
      co_return ReplicaComparison{std::move(differences), std::move(corrupt_blocks),
                                  range.GetSuffix(*number + 1)};
    }
  }
}

}  // namespace wutong::block
