// How long calls stall after any one fault, and when its node returns. The times are simulated, so
// they are properties of the protocols and not of the test machine.
#include <gmock/gmock.h>

#include "base/safety_rules.h"
#include "cluster/protocol.h"
#include "sim/fault_test_fixture.h"
#include "sim/history_checker.h"
#include "sim/random_workload.h"

namespace wutong::sim {
namespace {

constexpr Duration kMaxStall = 6s;
constexpr uint64_t kSeedCount = 24;

class SingleFaultRun {
 public:
  explicit SingleFaultRun(uint64_t seed)
      : farm_({.seed = seed, .node_count = 3 + (seed % 3)}), workload_(farm_), random_(seed) {
    workload_.RunBursts(1s + (seed % kSeedCount * 250ms));
    const size_t node_count = farm_.GetNodeCount();
    const size_t controller = farm_.FindActiveController().value();
    node_ = (controller + (seed / 3)) % node_count;
    peer_ = (node_ + 1 + random_.GenerateIndex(node_count - 1)) % node_count;
    affects_active_controller_ = node_ == controller;
    // Shorter than a lease, close to the fence, or well past it.
    duration_ = random_.SelectValue<Duration>({random_.GenerateDuration(100ms, 2500ms),
                                               random_.GenerateDuration(2500ms, 5s),
                                               random_.GenerateDuration(2500ms, 5s), 8s, 8s, 20s});
  }

  void KillNode() { RestartNode(/*is_power_loss=*/false, std::nullopt); }
  void CutPower() { RestartNode(/*is_power_loss=*/true, std::nullopt); }
  // In every seed of these three, the other nodes have to continue without the faulty one.
  void KillNodePastFence() { RunPastFence(&SingleFaultRun::KillNode); }
  void CutPowerPastFence() { RunPastFence(&SingleFaultRun::CutPower); }
  void PauseNodePastFence() { RunPastFence(&SingleFaultRun::PauseNode); }
  void EraseDisk() { RestartNode(random_.GenerateBool(), block::DiskSnapshot()); }
  void RollBackDisk() {
    block::DiskSnapshot old_disk = farm_.CopyDisk(node_);
    workload_.RunBursts(random_.GenerateDuration(0s, 4s));
    RestartNode(random_.GenerateBool(), std::move(old_disk));
  }
  void StopNode() {
    workload_.Unmount(node_);
    farm_.RunTask(node_, farm_.GetNode(node_)->Leave(/*waits_for_replicas=*/true));
    KillNode();
  }
  void PauseNode() {
    farm_.GetMachine(node_).Pause();
    workload_.RunBursts(duration_);
    farm_.GetMachine(node_).Resume();
  }
  void HangDisk() {
    farm_.GetMachine(node_).GetDisk().SetHung(true);
    workload_.RunBursts(duration_);
    farm_.GetMachine(node_).GetDisk().SetHung(false);
  }
  void FailDisk() {
    farm_.GetMachine(node_).GetDisk().SetFailing(true);
    workload_.RunBursts(kMaxStall + duration_);  // The restart would otherwise be a second fault.
    farm_.GetMachine(node_).GetDisk().SetFailing(false);
    farm_.KillNode(node_, /*is_power_loss=*/true);
    workload_.RestartNode(node_);
  }
  void IsolateNode() { BlockLinks(ListOtherNodes(), true, true); }
  void DropOutgoingFrames() { BlockLinks(ListOtherNodes(), true, false); }
  void DropIncomingFrames() { BlockLinks(ListOtherNodes(), false, true); }
  void CutLink() { CutLinkToPeer(true); }
  void CutLinkOneWay() { CutLinkToPeer(false); }
  void CutLinkWithoutRelays() {
    removal_.emplace("calls_are_relayed");
    CutLink();
  }
  void CutLinkOneWayWithoutRelays() {
    removal_.emplace("calls_are_relayed");
    CutLinkOneWay();
  }

  // Runs on through the faulty node's return. Returns the longest call of the other nodes.
  Duration CheckCalls() {
    const Duration repair_time = farm_.GetSimulator().GetTime();
    workload_.RunBursts(2s);
    while (!farm_.IsHealthy() && farm_.GetSimulator().GetTime() < repair_time + 1min) {
      workload_.RunBursts(250ms);
    }
    workload_.RunBursts(1s);
    EXPECT_TRUE(farm_.IsHealthy()) << farm_.DescribeState();
    EXPECT_TRUE(workload_.StopClients(1min));
    const std::set<fs::InodeNumber> inodes = farm_.RunTask(peer_, workload_.ReadTree(peer_));
    EXPECT_THAT(CheckHistory(workload_.GetHistory(), inodes), testing::IsEmpty());

    Duration longest_stall{};
    for (const Operation& operation : workload_.GetHistory().operations) {
      if (operation.node == node_) {
        if (!operation.end) continue;
        EXPECT_LT(operation.end->time - std::max(operation.start.time, repair_time), kMaxStall)
            << "after the repair: " << DescribeOperation(operation);
        continue;
      }
      // CheckHistory accepts these only for a file whose writes the faulty node may have lost.
      if (operation.type != OperationType::kRename && operation.type != OperationType::kLink) {
        EXPECT_NE(operation.error, EIO) << DescribeOperation(operation);
      }
      const Duration stall = operation.end.value().time - operation.start.time;
      EXPECT_LT(stall, kMaxStall) << DescribeOperation(operation);
      longest_stall = std::max(longest_stall, stall);
    }
    return longest_stall;
  }

