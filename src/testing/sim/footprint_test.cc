// A node loses power together with the other replica of its log, which is also a lock master.
#include <gtest/gtest.h>

#include <set>

#include "cluster/member/footprint_tracker.h"
#include "cluster/member/footprint_witness.h"
#include "fs/layout.h"
#include "sim/fault_test_fixture.h"
#include "sim/scoped_old_feature_level.h"

namespace wutong::sim {
namespace {

constexpr uint64_t kSeedCount = 4;

class UnavailableLog {
 public:
  // The first three nodes are the controllers, and none of them is lost.
  static constexpr size_t kReader = 0;
  static constexpr size_t kStorageNodeCount = 12;

  // With `defers_upgrade`, a further node without a disk keeps the feature level at 3.
  explicit UnavailableLog(size_t min_disk_count = 0, bool changes_term = false, uint64_t seed = 1,
                          bool defers_upgrade = false)
      : old_level_(defers_upgrade ? std::make_unique<ScopedOldFeatureLevel>(3) : nullptr),
        farm_({.seed = seed,
               .node_count = kStorageNodeCount + (defers_upgrade ? 1 : 0),
               .diskless_node_count = defers_upgrade ? 1U : 0U,
               .node = {.file_system = {.stripe_count = 2}},
               .footprint_min_disk_count = min_disk_count}) {
    farm_.RunFor(2s);
    old_level_.reset();
    for (size_t index = 0; defers_upgrade && index < kStorageNodeCount; ++index) {
      farm_.KillNode(index);
      farm_.StartNode(index);
      CHECK(farm_.WaitUntilHealthy());
    }
    if (changes_term) {
      const size_t controller = farm_.FindActiveController().value();
      farm_.KillAndRecover(controller, /*observer=*/3);
      farm_.StartNode(controller);
      CHECK(farm_.WaitUntilHealthy());
      farm_.RunFor(35s);
    }
    peer_ = farm_.FindActiveController() == 1 ? 2 : 1;
    for (victim_ = 3;; ++victim_) {
      const Incarnation incarnation = farm_.GetMembership(victim_).GetIncarnation();
      const GroupId group = farm_.GetLatestMap().incarnations.at(incarnation).log_group.value();
      partner_ = farm_.ListReplicaIndexes(group).back();
      if (partner_ >= 3 && KeepsMaster(fs::kRootInode)) break;
    }
  }

  FaultTestFarm& GetFarm() { return farm_; }
  size_t GetPeer() const { return peer_; }  // Not the active controller.
  size_t GetVictim() const { return victim_; }

  // Returns a path in a new shared directory, whose groups all stay available. Either its bucket
  // or the directory's inode loses its master.
  std::string CreateDirectoryForFile(bool loses_bucket_master) {
    while (true) {
      const std::string path = fmt::format("/{}", directory_count_++);
      farm_.Call(loses_bucket_master ? peer_ : partner_, &PathClient::MakeDirectory, path);
      farm_.ShareDirectory(path, peer_, kReader);
      const BlockNumber number = farm_.Call(peer_, &PathClient::GetAttributes, path).inode;
      const fs::Inode directory =
          DecodeTagged<fs::Inode>(
              farm_.RunTask(peer_, farm_.GetFileSystem(peer_).ReadMetadataBlock(number))->data)
              .value();
      if (!directory.IsStriped()) continue;
      const BlockNumber bucket = fs::GetBucketNumber(directory, "frame");
      const auto is_suitable = [&](BlockNumber stripe) {
        return loses_bucket_master ? StaysAvailable(stripe) : KeepsMaster(stripe);
      };
      if (StaysAvailable(number) && GetMaster(number) != farm_.FindActiveController() &&
          KeepsMaster(directory.time_range) &&
          std::ranges::all_of(directory.stripes, is_suitable) &&
          KeepsMaster(number) == loses_bucket_master &&
          KeepsMaster(bucket) != loses_bucket_master) {
        last_blocks_ = directory.stripes;
        last_blocks_.insert(last_blocks_.end(), {number, directory.time_range, bucket});
        return path + "/frame";
      }
    }
  }

