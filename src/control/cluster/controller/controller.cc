#include "cluster/controller/controller.h"

#include "cluster/controller/active_controller.h"
#include "cluster/map/feature_level.h"

namespace wutong::cluster {
namespace {

using TermEnd = ActiveController::TermEnd;

// Long enough for another controller to take over.
constexpr Duration kResignationTime = 2s;
// If the nodes are really gone, some controller must keep its term to fence them.
constexpr Duration kMinResignationInterval = 1min;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kHandOverPause = 1s;
constexpr Duration kCorruptStoreRetryInterval = 10s;

class CandidateController final : public Controller {
 public:
  CandidateController(EventLoop& loop, rpc::RpcEndpoint& rpc, ConsensusStore& store,
                      ControllerOptions options)
      : store_(store),
        exits_(loop, rpc),
        searches_(loop, rpc),
        earliest_resignation_time_(loop.GetTime()),
        scope_(loop) {
    scope_.Spawn(RunTerms(loop, rpc, options));
  }

  bool IsActive() const override { return is_active_; }

  Task<> HandOver() override {
    if (!is_active_) co_return;
    is_stopping_ = true;
    co_await term_ended_.WaitUntil(scope_.GetLoop().GetTime() + kReleaseTimeout);
  }

  void AvoidLeadership(bool drops_large_packets) override {
    if (!scope_.IsClosed() && !is_handing_over_) scope_.Spawn(HandOverRoles(drops_large_packets));
  }

  Task<> Resign() override {
    co_await HandOver();
    scope_.Close();
    is_active_ = false;
  }

 private:
  // The store goes first, because the release of the term is a commit.
  Task<> HandOverRoles(bool drops_large_packets) {
    is_handing_over_ = true;
    co_await store_.HandOverLeadership(/*is_forced=*/drops_large_packets);
    if (drops_large_packets && scope_.GetLoop().GetTime() >= earliest_resignation_time_) {
      co_await HandOver();
    }
    co_await Sleep(kHandOverPause);
    is_handing_over_ = false;
  }

  Task<> RunTerms(EventLoop& loop, rpc::RpcEndpoint& rpc, ControllerOptions options) {
    while (true) {
      searches_.BeginStandby();
      const auto term =
          co_await ControllerTerm::Acquire(store_, exits_, searches_, options.process);
      searches_.EndStandby();
      const Result<> usability =
          term ? CheckFeatureLevel((*term)->GetMap(), rpc::SupportedVersions::feature_levels)
               : std::unexpected(term.error());
      if (!usability) {
        Log(LogLevel::kError, "cannot load the cluster map: {}", usability.error().message);
        co_await Sleep(kCorruptStoreRetryInterval);
        continue;
      }
      Log(LogLevel::kInfo, "controller {} is active at epoch {}", rpc.GetAddress(),
          (*term)->GetMap().epoch);
      is_active_ = true;
      auto controller = std::make_unique<ActiveController>(loop, rpc, **term, exits_, options);
      const TermEnd end = co_await controller->Run(earliest_resignation_time_, is_stopping_);
      controller.reset();
      if (end == TermEnd::kResigned) co_await (*term)->Release();
      if (end == TermEnd::kStoreObsolete) {
        Log(LogLevel::kWarning, "leaving the consensus store, because a takeover has replaced it");
        store_.Abandon();
      }
      is_active_ = is_stopping_ = false;
      term_ended_.NotifyAll();
      Log(LogLevel::kInfo, "controller {} is no longer active", rpc.GetAddress());
      if (end != TermEnd::kLost) {
        earliest_resignation_time_ = loop.GetTime() + kMinResignationInterval;
        co_await Sleep(kResignationTime);
      }
    }
  }

  ConsensusStore& store_;
  ExitReports exits_;
  SearchMonitor searches_;
  TimePoint earliest_resignation_time_;
  bool is_active_ = false;
  bool is_handing_over_ = false;
  bool is_stopping_ = false;
  Condition term_ended_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<Controller> StartController(EventLoop& loop, rpc::RpcEndpoint& rpc,
                                            ConsensusStore& store, ControllerOptions options) {
  CHECK(options.replica_count == 2 || options.replica_count == 3);
  // All of its tasks have one priority, so that a round overtakes none of its handlers.
  return std::make_unique<CandidateController>(loop.GetHighPriorityView(), rpc, store, options);
}

}  // namespace wutong::cluster
