#include "lock/table_handover.h"

#include "runtime/combinators.h"

namespace wutong::lock {
namespace {

// With both, a request stays below rpc::kMaxMessageSize.
constexpr size_t kMaxHolderCount = 200'000;
constexpr size_t kMaxStagedBytes = 4 * kMiB;

}  // namespace

Task<> SendTable(std::shared_ptr<GroupMaster> master, cluster::NodeList receivers) {
  const Mastership& mastership = master->GetMastership();
  cluster::Membership& membership = mastership.membership;
  if (!master->HasTable() || master->GetTable().HasBlockedRanges() ||
      !IsRuleEnabled("table_handover")) {
    co_return;
  }
  // The holders come first: a release is handled only after its block has been staged.
  HandoverRequest request{.group = mastership.group,
                          .primary_epoch = mastership.primary_epoch,
                          .holders = master->GetTable().ListHolders()};
  if (request.holders.size() > kMaxHolderCount) co_return;
  Result<std::vector<Block>> blocks = co_await mastership.block_server.ListStaged(
      mastership.disk, mastership.group, kMaxStagedBytes);
  if (!blocks) co_return;
  if (IsRuleEnabled("handover_has_staged_blocks")) request.staged_blocks = *std::move(blocks);
  request.highest_version = membership.GetVersionClock().GetHighest();
  std::vector<rpc::ResponseTask<HandoverRequest>> calls;
  for (const NodeId node : receivers) calls.push_back(membership.Call(node, request));
  co_await WhenAll(std::move(calls));
}

TableReceiver::TableReceiver(cluster::Membership& membership, const GroupMasters& masters)
    : membership_(membership), masters_(masters) {
  membership_.Serve<HandoverRequest>(std::bind_front(&TableReceiver::HandleRequest, this));
}

void TableReceiver::HandleMapChange(const std::vector<GroupId>& changed_groups) {
  const cluster::ClusterMap& map = membership_.GetMap();
  const Epoch next_epoch = std::exchange(last_epoch_, map.epoch) + 1;
  successions_.resize(map.groups.size());
  for (const GroupId group : changed_groups) {
    Succession& succession = successions_[group];
    const Epoch primary_epoch = map.groups[group].primary_epoch;
    if (primary_epoch == succession.primary_epoch) continue;
    const bool is_direct = primary_epoch == next_epoch || !IsRuleEnabled("handover_is_direct");
    succession = {primary_epoch, is_direct ? succession.primary_epoch : 0};
    if (auto early = early_requests_.extract(group)) {
      membership_.GetScope().Spawn(ApplyTable(std::move(early.mapped())));
    }
  }
}

rpc::ResponseTask<HandoverRequest> TableReceiver::HandleRequest(rpc::CallHeader /*header*/,
                                                                HandoverRequest request) {
  const GroupId group = request.group;
  if (group >= successions_.size() || request.primary_epoch == 0 ||
      std::ranges::any_of(request.staged_blocks, [group](const Block& block) {
        return GetGroupId(block.range.first) != group;
      })) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the lock table of group {} is malformed",
                        group);
  }
  if (request.primary_epoch == successions_[group].primary_epoch) {
    early_requests_[group] = std::move(request);
  } else {
    co_await ApplyTable(std::move(request));
  }
  co_return rpc::EmptyResponse{};
}

Task<> TableReceiver::ApplyTable(HandoverRequest request) {
  const auto entry = masters_.find(request.group);
  if (entry == masters_.end() || entry->second->HasTable() ||
      successions_[request.group].previous_primary_epoch != request.primary_epoch) {
    co_return;
  }
  const std::shared_ptr<GroupMaster> master = entry->second;
  membership_.GetVersionClock().Observe(request.highest_version);
  if (!request.staged_blocks.empty() &&
      !co_await master->GetMastership().block_server.Stage(membership_.GetIncarnation(),
                                                           std::move(request.staged_blocks))) {
    co_return;
  }
  master->InheritTable(request.holders);
}

}  // namespace wutong::lock
