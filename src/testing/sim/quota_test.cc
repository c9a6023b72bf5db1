#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "fs/caching/metadata_reader.h"
#include "fs/quotas/quota_rules.h"
#include "fs/snapshots/snapshot_client.h"
#include "sim/small_farm.h"
#include "usage/quota_service.h"

namespace wutong::sim {
namespace {

using cluster::QuotaState;
using Totals = std::pair<uint64_t, uint64_t>;  // Bytes and inodes.

constexpr Duration kMaxLag = 20s;

class QuotaFarm : public SmallFarm {
 public:
  explicit QuotaFarm(FarmOptions options = {}) : SmallFarm(std::move(options)) {}

  fs::InodeNumber Resolve(const std::string& path) {
    return Call(0, &PathClient::GetAttributes, path).inode;
  }
  void SetQuota(const std::string& path, uint64_t byte_count, uint64_t inode_count = 0) {
    const cluster::SetQuota change{Resolve(path), path, byte_count, inode_count};
    ASSERT_TRUE(RunTask(0, usage::ChangeQuota(GetMembership(0), change)));
  }
  void RemoveQuota(const std::string& path) {
    const cluster::RemoveQuota change{GetTable().FindByDirectory(Resolve(path))};
    ASSERT_TRUE(RunTask(0, usage::ChangeQuota(GetMembership(0), change)));
  }
  const cluster::QuotaTable& GetTable() { return GetMembership(0).GetMap().quotas; }
  usage::ListedQuota GetQuota(const std::string& path) {
    for (const auto& quota : RunTask(0, usage::ListQuotas(GetMembership(0))).value()) {
      if (quota.record.path == path) return quota;
    }
    ADD_FAILURE() << "no quota has path " << path;
    return {};
  }
  // Waits until the count has ended.
  Totals GetTotals(const std::string& path) {
    RunFor(kMaxLag);
    for (int attempt = 0; attempt < 100; ++attempt, RunFor(1s)) {
      const std::optional<usage::QuotaUsage> usage = GetQuota(path).usage;
      if (usage && !usage->is_counting) return {usage->byte_count, usage->inode_count};
    }
    ADD_FAILURE() << "the count of " << path << " does not end";
    return {};
  }
  Totals Walk(const std::string& path) {
    std::set<fs::InodeNumber> counted_inodes;
    return Walk(path, counted_inodes);
  }
  Totals Walk(const std::string& path, std::set<fs::InodeNumber>& counted_inodes) {
    const fs::Attributes attributes = Call(0, &PathClient::GetAttributes, path);
    if (!counted_inodes.insert(attributes.inode).second) return {};
    const fs::InodeStatus& status = attributes.status;
    Totals totals{(status.allocated_bytes + 511) / 512 * 512, 1};
    if (!S_ISDIR(status.mode)) return totals;
    for (const std::string& name : Call(0, &PathClient::ListDirectory, path)) {
      const Totals child =
          Walk(fmt::format("{}/{}", path == "/" ? "" : path, name), counted_inodes);
      totals = {totals.first + child.first, totals.second + child.second};
    }
    return totals;
  }
  bool IsCountRight(const std::string& path) { return GetTotals(path) == Walk(path); }

  void MakeTree(const std::string& path, int depth, int file_count = 3) {
    Call(1, &PathClient::MakeDirectory, path);
    for (int i = 0; i < file_count; ++i) {
      Call(i % 3, &PathClient::WriteFile, fmt::format("{}/{}", path, i),
           std::string(i % 5 * 5000, 'x'));
    }
    for (int i = 0; depth > 0 && i < 2; ++i) {
      MakeTree(fmt::format("{}/d{}", path, i), depth - 1, file_count);
    }
  }
  void Move(const std::string& source, const std::string& target) {
    Call(2, &PathClient::Rename, source, target, fs::RenameMode::kReplace);
  }
  int TryCreate(size_t index, const std::string& directory) {
    return GetErrno(TryCall(index, &PathClient::WriteFile,
                            fmt::format("{}/new{}", directory, ++name_count_), ""));
  }

