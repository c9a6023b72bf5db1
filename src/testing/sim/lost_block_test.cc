// A sector is unreadable on every replica, as when a bad sector meets a dead partner.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/posix_errno.h"
#include "fsck/accept_loss.h"
#include "fsck/range_loss.h"
#include "node/node_check_source.h"
#include "sim/farm_test_fixture.h"

namespace wutong::sim {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;

class LostBlockTest : public testing::Test {
 protected:
  virtual size_t GetWriterIndex() { return 0; }

  void SetUp() override {
    for (const auto& [path, contents] : files_)
      farm_.Call(GetWriterIndex(), &PathClient::WriteFile, path, contents);
    farm_.ExpectClean();
    farm_.GetSimulator().RunFor(10s);
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.KillNode(i);
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.StartNode(i);
    ASSERT_TRUE(farm_.WaitUntilHealthy());
  }

  // Returns whether the disk of `node` has the file's contents.
  bool MakeUnreadable(size_t node, const std::string& path) {
    sim_runtime::SimulatedDisk& disk = farm_.GetMachine(node).GetDisk();
    bool is_found = false;
    for (const auto& [page_index, page] : disk.CopyImage()) {
      if (!std::string_view(page->data(), page->size()).contains(files_.at(path).substr(0, 64)))
        continue;
      disk.SetUnreadable(page_index * page->size());
      is_found = true;
    }
    return is_found;
  }

  std::set<std::string_view> ListFindingKinds(fsck::CheckOptions options = {}) {
    const fsck::CheckReport report = farm_.RunFileSystemCheck(0, std::move(options)).value();
    std::set<std::string_view> kinds;
    for (const fsck::Finding& finding : report.findings) kinds.insert(GetFindingName(finding.kind));
    return kinds;
  }

  // Returns the paths of the preview.
  Result<std::set<std::string>> AcceptLoss() {
    node::NodeCheckSource source(*farm_.GetNode(0));
    const fsck::LossReport loss = TRY(farm_.RunTask(0, fsck::AssessLoss(source, {})));
    std::ignore =
        TRY(farm_.RunTask(0, fsck::AcceptLoss(source, loss, [](const fsck::Finding&) {})));
    return loss.paths;
  }