  BlockNumber GetLastBucket() const { return last_blocks_.back(); }
  bool HasMasterOfLastDirectory(std::optional<size_t> index) {
    return std::ranges::any_of(last_blocks_,
                               [&](BlockNumber block) { return GetMaster(block) == index; });
  }

  // Returns when the victim has installed the new level.
  void FinishUpgrade() {
    const cluster::ClusterMap& map = farm_.GetMembership(victim_).GetMap();
    CHECK(map.feature_level < cluster::kFootprintWitnessFeatureLevel);
    farm_.KillNode(kStorageNodeCount);
    farm_.StartNode(kStorageNodeCount);
    CHECK(farm_.GetSimulator().RunUntil(
        [&] { return map.feature_level >= cluster::kFootprintWitnessFeatureLevel; }, 1min));
  }

  void CutPower() {
    farm_.KillNode(victim_, /*is_power_loss=*/true);
    farm_.KillNode(partner_, /*is_power_loss=*/true);
    farm_.RunFor(5s);
  }

  // The victim runs on until after its fence.
  void FenceVictim() {
    farm_.SetIsolated(victim_, true);
    farm_.KillNode(partner_, /*is_power_loss=*/true);
    farm_.RunFor(5s);
    farm_.KillNode(victim_, /*is_power_loss=*/true);
    farm_.SetIsolated(victim_, false);
  }

  bool IsBystander(size_t index) const { return index >= 3 && !IsLost(index); }

  // One at a time, because a controller that loses most nodes ends its term.
  void RestartBystanders() {
    for (size_t index = 0; index < farm_.GetNodeCount(); ++index) {
      if (!IsBystander(index)) continue;
      farm_.KillNode(index);
      farm_.StartNode(index);
      farm_.RunFor(10s);
    }
  }

  void RestorePower() {
    farm_.StartNode(victim_);
    farm_.StartNode(partner_);
    ASSERT_TRUE(farm_.WaitUntilHealthy());
  }

  template <typename T>
  bool ReturnsSoon(const PendingCall<T>& call) {
    return farm_.GetSimulator().RunUntil([&] { return call->has_value(); }, 10s);
  }

 private:
  bool IsLost(size_t index) const { return index == victim_ || index == partner_; }
  size_t GetMaster(BlockNumber number) {
    return farm_.ListReplicaIndexes(GetGroupId(number)).front();
  }
  bool KeepsMaster(BlockNumber number) { return !IsLost(GetMaster(number)); }
  bool StaysAvailable(BlockNumber number) {
    return KeepsMaster(number) || !IsLost(farm_.ListReplicaIndexes(GetGroupId(number)).back());
  }

  std::unique_ptr<ScopedOldFeatureLevel> old_level_;
  FaultTestFarm farm_;
  std::vector<BlockNumber> last_blocks_;  // Of the last directory. Its bucket is last.
  size_t peer_ = 0;
  size_t victim_ = 0;
  size_t partner_ = 0;
  int directory_count_ = 0;
};

bool CanPublishInOtherDirectory(size_t min_disk_count, bool changes_term = false) {
  UnavailableLog scenario(min_disk_count, changes_term);
  FaultTestFarm& farm = scenario.GetFarm();
  const std::string own_path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/true);
  const std::string other_path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/true);
  farm.Call(scenario.GetVictim(), &PathClient::WriteFile, own_path, "own");
  scenario.CutPower();
  const auto call = farm.StartCall(scenario.GetPeer(), &PathClient::WriteFile, other_path, "x");
  const bool has_returned = scenario.ReturnsSoon(call);
  scenario.RestorePower();
  EXPECT_TRUE(farm.WaitForCall(call));
  EXPECT_EQ(farm.Call(UnavailableLog::kReader, &PathClient::ReadFile, own_path), "own");
  farm.ExpectClean();
  return has_returned;
}

TEST(FootprintTest, UnavailableLogBlocksNoOtherDirectory) {
  EXPECT_TRUE(CanPublishInOtherDirectory(/*min_disk_count=*/0));
  EXPECT_FALSE(CanPublishInOtherDirectory(/*min_disk_count=*/SIZE_MAX));
}

