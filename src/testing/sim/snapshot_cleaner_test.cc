// The deletion of a snapshot beside the users of the live files.
#include "sim/snapshot_farm.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 3;  // It has no disk, so it is no primary.

FarmOptions MakeSmallOptions() {
  return {.node_count = 4, .diskless_node_count = 1, .disk_size = kSmallDiskSize};
}

std::pair<fs::Timestamp, fs::Timestamp> GetTimes(SnapshotFarm& farm, size_t index,
                                                 const std::string& path) {
  const fs::InodeStatus status = farm.Call(index, &PathClient::GetAttributes, path).status;
  return {status.modify_time, status.change_time};
}

// Returns a snapshot, after which each node has removed entries of the striped "/shot".
fs::SnapshotId ChangeSharedDirectory(SnapshotFarm& farm) {
  farm.Call(1, &PathClient::MakeDirectory, "/shot");
  farm.MakeFiles("/shot", 0, 100);
  const fs::SnapshotId id = farm.Create();
  for (size_t i = 0; i < 50; ++i) {
    farm.Call(i % farm.GetNodeCount(), &PathClient::Unlink, fmt::format("/shot/{}", i));
  }
  return id;
}

// Returns the times of "/shot" on each node at each moment of the deletion.
std::set<std::pair<fs::Timestamp, fs::Timestamp>> PollTimesDuringDeletion(SnapshotFarm& farm,
                                                                          fs::SnapshotId id) {
  std::set<std::pair<fs::Timestamp, fs::Timestamp>> times;
  farm.StartChange(0, cluster::DeleteSnapshot{id});
  for (size_t count = 0; count < 5000; ++count) {
    times.insert(GetTimes(farm, count % farm.GetNodeCount(), "/shot"));
    farm.RunFor(1ms);
  }
  EXPECT_TRUE(farm.GetTable().records.empty());
  return times;
}

void VaryLatency(SnapshotFarm& farm, uint64_t seed) {
  farm.GetSimulator().GetNetwork().GetOptions().max_latency = seed % 2 == 1 ? 200us : 10ms;
}

TEST(SnapshotCleanerTest, KeepsTimesOfListedDirectory) {
  SnapshotFarm farm;
  const fs::SnapshotId id = ChangeSharedDirectory(farm);
  farm.RunFor(2s);
  for (size_t i = 0; i < farm.GetNodeCount(); ++i)
    farm.Call(i, &PathClient::ListDirectory, "/shot");
  const auto expected_times = GetTimes(farm, 0, "/shot");
  farm.RunFor(1min);
  EXPECT_TRUE(PollTimesDuringDeletion(farm, id) == std::set{expected_times});
  farm.RunFor(15s);
  EXPECT_TRUE(ListBlocksWithHistory(farm).empty());
  farm.ExpectClean();
}

// In some seeds, another cleaner's request reaches the master while the master's own cleaner is
// giving up X.
TEST(SnapshotCleanerTest, KeepsTimesOfDirectoryThatSeveralNodesClean) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SnapshotFarm farm({.seed = seed, .node_count = 3 + (seed % 3)});
    const fs::SnapshotId id = ChangeSharedDirectory(farm);
    farm.RunFor(2s);
    for (size_t i = 0; i < farm.GetNodeCount(); ++i)
      farm.Call(i, &PathClient::ListDirectory, "/shot");
    const auto expected_times = GetTimes(farm, 0, "/shot");
    farm.RunFor(15s);
    VaryLatency(farm, seed);
    EXPECT_TRUE(PollTimesDuringDeletion(farm, id) == std::set{expected_times}) << "seed=" << seed;
  }
}

TEST(SnapshotCleanerTest, KeepsTimesOfDirectoryWithIdleWriters) {
  SnapshotFarm farm;
  const fs::SnapshotId id = ChangeSharedDirectory(farm);
  farm.Call(0, &PathClient::WriteFile, "/later", "");
  const fs::Timestamp later_time = GetTimes(farm, 0, "/later").first;
  farm.RunFor(300ms);
  farm.Delete(id);
  EXPECT_TRUE(GetTimes(farm, 0, "/shot").first <= later_time);
}

