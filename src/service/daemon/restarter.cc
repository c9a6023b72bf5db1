#include "daemon/restarter.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/departure_gate.h"
#include "cluster/map/handle_generation.h"
#include "daemon/mount_lookup.h"
#include "daemon/node_set_commands.h"
#include "real_runtime/direct_disk.h"
#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

// Calls wait for one attempt, and then for the restart.
constexpr Duration kAttemptTimeout = 1s;
// In addition, if the open files have changed since their reservation. It covers a node's fence.
constexpr Duration kReservationTimeout = 4s;
constexpr Duration kAttemptInterval = 300ms;
constexpr int kMaxAttemptCount = 6;
constexpr Duration kPollInterval = 1ms;
// Calls continue during each of these.
constexpr Duration kDepartureTimeout = 30s;
constexpr Duration kNameExpiryTimeout = 3s;
constexpr Duration kPageDropTimeout = 30s;
constexpr Duration kFlushTimeout = 5s;
constexpr Duration kMaxDiskRequestAge = 2s;

// execve(2) waits without a timeout for the process's io_uring requests and threads.
Result<> CheckDisksRespond(const EventLoop& loop) {
  Result<> result = real_runtime::CheckNoStalledDiskRequest(loop, kMaxDiskRequestAge);
  if (!result) result.error().message += "; wait for the disk, or stop and start the node";
  return result;
}

}  // namespace

AdminCommands Restarter::MakeCommands() {
  const auto get_run_id = [](Restarter* self, monitor::Json) -> Task<Result<monitor::Json>> {
    co_return monitor::Json(self->run_id_);
  };
  const auto list_lost_locks = [](Restarter* self, monitor::Json) -> Task<Result<monitor::Json>> {
    co_return monitor::Json(self->node_.GetFileSystem().ListUnreclaimedLockPaths());
  };
  return {{"lost-locks", {.handler = std::bind_front(list_lost_locks, this)}},
          {"restart", {.handler = std::bind_front(&Restarter::HandleRestart, this)}},
          {"run-id", {.is_read_only = true, .handler = std::bind_front(get_run_id, this)}}};
}

Task<Result<monitor::Json>> Restarter::HandleRestart(monitor::Json request) {
  if (std::exchange(is_restarting_, true)) {
    co_return MakeError(ErrorCode::kConflict, "node {:?} is already restarting", config_.name);
  }
  const Result<> result =
      co_await RunRestart(request.value("program", ""), request.value("config", ""));
  if (result) co_return monitor::Json(run_id_);
  is_restarting_ = false;
  node_.GetFileSystem().CancelHandover();
  if (fuse::Mount* const mount = mount_.FindConnectedMount()) mount->SetNameCaching(true);
  Log(LogLevel::kWarning, "restart refused: {}", result.error().message);
  co_return MakeError(result.error().code, "node {:?} has not restarted: {}", config_.name,
                      result.error().message);
}

Task<Result<>> Restarter::RunRestart(host::Path program, host::Path config_path) {
  for (const host::Path& path : {program, config_path}) {
    if (const Result<MountEntry> mount = FindMount(path);
        mount && mount->runtime_directory == config_.runtime_directory) {
      co_return MakeError(ErrorCode::kInvalidArgument, "{:?} is on the node's own mount",
                          path.native());
    }
  }
  const cluster::Membership* const membership = FindMembership();
  uint32_t feature_level = membership == nullptr ? 0 : membership->GetMap().feature_level;
  if (const fuse::Mount* const mount = mount_.FindConnectedMount();
      mount != nullptr && mount->GetHandleGeneration().value_or(node_.GetHandleGeneration()) != 0) {
    feature_level = std::max(feature_level, cluster::kHandleGenerationFeatureLevel);
  }
  CO_TRY(co_await CheckSuccessor(program, config_path, config_, node_.GetOptions().cluster_id,
                                 feature_level));
  CO_TRY(CheckDisksRespond(loop_));
  CO_TRY(co_await WaitForDeparture());
  absl::Cleanup cancel_departure = [this] { node_.CancelDeparture(); };
  if (fuse::Mount* const mount = mount_.FindConnectedMount()) mount->StartPageDrops();
  const auto has_no_cached_name = [this] {
    fuse::Mount* const mount = mount_.FindConnectedMount();
    if (mount != nullptr) mount->SetNameCaching(false);
    return mount == nullptr || !mount->HasCachedNames();
  };
  co_await PollUntil(has_no_cached_name, kNameExpiryTimeout);
  const auto has_dropped_pages = [this] {
    fuse::Mount* const mount = mount_.FindConnectedMount();
    return mount == nullptr || !mount->IsDroppingPages();
  };
  co_await PollUntil(has_dropped_pages, kPageDropTimeout);

  std::optional<std::string> obstacle = "the node is stopping";
  int long_attempt_count = 0;
  for (int count = 0; count < kMaxAttemptCount && !is_stopping_; ++count) {
    if (count > 0) co_await Sleep(kAttemptInterval);
    std::ignore = co_await mount_.WriteBackMappings(kFlushTimeout);
    co_await RunWithTimeout(node_.Synchronize(), kFlushTimeout);
    co_await ReserveOpenFiles();
    const TimePoint start_time = loop_.GetTime();
    obstacle = co_await RunAttempt();
    if (!obstacle) {
      handover_ = {program, config_path, {.mount = mount_.HandOver()}};
      // Without a mount, no process can use a handle that is still closing.
      if (handover_->saved.mount) handover_->saved.files = node_.GetFileSystem().SaveFiles();
      Log(LogLevel::kInfo, "restarting as {:?}: open_files={} locked_files={} drain_ms={}",
          program.native(), handover_->saved.files.files.size(),
          handover_->saved.files.locks.size(), (loop_.GetTime() - start_time) / 1ms);
      std::move(cancel_departure).Cancel();
      handed_over_.Set();
      co_return {};
    }
    if (fuse::Mount* const mount = mount_.FindConnectedMount()) mount->ResumeRequests();
    node_.GetFileSystem().CancelHandover();
    Log(LogLevel::kInfo, "the restart is delayed: {}", *obstacle);
    // Calls must not wait that long again and again.
    if (loop_.GetTime() - start_time >= kReservationTimeout && ++long_attempt_count == 2) break;
  }
  co_return MakeError(ErrorCode::kTimeout, "{}", *obstacle);
}

