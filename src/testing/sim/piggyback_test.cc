// The home writes, releases and hints that a busy node of a large cluster adds to its lock calls.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "block/write_relay.h"
#include "sim/fault_test_fixture.h"
#include "sim/scoped_old_feature_level.h"

namespace wutong::sim {
namespace {

constexpr size_t kNodeCount = 40;
constexpr size_t kObserver = 0;
constexpr const char* kHintMetric = "fs_hinted_lookups_total";
constexpr const char* kPiggybackMetric = "block_piggybacked_blocks_total";

// One node publishes by rename into a shared directory. Its blocks are then at each step at any
// time: unsent, in a master's batch, home without an acknowledgement, and acknowledged.
class PiggybackFarm : public FaultTestFarm {
 public:
  PiggybackFarm() : FaultTestFarm({.node_count = kNodeCount, .disk_size = 128 * kMiB}) {
    Call(kObserver, &PathClient::MakeDirectory, "/job");
    ShareDirectory("/job", kObserver, kObserver + 1);
    const fs::InodeNumber number = Call(kObserver, &PathClient::GetAttributes, "/job").inode;
    node::IncarnationComponents& components = *GetNode(kObserver)->GetIncarnation();
    RunFor(2s);
    directory_ = DecodeTagged<fs::Inode>(
                     RunTask(kObserver, components.block_client->Read({number})).value().data)
                     .value();
    for (const BlockNumber stripe : directory_.stripes) {
      replicas_ = ListReplicaIndexes(GetGroupId(stripe));
      if (std::ranges::min(replicas_) > kPeer && std::ranges::max(replicas_) < kWriter &&
          !SharesGroupWithWriter(replicas_.front())) {
        break;
      }
    }
    // A second writer keeps the directory shared.
    StartTask(kPeer, PublishFiles(kPeer, 300ms));
    StartTask(kWriter, PublishFiles(kWriter, 10ms));
    RunFor(3s);
  }

  // A replica of one stripe, of which the first is its master.
  size_t GetReplicaIndex(size_t position) const { return replicas_.at(position); }
  bool HasPendingBuckets() {
    return std::ranges::any_of(directory_.stripes, [this](BlockNumber stripe) {
      return GetNode(kWriter)->GetIncarnation()->log->HasPendingBlocks(
          {stripe, directory_.GetStripeSize()});
    });
  }
  void StopPublishing() {
    is_stopping_ = true;
    RunFor(100ms);
  }

  // Returns a path for which the writer has given a hint to the first replica, having closed the
  // file "PATH.part" with the contents PATH.
  std::string PrepareRename() {
    std::string name;
    do {
      name = fmt::format("hinted.{}", ++name_count_);
    } while (ListReplicaIndexes(GetGroupId(fs::GetBucketNumber(directory_, name))) != replicas_);
    const std::string path = "/job/" + name;
    Call(kWriter, &PathClient::WriteFile, path + ".part", path);
    RunFor(20ms);
    return path;
  }

  // At most one publish of the writer may have been interrupted.
  void ExpectPublishedFiles() {
    std::vector<std::string> names = Call(kObserver, &PathClient::ListDirectory, "/job");
    EXPECT_EQ(std::erase_if(names, [&](const auto& name) { return published_.contains(name); }),
              published_.size());
    EXPECT_THAT(names, testing::SizeIs(testing::Le(1)));
    ExpectClean(kObserver);
  }

  static constexpr size_t kPeer = 3;
  static constexpr size_t kWriter = kNodeCount - 1;

 private:
  // The failure of both would make that group unavailable.
  bool SharesGroupWithWriter(size_t index) {
    for (size_t group = 0; group < GetLatestMap().groups.size(); ++group) {
      const std::vector<size_t> indexes = ListReplicaIndexes(group);
      if (std::ranges::count(indexes, index) > 0 && std::ranges::count(indexes, kWriter) > 0) {
        return true;
      }
    }
    return false;
  }

  Task<Result<>> PublishFiles(size_t index, Duration interval) {
    const PathClient client(GetFileSystem(index));
    for (int count = 0; !is_stopping_; ++count) {
      const std::string name = fmt::format("{}.{}", index, count);
      CO_TRY(co_await client.WriteFile("/job/" + name + ".part", name));
      CO_TRY(co_await client.Rename("/job/" + name + ".part", "/job/" + name));
      published_.insert(name);
      co_await Sleep(interval);
    }
    co_return {};
  }

