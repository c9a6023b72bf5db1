#include "fs/space/space_survey.h"

#include <ranges>

#include "block/block_disk.h"
#include "cluster/barrier.h"
#include "cluster/edits/write_sets.h"
#include "cluster/retry_backoff.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// Bounds the share of its time that a node spends on surveys when a large cluster is full.
constexpr Duration kRoundIntervalPerNode = 250us;
constexpr Duration kRetryDelay = 50ms;
// A store counts discarded data as used until its next checkpoint, which comes sooner on the disks
// that are being written. Writers would fill those alone, and strand the space of the others. A
// survey therefore requests a checkpoint once discards may have freed this share of the capacity.
constexpr double kMaxUnappliedDiscardShare = 0.01;
constexpr Duration kDiscardCheckpointTimeout = 1s;
// Among many ephemeral nodes, some have always just vanished.
constexpr Duration kEphemeralAnswerTimeout = 100ms;

struct SurveyRequest {
  static constexpr rpc::MethodId kMethod = 90;
  using Response = SpaceSurvey;
  SurveyDepth depth = SurveyDepth::kMeasure;
};

struct ReportPromisesRequest {
  static constexpr rpc::MethodId kMethod = 91;
  using Response = PromisedSpace;
  SurveyDepth depth = SurveyDepth::kMeasure;
};

struct MeasureDisksRequest {
  static constexpr size_t kBaseFieldCount = 1;
  static constexpr rpc::MethodId kMethod = 92;
  using Response = std::vector<DiskUsage>;
  SurveyDepth depth = SurveyDepth::kMeasure;
  uint64_t max_buffered_bytes = 0;  // Only earlier releases set it.
};

// In ascending order, without the ephemeral ones.
std::vector<NodeId> ListLiveNodes(const cluster::ClusterMap& map) {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : map.nodes) {
    if (node.incarnation != 0 && !node.is_ephemeral) nodes.push_back(id);
  }
  return nodes;
}

uint64_t CountSurplusBytes(const cluster::ClusterMap& map, cluster::DiskId disk,
                           const cluster::GroupUsage& groups) {
  uint64_t surplus_bytes = 0;
  for (const auto& [group, byte_count] : groups) {
    if (group >= map.groups.size() || !map.IsHealthy(group)) continue;
    const cluster::Replica* replica = map.groups[group].FindReplica(disk);
    if (replica == nullptr || !replica->is_complete) surplus_bytes += byte_count;
  }
  return surplus_bytes;
}

template <typename Request>
auto CallLiveNodes(cluster::Membership& membership, Request request) {
  std::vector<rpc::ResponseTask<Request>> calls;
  for (const NodeId node : ListLiveNodes(membership.GetMap())) {
    calls.push_back(membership.Call(node, request));
  }
  return WhenAllSucceed(std::move(calls));
}

}  // namespace

SpaceSurveyor::SpaceSurveyor(cluster::Membership& membership, block::BlockServer* local_server,
                             PromiseSource report_promises)
    : membership_(membership),
      local_server_(local_server),
      report_promises_(std::move(report_promises)) {
  membership.Serve<SurveyRequest>(
      [this](rpc::CallHeader, auto request) { return JoinNextRound(request.depth); });
  membership.Serve<ReportPromisesRequest>(
      [this](rpc::CallHeader, auto request) { return ReportPromises(request.depth); });
  membership.Serve<MeasureDisksRequest>(
      [this](rpc::CallHeader, auto request) { return MeasureDisks(request.depth); });
}

Task<SpaceSurvey> SpaceSurveyor::RunSurvey(SurveyDepth depth) {
  ++membership_.GetLoop().GetMetrics().GetValue("fs_space_surveys_total");
  for (cluster::RetryBackoff backoff(membership_, kRetryDelay);; co_await backoff.WaitForRetry()) {
    const std::vector<NodeId> nodes = ListLiveNodes(membership_.GetMap());
    if (nodes.empty()) continue;
    Result<SpaceSurvey> survey = co_await membership_.Call(nodes.front(), SurveyRequest{depth});
    if (survey) co_return *std::move(survey);
  }
}