 private:
  int name_count_ = 0;
};

TEST(QuotaTest, StopsOnlyNewFilesOfItsOwnTree) {
  QuotaFarm farm;
  farm.MakeTree("/show", 1);
  farm.MakeTree("/other", 0);
  farm.SetQuota("/show", kMiB);
  EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));
  const fs::HandleId frame = farm.Call(1, &PathClient::Open, "/show/d0/.tmp", O_WRONLY | O_CREAT);
  farm.FillFile(2, "/show/d1/large", kMiB, 2 * kMiB);
  farm.RunFor(kMaxLag);

  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    EXPECT_EQ(farm.TryCreate(index, "/show/d0"), EDQUOT);
    EXPECT_EQ(farm.TryCreate(index, "/other"), 0);
  }
  EXPECT_EQ(GetErrno(farm.TryCall(1, &PathClient::MakeDirectory, "/show/d2")), EDQUOT);
  EXPECT_EQ(GetErrno(farm.TryCall(1, &PathClient::Write, frame, fs::kUnlimitedFilePrefixSize, "x")),
            EDQUOT);
  EXPECT_EQ(GetErrno(farm.RunTask(
                1, farm.GetFileSystem(1).Allocate(frame, 0, fs::kUnlimitedFilePrefixSize, 1))),
            EDQUOT);
  farm.Call(1, &PathClient::Write, frame, 0, "frame");
  farm.Call(1, &PathClient::Close, frame);
  farm.Move("/show/d0/.tmp", "/show/d0/frame");

  farm.Call(3, &PathClient::Unlink, "/show/d1/large");
  farm.RunFor(kMaxLag);
  EXPECT_EQ(farm.TryCreate(1, "/show/d0"), 0);
  EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));
  farm.ExpectClean();
}

TEST(QuotaTest, StatesFollowTheLimits) {
  QuotaFarm farm;
  farm.MakeTree("/show", 0, 19);
  for (const auto [limit, state] : {std::pair(100, QuotaState::kOk),
                                    {22, QuotaState::kNearLimit},
                                    {20, QuotaState::kExceeded},
                                    {1, QuotaState::kExceeded},
                                    {0, QuotaState::kOk}}) {
    farm.SetQuota("/show", 0, limit);
    farm.RunFor(kMaxLag);
    EXPECT_EQ(farm.GetQuota("/show").record.state, state) << limit;
  }
  const Epoch epoch = farm.GetLatestMap().epoch;
  farm.TryCreate(1, "/show");
  farm.RunFor(kMaxLag);
  EXPECT_EQ(farm.GetLatestMap().epoch, epoch);
}

TEST(QuotaTest, MovedTreeCountsAtItsNewPlace) {
  ExpectRuleIsNeeded("quota_marks_moved_directory", [] {
    QuotaFarm farm;
    for (const char* path : {"/first", "/second", "/free"}) farm.MakeTree(path, 2);
    farm.SetQuota("/first", kGiB);
    farm.SetQuota("/second", kGiB);
    farm.RunFor(kMaxLag);
    farm.Move("/first/d0", "/second/moved");
    farm.Move("/second/d1", "/free/moved");
    farm.Move("/free/d0", "/first/moved");
    farm.Move("/free/2", "/first/file");
    farm.Call(1, &PathClient::Rename, "/first/d1", "/second/1", fs::RenameMode::kExchange);
    return farm.IsCountRight("/first") && farm.IsCountRight("/second");
  });
}

TEST(QuotaTest, TreeThatMovesAgainDuringItsRetaggingIsRetaggedAgain) {
  ExpectRuleIsNeeded("quota_keeps_later_mark", [] {
    QuotaFarm farm;
    farm.MakeTree("/tree", 0, 1000);
    for (const char* path : {"/first", "/second"}) {
      farm.MakeTree(path, 0);
      farm.SetQuota(path, kGiB);
    }
    farm.RunFor(kMaxLag);
    std::vector<fs::InodeNumber> files;
    files.reserve(10);
    for (int i = 0; i < 10; ++i) files.push_back(farm.Resolve(fmt::format("/tree/{}", i)));
    const auto is_tagged = [&](fs::InodeNumber file) {
      const Block block = farm.RunTask(0, farm.GetFileSystem(0).ReadMetadataBlock(file)).value();
      return DecodeTagged<fs::Inode>(block.data).value().quota.id != 0;
    };
    farm.Move("/tree", "/first/tree");
    while (std::ranges::none_of(files, is_tagged)) farm.RunFor(1ms);
    farm.Move("/first/tree", "/second/tree");
    return farm.IsCountRight("/first") && farm.IsCountRight("/second");
  });
}

