// Random calls beside unavailable groups. A record of the tree's blocks, made while the cluster was
// healthy, says which calls must return.
#include <gtest/gtest.h>

#include "base/log.h"
#include "sim/fault_campaign.h"
#include "sim/stall_farm.h"

namespace wutong::sim {
namespace {

constexpr int kDirectoryCount = 3;
constexpr int kFileCount = 400;

enum class Failure : uint8_t { kBeforeCalls, kDuringCalls, kWithUnavailableLog };

struct RecordedFile {
  size_t directory_index = 0;
  std::string path;
  std::string contents;
  bool is_metadata_lost = false;  // Its entry or its inode.
  bool is_data_lost = false;
};

struct StartedCall {
  std::string description;
  bool needs_lost_block = false;
  Duration start_time{};
  std::optional<Duration> end_time;
  Result<> result;
};

class StallScenario {
 public:
  StallScenario(uint64_t seed, bool has_snapshot) : farm_(seed), random_(seed) {
    for (int i = 0; i < kDirectoryCount; ++i) {
      directories_.push_back(farm_.MakePartlyLostDirectory(GetDirectoryPath(i)));
    }
    for (int i = 0; i < kFileCount; ++i) MakeFile();
    farm_.RunFor(5s);
    for (RecordedFile& file : files_) {
      const fs::InodeNumber inode = farm_.GetInodeNumber(file.path);
      file.is_metadata_lost |= farm_.IsLost(inode);
      for (const fs::Extent& extent : farm_.ReadInode(file.path).first_page.extents) {
        file.is_data_lost |= farm_.IsLost(extent.block);
      }
    }
    if (has_snapshot) farm_.Create();
  }

  // Returns the calls that need no lost block, and have not returned in time.
  std::vector<std::string> ListDelayedCalls(Failure failure) {
    if (failure == Failure::kWithUnavailableLog) {
      // This revokes the victims' IX.
      for (int i = 0; i < kDirectoryCount; ++i) {
        EXPECT_TRUE(
            farm_.WaitForCall(farm_.StartModeChange(0, farm_.GetInodeNumber(GetDirectoryPath(i)))));
      }
      farm_.StopVictimsTogether();
    } else {
      farm_.StopVictims([&] {
        while (failure == Failure::kDuringCalls && calls_.size() < kFileCount / 2) {
          StartRandomCall(/*max_interval=*/2ms);
        }
      });
    }
    const Duration failover_time = farm_.GetSimulator().GetTime();
    while (calls_.size() < kFileCount) StartRandomCall(/*max_interval=*/200ms);
    farm_.RunFor(StallFarm::kMaxCallTime);
    std::vector<std::string> descriptions;
    for (const StartedCall& call : calls_) {
      if (call.needs_lost_block) continue;
      if (call.end_time &&
          *call.end_time <= std::max(call.start_time, failover_time) + StallFarm::kMaxCallTime)
        continue;
      descriptions.push_back(call.description);
    }
    return descriptions;
  }

  void ExpectCompletionAfterRestart() {
    const auto has_returned = [](const StartedCall& call) { return call.end_time.has_value(); };
    EXPECT_GT(calls_.size() - std::ranges::count_if(calls_, has_returned), 20);
    farm_.StartVictims();
    ASSERT_TRUE(farm_.WaitUntil([&] { return std::ranges::all_of(calls_, has_returned); }));
    for (const StartedCall& call : calls_) {
      EXPECT_TRUE(call.result) << call.description << ": " << DescribeError(call.result.error());
    }
    EXPECT_TRUE(farm_.ReadTree(/*index=*/0) == expected_tree_);
    farm_.ExpectClean();
  }

 private:
  static std::string GetDirectoryPath(size_t index) { return fmt::format("/shot{}", index); }

  std::string ChoosePath(size_t directory_index, bool is_lost) {
    return fmt::format("{}/{}", GetDirectoryPath(directory_index),
                       farm_.ChooseName(directories_[directory_index], is_lost));
  }

  void MakeFile() {
    RecordedFile& file = files_.emplace_back();
    file.directory_index = random_.GenerateIndex(kDirectoryCount);
    file.is_metadata_lost = random_.GenerateIndex(8) == 0;
    file.path = ChoosePath(file.directory_index, file.is_metadata_lost);
    file.contents = random_.GenerateBytes(random_.GenerateIndex(4) == 0 ? 20 * kKiB : 100);
    const size_t writer = random_.GenerateIndex(2) == 0
                              ? farm_.GetVictims()[random_.GenerateIndex(2)]
                              : random_.GenerateIndex(StallFarm::kStorageNodeCount);
    farm_.Call(writer, &PathClient::WriteFile, file.path, file.contents);
    expected_tree_[GetDirectoryPath(file.directory_index) + "/"];
    expected_tree_[file.path] = file.contents;
  }