TEST(FootprintTest, NewControllerLearnsFootprints) {
  EXPECT_TRUE(CanPublishInOtherDirectory(/*min_disk_count=*/0, /*changes_term=*/true));
}

// The first replica of a group to return becomes its master before its own tracker has started.
TEST(FootprintTest, ReturningNodeUsesFootprint) {
  UnavailableLog scenario;
  FaultTestFarm& farm = scenario.GetFarm();
  GroupId group = 0;
  const auto is_bystander = [&](size_t index) { return scenario.IsBystander(index); };
  while (!std::ranges::all_of(farm.ListReplicaIndexes(group), is_bystander)) ++group;
  const std::vector<size_t> replicas = farm.ListReplicaIndexes(group);
  for (const size_t index : replicas) farm.KillNode(index, /*is_power_loss=*/true);
  scenario.CutPower();
  for (const size_t index : replicas) farm.StartNode(index);
  fs::NodeFileSystem& reader = farm.GetFileSystem(UnavailableLog::kReader);
  EXPECT_TRUE(scenario.ReturnsSoon(farm.StartTask(
      UnavailableLog::kReader, reader.ReadMetadataBlock(MakeBlockNumber(group, 7)))));
}

TEST(FootprintTest, UnusedEntryExpires) {
  for (const Duration idle_time : {1min, 11min}) {
    UnavailableLog scenario;
    FaultTestFarm& farm = scenario.GetFarm();
    const std::string path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/true);
    farm.Call(scenario.GetVictim(), &PathClient::WriteFile, path + ".part", "");
    // A master would not wait for a node that has never used the bucket's group.
    std::ignore = farm.TryCall(scenario.GetVictim(), &PathClient::GetAttributes, path);
    farm.Call(scenario.GetPeer(), &PathClient::Unlink, path + ".part");
    // Takes back any lock that the victim has cached.
    farm.Call(scenario.GetPeer(), &PathClient::WriteFile, path, "");
    farm.Call(scenario.GetPeer(), &PathClient::Unlink, path);
    farm.RunFor(idle_time);
    scenario.CutPower();
    const auto read = farm.StartCall(UnavailableLog::kReader, &PathClient::ReadFile, path);
    EXPECT_EQ(scenario.ReturnsSoon(read), idle_time == 11min);
  }
}

// The victim writes a file just before the power loss. If that is acknowledged, a peer must read
// it.
bool ReadsAcknowledgedFile(bool reaches_controller, uint64_t seed) {
  UnavailableLog scenario(/*min_disk_count=*/0, /*changes_term=*/false, seed);
  FaultTestFarm& farm = scenario.GetFarm();
  const size_t victim = scenario.GetVictim();
  // So that the victim needs nothing else from the controller's node.
  farm.Call(victim, &PathClient::WriteFile, "/first", "");
  const std::string path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/true);
  std::ignore = farm.TryCall(victim, &PathClient::GetAttributes, path);
  if (!reaches_controller) {
    farm.GetSimulator().GetNetwork().SetBlocked(
        farm.GetMachine(victim).GetNetwork(),
        farm.GetMachine(*farm.FindActiveController()).GetNetwork(), true);
  }
  const auto write = farm.StartCall(victim, &PathClient::WriteFile, path, "frame");
  farm.GetSimulator().RunUntil([&] { return write->has_value(); }, 100ms);
  EXPECT_TRUE(write->has_value() || !reaches_controller);
  const bool is_acknowledged = write->has_value();
  scenario.CutPower();
  farm.GetSimulator().GetNetwork().SetBlocked(
      farm.GetMachine(victim).GetNetwork(),
      farm.GetMachine(*farm.FindActiveController()).GetNetwork(), false);
  const auto read = farm.StartCall(UnavailableLog::kReader, &PathClient::ReadFile, path);
  if (!scenario.ReturnsSoon(read)) scenario.RestorePower();
  return farm.WaitForCall(read) == "frame" || !is_acknowledged;
}

// With one seed in twenty, the read waits even without a rule.
bool ReadsAcknowledgedFiles(bool reaches_controller) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    if (!ReadsAcknowledgedFile(reaches_controller, seed)) return false;
  }
  return true;
}