TEST(QuotaTest, LinkOutsideEveryQuotaChangesNothing) {
  QuotaFarm farm;
  farm.MakeTree("/show", 0);
  farm.SetQuota("/show", kGiB);
  farm.Call(1, &PathClient::WriteFile, "/outside", "frame");
  farm.RunFor(kMaxLag);
  farm.Call(1, &PathClient::Link, "/show/2", "/link");
  farm.Call(1, &PathClient::Link, "/outside", "/show/frame");
  farm.Call(1, &PathClient::Unlink, "/outside");
  EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));
}

// `ln -f` and rsync make a link under a temporary name, and rename it.
TEST(QuotaTest, RenameOfALinkOutsideEveryQuotaChangesNothing) {
  QuotaFarm farm;
  for (const char* path : {"/show", "/free"}) farm.MakeTree(path, 0);
  farm.SetQuota("/show", kGiB);
  farm.RunFor(kMaxLag);
  farm.Call(1, &PathClient::Link, "/show/1", "/free/.tmp");
  farm.Move("/free/.tmp", "/free/link");
  farm.Call(1, &PathClient::Link, "/show/2", "/link");
  farm.Call(1, &PathClient::Rename, "/free/0", "/link", fs::RenameMode::kExchange);
  EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));

  farm.Move("/show/1", "/free/moved");
  EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));
}

TEST(QuotaTest, FileCountsUntilItsLastLinkLeavesTheQuota) {
  for (const bool is_quota_set_first : {true, false}) {
    QuotaFarm farm;
    for (const char* path : {"/show", "/show/v1"}) farm.MakeTree(path, 0);
    for (const char* path : {"/show/v2", "/archive"}) farm.MakeTree(path, 0, 0);
    if (is_quota_set_first) farm.SetQuota("/show", kGiB);
    farm.RunFor(kMaxLag);
    farm.Call(1, &PathClient::Link, "/show/v1/1", "/show/v2/1");
    farm.Call(1, &PathClient::Link, "/show/v1/2", "/show/link");
    farm.Call(1, &PathClient::Link, "/show/2", "/archive/2");
    farm.SetQuota("/show", kGiB);
    farm.RunFor(kMaxLag);
    farm.Move("/show/v2", "/v2");
    farm.Move("/show/link", "/link");
    EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));
    for (const char* path : {"/v2/1", "/link", "/show/2"}) farm.Call(1, &PathClient::Unlink, path);
    EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));
  }
}

TEST(QuotaTest, FileReturnsToTheQuotaOfItsRemainingLink) {
  QuotaFarm farm;
  for (const char* path : {"/first", "/second"}) {
    farm.MakeTree(path, 0);
    farm.SetQuota(path, kGiB);
  }
  farm.RunFor(kMaxLag);
  farm.Call(1, &PathClient::Link, "/first/2", "/second/link");
  EXPECT_TRUE(farm.IsCountRight("/second"));
  farm.Move("/second/1", "/second/link");
  EXPECT_TRUE(farm.IsCountRight("/first"));
  EXPECT_TRUE(farm.IsCountRight("/second"));
}

TEST(QuotaTest, FileWithTooManyLinksToListStaysCounted) {
  QuotaFarm farm;
  for (const char* path : {"/show", "/show/links"}) farm.MakeTree(path, 0);
  farm.SetQuota("/show", kGiB);
  for (int i = 0; i < 300; ++i) {
    farm.Call(1, &PathClient::Link, "/show/2", fmt::format("/show/links/link{}", i));
  }
  farm.RunFor(kMaxLag);
  farm.Move("/show/links", "/links");
  EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));

  // An expected failure: the inode does not say whether this is its last link below the quota.
  farm.Move("/show/2", "/2");
  const Totals reported_totals = farm.GetTotals("/show");
  const Totals expected_totals = farm.Walk("/show");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reported_totals, expected_totals), "reported_totals");
}

