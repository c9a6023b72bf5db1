#include "fs/space/space_manager.h"

#include <ranges>

#include "base/safety_rules.h"
#include "cluster/map/usable_bytes.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// The time in which stored data shows in the controller's report.
constexpr Duration kReportDelay = 3s;
// Reports may be far off for this long after a node has started or has needed a survey.
constexpr Duration kExactUsagePeriod = 10s;
// Bounds the wait beside a program that keeps freeing too little.
constexpr Duration kMaxFreeWaitTime = 60s;
// If a survey takes longer, `df` shows the report.
constexpr Duration kUsageTimeout = 2s;
constexpr Duration kFreePollInterval = 100ms;
constexpr Duration kDiskSpaceTimeout = 10min;
constexpr uint64_t kMinBufferBytes = 2 * kMiB;

Task<> RunAndSetEvent(Task<> task, std::shared_ptr<Event> completed) {
  co_await task;
  completed->Set();
}

// A commit must not be cancelled, so `step` runs on after the timeout. Returns false then.
Task<bool> WaitForStep(TaskScope& scope, Task<> step) {
  const auto completed = std::make_shared<Event>();
  scope.Spawn(RunAndSetEvent(std::move(step), completed));
  co_return (co_await RunWithTimeout(completed->Wait(), kSurveyStepTimeout)).has_value();
}

// The bytes that fit with all their copies until each failure domain has `utilization`.
int64_t ComputeFreeBytes(const cluster::ClusterMap& map, const std::vector<DiskUsage>& disks,
                         double utilization) {
  std::map<std::string_view, int64_t> bytes_by_domain;
  for (const DiskUsage& disk : disks) {
    const auto record = map.disks.find(disk.id);
    if (record == map.disks.end()) continue;
    const cluster::NodeRecord& node = map.nodes.at(record->second.node);
    const bool is_draining = record->second.is_draining || node.is_draining;
    bytes_by_domain[node.failure_domain] += static_cast<int64_t>(
        (is_draining ? 0 : disk.capacity_bytes * utilization) - disk.used_bytes);
  }
  std::vector<int64_t> domain_bytes;
  domain_bytes.reserve(bytes_by_domain.size());
  for (const auto& [domain, byte_count] : bytes_by_domain) {
    // ComputeUsableBytes would require no copy in a domain of 0 bytes.
    domain_bytes.push_back(std::max<int64_t>(byte_count, 1));
  }
  return cluster::ComputeUsableBytes(std::move(domain_bytes), map.replica_count);
}

// Whether a survey that began in `epoch`, with `incarnations`, has missed a disk, or the frees of a
// log, which a recovery takes over. Other changes of the map, such as moves, add no space.
bool MayHaveUnsurveyedSpace(const cluster::ClusterMap& map, Epoch epoch,
                            const std::vector<Incarnation>& incarnations) {
  const auto is_live = [&map](Incarnation incarnation) { return map.IsLive(incarnation); };
  const auto is_new = [epoch](const cluster::DiskRecord& disk) {
    return disk.attach_epoch > epoch;
  };
  return !std::ranges::all_of(incarnations, is_live) ||
         !std::ranges::all_of(map.incarnations | std::views::keys, is_live) ||
         std::ranges::any_of(map.disks | std::views::values, is_new);
}

}  // namespace

SpaceManager::SpaceManager(cluster::Membership& membership, block::BlockServer* local_server,
                           wal::WriteAheadLog& log, GroupSelector& groups)
    : membership_(membership),
      log_(log),
      groups_(groups),
      surveyor_(membership, local_server, std::bind_front(&SpaceManager::ReportPromises, this)),
      measuring_deadline_(GetTime() + kExactUsagePeriod) {}

SpaceUsage SpaceManager::GetReportedUsage() {
  const cluster::ClusterSpace space = membership_.GetClusterSpace();
  if (space.capacity_bytes == 0) return {};
  // The report may precede a disk that has just been added.
  const auto capacity_bytes = static_cast<uint64_t>(
      std::max(space.capacity_bytes, groups_.GetOnlineCapacity()) * groups_.GetFillLimits().full);
  return {capacity_bytes, capacity_bytes - std::min(capacity_bytes, space.used_bytes)};
}

uint64_t SpaceManager::GetNodeShare(int64_t byte_count) const {
  return std::max<int64_t>(byte_count, 0) / (4 * membership_.GetMap().nodes.size());
}