// The deletion starts `idle_time` after the last change.
void ExpectDeletionKeepsDistinctTimes(uint64_t seed, Duration idle_time) {
  constexpr size_t kDirectoryCount = 16;
  SnapshotFarm farm({.seed = seed});
  std::map<std::string, std::pair<fs::Timestamp, fs::Timestamp>> expected_times;
  for (size_t i = 0; i < kDirectoryCount; ++i) {
    const std::string path = fmt::format("/{}", i);
    farm.Call(1, &PathClient::MakeDirectory, path);
    farm.MakeFiles(path, 0, 70);
  }
  const fs::SnapshotId id = farm.Create();
  for (size_t i = 0; i < kDirectoryCount; ++i) {
    const size_t index = i % farm.GetNodeCount();
    const std::string path = fmt::format("/{}", i);
    for (int file = 0; file < 3; ++file) {
      farm.Call(index, &PathClient::Unlink, fmt::format("{}/{}", path, file));
    }
    const fs::InodeNumber inode = farm.Call(index, &PathClient::GetAttributes, path).inode;
    const fs::AttributeChanges changes =
        i < kDirectoryCount / 2 ? fs::AttributeChanges{.modify_time = fs::Timestamp{1000}}
                                : fs::AttributeChanges{.mode = 0700};
    ASSERT_TRUE(farm.RunTask(index, farm.GetFileSystem(index).SetAttributes(inode, changes)));
    expected_times[path] = GetTimes(farm, index, path);
  }
  farm.RunFor(idle_time);
  VaryLatency(farm, seed);
  farm.Delete(id);
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    for (const auto& [path, times] : expected_times) {
      EXPECT_TRUE(GetTimes(farm, index, path) == times) << path << " on node " << index;
    }
  }
}

TEST(SnapshotCleanerTest, KeepsModificationTimeThatPrecedesChangeTime) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    ExpectDeletionKeepsDistinctTimes(seed, /*idle_time=*/0s);
  }
}

// In some seeds, a peer's cleaner makes the master revoke X before the holder's cleaner has used
// it.
TEST(SnapshotCleanerTest, KeepsTimesOfDirectoryWhoseIdleHolderCleansIt) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    ExpectDeletionKeepsDistinctTimes(seed, /*idle_time=*/200ms);
  }
}

TEST(SnapshotCleanerTest, CleansDirectoryThatItsMasterHoldsExclusively) {
  SnapshotFarm farm;
  farm.Call(1, &PathClient::MakeDirectory, "/shot");
  farm.MakeFiles("/shot", 0, 100);
  const fs::InodeNumber directory = farm.Call(1, &PathClient::GetAttributes, "/shot").inode;
  ASSERT_EQ(farm.ListReplicaIndexes(GetGroupId(directory)).front(), 1U);
  const fs::SnapshotId id = farm.Create();
  for (int i = 0; i < 50; ++i) farm.Call(1, &PathClient::Unlink, fmt::format("/shot/{}", i));
  farm.Delete(id);
  EXPECT_TRUE(ListBlocksWithHistory(farm).empty());
}

Task<Result<>> StoreIntoEachWindow(fs::FileSystem& file_system, std::string path, uint64_t size) {
  const PathClient client(file_system);
  const fs::HandleId handle = CO_TRY(co_await client.Open(path, O_RDWR));
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    const fs::WriteRequest request{.handle = handle,
                                   .offset = offset,
                                   .data = Buffer::CopyFrom("store"),
                                   .writeback_check = fs::WritebackCheck{[] { return false; }}};
    std::ignore = CO_TRY(co_await file_system.Write(request));
  }
  co_return co_await client.Close(handle);
}