  std::map<std::string, std::string> files_{{"/inline", GenerateBytes(1, 3000)},
                                            {"/neighbor", GenerateBytes(2, 3000)},
                                            {"/large", GenerateBytes(3, 100 * kKiB)}};
  TestFarm farm_;
};

TEST_F(LostBlockTest, AcceptingALostInodeDeletesOnlyItsFile) {
  for (size_t i = 0; i < farm_.GetNodeCount(); ++i) MakeUnreadable(i, "/inline");
  EXPECT_EQ(GetPosixErrno(farm_.TryCall(1, &PathClient::ReadFile, "/inline").error()), EIO);
  EXPECT_THAT(ListFindingKinds(), ElementsAre("dangling_entry", "lost_block"));
  EXPECT_THAT(AcceptLoss().value(), ElementsAre("/inline"));
  farm_.ExpectClean();
  EXPECT_EQ(GetPosixErrno(farm_.TryCall(1, &PathClient::ReadFile, "/inline").error()), ENOENT);
  for (const char* path : {"/neighbor", "/large"}) {
    EXPECT_TRUE(farm_.Call(1, &PathClient::ReadFile, path) == files_.at(path));
  }
}

// The parameter selects the replica that lacks the last writes of a lost log.
class DifferingBlockTest : public LostBlockTest, public testing::WithParamInterface<size_t> {};

TEST_P(DifferingBlockTest, AcceptLossCopiesLatestVersionAndDropsCaches) {
  const fs::InodeNumber inode = farm_.Call(0, &PathClient::GetAttributes, "/inline").inode;
  const GroupId group = GetGroupId(inode);
  const size_t node = farm_.ListReplicaIndexes(group).at(GetParam());
  const auto get_store = [&]() -> store::BlockStore& {
    return *farm_.GetNode(node)->GetDiskManager().ListStores().front();
  };
  const auto read_block = [&](BlockNumber number) {
    return farm_.RunTask(node, get_store().Read({number})).value();
  };
  const Block earlier_inode = read_block(inode);
  const std::string contents = GenerateBytes(4, 3000);
  farm_.Call(0, &PathClient::WriteFile, "/inline", contents);
  farm_.ExpectClean();
  farm_.KillNode(0);
  farm_.StartNode(0);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  farm_.GetSimulator().RunFor(10s);
  const Version later_version = read_block(inode).version;
  const Block header = read_block(MakeBlockNumber(group, 0));
  ASSERT_TRUE(farm_.RunTask(node, get_store().RevertBlock(earlier_inode, later_version)));
  ASSERT_TRUE(farm_.RunTask(node, get_store().Prune({{header.range, header.version, 1}})));
  EXPECT_EQ(farm_.Call(1, &PathClient::ReadFile, "/inline") == contents, GetParam() != 0);
  EXPECT_THAT(ListFindingKinds(), Contains("replicas_differ"));

  const auto paths = AcceptLoss();
  ASSERT_TRUE(paths) << paths.error().message;
  farm_.ExpectClean();
  EXPECT_TRUE(farm_.Call(1, &PathClient::ReadFile, "/inline") == contents);
}

INSTANTIATE_TEST_SUITE_P(Replicas, DifferingBlockTest, testing::Values(0, 1));

TEST_F(LostBlockTest, FileWithALostDataBlockCanBeDeleted) {
  for (size_t i = 0; i < farm_.GetNodeCount(); ++i) MakeUnreadable(i, "/large");
  EXPECT_EQ(GetPosixErrno(farm_.TryCall(1, &PathClient::ReadFile, "/large").error()), EIO);
  EXPECT_THAT(ListFindingKinds({.compares_data = true}), ElementsAre("lost_block"));
  farm_.Call(1, &PathClient::Unlink, "/large");
  farm_.GetSimulator().RunFor(30s);
  farm_.ExpectClean();
}

TEST_F(LostBlockTest, BlockIsNotDiscardedWhileAnAbsentDiskMayHaveIt) {
  const GroupId group = GetGroupId(farm_.Call(0, &PathClient::GetAttributes, "/inline").inode);
  const std::vector<size_t> replicas = farm_.ListReplicaIndexes(group);
  const auto [damaged_node, absent_node] = std::ranges::minmax(replicas);
  for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.KillNode(i);
  for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.StartNode(i);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  farm_.KillNode(absent_node);
  ASSERT_TRUE(MakeUnreadable(damaged_node, "/inline"));
  // Before and after another disk has taken the absent one's replica.
  for (const Duration duration : {Duration(30s), Duration(15min)}) {
    farm_.GetSimulator().RunFor(duration);
    EXPECT_THAT(ListFindingKinds(), Contains("unreadable_block"));
    EXPECT_FALSE(AcceptLoss());
  }
  farm_.StartNode(absent_node);
  farm_.GetSimulator().RunFor(2min);
  EXPECT_TRUE(farm_.Call(0, &PathClient::ReadFile, "/inline") == files_.at("/inline"));
  farm_.ExpectClean();
}

// The parameter selects the file whose leaf is lost. The first leaf of a group also
// has the group's allocation counters.
class LostRangeTest : public LostBlockTest, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t kFileCount = 64;

  LostRangeTest() {
    files_.clear();
    for (size_t i = 0; i < kFileCount; ++i) files_[GetPath(i)] = GenerateBytes(i, 300);
  }
  static std::string GetPath(size_t index) { return fmt::format("/{:02}", index); }

  void DamageLeaf(const std::string& path) {
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.KillNode(i);
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) MakeUnreadable(i, path);
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.StartNode(i);
    farm_.GetSimulator().RunFor(1min);
  }
};

class LostRootTest : public LostRangeTest {
 protected:
  // The first inodes then share a leaf of the index with the root.
  size_t GetWriterIndex() override {
    return farm_.ListReplicaIndexes(GetGroupId(fs::kRootInode)).front();
  }
};

TEST_F(LostRootTest, LostRootIsReplaced) {
  DamageLeaf(GetPath(0));
  EXPECT_THAT(AcceptLoss().value(), ElementsAre("/"));
  EXPECT_GT(farm_.Call(1, &PathClient::ListDirectory, "/lost+found").size(), kFileCount * 3 / 4);
  farm_.ExpectClean();
}

TEST_P(LostRangeTest, AcceptingALostLeafDeletesOnlyItsFilesAndReusesNoNumber) {
  std::set<fs::InodeNumber> inodes;
  for (const auto& [path, contents] : files_) {
    inodes.insert(farm_.Call(0, &PathClient::GetAttributes, path).inode);
  }
  DamageLeaf(GetPath(GetParam()));

  const Result<std::set<std::string>> preview = AcceptLoss();
  ASSERT_TRUE(preview) << preview.error().message;
  const std::set<std::string>& lost_paths = *preview;
  EXPECT_THAT(lost_paths, Contains(GetPath(GetParam())));
  EXPECT_LT(lost_paths.size(), kFileCount / 4);
  for (const auto& [path, contents] : files_) {
    const Result<std::string> result = farm_.TryCall(1, &PathClient::ReadFile, path);
    EXPECT_TRUE(lost_paths.contains(path) ? GetErrno(result) == ENOENT : result == contents);
  }
  for (size_t i = 0; i < 10 * kFileCount; ++i) {
    const std::string path = fmt::format("/new{}", i);
    farm_.Call(0, &PathClient::WriteFile, path, "");
    EXPECT_TRUE(inodes.insert(farm_.Call(0, &PathClient::GetAttributes, path).inode).second);
  }
  farm_.ExpectClean();
  EXPECT_TRUE(farm_.WaitUntilHealthy());
}