// Credit that no survey has confirmed is small enough for the headroom of the disks to hold that of
// all nodes twice. With disks of terabytes it exceeds what a node can write between two reports.
void SpaceManager::AdjustCreditToReport() {
  const uint64_t online_bytes = groups_.GetOnlineCapacity();
  const bool has_lost_capacity = online_bytes < std::exchange(online_capacity_bytes_, online_bytes);
  if (GetTime() < next_report_time_ && !has_lost_capacity) return;
  SpaceUsage usage = GetReportedUsage();
  if (usage.capacity_bytes == 0) return;
  // The report may count a disk that is offline.
  const auto offline_bytes = static_cast<uint64_t>(
      std::max(0.0, usage.capacity_bytes - (online_bytes * groups_.GetFillLimits().full)));
  usage.capacity_bytes -= offline_bytes;
  usage.available_bytes -= std::min(usage.available_bytes, offline_bytes);
  next_report_time_ = GetTime() + kReportDelay;
  available_bytes_ = usage.available_bytes;
  const double headroom_share = (FillLimits::kExhausted / groups_.GetFillLimits().full) - 1;
  uint64_t unconfirmed_bytes = GetNodeShare(usage.capacity_bytes * headroom_share);
  unconfirmed_bytes -=
      std::min(unconfirmed_bytes, reserved_bytes_ + write_back_.get_unstored_bytes());
  credit_bytes_ =
      std::min(std::max(credit_bytes_, unconfirmed_bytes), GetNodeShare(available_bytes_));
  renewal_threshold_bytes_ = credit_bytes_ / 4 * 3;
}

Task<Result<SpaceReservation>> SpaceManager::Reserve(uint64_t byte_count) {
  byte_count = (byte_count + Buffer::kPageSize - 1) / Buffer::kPageSize * Buffer::kPageSize;
  AdjustCreditToReport();
  while (credit_bytes_ < byte_count) CO_TRY(co_await AcquireCredit(byte_count));
  credit_bytes_ -= byte_count;
  reserved_bytes_ += byte_count;
  SpaceReservation reservation(&reserved_bytes_, {byte_count});
  if (credit_bytes_ < renewal_threshold_bytes_ && credit_mutex_.IsIdle()) {
    membership_.GetScope().Spawn(RenewCreditInBackground());
  }
  co_return reservation;
}

Task<> SpaceManager::RenewCreditInBackground() {
  const Semaphore::Permit permit = co_await credit_mutex_.Acquire();
  const uint64_t target_bytes = std::max(credit_bytes_, GetNodeShare(available_bytes_));
  co_await RequestCredit(0, target_bytes - credit_bytes_, SurveyDepth::kMeasure);
}

Task<Result<>> SpaceManager::AcquireCredit(uint64_t byte_count) {
  const TimePoint call_time = GetTime();
  const Semaphore::Permit permit = co_await credit_mutex_.Acquire();
  if (credit_bytes_ >= byte_count) co_return {};
  if (refusal_time_ > call_time && refused_bytes_ <= byte_count) co_return MakePosixError(ENOSPC);
  co_await RequestCredit(byte_count, GetNodeShare(available_bytes_), SurveyDepth::kMeasure);
  if (credit_bytes_ >= byte_count) co_return {};

  TimePoint attempt_time;
  const Result<> result = co_await RepeatWhileFreeing(
      [&] {
        attempt_time = GetTime();
        return RequestCredit(byte_count, 0, SurveyDepth::kFlush);
      },
      [&](const Estimate& estimate) {
        headroom_bytes_ = estimate.headroom_bytes;
        return credit_bytes_ >= byte_count;
      });
  if (!result) {
    refused_bytes_ = byte_count;
    refusal_time_ = attempt_time;
    headroom_credit_bytes_ = std::max<uint64_t>(GetNodeShare(headroom_bytes_), 1);
  }
  co_return result;
}

Task<Result<>> SpaceManager::CheckAvailable(uint64_t byte_count) {
  AdjustCreditToReport();
  const auto is_sufficient = [byte_count](const Estimate& estimate) {
    return std::cmp_greater_equal(estimate.available_bytes, byte_count);
  };
  const uint64_t capacity_bytes = GetReportedUsage().capacity_bytes;
  if (capacity_bytes != 0 && byte_count > capacity_bytes) co_return MakePosixError(ENOSPC);
  if (is_sufficient({.available_bytes = available_bytes_ / 2})) co_return {};
  if (is_sufficient(co_await EstimateSpace(SurveyDepth::kMeasure))) co_return {};
  co_return co_await RepeatWhileFreeing([this] { return EstimateSpace(SurveyDepth::kReclaim); },
                                        is_sufficient);
}

bool SpaceManager::HasRecentlyRefused(uint64_t byte_count) const {
  return refused_bytes_ > 0 && credit_bytes_ < byte_count &&
         GetTime() < refusal_time_ + kReportDelay;
}