// The controller paces the refusals, one per round.
Task<Result<>> Restarter::WaitForDeparture() {
  const TimePoint deadline = loop_.ComputeDeadline(kDepartureTimeout);
  while (!co_await node_.RequestDeparture(cluster::DepartureKind::kRestart)) {
    if (is_stopping_) co_return MakeError(ErrorCode::kConflict, "the node is stopping");
    if (loop_.GetTime() < deadline) continue;
    const std::string reasons =
        co_await DescribeRefusedDeparture(node_, cluster::DepartureKind::kRestart);
    co_return MakeError(ErrorCode::kConflict,
                        "{}. Start the nodes that are down, run 'wutong node wait', and repeat it",
                        reasons);
  }
  co_return {};
}

// Calls continue meanwhile.
Task<> Restarter::ReserveOpenFiles() {
  if (mount_.FindConnectedMount() == nullptr) co_return;
  fs::NodeFileSystem& file_system = node_.GetFileSystem();
  std::ignore = file_system.AdvanceHandover();
  co_await PollUntil([&] { return !file_system.IsReservingFiles(); }, kReservationTimeout);
}

Task<std::optional<std::string>> Restarter::RunAttempt() {
  Duration drain_time{};
  Duration reservation_time{};
  for (;;) {
    std::optional<std::string> obstacle = AdvanceHandover();
    if (is_stopping_) co_return "the node is stopping";
    if (!obstacle || drain_time >= kAttemptTimeout || reservation_time >= kReservationTimeout) {
      co_return obstacle;
    }
    Duration& spent_time = node_.GetFileSystem().IsReservingFiles() ? reservation_time : drain_time;
    const TimePoint start_time = loop_.GetTime();
    co_await Sleep(kPollInterval);
    spent_time += loop_.GetTime() - start_time;
  }
}

Task<> Restarter::PollUntil(std::function<bool()> predicate, Duration timeout) {
  const TimePoint deadline = loop_.ComputeDeadline(timeout);
  while (!is_stopping_ && !predicate() && loop_.GetTime() < deadline) co_await Sleep(kPollInterval);
}

std::optional<std::string> Restarter::AdvanceHandover() {
  if (const Result<> result = CheckDisksRespond(loop_); !result) return result.error().message;
  // A peer may have failed since the grant.
  if (cluster::Membership* const membership = FindMembership();
      membership != nullptr && membership->HasLease()) {
    const size_t count = cluster::AssessDeparture(membership->GetMap(), {membership->GetNodeId()},
                                                  cluster::DepartureKind::kSignal)
                             .dependent_group_count;
    if (count > 0) return fmt::format("{} groups would have no complete replica", count);
  }
  fuse::Mount* const mount = mount_.FindConnectedMount();
  if (mount == nullptr) {
    if (node_.GetFileSystem().HasUnflushedFiles()) return "closed files are not flushed";
    return std::nullopt;
  }
  std::optional<std::string> obstacle = mount->DrainRequests();
  if (!obstacle) obstacle = node_.GetFileSystem().AdvanceHandover();
  return obstacle ? obstacle : mount->CloseOwnFiles();
}

cluster::Membership* Restarter::FindMembership() {
  const node::IncarnationComponents* const incarnation = node_.GetIncarnation();
  return incarnation == nullptr ? nullptr : incarnation->membership.get();
}

}  // namespace wutong::daemon
