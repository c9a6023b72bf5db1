#pragma once

#include <functional>
#include <map>

#include "sim/random_workload.h"

namespace wutong::sim {

// The faults include full disks if they have at most this size.
inline constexpr uint64_t kSmallDiskSize = 12 * kMiB;

inline constexpr Duration kOperatorTimeout = 10s;

// From this seed on, nodes have several disks of unequal sizes, and operators change them.
inline constexpr uint64_t kFirstDiskChangeSeed = 1'000'000;
// From this seed on, faults can outlast the 30 s timeouts, disks can have a limited bandwidth, and
// inline files fill them too.
inline constexpr uint64_t kFirstLongFaultSeed = 100'000'000;
// From this seed on, sectors are damaged while another replica is absent, operators remove nodes
// and disks that then return, etcd is rolled back in any state, and journals can be small.
inline constexpr uint64_t kFirstDegradedSeed = 200'000'000;
// From this seed on, a seed has one fault, whose effects are checked while it lasts.
inline constexpr uint64_t kFirstSustainedFaultSeed = 300'000'000;
// From this seed on, faults overlap again. Half of them make a node slow enough to be demoted.
inline constexpr uint64_t kFirstSlowNodeSeed = 400'000'000;
// From this seed on, half of the faults break some links of a node, and tasks can take CPU time.
inline constexpr uint64_t kFirstLinkFailureSeed = 500'000'000;
// From this seed on, a few nodes use the modes of a large farm, ephemeral nodes are terminated, and
// operators run commands concurrently.
inline constexpr uint64_t kFirstLargeFarmSeed = 600'000'000;

enum class SustainedFault : uint8_t { kBlockedLinks, kDiskBacklog, kOutageOfFullCluster };

inline std::optional<SustainedFault> SelectSustainedFault(uint64_t seed) {
  if (seed < kFirstSustainedFaultSeed || seed >= kFirstSlowNodeSeed) return std::nullopt;
  return static_cast<SustainedFault>(seed % 3);
}

// Injects random, overlapping faults into a farm under load. They stay within what the promises
// cover: the contents of at most one disk are damaged between two healthy states.
class FaultInjector {
 public:
  FaultInjector(SimulatedFarm& farm, RandomWorkload& workload);

  // Returns when the last fault has ended and every node is running.
  void Run();
  // Those of the checks while faults last.
  const std::vector<std::string>& GetViolations() const { return violations_; }
  bool HasDamagedPages() const { return has_damaged_pages_; }
  // How often the faults of a large farm have reached each of their cases.
  const std::map<std::string, int64_t>& GetCounters() const { return counters_; }

 private:
  void AddRareFaults();
  void InjectFault();
  // Runs the simulation, and ends the faults whose time has come.
  void RunFor(Duration duration);
  void RunUntilFaultsEnd();
  void CheckInstalledMaps();
  // Returns the node that replays a log or resyncs, as soon as there is one.
  std::optional<size_t> WaitForRepair();
  Duration SelectDuration();
  void ScheduleEnd(Duration delay, std::function<void()> end);
  void EndProcess(size_t node, bool is_power_loss);
  void LogFault(std::string_view description, size_t node);

  void KillNode(size_t node);
  void CutPowerOfNode(size_t node);
  void CutPowerOfCluster(size_t node);
  void StopNode(size_t node);
  void ReplaceDisk(size_t node);
  void AddStorageNode(size_t node);
  void AddDisk(size_t node);
  void DrainDisk(size_t node);
  void ReopenDisk(size_t node);
  void ChangeReplicaCount(size_t node);
  void PauseNode(size_t node);
  void IsolateNode(size_t node);
  void PartitionCluster(size_t node);
  void BlockLinks(size_t node);
  void FailSomeLinks(size_t node);
  void ChangeBlockedLinks(size_t node, Duration end_time);
  void HangDisk(size_t node);
  void FailDisk(size_t node);
  void SlowDownDisk(size_t node);
  void LimitDiskBandwidth(size_t node);
  void StallConsensus(size_t node);
  void RollBackConsensus(size_t node);
  void RollBackDegradedConsensus(size_t node);
  void FillDisks(size_t node);
  Task<> WriteInlineFillerFiles(fs::FileSystem& file_system, fs::InodeNumber directory);
  void RemoveFillerFiles();
  void DrainNode(size_t node);
  void ResetConnections(size_t node);
  void DelayNode(size_t node);
  void SlowDownNode(size_t node);
  void StarveNode(size_t node, Duration end_time);
  void DegradeNetwork(size_t node);
  void DelayFrames(size_t node);
  void SkewClock(size_t node);
  void FlipBits(size_t node);
  void DamageBesideAbsentReplica(size_t node);
  void DamagePages(size_t node, uint64_t first_offset, double probability);
  void ReplaceDiskThatDoesNotOpen();
  void RemoveStoppedNode(size_t node);
  void SustainBlockedLinks(size_t node);
  void SustainDiskBacklog(size_t node);
  void SustainOutageOfFullCluster(size_t node);
  void TerminateEphemeralNodes(size_t node);
  void TerminateEphemeralNode();
  void RunConcurrentCommands(size_t first_node);
  // Stops each node once its flag is true and no task shares it. Returns whether every group has
  // stayed available until the commands have ended.
  bool StopGrantedNodes(std::map<size_t, std::shared_ptr<bool>> grants,
                        const std::function<bool()>& is_check_running);
  void RequestChange(cluster::OperatorChange change);
  size_t SelectDisk(size_t node);
  void RequestTemporaryChange(cluster::OperatorChange change, cluster::OperatorChange reversal);
  void BlockLink(size_t source, size_t destination, Duration duration);

  using Fault = void (FaultInjector::*)(size_t node);

  SimulatedFarm& farm_;
  RandomWorkload& workload_;
  sim_runtime::Simulator& simulator_;
  Random random_;
  std::vector<Fault> faults_;  // Each as many times as its weight.
  std::multimap<Duration, std::function<void()>> ends_;
  std::optional<size_t> damaged_node_;
  bool has_damaged_pages_ = false;  // Health is ok until something reads them.
  std::vector<std::string> filler_names_;
  // Shared with the filling tasks, which outlive this object.
  std::shared_ptr<bool> is_filling_ = std::make_shared<bool>(true);
  std::vector<cluster::OperatorChange> reversals_;  // Of all operator changes so far.
  std::map<size_t, block::DiskSnapshot> old_disks_;
  std::vector<std::string> violations_;
  std::map<std::string, int64_t> counters_;
};

}  // namespace wutong::sim