bool SpaceManager::TryReserveHeadroom(uint64_t byte_count) {
  if (!HasHeadroom() || (headroom_credit_bytes_ == 0 && byte_count > 0)) return false;
  // The last reservation may exceed the share, which can be smaller than one block.
  headroom_credit_bytes_ -= std::min(headroom_credit_bytes_, byte_count);
  return true;
}

uint64_t SpaceManager::GetMaxBufferedBytes() {
  const double headroom_share = FillLimits::kExhausted - groups_.GetFillLimits().full;
  return std::max<uint64_t>(
      groups_.GetOnlineCapacity() * headroom_share / membership_.GetMap().nodes.size(),
      kMinBufferBytes);
}

Task<Result<>> SpaceManager::WaitForDiskSpace() {
  if (!HasRecentlyLackedDiskSpace()) exhaustion_start_time_ = GetTime();
  // With kFlush, the survey would wait for the caller.
  co_return co_await RepeatWhileFreeing([this] { return EstimateSpace(SurveyDepth::kReclaim); },
                                        [this](const Estimate&) {
                                          exhaustion_deadline_ = GetTime() + kExactUsagePeriod;
                                          return !groups_.IsExhausted();
                                        });
}

bool SpaceManager::HasDiskSpaceTimedOut() const {
  return GetTime() >= exhaustion_start_time_ + kDiskSpaceTimeout;
}

Task<Result<>> SpaceManager::WaitForMetadataSpace(BlockNumber number) {
  if (groups_.HasMetadataSpace(number)) co_return {};
  co_return co_await RepeatWhileFreeing(
      [this] { return EstimateSpace(SurveyDepth::kReclaim); },
      [&](const Estimate&) { return groups_.HasMetadataSpace(number); });
}

Task<Result<>> SpaceManager::WaitForUpdateSpace(BlockNumber number, UpdateKind kind) {
  if (groups_.HasSpaceForUpdate(number, kind)) co_return {};
  const Result<> result = co_await RepeatWhileFreeing(
      [this] { return EstimateSpace(SurveyDepth::kReclaim); },
      [&](const Estimate&) { return groups_.HasSpaceForUpdate(number, kind); });
  if (kind != UpdateKind::kRemoval) co_return result;
  // Heartbeats update the map and the utilizations, so this needs no further survey.
  while (!groups_.HasSpaceForUpdate(number, kind)) co_await Sleep(kFreePollInterval);
  co_return {};
}

Task<Result<>> SpaceManager::RepeatWhileFreeing(
    std::function<Task<Estimate>()> attempt, std::function<bool(const Estimate&)> is_sufficient) {
  const cluster::ClusterMap& map = membership_.GetMap();
  for (TimePoint deadline = TimePoint::max();;) {
    co_await groups_.WaitForGroups();
    const Epoch epoch = map.epoch;
    const auto keys = map.incarnations | std::views::keys;
    const std::vector<Incarnation> incarnations(keys.begin(), keys.end());
    const Estimate estimate = co_await attempt();
    reclaiming_deadline_ = measuring_deadline_ = GetTime() + kExactUsagePeriod;
    if (is_sufficient(estimate)) co_return {};
    const bool may_gain_space =
        estimate.frees.has_any || MayHaveUnsurveyedSpace(map, epoch, incarnations);
    deadline = std::min(deadline, GetTime() + kMaxFreeWaitTime);
    if (!may_gain_space || GetTime() >= deadline) co_return MakePosixError(ENOSPC);
    co_await Sleep(kFreePollInterval);
  }
}

Task<SpaceManager::Estimate> SpaceManager::RequestCredit(uint64_t required_bytes,
                                                         uint64_t extra_bytes, SurveyDepth depth) {
  CHECK(!credit_mutex_.IsIdle());
  required_bytes_ = required_bytes;
  extra_bytes_ = extra_bytes;
  Estimate estimate = co_await EstimateSpace(depth);
  // Data that was being stored during the survey may have been counted twice.
  estimate.frees.has_any |= estimate.unpromised_bytes + estimate.storable_bytes >= 0;
  credit_bytes_ += std::exchange(required_bytes_, 0) + std::exchange(extra_bytes_, 0);
  credit_bytes_ -= std::clamp<int64_t>(-estimate.unpromised_bytes, 0, credit_bytes_);
  renewal_threshold_bytes_ = credit_bytes_ / 2;
  available_bytes_ = estimate.available_bytes;
  next_report_time_ = GetTime() + kReportDelay;
  measuring_deadline_ = GetTime() + kExactUsagePeriod;
  co_return estimate;
}

