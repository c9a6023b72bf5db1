#include "fsck/range_loss.h"

#include "fsck/messages.h"
#include "wal/log_format.h"

namespace wutong::fsck {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kDiscardTimeout = 10min;

// Fails with kUnavailable while a replica is still damaged.
Task<Result<>> TryDiscardRange(CheckSource& source, BlockRange range, uint32_t counter_loss_count) {
  const cluster::ClusterMap map = CO_TRY(co_await source.GetMap());
  const GroupId group = GetGroupId(range.first);
  // A node with an earlier map would restart absent counters at numbers that have been used.
  const auto may_have_earlier_map = [loss_epoch = map.GetLastLossEpoch()](const auto& entry) {
    return entry.second.state == cluster::IncarnationState::kLive &&
           entry.second.join_epoch <= loss_epoch;
  };
  if (map.groups[group].CountCounterLosses() < counter_loss_count || !map.IsHealthy(group) ||
      std::ranges::any_of(map.incarnations, may_have_earlier_map)) {
    co_return MakeError(ErrorCode::kUnavailable, "a node has not rejoined, or group {} is degraded",
                        group);
  }
  const DiscardLostRangesRequest request{map.epoch, {{range}}};
  bool has_damage = false;
  for (const cluster::Replica& replica : map.groups[group].write_set) {
    const auto response = CO_TRY(
        co_await source.GetRpcEndpoint().Call(map.nodes.at(replica.node).address, {}, request,
                                              {rpc::Channel::kBackground, kCheckRequestTimeout}));
    has_damage |= response.has_damage;
  }
  if (!has_damage) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "a replica of group {} is still damaged", group);
}

}  // namespace

std::vector<BlockRange> ListLostRanges(const std::vector<Finding>& findings) {
  std::vector<BlockRange> ranges;
  for (const Finding& finding : findings) {
    if (finding.lost_number_count > 0) ranges.push_back({finding.block, finding.lost_number_count});
  }
  return ranges;
}

Result<> CheckNoLogCheckpoint(const cluster::ClusterMap& map, BlockRange range) {
  const GroupId group = GetGroupId(range.first);
  for (const auto& [incarnation, record] : map.incarnations) {
    const BlockRange slots{wal::LogLocation{incarnation, group}.GetRange().first,
                           block::kRingOffset};
    if ((record.log_group == group || std::ranges::count(record.spare_log_groups, group) > 0) &&
        (range.Contains(slots.first) || slots.Contains(range.first))) {
      return MakeError(ErrorCode::kCorrupt,
                       "the index of group {} has lost a part of the log of node {:?}; stop that "
                       "node, and repeat this command with --log {}",
                       group, map.nodes.at(record.node).name, incarnation);
    }
  }
  return {};
}

Task<Result<Epoch>> AcceptRangeLoss(CheckSource& source, std::vector<BlockRange> ranges) {
  const cluster::ClusterMap map = CO_TRY(co_await source.GetMap());
  std::map<GroupId, uint32_t> counter_loss_counts;
  bool loses_counters = false;
  for (const BlockRange range : ranges) {
    CO_TRY(CheckNoLogCheckpoint(map, range));
    const GroupId group = GetGroupId(range.first);
    const bool has_counters = GetBlockIndex(range.first) == 0;
    uint32_t& count = counter_loss_counts[group];
    count = std::max(count, map.groups[group].CountCounterLosses() + has_counters);
    loses_counters |= has_counters;
  }
  const cluster::DeclareRangesLost change{{counter_loss_counts.begin(), counter_loss_counts.end()}};
  if (loses_counters) CO_TRY(co_await source.ChangeMap(change));

  const EventLoop& loop = co_await GetCurrentLoop();
  const TimePoint deadline = loop.GetTime() + kDiscardTimeout;
  for (size_t index = 0; index < ranges.size();) {
    const Result<> result = co_await TryDiscardRange(
        source, ranges[index], counter_loss_counts[GetGroupId(ranges[index].first)]);
    if (result) {
      ++index;
    } else if (result.error().code == ErrorCode::kCorrupt || loop.GetTime() >= deadline) {
      co_return std::unexpected(result.error());
    } else {
      co_await Sleep(kRetryInterval);
    }
  }
  const Epoch min_loss_epoch = CO_TRY(co_await source.GetMap()).epoch + 1;
  // Nodes drop their cached copies of the blocks, and create a root directory if it is among them.
  CO_TRY(co_await source.ChangeMap(change));
  co_return min_loss_epoch;
}

}  // namespace wutong::fsck
