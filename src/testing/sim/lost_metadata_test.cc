// accept-loss after a map page or bucket has become corrupt on every replica.
#include <gmock/gmock.h>

#include "fsck/accept_loss.h"
#include "node/node_check_source.h"
#include "sim/snapshot_farm.h"

namespace wutong::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class LostMetadataTest : public testing::Test {
 protected:
  // Extents that are not adjacent make the page too large for the store's index.
  void WriteLargeFile() {
    for (uint64_t i = 0; i < 200; ++i)
      farm_.WriteAt(0, "/large", fs::kPageSpan + (i * 100'003), GenerateBytes(i, 5000));
  }

  store::BlockStore& GetStore(size_t node) {
    return *farm_.GetNode(node)->GetDiskManager().ListStores().front();
  }

  Block ReadStoredBlock(BlockNumber number) {
    farm_.ExpectClean();  // This writes the logs home.
    const size_t node = farm_.ListReplicaIndexes(GetGroupId(number)).front();
    return farm_.RunTask(node, GetStore(node).Read({number})).value();
  }

  fs::Inode ReadInode(const std::string& path) {
    return DecodeTagged<fs::Inode>(
               ReadStoredBlock(farm_.Call(0, &PathClient::GetAttributes, path).inode).data)
        .value();
  }

  void RestartNodes() {
    farm_.RunFor(10s);
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.KillNode(i);
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.StartNode(i);
    ASSERT_TRUE(farm_.WaitUntilHealthy());
  }

  void MakeUnreadable(BlockNumber number) {
    const Buffer data = ReadStoredBlock(number).data;
    RestartNodes();
    RestartNodes();
    for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
      sim_runtime::SimulatedDisk& disk = farm_.GetMachine(node).GetDisk();
      for (const auto& [index, page] : disk.CopyImage()) {
        if (std::string_view(page->data(), page->size()).contains(data.GetView().substr(0, 1000))) {
          disk.SetUnreadable(index * page->size());
        }
      }
    }
  }

  // Returns the paths of the dry run.
  Result<std::set<std::string>> AcceptLoss() {
    node::NodeCheckSource source(*farm_.GetNode(0));
    const fsck::LossReport loss = TRY(farm_.RunTask(0, fsck::AssessLoss(source, {})));
    std::ignore = TRY(farm_.RunTask(0, fsck::AcceptLoss(source, loss, [](const auto&) {})));
    return loss.paths;
  }

  std::vector<fs::SnapshotId> ListDamagedSnapshots() {
    return farm_.TryRequest(fs::ListSnapshotsRequest{}).value().damaged_ids;
  }

  SnapshotFarm farm_;
};

TEST_F(LostMetadataTest, DryRunListsFileOfMapPage) {
  WriteLargeFile();
  MakeUnreadable(ReadInode("/large").GetPageNumber(1));
  EXPECT_THAT(AcceptLoss().value(), ElementsAre("/large"));
  EXPECT_THAT(farm_.Call(0, &PathClient::ListDirectory, "/"), IsEmpty());
}

TEST_F(LostMetadataTest, SnapshotIsDamagedAndRepairCompletes) {
  WriteLargeFile();
  const fs::SnapshotId id = farm_.Create();
  MakeUnreadable(ReadInode("/large").GetPageNumber(1));
  const auto paths = AcceptLoss();
  EXPECT_TRUE(paths) << paths.error().message;
  EXPECT_THAT(ListDamagedSnapshots(), ElementsAre(id));
  farm_.Delete(id);
  farm_.ExpectOnlyRootAfterFrees();
}

TEST_F(LostMetadataTest, SnapshotThatStartsDuringRepairsIsDamaged) {
  struct InterleavingSource : node::NodeCheckSource {
    InterleavingSource(node::Node& node, fs::SnapshotClient client)
        : NodeCheckSource(node), client(std::move(client)) {}
    Task<Result<>> ApplyRepairs(std::vector<fs::Repair> repairs) override {
      if (!std::exchange(has_snapshot, true))
        CO_TRY(co_await client.ChangeSnapshots(cluster::CreateSnapshot{7, "7"}));
      co_return co_await NodeCheckSource::ApplyRepairs(std::move(repairs));
    }
    fs::SnapshotClient client;
    bool has_snapshot = false;
  };
  WriteLargeFile();
  MakeUnreadable(ReadInode("/large").GetPageNumber(1));
  InterleavingSource source(*farm_.GetNode(0), MakeSnapshotClient(farm_.GetFileSystem(0)));
  ASSERT_TRUE(farm_.RunTask(0, fsck::AcceptLoss(source, {}, [](const auto&) {})));
  EXPECT_THAT(ListDamagedSnapshots(), ElementsAre(7));
}

TEST_F(LostMetadataTest, RepairCompletesWhileTheFileIsOpen) {
  WriteLargeFile();
  MakeUnreadable(ReadInode("/large").GetPageNumber(1));
  const fs::HandleId handle = farm_.Call(1, &PathClient::Open, "/large", O_RDONLY);
  const auto paths = AcceptLoss();
  EXPECT_TRUE(paths) << paths.error().message;
  EXPECT_EQ(GetErrno(farm_.TryCall(1, &PathClient::Read, handle, fs::kPageSpan, 10)), EIO);
  farm_.Call(1, &PathClient::Close, handle);
  farm_.ExpectOnlyRootAfterFrees();
}

TEST_F(LostMetadataTest, RunWithoutFindingsDamagesNoSnapshot) {
  farm_.Create();
  ASSERT_TRUE(AcceptLoss());
  EXPECT_THAT(ListDamagedSnapshots(), IsEmpty());
}

TEST_F(LostMetadataTest, DryRunListsDirectoryOfBucketAndItsFileGetsTheNewParent) {
  const std::string name(fs::kMaxNameLength, 'x');
  farm_.Call(0, &PathClient::MakeDirectory, "/shot");
  farm_.MakeFiles("/shot", 0, 100);
  farm_.Call(0, &PathClient::WriteFile, "/shot/" + name, "frame");
  const fs::InodeNumber file = farm_.Call(0, &PathClient::GetAttributes, "/shot/" + name).inode;
  const BlockNumber bucket = fs::GetBucketNumber(ReadInode("/shot"), name);
  const Version version = ReadStoredBlock(bucket).version;
  RestartNodes();
  // A bucket is too small for a sector of its own, so the index loses it.
  const std::vector<size_t> replicas = farm_.ListReplicaIndexes(GetGroupId(bucket));
  farm_.SetIsolated(replicas.front(), true);
  for (const size_t node : replicas) {
    ASSERT_TRUE(farm_.RunTask(node, GetStore(node).MarkDamaged({{bucket, 1}, version + 1, 0})));
  }
  farm_.SetIsolated(replicas.front(), false);
  farm_.RunFor(10s);

  EXPECT_THAT(AcceptLoss().value(), ElementsAre("/shot/"));
  EXPECT_EQ(DecodeTagged<fs::Inode>(ReadStoredBlock(file).data).value().parent,
            farm_.Call(0, &PathClient::GetAttributes, "/lost+found").inode);
}

}  // namespace
}  // namespace wutong::sim
