// A node loses power together with the other replica of its log, which is also a lock master.
#include <gtest/gtest.h>

#include "cluster/footprint.h"
#include "fs/layout.h"
#include "sim/fault_test_fixture.h"
#include "sim/scoped_old_feature_level.h"

namespace wutong::sim {
namespace {

class UnavailableLog {
 public:
  // The first three nodes are the controllers, and none of them is lost.
  static constexpr size_t kReader = 0;

  explicit UnavailableLog(size_t min_disk_count = 0, bool changes_term = false, uint64_t seed = 1)
      : farm_({.seed = seed,
               .node_count = 12,
               .node = {.file_system = {.stripe_count = 2}},
               .footprint_min_disk_count = min_disk_count}) {
    farm_.RunFor(2s);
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
        return path + "/frame";
      }
    }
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

  FaultTestFarm farm_;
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
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    if (!ReadsAcknowledgedFile(reaches_controller, seed)) return false;
  }
  return true;
}

TEST(FootprintTest, PeerWaitsForLoggedEntry) {
  ExpectRuleIsNeeded("footprint_blocks_ranges",
                     [] { return ReadsAcknowledgedFiles(/*reaches_controller=*/true); });
}

TEST(FootprintTest, RecordWaitsForDeclaration) {
  ExpectRuleIsNeeded("footprint_before_record",
                     [] { return ReadsAcknowledgedFiles(/*reaches_controller=*/false); });
}

// The victim starts a write into a directory that is new to it, and cannot reach the controller.
class WriteWithoutController {
 public:
  explicit WriteWithoutController(uint64_t seed = 1)
      : scenario_(/*min_disk_count=*/0, /*changes_term=*/false, seed) {
    farm_.Call(victim_, &PathClient::WriteFile, "/first", "");
    path_ = scenario_.CreateDirectoryForFile(/*loses_bucket_master=*/true);
    std::ignore = farm_.TryCall(victim_, &PathClient::GetAttributes, path_);
    SetControllerBlocked(true);
    write_ = farm_.StartCall(victim_, &PathClient::WriteFile, path_, "frame");
  }

  bool ReturnsWithin(Duration timeout) {
    return farm_.GetSimulator().RunUntil([this] { return write_->has_value(); }, timeout);
  }

  // With `is_fence`, the victim is only cut off, and its log's other replica loses power.
  bool KeepsAcknowledgedFile(bool is_fence = false) {
    if (is_fence) scenario_.FenceVictim();
    const bool is_acknowledged = write_->has_value();
    if (!is_fence) scenario_.CutPower();
    return ReadsFile() || !is_acknowledged;
  }

  bool ReadsFile() {
    SetControllerBlocked(false);
    const auto read = farm_.StartCall(UnavailableLog::kReader, &PathClient::ReadFile, path_);
    if (!scenario_.ReturnsSoon(read)) scenario_.RestorePower();
    return farm_.WaitForCall(read) == "frame";
  }

  void SetControllerBlocked(bool is_blocked) {
    farm_.GetSimulator().GetNetwork().SetBlocked(farm_.GetMachine(victim_).GetNetwork(),
                                                 farm_.GetMachine(controller_).GetNetwork(),
                                                 is_blocked);
  }
  UnavailableLog& GetScenario() { return scenario_; }

 private:
  UnavailableLog scenario_;
  FaultTestFarm& farm_ = scenario_.GetFarm();
  const size_t victim_ = scenario_.GetVictim();
  const size_t controller_ = farm_.FindActiveController().value();
  std::string path_;
  PendingCall<void> write_;
};

TEST(FootprintTest, WitnessesReplaceSilentController) {
  ExpectRuleIsNeeded("footprint_needs_witness", [] {
    bool keeps_files = true;
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      WriteWithoutController write(seed);
      EXPECT_TRUE(write.ReturnsWithin(200ms));
      keeps_files &= write.KeepsAcknowledgedFile();
    }
    return keeps_files;
  });
}

TEST(FootprintTest, InvalidationSurvivesCrashOrFenceAtEachStep) {
  std::set<bool> outcomes;
  for (Duration delay = 100ms; delay < 104ms; delay += 250us) {
    for (const bool is_fence : {false, true}) {
      WriteWithoutController write;
      outcomes.insert(write.ReturnsWithin(delay));
      EXPECT_TRUE(write.KeepsAcknowledgedFile(is_fence)) << "delay_us=" << delay / 1us;
    }
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST(FootprintTest, RestartedWitnessesConfirmNothing) {
  WriteWithoutController write;
  ASSERT_TRUE(write.ReturnsWithin(200ms));
  write.GetScenario().CutPower();
  write.GetScenario().RestartBystanders();
  EXPECT_TRUE(write.ReadsFile());
}

TEST(FootprintTest, FootprintReturnsAfterInvalidation) {
  WriteWithoutController write;
  ASSERT_TRUE(write.ReturnsWithin(200ms));
  write.SetControllerBlocked(false);
  UnavailableLog& scenario = write.GetScenario();
  FaultTestFarm& farm = scenario.GetFarm();
  const std::string path = scenario.CreateDirectoryForFile(/*loses_bucket_master=*/true);
  farm.RunFor(35s);
  scenario.CutPower();
  EXPECT_TRUE(
      scenario.ReturnsSoon(farm.StartCall(scenario.GetPeer(), &PathClient::WriteFile, path, "")));
}

TEST(FootprintTest, OldFeatureLevelWaitsForController) {
  const ScopedOldFeatureLevel level(cluster::kFootprintWitnessFeatureLevel - 1);
  EXPECT_FALSE(WriteWithoutController().ReturnsWithin(500ms));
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

TEST(FootprintTest, FewPublishesCallTheController) {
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