TEST(FootprintTest, PeerWaitsForLoggedEntry) {
  ExpectRuleIsNeeded("footprint_blocks_ranges",
                     [] { return ReadsAcknowledgedFiles(/*reaches_controller=*/true); });
}

TEST(FootprintTest, RecordWaitsForDeclaration) {
  const ScopedOldFeatureLevel level(cluster::kFootprintWitnessFeatureLevel - 1);
  ExpectRuleIsNeeded("footprint_before_record",
                     [] { return ReadsAcknowledgedFiles(/*reaches_controller=*/false); });
}

// The victim prepares a write into a directory that is new to it.
class FirstWrite {
 public:
  explicit FirstWrite(uint64_t seed = 1, bool defers_upgrade = false)
      : scenario_(/*min_disk_count=*/0, /*changes_term=*/false, seed, defers_upgrade) {
    farm_.Call(victim_, &PathClient::WriteFile, "/first", "");
    farm_.RunFor(25s);  // The footprint becomes bounded.
    for (const Incarnation witness : GetTracker(victim_).ListOwnWitnesses()) {
      const size_t index = farm_.GetIndex(farm_.GetLatestMap().incarnations.at(witness).node);
      if (scenario_.IsBystander(index)) witness_ = index;
    }
    do {
      path_ = scenario_.CreateDirectoryForFile(/*loses_bucket_master=*/true);
    } while (scenario_.HasMasterOfLastDirectory(witness_));
    bucket_ = scenario_.GetLastBucket();
    std::ignore = farm_.TryCall(victim_, &PathClient::GetAttributes, path_);
    farm_.RunFor(10ms);
  }

  void BlockController() { BlockLink(farm_.FindActiveController().value()); }
  void BlockWitness() { BlockLink(witness_.value()); }
  void HealLinks() { farm_.GetSimulator().GetNetwork().Heal(); }

  // Starts the write.
  bool ReturnsWithin(Duration timeout) {
    write_ = farm_.StartCall(victim_, &PathClient::WriteFile, path_, "frame");
    return farm_.GetSimulator().RunUntil([this] { return write_->has_value(); }, timeout);
  }

  // With `is_fence`, the victim is only cut off, and its log's other replica loses power.
  bool KeepsAcknowledgedFile(bool is_fence = false) {
    if (is_fence) scenario_.FenceVictim();
    const bool is_acknowledged = write_->has_value();
    if (!is_fence) scenario_.CutPower();
    const bool is_covered = IsBucketInEveryCopy();
    const bool reads_file = ReadsFile();
    return (is_covered && reads_file) || !is_acknowledged;
  }

  bool ReadsFile() {
    HealLinks();
    const auto read = farm_.StartCall(UnavailableLog::kReader, &PathClient::ReadFile, path_);
    if (!scenario_.ReturnsSoon(read)) scenario_.RestorePower();
    return farm_.WaitForCall(read) == "frame";
  }

  UnavailableLog& GetScenario() { return scenario_; }
  cluster::FootprintTracker& GetTracker(size_t index) {
    return farm_.GetMembership(index).GetFootprint();
  }

 private:
  void BlockLink(size_t index) {
    farm_.GetSimulator().GetNetwork().SetBlocked(farm_.GetMachine(victim_).GetNetwork(),
                                                 farm_.GetMachine(index).GetNetwork(), true);
  }

  // A master uses whichever copy of the footprint it gets first.
  bool IsBucketInEveryCopy() {
    constexpr size_t kReader = UnavailableLog::kReader;
    const GroupId group = GetGroupId(bucket_);
    std::vector<cluster::FencedFootprint> copies;
    for (cluster::FencedFootprint entry :
         farm_.RunTask(kReader, GetTracker(kReader).ListFencedFootprints(group)).value()) {
      if (entry.incarnation != incarnation_) continue;
      if (entry.witnesses.empty()) copies.push_back(entry);
      for (const Incarnation witness : std::exchange(entry.witnesses, {})) {
        copies.emplace_back(entry).witnesses = {witness};
      }
    }
    return std::ranges::all_of(copies, [&](const cluster::FencedFootprint& copy) {
      const std::optional<cluster::Footprint> footprint = farm_.RunTask(
          kReader, cluster::ReadFencedFootprint(farm_.GetMembership(kReader), copy, group));
      return !footprint || std::ranges::any_of(footprint->ranges, [this](BlockRange range) {
        return range.Contains(bucket_);
      });
    });
  }