INSTANTIATE_TEST_SUITE_P(Leaves, LostRangeTest, testing::Values(20, 32, 63));

// The replicas have rows of a damaged range, as after the return of a removed disk.
class HiddenBlockTest : public LostBlockTest {
 protected:
  void HideBlock(BlockNumber number) {
    const std::vector<size_t> replicas = farm_.ListReplicaIndexes(GetGroupId(number));
    // Otherwise one replica would be repaired from the other.
    const auto set_isolated = [&](bool is_isolated) {
      farm_.GetSimulator().GetNetwork().SetIsolated(farm_.GetMachine(replicas.front()).GetNetwork(),
                                                    is_isolated);
    };
    set_isolated(true);
    for (const size_t node : replicas) {
      store::BlockStore& store = *farm_.GetNode(node)->GetDiskManager().ListStores().front();
      const Version version = farm_.RunTask(node, store.ReadHiddenBlock(number)).value().version;
      ASSERT_TRUE(farm_.RunTask(node, store.MarkDamaged({{number, 1}, version + 1, 0})));
    }
    set_isolated(false);
    farm_.GetSimulator().RunFor(10s);
  }

  std::string GetSalvagedPath(const std::string& path) {
    for (const std::string& name : farm_.Call(1, &PathClient::ListDirectory, "/lost+found")) {
      if (name.ends_with("-" + path.substr(1))) return "/lost+found/" + name;
    }
    return "/absent";
  }
};

TEST_F(HiddenBlockTest, AcceptLossMovesTheFileOfAnInode) {
  const std::vector<std::string> paths{"/inline", "/large"};
  for (const std::string& path : paths) {
    HideBlock(farm_.Call(0, &PathClient::GetAttributes, path).inode);
  }
  EXPECT_THAT(AcceptLoss().value(), testing::ElementsAreArray(paths));
  for (const std::string& path : paths) {
    EXPECT_EQ(GetErrno(farm_.TryCall(1, &PathClient::ReadFile, path)), ENOENT);
    EXPECT_TRUE(farm_.TryCall(1, &PathClient::ReadFile, GetSalvagedPath(path)) == files_.at(path));
  }
  EXPECT_TRUE(farm_.Call(1, &PathClient::ReadFile, "/neighbor") == files_.at("/neighbor"));
  farm_.ExpectClean();
}

TEST_F(HiddenBlockTest, FileOfAMapPageIsUnreadableUntilItHasMoved) {
  const fs::HandleId writer = farm_.Call(0, &PathClient::Open, "/large", O_WRONLY);
  farm_.Call(0, &PathClient::Write, writer, fs::kPageSpan, "tail");
  farm_.Call(0, &PathClient::Close, writer);
  farm_.ExpectClean();
  farm_.KillNode(0);
  farm_.StartNode(0);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  farm_.GetSimulator().RunFor(10s);
  const fs::InodeNumber inode = farm_.Call(0, &PathClient::GetAttributes, "/large").inode;
  const size_t replica = farm_.ListReplicaIndexes(GetGroupId(inode)).front();
  const Block block =
      farm_
          .RunTask(replica, farm_.GetNode(replica)->GetDiskManager().ListStores()[0]->Read({inode}))
          .value();
  const BlockNumber page = DecodeTagged<fs::Inode>(block.data).value().GetPageNumber(1);
  HideBlock(page);
  const auto read_tail = [&](const std::string& path) -> Result<std::string> {
    const fs::HandleId reader = TRY(farm_.TryCall(1, &PathClient::Open, path, O_RDONLY));
    const Result<std::string> tail = farm_.TryCall(1, &PathClient::Read, reader, fs::kPageSpan, 10);
    farm_.Call(1, &PathClient::Close, reader);
    return tail;
  };

  // The command is interrupted after this step.
  node::NodeCheckSource source(*farm_.GetNode(0));
  ASSERT_TRUE(farm_.RunTask(0, fsck::AcceptRangeLoss(source, {{page, 1}})));
  farm_.GetSimulator().RunFor(20s);
  EXPECT_EQ(GetErrno(read_tail("/large")), EIO);

  ASSERT_TRUE(AcceptLoss());
  EXPECT_EQ(GetErrno(read_tail("/large")), ENOENT);
  EXPECT_EQ(read_tail(GetSalvagedPath("/large")), "tail");
  farm_.ExpectClean();
}

}  // namespace
}  // namespace wutong::sim