  static Task<Result<>> CheckContents(const PathClient& client, const RecordedFile& file) {
    if (CO_TRY(co_await client.ReadFile(file.path)) == file.contents) co_return {};
    co_return MakeError(ErrorCode::kCorrupt, "{} has other contents", file.path);
  }
  static Task<Result<>> ChangeMode(const PathClient& client, std::string path) {
    const fs::InodeNumber inode = CO_TRY(co_await client.GetAttributes(std::move(path))).inode;
    std::ignore = CO_TRY(co_await client.GetFileSystem().SetAttributes(inode, {.mode = 0700}));
    co_return {};
  }
  static Task<Result<>> PublishFile(const PathClient& client, std::string source,
                                    std::string target) {
    CO_TRY(co_await client.WriteFile(source, "frame"));
    co_return co_await client.Rename(std::move(source), std::move(target));
  }

  template <typename T>
  Task<> RunCall(Task<Result<T>> task, StartedCall& call) {
    if (const Result<T> result = co_await task; !result) {
      call.result = std::unexpected(result.error());
    }
    call.end_time = farm_.GetSimulator().GetTime();
  }

  // No two calls use the same file.
  void StartRandomCall(Duration max_interval) {
    farm_.RunFor(random_.GenerateDuration(0ms, max_interval));
    const RecordedFile& file = files_[calls_.size()];
    size_t node = 0;
    do {
      node = random_.GenerateIndex(farm_.GetNodeCount());
    } while (std::ranges::count(farm_.GetVictims(), node) > 0);
    const PathClient& client =
        farm_.GetMachine(node).Adopt(std::make_unique<PathClient>(farm_.GetFileSystem(node)));
    const auto start_call = [&](std::string_view name, bool needs_lost_block, auto task) {
      calls_.push_back(
          {fmt::format("call {}: {} of {} on node {}", calls_.size(), name, file.path, node),
           needs_lost_block, farm_.GetSimulator().GetTime()});
      farm_.GetMachine(node).GetScope().Spawn(RunCall(std::move(task), calls_.back()));
    };
    const std::string directory = GetDirectoryPath(file.directory_index);
    const bool is_target_lost = random_.GenerateIndex(8) == 0;
    const std::string target = ChoosePath(random_.GenerateIndex(kDirectoryCount), is_target_lost);
    switch (random_.GenerateIndex(10)) {
      case 0:
        return start_call("listing", true, client.ListDirectory(directory));
      case 1:
        return start_call("chmod of the parent", false, ChangeMode(client, directory));
      case 2:
        return start_call("chmod", file.is_metadata_lost, ChangeMode(client, file.path));
      case 3:
        expected_tree_.erase(file.path);
        return start_call("unlink", file.is_metadata_lost, client.Unlink(file.path));
      case 4:
        expected_tree_.erase(file.path);
        expected_tree_[target] = file.contents;
        return start_call("rename", file.is_metadata_lost || is_target_lost,
                          client.Rename(file.path, target));
      case 5:
        expected_tree_[target] = file.contents;
        return start_call("link", file.is_metadata_lost || is_target_lost,
                          client.Link(file.path, target));
      case 6:
        expected_tree_[file.path] = "frame";
        return start_call("replacement", file.is_metadata_lost || is_target_lost,
                          PublishFile(client, target, file.path));
      case 7:
        expected_tree_[target + "/"];
        return start_call("mkdir", is_target_lost, client.MakeDirectory(target));
      default:
        return start_call("read", file.is_metadata_lost || file.is_data_lost,
                          CheckContents(client, file));
    }
  }

  std::deque<RecordedFile> files_;
  std::deque<StartedCall> calls_;
  StallFarm farm_;
  Random random_;
  std::vector<fs::Inode> directories_;
  Tree expected_tree_;
};

TEST(StallIsolationTest, CallsThatNeedNoUnavailableGroupComplete) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    StallScenario scenario(seed, /*has_snapshot=*/seed % 2 == 0);
    EXPECT_EQ(scenario.ListDelayedCalls(static_cast<Failure>(seed % 3)),
              std::vector<std::string>());
    scenario.ExpectCompletionAfterRestart();
  }
}

TEST(StallIsolationTest, DetectsPinThatOutlastsStall) {
  const ScopedRuleRemoval removal("stall_holds_no_pin");
  EXPECT_FALSE(StallScenario(/*seed=*/1, /*has_snapshot=*/false)
                   .ListDelayedCalls(Failure::kBeforeCalls)
                   .empty());
}

// Most waits are then cancelled and repeated, also in a healthy cluster.
TEST(StallIsolationTest, CampaignKeepsPromisesWithForcedStalls) {
  const ScopedRuleRemoval removal("stall_needs_blocked_block");
  SetLogLevel(LogLevel::kOff);
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
  }
  SetLogLevel(LogLevel::kWarning);
}

}  // namespace
}  // namespace wutong::sim