  fs::Inode directory_;
  std::vector<size_t> replicas_;
  std::set<std::string> published_;
  int name_count_ = 0;
  bool is_stopping_ = false;
};

TEST(PiggybackTest, IdleWriterGetsItsBucketsHome) {
  PiggybackFarm farm;
  EXPECT_GT(farm.SumMetric(kPiggybackMetric), 200);
  farm.StopPublishing();
  EXPECT_TRUE(farm.WaitUntil([&] { return !farm.HasPendingBuckets(); },
                             (2 * block::kMaxPiggybackDelay) + 3s));
  farm.ExpectPublishedFiles();
}

TEST(PiggybackTest, NeedsFeatureLevel) {
  const ScopedOldFeatureLevel level(3);
  PiggybackFarm farm;
  farm.StopPublishing();
  EXPECT_EQ(farm.SumMetric(kPiggybackMetric), 0);
  farm.ExpectPublishedFiles();
}

// The master's batch never reaches the second replica, which then has to serve the stripe.
TEST(PiggybackTest, WriterKeepsBlocksUntilTheyAreHome) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  PiggybackFarm farm;
  const size_t master = farm.GetReplicaIndex(0);
  farm.GetSimulator().GetNetwork().SetBlocked(farm.GetMachine(master).GetNetwork(),
                                              farm.GetMachine(farm.GetReplicaIndex(1)).GetNetwork(),
                                              /*is_blocked=*/true);
  farm.RunFor(2s);
  farm.KillAndRecover(master, kObserver);
  farm.StopPublishing();
  farm.ExpectPublishedFiles();
}

bool KeepIntentLockOfIdleDirectory() {
  PiggybackFarm farm;
  farm.Call(kObserver, &PathClient::MakeDirectory, "/other");
  farm.ShareDirectory("/other", kObserver, kObserver + 1);
  farm.Call(PiggybackFarm::kWriter, &PathClient::WriteFile, "/other/file", "");
  const fs::InodeNumber directory =
      farm.Call(kObserver, &PathClient::GetAttributes, "/other").inode;
  const auto has_writer = [&] {
    const lock::LockStatus status =
        farm.RunTask(kObserver, lock::QueryLockStatus(farm.GetMembership(kObserver), directory))
            .value();
    return std::ranges::any_of(status.holders, [](const auto& holder) {
      return (holder.rights & lock::kIntentWrite) != 0;
    });
  };
  farm.RunFor(4s);
  const bool is_kept = has_writer();
  farm.RunFor(block::kMaxPiggybackDelay);
  EXPECT_FALSE(has_writer());
  return is_kept;
}

TEST(PiggybackTest, BusyNodeKeepsIntentLockForLimitedTime) {
  ExpectRuleIsNeeded("busy_node_keeps_intent_lock", KeepIntentLockOfIdleDirectory);
}

TEST(PiggybackTest, HintReplacesReadOfBucket) {
  PiggybackFarm farm;
  const std::string path = farm.PrepareRename();
  farm.Call(PiggybackFarm::kWriter, &PathClient::Rename, path + ".part", path,
            fs::RenameMode::kReplace);
  for (const size_t reader : {kObserver, PiggybackFarm::kPeer}) {
    EXPECT_EQ(farm.Call(reader, &PathClient::ReadFile, path), path);
    EXPECT_EQ(farm.GetMetric(reader, kHintMetric), 1);
    EXPECT_EQ(GetErrno(farm.TryCall(reader, &PathClient::ReadFile, path + ".part")), ENOENT);
  }
}

// Each case has the writer's changes after the hint, and the contents that the name then has.
bool LookUpNamesWithWrongHints() {
  PiggybackFarm farm;
  constexpr size_t kWriter = PiggybackFarm::kWriter;
  bool is_correct = true;
  const auto check = [&](const std::string& path, std::string_view expected) {
    is_correct &= farm.TryCall(kObserver, &PathClient::ReadFile, path).value_or("") == expected;
  };
  const auto rename = [&](const std::string& source, const std::string& target) {
    farm.Call(kWriter, &PathClient::Rename, source, target, fs::RenameMode::kReplace);
  };
  check(farm.PrepareRename(), "");

  std::string path = farm.PrepareRename();
  farm.Call(kWriter, &PathClient::WriteFile, path, "other");
  check(path, "other");

  path = farm.PrepareRename();
  rename(path + ".part", path.substr(std::string_view("/job").size()));
  check(path, "");

  path = farm.PrepareRename();
  farm.Call(kWriter, &PathClient::Link, path + ".part", path);
  farm.Call(kWriter, &PathClient::Unlink, path);
  check(path, "");

  path = farm.PrepareRename();
  rename(path + ".part", path);
  farm.Call(kWriter, &PathClient::Link, path, path + ".link");
  check(path, path);

  path = farm.PrepareRename();
  rename(path + ".part", path);
  farm.Call(kWriter, &PathClient::Open, path, O_RDONLY);
  farm.Call(kWriter, &PathClient::Unlink, path);
  check(path, "");
  return is_correct;
}

TEST(PiggybackTest, WrongHintChangesNoResult) {
  ExpectRuleIsNeeded("hint_needs_recorded_name", LookUpNamesWithWrongHints);
}

enum class Victim : uint8_t { kWriter, kMaster, kSecondReplica, kWriterAndMaster };

// The second parameter selects a power loss instead of a pause that ends in a fence.
class PiggybackFaultTest : public testing::TestWithParam<std::tuple<Victim, bool>> {};

TEST_P(PiggybackFaultTest, KeepsPublishedFiles) {
  const auto [victim, is_power_loss] = GetParam();
  PiggybackFarm farm;
  ASSERT_GT(farm.GetMetric(farm.GetReplicaIndex(0), kPiggybackMetric), 0);
  const std::string absent_path = farm.PrepareRename();
  const std::string renamed_path = farm.PrepareRename();
  farm.Call(PiggybackFarm::kWriter, &PathClient::Rename, renamed_path + ".part", renamed_path,
            fs::RenameMode::kReplace);
  std::map<size_t, Incarnation> victims;
  const auto add_victim = [&](size_t index) {
    victims[index] = farm.GetMembership(index).GetIncarnation();
  };
  if (victim == Victim::kWriter || victim == Victim::kWriterAndMaster) {
    add_victim(PiggybackFarm::kWriter);
  }
  if (victim != Victim::kWriter) add_victim(farm.GetReplicaIndex(victim == Victim::kSecondReplica));
  for (const auto& [index, incarnation] : victims) {
    is_power_loss ? farm.KillNode(index, /*is_power_loss=*/true) : farm.FreezeMachine(index);
  }
  const auto absent_read = farm.StartCall(kObserver, &PathClient::ReadFile, absent_path);
  const auto renamed_read = farm.StartCall(kObserver, &PathClient::ReadFile, renamed_path);
  EXPECT_EQ(GetErrno(farm.WaitForCall(absent_read)), ENOENT);
  EXPECT_EQ(farm.WaitForCall(renamed_read).value_or(""), renamed_path);
  farm.Call(kObserver, &PathClient::Unlink, absent_path + ".part");
  farm.Call(kObserver, &PathClient::Unlink, renamed_path);
  for (const auto& [index, incarnation] : victims) farm.WaitForRecovery(incarnation, kObserver);
  farm.RunFor(2s);
  for (const auto& [index, incarnation] : victims) {
    is_power_loss ? farm.StartNode(index) : farm.ThawMachine(index);
  }
  ASSERT_TRUE(farm.WaitUntilHealthy());
  farm.StopPublishing();
  ASSERT_TRUE(farm.WaitUntil([&] { return !farm.HasPendingBuckets(); }));
  // Once the log is trimmed, only the second replica has the buckets.
  farm.RunFor(3s);
  farm.KillAndRecover(PiggybackFarm::kWriter, kObserver);
  farm.StartNode(PiggybackFarm::kWriter);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  farm.KillAndRecover(farm.GetReplicaIndex(0), kObserver);
  farm.ExpectPublishedFiles();
}

INSTANTIATE_TEST_SUITE_P(Faults, PiggybackFaultTest,
                         testing::Combine(testing::Values(Victim::kWriter, Victim::kMaster,
                                                          Victim::kSecondReplica,
                                                          Victim::kWriterAndMaster),
                                          testing::Bool()));

}  // namespace
}  // namespace wutong::sim