  bool AffectsActiveController() const { return affects_active_controller_; }
  std::string DescribeFault() const {
    return fmt::format("node={} peer={} duration_ms={} affects_active_controller={}", node_, peer_,
                       duration_ / 1ms, affects_active_controller_);
  }

 private:
  void RunPastFence(void (SingleFaultRun::*inject_and_repair)()) {
    duration_ = 8s;
    (this->*inject_and_repair)();
  }

  void RestartNode(bool is_power_loss, std::optional<block::DiskSnapshot> disk) {
    farm_.KillNode(node_, is_power_loss);
    if (disk) farm_.RestoreDisk(node_, *std::move(disk));
    workload_.RunBursts(duration_);
    workload_.RestartNode(node_);
  }

  std::vector<size_t> ListOtherNodes() {
    std::vector<size_t> nodes;
    for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
      if (node != node_) nodes.push_back(node);
    }
    return nodes;
  }

  void BlockLinks(const std::vector<size_t>& peers, bool blocks_outgoing, bool blocks_incoming) {
    sim_runtime::Simulator& simulator = farm_.GetSimulator();
    sim_runtime::SimulatedMachine& machine = farm_.GetMachine(node_);
    for (const size_t peer : peers) {
      if (blocks_outgoing) simulator.PartitionOneWay(machine, farm_.GetMachine(peer));
      if (blocks_incoming) simulator.PartitionOneWay(farm_.GetMachine(peer), machine);
    }
    workload_.RunBursts(duration_);
    simulator.GetNetwork().Heal();
  }

  // Either end may be evicted, and then counts as the faulty node. The other one does not.
  void CutLinkToPeer(bool is_two_way) {
    const Incarnation peer_incarnation = farm_.GetMembership(peer_).GetIncarnation();
    BlockLinks({peer_}, true, is_two_way);
    const auto is_peer_fenced = [&] { return !farm_.GetLatestMap().IsLive(peer_incarnation); };
    for (int i = 0; i < 8 && !is_peer_fenced(); ++i) workload_.RunBursts(250ms);
    if (is_peer_fenced()) std::swap(node_, peer_);
  }

  FaultTestFarm farm_;
  RandomWorkload workload_;
  Random random_;
  size_t node_;
  size_t peer_;
  bool affects_active_controller_;
  Duration duration_;
  std::optional<ScopedRuleRemoval> removal_;
};

struct SingleFault {
  const char* name;
  void (SingleFaultRun::*inject_and_repair)();
  // Shows that the fault has reached a call.
  Duration min_longest_stall = cluster::kLeaseDuration / 2;
};

// A caller probes its peer only after this time, and then uses a relay.
constexpr Duration kMinRelayDelay = 450ms;

class SingleNodeFaultTest : public testing::TestWithParam<SingleFault> {};

// With --gtest_shuffle, each repetition takes fresh seeds.
TEST_P(SingleNodeFaultTest, OtherNodesSeeNoErrorAndStallUnderSixSeconds) {
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  Duration longest_stall{};
  uint64_t slowest_seed = first_seed;
  size_t controller_fault_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SingleFaultRun run(seed);
    SCOPED_TRACE(fmt::format("seed={} {}", seed, run.DescribeFault()));
    (run.*GetParam().inject_and_repair)();
    const Duration stall = run.CheckCalls();
    if (stall > longest_stall) std::tie(longest_stall, slowest_seed) = std::pair(stall, seed);
    controller_fault_count += run.AffectsActiveController();
  }
  EXPECT_GT(controller_fault_count, 0);
  if (GetParam().inject_and_repair != &SingleFaultRun::StopNode) {
    EXPECT_GT(longest_stall, GetParam().min_longest_stall);
  }
  fmt::print("fault={} longest_stall_ms={} seed={}\n", GetParam().name, longest_stall / 1ms,
             slowest_seed);
}

INSTANTIATE_TEST_SUITE_P(Faults, SingleNodeFaultTest,
                         testing::ValuesIn<std::vector<SingleFault>>(
                             {{"Kill", &SingleFaultRun::KillNode},
                              {"PowerLoss", &SingleFaultRun::CutPower},
                              {"KillPastFence", &SingleFaultRun::KillNodePastFence},
                              {"PowerLossPastFence", &SingleFaultRun::CutPowerPastFence},
                              {"PausePastFence", &SingleFaultRun::PauseNodePastFence},
                              {"EmptyDisk", &SingleFaultRun::EraseDisk},
                              {"OldDisk", &SingleFaultRun::RollBackDisk},
                              {"OrderlyStop", &SingleFaultRun::StopNode},
                              {"Pause", &SingleFaultRun::PauseNode},
                              {"HungDisk", &SingleFaultRun::HangDisk},
                              {"FailedDisk", &SingleFaultRun::FailDisk},
                              {"Isolation", &SingleFaultRun::IsolateNode},
                              {"NoOutgoingFrames", &SingleFaultRun::DropOutgoingFrames},
                              {"NoIncomingFrames", &SingleFaultRun::DropIncomingFrames},
                              {"CutLink", &SingleFaultRun::CutLink, kMinRelayDelay},
                              {"CutLinkWithoutRelays", &SingleFaultRun::CutLinkWithoutRelays},
                              {"CutLinkOneWay", &SingleFaultRun::CutLinkOneWay, kMinRelayDelay},
                              {"CutLinkOneWayWithoutRelays",
                               &SingleFaultRun::CutLinkOneWayWithoutRelays}}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace wutong::sim