  UnavailableLog scenario_;
  FaultTestFarm& farm_ = scenario_.GetFarm();
  const size_t victim_ = scenario_.GetVictim();
  const Incarnation incarnation_ = farm_.GetMembership(victim_).GetIncarnation();
  std::optional<size_t> witness_;
  std::string path_;
  BlockNumber bucket_ = 0;
  PendingCall<void> write_;
};

TEST(FootprintTest, FirstWriteCallsNoController) {
  FirstWrite write;
  FaultTestFarm& farm = write.GetScenario().GetFarm();
  const auto count_calls = [&farm](rpc::MethodId method) {
    return farm.SumMetric(fmt::format("rpc_method_{}_requests_total", method));
  };
  const int64_t store_count = count_calls(cluster::StoreFootprintRequest::kMethod);
  const int64_t naming_count = count_calls(cluster::SetWitnessesRequest::kMethod);
  EXPECT_TRUE(write.ReturnsWithin(20ms));
  farm.RunFor(500ms);
  EXPECT_GT(count_calls(cluster::StoreFootprintRequest::kMethod), store_count);
  EXPECT_EQ(count_calls(cluster::SetWitnessesRequest::kMethod), naming_count);
  EXPECT_EQ(count_calls(cluster::DeclareFootprintRequest::kMethod), 0);
}

// Returns whether every seed keeps the acknowledged file after `start_write`.
bool KeepsAcknowledgedFiles(void (*start_write)(FirstWrite&)) {
  bool keeps_files = true;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    FirstWrite write(seed);
    start_write(write);
    keeps_files &= write.KeepsAcknowledgedFile();
  }
  return keeps_files;
}

TEST(FootprintTest, SilentControllerDelaysNoWrite) {
  EXPECT_TRUE(KeepsAcknowledgedFiles([](FirstWrite& write) {
    write.BlockController();
    EXPECT_TRUE(write.ReturnsWithin(20ms));
  }));
}

TEST(FootprintTest, RecordWaitsForEveryWitness) {
  ExpectRuleIsNeeded("footprint_before_record", [] {
    return KeepsAcknowledgedFiles([](FirstWrite& write) {
      write.BlockWitness();
      write.ReturnsWithin(100ms);
    });
  });
}

TEST(FootprintTest, SilentWitnessLeavesThroughController) {
  ExpectRuleIsNeeded("witness_leaves_through_controller", [] {
    return KeepsAcknowledgedFiles([](FirstWrite& write) {
      write.BlockWitness();
      write.BlockController();
      write.ReturnsWithin(300ms);
    });
  });
}

TEST(FootprintTest, DeclarationSurvivesCrashOrFenceAtEachStep) {
  for (const bool has_silent_witness : {false, true}) {
    Duration duration{};
    const auto run_write = [&](Duration delay, bool is_fence) {
      FirstWrite write;
      if (has_silent_witness) write.BlockWitness();
      const auto& simulator = write.GetScenario().GetFarm().GetSimulator();
      const Duration start_time = simulator.GetTime();
      const bool has_returned = write.ReturnsWithin(delay);
      if (has_returned) duration = simulator.GetTime() - start_time;
      EXPECT_TRUE(write.KeepsAcknowledgedFile(is_fence)) << "delay_us=" << delay / 1us;
      return has_returned;
    };
    ASSERT_TRUE(run_write(300ms, /*is_fence=*/false));
    std::set<bool> outcomes;
    for (Duration delay = std::max<Duration>(duration - 3ms, 0s); delay < duration + 250us;
         delay += 250us) {
      for (const bool is_fence : {false, true}) outcomes.insert(run_write(delay, is_fence));
    }
    EXPECT_EQ(outcomes.size(), 2U);
  }
}