Task<SpaceManager::Estimate> SpaceManager::EstimateSpace(SurveyDepth depth) {
  const SpaceSurvey survey = co_await surveyor_.RunSurvey(depth);
  const cluster::ClusterMap& map = membership_.GetMap();
  const FillLimits limits = groups_.GetFillLimits();
  int64_t used_bytes = 0;
  std::map<cluster::DiskId, uint64_t> free_bytes;
  std::map<cluster::DiskId, uint64_t> headroom_bytes;
  for (const DiskUsage& disk : survey.disks) {
    membership_.RecordDiskUtilization(
        disk.id, cluster::EncodeUtilization(disk.used_bytes, disk.capacity_bytes));
    used_bytes +=
        (disk.used_bytes - std::min(disk.used_bytes, disk.surplus_bytes)) / map.replica_count;
    free_bytes[disk.id] = std::max(0.0, (disk.capacity_bytes * limits.overfull) - disk.used_bytes);
    headroom_bytes[disk.id] =
        std::max(0.0, (disk.capacity_bytes * FillLimits::kExhausted) - disk.used_bytes);
  }
  int64_t total_bytes =
      static_cast<int64_t>(groups_.GetOnlineCapacity() * limits.full) - used_bytes;
  // `used_bytes` then counts copies in a large domain for which the capacity has no partner.
  if (std::ranges::any_of(map.disks | std::views::values, &cluster::DiskRecord::MayReturn)) {
    total_bytes = std::max(total_bytes, ComputeFreeBytes(map, survey.disks, limits.full));
  }
  const auto placeable_bytes =
      static_cast<int64_t>(ComputePlaceableBytes(map, std::move(free_bytes)));
  const auto unstored_bytes = static_cast<int64_t>(survey.promised.unstored_bytes);
  const auto credit_bytes = static_cast<int64_t>(survey.promised.credit_bytes);
  const int64_t unallocated_bytes = std::min(total_bytes, placeable_bytes * map.replica_count);
  co_return Estimate{unallocated_bytes - unstored_bytes,
                     std::min(unallocated_bytes, placeable_bytes) - unstored_bytes - credit_bytes,
                     unstored_bytes - static_cast<int64_t>(survey.promised.incomplete_append_bytes),
                     survey.promised.frees, ComputePlaceableBytes(map, std::move(headroom_bytes))};
}

Task<PromisedSpace> SpaceManager::ReportPromises(SurveyDepth depth) {
  // On exhausted disks, the commits would wait for this survey.
  if (depth >= SurveyDepth::kFlush && !groups_.IsExhausted()) {
    co_await WaitForStep(membership_.GetScope(), write_back_.store_all());
  }
  PendingFrees frees = IsRuleEnabled("wait_for_frees") ? count_frees_() : PendingFrees();
  if (depth >= SurveyDepth::kReclaim) {
    // A discard that a slow disk has yet to receive is a pending free.
    if (!co_await WaitForStep(membership_.GetScope(), log_.Checkpoint())) {
      frees.has_any |=
          std::ranges::all_of(membership_.GetMap().groups, &cluster::GroupRecord::IsWritable);
    }
    credit_bytes_ = extra_bytes_ = renewal_threshold_bytes_ = 0;
    available_bytes_ = 0;
    next_report_time_ = GetTime() + kReportDelay;
  }
  if (!IsRuleEnabled("count_unstored_data")) co_return PromisedSpace{0, 0, frees};
  co_return PromisedSpace{
      .unstored_bytes = reserved_bytes_ + write_back_.get_unstored_bytes(),
      .credit_bytes = credit_bytes_ + required_bytes_ + extra_bytes_,
      .frees = frees,
      .incomplete_append_bytes =
          depth >= SurveyDepth::kFlush ? write_back_.count_incomplete_append_bytes() : 0};
}

Task<SpaceUsage> SpaceManager::GetUsage() {
  SpaceUsage usage = co_await MeasureUsage();
  usage.capacity_bytes -= std::min(usage.capacity_bytes, kUnreportedBytes);
  usage.available_bytes -= std::min(usage.available_bytes, kUnreportedBytes);
  co_return usage;
}

Task<SpaceUsage> SpaceManager::MeasureUsage() {
  while (GetReportedUsage().capacity_bytes == 0) co_await membership_.GetChangeCondition().Wait();
  SpaceUsage usage = GetReportedUsage();
  if (GetTime() >= measuring_deadline_) co_return usage;
  const SurveyDepth depth =
      GetTime() < reclaiming_deadline_ ? SurveyDepth::kReclaim : SurveyDepth::kMeasure;
  if (const auto estimate = co_await RunWithTimeout(EstimateSpace(depth), kUsageTimeout)) {
    usage.available_bytes = std::clamp<int64_t>(
        estimate->available_bytes + estimate->frees.byte_count, 0, usage.capacity_bytes);
  }
  co_return usage;
}

}  // namespace wutong::fs