// Returns the call of a mapped writer that has filled the disks, and waits for space.
PendingCall<void> StallMappedWriter(SnapshotFarm& farm, uint64_t size) {
  const auto call =
      farm.StartTask(kWriter, StoreIntoEachWindow(farm.GetFileSystem(kWriter), "/volume", size));
  farm.RunFor(1min);
  EXPECT_FALSE(call->has_value());
  return call;
}

PendingCall<fs::Attributes> RequestLockOfVolume(SnapshotFarm& farm) {
  const auto call = farm.StartTask(0, PathClient(farm.GetFileSystem(0)).GetAttributes("/volume"));
  farm.RunFor(30s);
  EXPECT_FALSE(call->has_value());
  return call;
}

void ExpectStoresAfterDeletion(SnapshotFarm& farm, fs::SnapshotId id,
                               const PendingCall<void>& writer, uint64_t size) {
  farm.Delete(id);
  ASSERT_TRUE(farm.WaitForCall(writer));
  const fs::HandleId handle = farm.Call(0, &PathClient::Open, "/volume", O_RDONLY);
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    ASSERT_EQ(farm.Call(0, &PathClient::Read, handle, offset, 6), "storex");
  }
  farm.ExpectClean();
}

TEST(SnapshotCleanerTest, FreesSpaceForWriterThatHasWaitedBeyondTheTimeout) {
  SnapshotFarm farm(MakeSmallOptions());
  const uint64_t size = farm.FillFile(0, "/volume");
  farm.FillFile(0, "/remainder", 4 * kKiB);
  const fs::SnapshotId id = farm.Create();
  const auto writer = StallMappedWriter(farm, size);
  farm.RunFor(11min);
  ExpectStoresAfterDeletion(farm, id, writer, size);
}

TEST(SnapshotCleanerTest, FreesSpaceForWriterThatIsReleasingItsLock) {
  SnapshotFarm farm(MakeSmallOptions());
  const uint64_t size = farm.FillFile(0, "/volume");
  farm.FillFile(0, "/remainder", 4 * kKiB);
  const fs::SnapshotId id = farm.Create();
  const auto writer = StallMappedWriter(farm, size);
  const auto reader = RequestLockOfVolume(farm);
  ExpectStoresAfterDeletion(farm, id, writer, size);
  EXPECT_TRUE(farm.WaitForCall(reader));
}

TEST(SnapshotCleanerTest, CompletesBesideWriterThatNeedsTheSpaceOfAnotherSnapshot) {
  SnapshotFarm farm(MakeSmallOptions());
  const uint64_t size = farm.FillFile(0, "/volume");
  farm.FillFile(0, "/remainder", 4 * kKiB);
  const fs::SnapshotId first = farm.Create();
  const fs::InodeNumber inode = farm.Call(0, &PathClient::GetAttributes, "/volume").inode;
  ASSERT_TRUE(farm.RunTask(0, farm.GetFileSystem(0).SetAttributes(inode, {.mode = 0600})));
  const fs::SnapshotId second = farm.Create();
  const auto writer = StallMappedWriter(farm, size);
  const auto reader = RequestLockOfVolume(farm);
  farm.Delete(first);
  EXPECT_FALSE(writer->has_value());
  ExpectStoresAfterDeletion(farm, second, writer, size);
  EXPECT_TRUE(farm.WaitForCall(reader));
}

TEST(SnapshotCleanerTest, OverwriteOnFullClusterNeedsSpaceUntilTheDeletion) {
  SnapshotFarm farm(MakeSmallOptions());
  farm.FillFile(0, "/volume", 64 * kKiB);
  const fs::SnapshotId id = farm.Create();
  const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/volume", O_WRONLY);
  const std::string data(kMiB, 'y');
  EXPECT_EQ(GetErrno(farm.TryCall(kWriter, &PathClient::Write, handle, 0, data)), ENOSPC);
  farm.Delete(id);
  farm.Call(kWriter, &PathClient::Write, handle, 0, data);
  farm.Call(kWriter, &PathClient::Close, handle);
}

}  // namespace
}  // namespace wutong::sim