TEST(FootprintTest, RestartedWitnessesHaveNoFootprint) {
  FirstWrite write;
  ASSERT_TRUE(write.ReturnsWithin(20ms));
  write.GetScenario().CutPower();
  write.GetScenario().RestartBystanders();
  EXPECT_TRUE(write.ReadsFile());
}

TEST(FootprintTest, DismissedWitnessIsReplaced) {
  FirstWrite write;
  write.BlockWitness();
  ASSERT_TRUE(write.ReturnsWithin(300ms));
  UnavailableLog& scenario = write.GetScenario();
  EXPECT_EQ(write.GetTracker(scenario.GetVictim()).ListOwnWitnesses().size(), 2U);
  write.HealLinks();
  FaultTestFarm& farm = scenario.GetFarm();
  const std::string path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/true);
  farm.RunFor(15s);
  EXPECT_EQ(write.GetTracker(scenario.GetVictim()).ListOwnWitnesses().size(), 3U);
  scenario.CutPower();
  EXPECT_TRUE(
      scenario.ReturnsSoon(farm.StartCall(scenario.GetPeer(), &PathClient::WriteFile, path, "")));
}

TEST(FootprintTest, OldFeatureLevelWaitsForController) {
  const ScopedOldFeatureLevel level(cluster::kFootprintWitnessFeatureLevel - 1);
  FirstWrite write;
  write.BlockController();
  EXPECT_FALSE(write.ReturnsWithin(500ms));
}

// The victim has its witnesses, but the controller still has its footprint of the earlier level.
TEST(FootprintTest, ControllerDropsFootprintWhenLevelRises) {
  ExpectRuleIsNeeded("controller_drops_footprint_first", [] {
    FirstWrite write(/*seed=*/1, /*defers_upgrade=*/true);
    UnavailableLog& scenario = write.GetScenario();
    scenario.FinishUpgrade();
    write.BlockController();
    const cluster::FootprintTracker& tracker = write.GetTracker(scenario.GetVictim());
    EXPECT_TRUE(scenario.GetFarm().GetSimulator().RunUntil(
        [&] { return !tracker.ListOwnWitnesses().empty(); }, 1s));
    write.ReturnsWithin(20ms);
    return write.KeepsAcknowledgedFile();
  });
}

TEST(FootprintTest, ListingWaitsForLoggedEntry) {
  ExpectRuleIsNeeded("footprint_has_intent_locks", [] {
    UnavailableLog scenario;
    FaultTestFarm& farm = scenario.GetFarm();
    const std::string path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/false);
    farm.Call(scenario.GetPeer(), &PathClient::WriteFile, path, "");
    farm.Call(scenario.GetPeer(), &PathClient::Unlink, path);
    farm.Call(scenario.GetVictim(), &PathClient::WriteFile, path, "frame");
    scenario.CutPower();
    const auto listing = farm.StartCall(UnavailableLog::kReader, &PathClient::ListDirectory,
                                        path.substr(0, path.rfind('/')));
    if (!scenario.ReturnsSoon(listing)) scenario.RestorePower();
    return farm.WaitForCall(listing) == std::vector<std::string>{"frame"};
  });
}

TEST(FootprintTest, FewPublishesDeclareEntries) {
  UnavailableLog scenario;
  FaultTestFarm& farm = scenario.GetFarm();
  const std::string path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/true);
  const auto publish_files = [&](int first_number, int end_number) {
    for (int number = first_number; number < end_number; ++number) {
      const std::string name = fmt::format("{}{}", path, number);
      for (const size_t index : {scenario.GetVictim(), scenario.GetPeer()}) {
        farm.Call(index, &PathClient::WriteFile, name + ".part", "frame");
        farm.Call(index, &PathClient::Rename, name + ".part", fmt::format("{}.{}", name, index),
                  fs::RenameMode::kReplace);
      }
    }
  };
  publish_files(0, 10);
  const int64_t count = farm.SumMetric("footprint_declarations_total");
  publish_files(10, 100);
  // Two for each run of 32 inodes, until the node has used all its groups.
  EXPECT_LE(farm.SumMetric("footprint_declarations_total") - count, 2 * 2 * 4);
}

}  // namespace
}  // namespace wutong::sim