Task<Result<SpaceSurvey>> SpaceSurveyor::JoinNextRound(SurveyDepth depth) {
  if (!next_round_) next_round_ = std::make_shared<Round>();
  const std::shared_ptr<Round> round = next_round_;
  round->depth = std::max(round->depth, depth);
  const Semaphore::Permit permit = co_await round_mutex_.Acquire();
  if (!round->result) {
    EventLoop& loop = membership_.GetLoop();
    co_await Sleep(next_round_time_ - loop.GetTime());
    next_round_time_ = loop.GetTime() + kRoundIntervalPerNode * membership_.GetMap().nodes.size();
    next_round_.reset();
    round->result.emplace(co_await RunRound(round->depth));
  }
  co_return *round->result;
}

Task<Result<SpaceSurvey>> SpaceSurveyor::RunRound(SurveyDepth depth) {
  SpaceSurvey survey;
  std::vector<Task<Result<std::vector<PromisedSpace>>>> collections;
  collections.push_back(CallLiveNodes(membership_, ReportPromisesRequest{depth}));
  collections.push_back(CollectEphemeralPromises(depth));
  const auto promises = CO_TRY(co_await WhenAllSucceed(std::move(collections)));
  for (const PromisedSpace& promised : std::views::join(promises)) {
    survey.promised.unstored_bytes += promised.unstored_bytes;
    survey.promised.credit_bytes += promised.credit_bytes;
    survey.promised.incomplete_append_bytes += promised.incomplete_append_bytes;
    survey.promised.frees.has_any |= promised.frees.has_any;
    survey.promised.frees.byte_count += promised.frees.byte_count;
  }
  const auto usages = CO_TRY(co_await CallLiveNodes(membership_, MeasureDisksRequest{depth}));
  for (const std::vector<DiskUsage>& disks : usages) {
    survey.disks.insert(survey.disks.end(), disks.begin(), disks.end());
  }
  co_return survey;
}

// A deeper survey decides on ENOSPC, so it needs each node's answer or fence.
Task<Result<std::vector<PromisedSpace>>> SpaceSurveyor::CollectEphemeralPromises(
    SurveyDepth depth) {
  const cluster::ClusterMap& map = membership_.GetMap();
  // An answer after the timeout counts for the next survey.
  const auto done = std::make_shared<Event>();
  membership_.GetScope().Spawn(UpdateEphemeralPromises(depth, done));
  if (depth > SurveyDepth::kMeasure) {
    co_await done->Wait();
  } else if (!done->IsSet()) {
    co_await RunWithTimeout(done->Wait(), kEphemeralAnswerTimeout);
  }
  std::erase_if(ephemeral_promises_,
                [&map](const auto& entry) { return !map.IsLive(entry.first); });
  const auto promises = std::views::values(ephemeral_promises_);
  co_return std::vector(promises.begin(), promises.end());
}

Task<> SpaceSurveyor::UpdateEphemeralPromises(SurveyDepth depth, std::shared_ptr<Event> done) {
  cluster::BarrierState barrier(membership_.GetMap(), cluster::EndState::kFenced,
                                &cluster::NodeRecord::is_ephemeral);
  co_await cluster::RunBarrier(membership_, barrier, ReportPromisesRequest{depth},
                               rpc::Channel::kForeground,
                               [this](Incarnation incarnation, const PromisedSpace& promised) {
                                 ephemeral_promises_[incarnation] = promised;
                               });
  done->Set();
}

Task<Result<PromisedSpace>> SpaceSurveyor::ReportPromises(SurveyDepth depth) {
  co_return co_await report_promises_(depth);
}

Task<Result<std::vector<DiskUsage>>> SpaceSurveyor::MeasureDisks(SurveyDepth depth) {
  std::vector<DiskUsage> disks;
  if (local_server_ == nullptr) co_return disks;
  for (const auto& [id, store] : local_server_->ListStores()) {
    const bool is_reclaiming = depth >= SurveyDepth::kReclaim;
    const uint64_t discard_count = local_server_->GetDiscardedDataBlockCount(id);
    // The difference wraps around if the disk's service has restarted.
    if (is_reclaiming ||
        discard_count - applied_discard_counts_[id] >
            kMaxUnappliedDiscardShare * store->GetUsage().capacity_bytes / kMaxBlockSize) {
      applied_discard_counts_[id] = discard_count;
      std::ignore = co_await RunWithTimeout(
          store->RefreshDigests(), is_reclaiming ? kSurveyStepTimeout : kDiscardCheckpointTimeout);
    }
    const cluster::DiskStatus usage = block::BlockDisk(store).GetStatus();
    disks.push_back({id, usage.capacity_bytes, usage.used_bytes,
                     CountSurplusBytes(membership_.GetMap(), id, usage.groups)});
  }
  co_return disks;
}

}  // namespace wutong::fs