TEST(QuotaTest, RepairOfLinkCountForgetsLostLink) {
  ExpectRuleIsNeeded("repair_forgets_lost_links", [] {
    QuotaFarm farm;
    for (const char* path : {"/show", "/assets"}) farm.MakeTree(path, 0);
    farm.SetQuota("/show", kGiB);
    farm.Call(1, &PathClient::Link, "/assets/2", "/show/link");
    const fs::InodeNumber file = farm.Resolve("/assets/2");
    fs::NodeFileSystem& file_system = farm.GetFileSystem(0);
    const auto read_inode = [&] {
      return farm.RunTask(0, file_system.ReadMetadataBlock(file)).value();
    };
    // As the loss of its bucket would, this removes the entry and leaves the inode unchanged.
    const fs::RemoveEntry loss{file, read_inode().version, farm.Resolve("/show"), "link"};
    EXPECT_TRUE(farm.RunTask(0, file_system.ApplyRepairs({loss})));
    const fsck::CheckReport report = farm.RunFileSystemCheck().value();
    EXPECT_EQ(report.findings.size(), 1);
    EXPECT_TRUE(farm.RunTask(0, file_system.ApplyRepairs(report.findings.at(0).repairs)));
    farm.ExpectClean();
    const bool has_lost_parent = fs::DecodeBlock<fs::Inode>(read_inode())->parent == loss.directory;
    const bool is_count_right = farm.IsCountRight("/show");
    EXPECT_NE(has_lost_parent, is_count_right);
    return is_count_right;
  });
}

class QuotaLinkTest : public testing::TestWithParam<uint64_t> {};

TEST_P(QuotaLinkTest, UsageEqualsAWalkAfterLinksChangeDuringRetagging) {
  QuotaFarm farm({.seed = GetParam()});
  Random random(GetParam());
  for (const char* path : {"/show", "/free"}) farm.MakeTree(path, 1, 8);
  farm.SetQuota("/show", kGiB);
  const auto choose_directory = [&] {
    return fmt::format("/{}/d{}", random.GenerateIndex(2) == 0 ? "show" : "free",
                       random.GenerateIndex(2));
  };
  const auto choose_name = [&] {
    const std::string directory = choose_directory();
    return fmt::format("{}/{}", directory, random.GenerateIndex(24));
  };
  for (int round = 0; round < 4; ++round) {
    for (int step = 0; step < 40; ++step) {
      const size_t index = random.GenerateIndex(farm.GetNodeCount());
      const std::array names{choose_name(), choose_name(), choose_name(), choose_name()};
      const std::array directories{choose_directory(), choose_directory()};
      farm.StartCall(index, &PathClient::Link, names[0], names[1]);
      if (step % 3 == 0) farm.StartCall(index, &PathClient::Unlink, names[2]);
      if (step % 3 == 1)
        farm.StartCall(index, &PathClient::Rename, names[2], names[3], fs::RenameMode::kReplace);
      if (step % 8 == 0)
        farm.StartCall(index, &PathClient::Rename, directories[0], directories[1],
                       fs::RenameMode::kExchange);
      farm.RunFor(random.GenerateIndex(10) == 0 ? 4s : Duration(1ms));
    }
    EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show")) << round;
  }
  farm.ExpectClean();
}

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaLinkTest, testing::Range<uint64_t>(1, 5));

TEST(QuotaTest, NewQuotasDoNotKeepAnotherExceeded) {
  QuotaFarm farm;
  farm.MakeTree("/show", 0);
  farm.SetQuota("/show", 0, 4);
  farm.RunFor(kMaxLag);
  ASSERT_EQ(farm.TryCreate(1, "/show"), EDQUOT);
  farm.Call(1, &PathClient::Unlink, "/show/0");
  for (int second = 0; second < kMaxLag / 1s; ++second, farm.RunFor(1s)) {
    farm.MakeTree(fmt::format("/job{}", second), 0, 0);
    farm.SetQuota(fmt::format("/job{}", second), kGiB);
  }
  EXPECT_EQ(farm.TryCreate(1, "/show"), 0);
}

