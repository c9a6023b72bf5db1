#include "fsck/differing_blocks.h"

#include "fsck/messages.h"

namespace wutong::fsck {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr int kMaxAttemptCount = 50;

// Returns whether a replica has changed.
Task<Result<bool>> TryRepairBlock(CheckSource& source, const cluster::ClusterMap& map,
                                  BlockNumber number) {
  const DiscardLostRangesRequest request{.epoch = map.epoch, .differing_blocks = {number}};
  bool has_copied_block = false;
  for (const cluster::Replica& replica : map.groups[GetGroupId(number)].write_set) {
    const auto response = CO_TRY(
        co_await source.GetRpcEndpoint().Call(map.nodes.at(replica.node).address, {}, request,
                                              {rpc::Channel::kBackground, kCheckRequestTimeout}));
    has_copied_block |= response.has_copied_block;
  }
  co_return has_copied_block;
}

}  // namespace

Task<Result<Epoch>> RepairDifferingBlocks(CheckSource& source,
                                          const std::vector<Finding>& findings) {
  if (std::ranges::count(findings, FindingKind::kReplicasDiffer, &Finding::kind) == 0) co_return 0;
  cluster::ClusterMap map = CO_TRY(co_await source.GetMap());
  std::map<GroupId, uint32_t> counter_loss_counts;  // 0 keeps a group's count.
  for (const Finding& finding : findings) {
    if (finding.kind != FindingKind::kReplicasDiffer) continue;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      const Result<bool> has_copied_block = co_await TryRepairBlock(source, map, finding.block);
      // An attempt that fails may have changed a replica too.
      if (has_copied_block.value_or(true)) counter_loss_counts[GetGroupId(finding.block)] = 0;
      if (has_copied_block || has_copied_block.error().code == ErrorCode::kCorrupt) break;
      co_await Sleep(kRetryInterval);
      map = (co_await source.GetMap()).value_or(map);
    }
  }
  if (counter_loss_counts.empty()) co_return 0;
  const Epoch min_loss_epoch = CO_TRY(co_await source.GetMap()).epoch + 1;
  // Nodes drop their cached copies of the earlier versions.
  const cluster::DeclareRangesLost change{{counter_loss_counts.begin(), counter_loss_counts.end()}};
  CO_TRY(co_await source.ChangeMap(change));
  co_return min_loss_epoch;
}

}  // namespace wutong::fsck