TEST(QuotaTest, IncompleteRoundsCountATreeThatMovesToANestedQuotaOnce) {
  QuotaFarm farm({.node_count = 5});
  for (const char* path : {"/show", "/show/final"}) farm.MakeTree(path, 0, 0);
  farm.MakeTree("/show/shot", 0, 60);
  farm.SetQuota("/show", kGiB);
  farm.SetQuota("/show/final", kGiB);
  const uint64_t expected_count = farm.GetTotals("/show").second;
  farm.Move("/show/shot", "/show/final/shot");
  farm.RunFor(1s);
  // Each restart gives some groups a new primary, which has not counted them yet.
  const size_t index = farm.GetNodeCount() - 1;
  uint64_t max_count = 0;
  for (int round = 0; round < 10; ++round) {
    farm.KillNode(index);
    farm.StartNode(index);
    for (int step = 0; step < 6; ++step, farm.RunFor(500ms)) {
      const auto usage = farm.GetQuota("/show").usage;
      if (usage) max_count = std::max(max_count, usage->inode_count);
    }
  }
  EXPECT_EQ(max_count, expected_count);
}

TEST(QuotaTest, SnapshotsAreNotCounted) {
  QuotaFarm farm;
  farm.MakeTree("/show", 1);
  farm.SetQuota("/show", kGiB);
  farm.RunFor(kMaxLag);
  const fs::SnapshotClient client([&farm](Buffer request) {
    return farm.GetFileSystem(0).CallSnapshotService(std::move(request));
  });
  ASSERT_TRUE(
      farm.RunTask(0, client.ChangeSnapshots(cluster::CreateSnapshot{.id = 1, .name = "first"})));
  farm.Call(1, &PathClient::Unlink, "/show/2");
  farm.Call(1, &PathClient::WriteFile, "/show/d0/2", "shorter");
  farm.Move("/show/d1", "/moved");
  EXPECT_EQ(farm.GetTotals("/show"), farm.Walk("/show"));
  farm.ExpectClean();
}

TEST(QuotaTest, EnclosingQuotaIncludesAndLimitsNestedOnes) {
  QuotaFarm farm;
  farm.MakeTree("/shows", 2);
  farm.SetQuota("/shows/d0", kGiB);
  farm.SetQuota("/", 0, 10);
  EXPECT_EQ(farm.GetTotals("/"), farm.Walk("/"));
  EXPECT_EQ(farm.GetTotals("/shows/d0"), farm.Walk("/shows/d0"));
  EXPECT_EQ(farm.TryCreate(1, "/shows/d0/d1"), EDQUOT);
  farm.RemoveQuota("/shows/d0");
  EXPECT_EQ(farm.GetTotals("/"), farm.Walk("/"));
  farm.RemoveQuota("/");
  farm.RunFor(1s);
  EXPECT_EQ(farm.TryCreate(1, "/shows/d0/d1"), 0);
  farm.SetQuota("/shows", kGiB);
  EXPECT_EQ(farm.GetTotals("/shows"), farm.Walk("/shows"));
}

TEST(QuotaTest, RemovalOfANestedQuotaKeepsTheEnclosingOneExceeded) {
  QuotaFarm farm;
  farm.MakeTree("/show", 0, 0);
  farm.MakeTree("/show/shot", 2);
  farm.SetQuota("/show", 0, 10);
  farm.SetQuota("/show/shot", kGiB);
  const Totals expected_totals = farm.GetTotals("/show");
  farm.RemoveQuota("/show/shot");
  for (int second = 0; second < 40; ++second, farm.RunFor(1s)) {
    ASSERT_EQ(farm.TryCreate(1, "/show"), EDQUOT) << second;
  }
  EXPECT_EQ(farm.GetTotals("/show"), expected_totals);
}

TEST(QuotaTest, FollowsItsDirectoryUntilThatIsRemoved) {
  QuotaFarm farm;
  farm.MakeTree("/show", 0, 0);
  farm.SetQuota("/show", kGiB);
  farm.Move("/show", "/renamed");
  EXPECT_EQ(farm.GetTotals("/renamed").second, 1);
  farm.Call(1, &PathClient::RemoveDirectory, "/renamed");
  EXPECT_TRUE(farm.WaitUntil([&] { return farm.GetTable().records.empty(); }));
}

TEST(QuotaTest, CountReadsOnlyChangedInodes) {
  QuotaFarm farm;
  farm.MakeTree("/show", 0, 500);
  farm.SetQuota("/show", kGiB);
  farm.GetTotals("/show");
  const int64_t read_count = farm.SumMetric("quota_counted_inodes_total");
  for (int i = 0; i < 10; ++i, farm.RunFor(4s)) farm.TryCreate(1, "/show");
  farm.RunFor(1min);
  EXPECT_LT(farm.SumMetric("quota_counted_inodes_total") - read_count, 40);
}

TEST(QuotaTest, UnavailableGroupsDoNotLiftALimit) {
  ExpectRuleIsNeeded("quota_needs_every_group", [] {
    QuotaFarm farm({.node_count = 6});
    farm.MakeTree("/show", 0, 0);
    for (int i = 0; i < 60; ++i) farm.TryCreate(i % 6, "/show");
    farm.SetQuota("/show", 0, 61);
    farm.RunFor(kMaxLag);
    for (const size_t index : {3, 4, 5}) farm.KillNode(index);
    farm.RunFor(1min);
    return farm.GetTable().records.begin()->second.enforced_state == QuotaState::kExceeded;
  });
}

class QuotaFaultTest : public testing::TestWithParam<uint64_t> {};

// One of the rounds ends with a power loss of all nodes.
TEST_P(QuotaFaultTest, UsageEqualsAWalkAfterCrashesAndMoves) {
  QuotaFarm farm({.seed = GetParam(), .node_count = 5});
  Random random(GetParam());
  const std::vector<std::string> tops{"/first", "/second", "/free"};
  for (const std::string& top : tops) farm.MakeTree(top, 3);
  farm.MakeTree("/first/d0/shared", 0, 100);
  farm.SetQuota("/first", kGiB);
  farm.SetQuota("/second", kGiB);
  const auto choose_directory = [&] {
    std::string path = tops[random.GenerateIndex(tops.size())];
    for (uint64_t depth = random.GenerateIndex(3); depth > 0; --depth) {
      path += fmt::format("/d{}", random.GenerateIndex(2));
    }
    return path;
  };
  for (int round = 0; round < 6; ++round) {
    for (int step = 0; step < 20; ++step) {
      const size_t index = random.GenerateIndex(farm.GetNodeCount());
      const std::string name = fmt::format("/{}", random.GenerateIndex(5));
      farm.StartCall(index, &PathClient::WriteFile, choose_directory() + name,
                     std::string(random.GenerateIndex(20'000), 'x'));
      farm.StartCall(index, &PathClient::Unlink, choose_directory() + name);
      farm.StartCall(index, &PathClient::Rename, choose_directory() + "/d0",
                     choose_directory() + "/d1", fs::RenameMode::kExchange);
      farm.RunFor(random.GenerateIndex(10) == 0 ? 2s : Duration(2ms));
    }
    const size_t victim = 1 + random.GenerateIndex(farm.GetNodeCount() - 1);
    const size_t end = round == 3 ? farm.GetNodeCount() : victim + 1;
    for (size_t index = round == 3 ? 0 : victim; index < end; ++index) farm.KillNode(index, true);
    farm.RunFor(random.GenerateIndex(8) * 1s);
    for (size_t index = round == 3 ? 0 : victim; index < end; ++index) farm.StartNode(index);
    ASSERT_TRUE(farm.WaitUntilHealthy(10min));
  }
  farm.RunFor(kMaxLag);
  EXPECT_EQ(farm.GetTotals("/first"), farm.Walk("/first"));
  EXPECT_EQ(farm.GetTotals("/second"), farm.Walk("/second"));
  farm.ExpectClean();
}

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaFaultTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace wutong::sim
