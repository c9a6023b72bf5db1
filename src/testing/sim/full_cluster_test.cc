// Space reservations, and every kind of growth on full disks.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "runtime/combinators.h"
#include "sim/small_farm.h"

namespace wutong::sim {
namespace {

TEST(FullClusterTest, BufferedDataIsStoredAfterAPeerHasFilledTheCluster) {
  ExpectRuleIsNeeded("count_unstored_data", [] {
    SmallFarm farm(
        {.node_count = 3, .disk_size = kSmallDiskSize, .node = {.memory_budget_bytes = 2 * kGiB}});
    const uint64_t available_bytes = farm.GetUsage(0).available_bytes;
    std::vector<std::pair<size_t, fs::HandleId>> handles;
    for (size_t i = 0; i < 120; ++i) {
      const size_t index = i % 2;
      const fs::HandleId handle =
          farm.Call(index, &PathClient::Open, fmt::format("/{}", i), O_WRONLY | O_CREAT);
      farm.Call(index, &PathClient::Write, handle, 0, std::string(600 * kKiB, 'x'));
      handles.emplace_back(index, handle);
    }
    const Result<uint64_t> filled_bytes = farm.WaitForCall(farm.StartFilling(2, "/fill", kMiB));
    // The headroom could hold the buffered data, but is meant for faults.
    return filled_bytes &&
           *filled_bytes + (handles.size() * 600 * kKiB) < available_bytes + (4 * kMiB) &&
           std::ranges::all_of(
               handles,
               [&](const auto& entry) {
                 return farm.TryCall(entry.first, &PathClient::Close, entry.second).has_value();
               });
  });
}

TEST(FullClusterTest, IncompleteAppendsDoNotDelayTheError) {
  for (const size_t appender : {0, 1}) {
    SmallFarm farm;
    // Their estimated size exceeds that of the write that fails.
    for (int index = 0; index < 200; ++index) {
      const fs::WriteRequest first_part{
          .handle =
              farm.Call(appender, &PathClient::Open, fmt::format("/{}", index), O_WRONLY | O_CREAT),
          .data = Buffer::CopyFrom(std::string(4000, 'x')),
          .may_be_continued = true,
          .expected_append_offset = 0};
      ASSERT_TRUE(farm.RunTask(appender, farm.GetFileSystem(appender).Write(first_part)));
    }
    const Duration start_time = farm.GetSimulator().GetTime();
    farm.FillFile(0, "/large");
    EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 20s) << "appender=" << appender;
  }
}

Task<> ToggleDrain(node::Node& node, std::string name) {
  for (bool is_draining = true;; is_draining = !is_draining) {
    std::ignore = co_await cluster::RequestOperatorChange(
        node.GetRpcEndpoint(), node.GetControllers(), cluster::DrainNode{name, is_draining});
  }
}

TEST(FullClusterTest, UnrelatedMapChangesDoNotDelayTheError) {
  constexpr size_t kDiskless = 3;
  SmallFarm farm({.node_count = 4, .diskless_node_count = 1, .disk_size = kSmallDiskSize});
  farm.FillFile(0, "/large");
  farm.RunFor(10s);
  // Each survey then lasts for several epochs.
  farm.GetMachine(kDiskless).GetNetwork().SetExtraLatency(20ms);
  TaskScope scope(farm.GetMachine(0));
  scope.Spawn(ToggleDrain(*farm.GetNode(0), farm.GetMachine(kDiskless).GetName()));
  const Duration start_time = farm.GetSimulator().GetTime();
  const Epoch epoch = farm.GetLatestMap().epoch;
  EXPECT_LT(farm.FillFile(1, "/frame", kMiB, 8 * kMiB), 8 * kMiB);
  EXPECT_GT(farm.GetLatestMap().epoch, epoch);
  EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 10s);
}

TEST(FullClusterTest, BufferedDataIsStoredAfterALongFence) {
  constexpr size_t kWriter = 3;
  SmallFarm farm({.node_count = 4,
                  .diskless_node_count = 1,
                  .disk_size = kSmallDiskSize,
                  .node = {.memory_budget_bytes = 2 * kGiB}});
  ASSERT_FALSE(farm.HasDisk(kWriter));
  std::vector<fs::HandleId> handles;
  for (size_t i = 0; i < 64; ++i) {
    handles.push_back(
        farm.Call(kWriter, &PathClient::Open, fmt::format("/{}", i), O_WRONLY | O_CREAT));
    farm.Call(kWriter, &PathClient::Write, handles.back(), 0, std::string(kMiB, 'x'));
  }
  farm.GetMachine(kWriter).Pause();
  farm.RunFor(20s);
  farm.FillFile(0, "/first");
  farm.RunFor(1min);
  const uint64_t available_bytes = farm.GetUsage(0).available_bytes;
  const uint64_t filled_bytes = farm.FillFile(0, "/rest");
  EXPECT_GE(filled_bytes, available_bytes);
  farm.RunFor(25min);
  farm.FillFile(0, "/second");
  farm.GetMachine(kWriter).Resume();
  for (const fs::HandleId handle : handles) {
    ASSERT_TRUE(farm.TryCall(kWriter, &PathClient::Close, handle));
  }
}

// A node has accepted data, and then every disk fills completely.
class ExhaustedDisksTest : public testing::Test {
 protected:
  static constexpr size_t kWriter = 3;

  void AcceptDataAndFillDisks() {
    farm_.FillFile(0, "/old", kMiB, 16 * kMiB);
    farm_.RunFor(20s);
    farm_.Call(kWriter, &PathClient::Write, handle_, 0, contents_);
    farm_.GetMachine(kWriter).Pause();
    farm_.RunFor(20s);
    const Buffer data = Buffer::CopyFrom(std::string(128 * kKiB, 'x'));
    for (size_t index = 0; index < kWriter; ++index) {
      store::BlockStore& store = farm_.GetStore(index);
      GroupId group = 0;
      while (farm_.ListReplicaIndexes(group).front() != index) ++group;
      BlockNumber number = MakeBlockNumber(group, 100);
      while (
          farm_.RunTask(index, store.Write({MakeBlock(number, 1, data)}, {.is_file_data = true})))
        ++number;
      first_fillers_.push_back(MakeBlockNumber(group, 100));
    }
    farm_.RunFor(10s);
    farm_.GetMachine(kWriter).Resume();
  }

  void ExpectCallWaitsForSpace(const PendingCall<void>& call) {
    farm_.RunFor(2min);
    ASSERT_FALSE(call->has_value()) << "errno=" << GetErrno(**call);
    const Duration start_time = farm_.GetSimulator().GetTime();
    EXPECT_EQ(farm_.FillFile(1, "/refused"), 0);
    EXPECT_LT(farm_.GetSimulator().GetTime() - start_time, 2s);
    farm_.Call(1, &PathClient::Unlink, "/old");
    ASSERT_TRUE(farm_.WaitForCall(call));
    EXPECT_TRUE(farm_.Call(0, &PathClient::ReadFile, "/frame") == contents_);
  }

  SmallFarm farm_{{.node_count = 4, .diskless_node_count = 1, .disk_size = kSmallDiskSize}};
  std::vector<BlockNumber> first_fillers_;  // By node index.
  const std::string contents_ = GenerateBytes(1, 600 * kKiB);
  const fs::HandleId handle_ = farm_.Call(kWriter, &PathClient::Open, "/frame", O_WRONLY | O_CREAT);
};

TEST_F(ExhaustedDisksTest, CloseWaitsForSpace) {
  AcceptDataAndFillDisks();
  ExpectCallWaitsForSpace(farm_.StartCall(kWriter, &PathClient::Close, handle_));
}

TEST_F(ExhaustedDisksTest, BackgroundCommitIsRepeated) {
  AcceptDataAndFillDisks();
  farm_.RunFor(1min);
  farm_.Call(1, &PathClient::Unlink, "/old");
  farm_.RunFor(20s);
  farm_.KillAndRecover(kWriter, 0);
  EXPECT_TRUE(farm_.Call(0, &PathClient::ReadFile, "/frame") == contents_);
}

TEST_F(ExhaustedDisksTest, LockReleaseUsesTheLastPercent) {
  AcceptDataAndFillDisks();
  farm_.RunFor(1min);
  for (size_t index = 0; index < kWriter; ++index) {
    ASSERT_TRUE(farm_.RunTask(
        index, farm_.GetStore(index).Write({MakeTombstone({first_fillers_[index], 7}, 2)}, {})));
  }
  farm_.RunFor(1min);
  EXPECT_TRUE(farm_.Call(0, &PathClient::ReadFile, "/frame") == contents_);
  EXPECT_TRUE(farm_.TryCall(kWriter, &PathClient::Close, handle_));
}

TEST_F(ExhaustedDisksTest, LockReleaseWaitsForSpace) {
  AcceptDataAndFillDisks();
  farm_.RunFor(1min);
  const PendingCall<std::string> read = farm_.StartCall(0, &PathClient::ReadFile, "/frame");
  ExpectCallWaitsForSpace(farm_.StartCall(kWriter, &PathClient::Close, handle_));
  EXPECT_TRUE(farm_.WaitForCall(read) == contents_);
}

TEST_F(ExhaustedDisksTest, LockReleaseKeepsDataWithoutTimeout) {
  AcceptDataAndFillDisks();
  farm_.RunFor(1min);
  const PendingCall<std::string> read = farm_.StartCall(0, &PathClient::ReadFile, "/frame");
  farm_.RunFor(11min);
  EXPECT_EQ(farm_.GetMetric(kWriter, "fs_write_drops_total"), 0);
  ExpectCallWaitsForSpace(farm_.StartCall(kWriter, &PathClient::Close, handle_));
  EXPECT_TRUE(farm_.WaitForCall(read) == contents_);
}

TEST_F(ExhaustedDisksTest, PeerCanRemoveTheFileOfAWaitingClose) {
  AcceptDataAndFillDisks();
  const PendingCall<void> call = farm_.StartCall(kWriter, &PathClient::Close, handle_);
  farm_.RunFor(1min);
  const PendingCall<void> removal = farm_.StartCall(0, &PathClient::Unlink, "/frame");
  farm_.RunFor(11min);
  // An expected failure: the revoke of the file's lock does not show that it is for a removal.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(removal->has_value()), "removal");
  farm_.Call(1, &PathClient::Unlink, "/old");
  EXPECT_TRUE(farm_.WaitForCall(removal));
  EXPECT_TRUE(farm_.WaitForCall(call));
}

TEST_F(ExhaustedDisksTest, EveryLaterCallOfTheWriterReportsADrop) {
  AcceptDataAndFillDisks();
  farm_.RunFor(1min);
  farm_.Call(kWriter, &PathClient::Unlink, "/frame");
  farm_.RunFor(11min);
  const int64_t drop_count = farm_.GetMetric(kWriter, "fs_write_drops_total");
  // An expected failure: the stored blocks of an unlinked file are freed only after its commit.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
  // The failure outlasts its cause.
  farm_.Call(1, &PathClient::Unlink, "/old");
  farm_.RunFor(1min);

  fs::FileSystem& file_system = farm_.GetFileSystem(kWriter);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Write, handle_, 0, "x")), ENOSPC);
  EXPECT_EQ(GetErrno(farm_.RunTask(kWriter, file_system.SyncFile(handle_))), ENOSPC);
  EXPECT_EQ(GetErrno(farm_.RunTask(kWriter, file_system.SyncAllFiles())), ENOSPC);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, handle_)), ENOSPC);
}

TEST_F(ExhaustedDisksTest, LocalRemovalEndsAWaitingClose) {
  AcceptDataAndFillDisks();
  const PendingCall<void> call = farm_.StartCall(kWriter, &PathClient::Close, handle_);
  farm_.RunFor(1min);
  farm_.Call(kWriter, &PathClient::Unlink, "/frame");
  farm_.RunFor(8min);
  EXPECT_FALSE(call->has_value());
  EXPECT_EQ(GetErrno(farm_.WaitForCall(call)), ENOSPC);
}

// Each disk refuses a block of 1 MiB although it is below FillLimits::kExhausted, and the refusals
// of all groups take longer than the backoff of the first.
TEST(FullClusterTest, CloseOfUnlinkedFileEndsIfEveryGroupRefusesItsBlock) {
  constexpr size_t kWriter = 3;
  SmallFarm farm({.node_count = 4, .diskless_node_count = 1, .disk_size = 16 * kMiB});
  const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/frame", O_WRONLY | O_CREAT);
  farm.Call(kWriter, &PathClient::Unlink, "/frame");
  farm.Call(kWriter, &PathClient::Write, handle, 0, GenerateBytes(1, kMiB));
  farm.GetMachine(kWriter).Pause();
  const Buffer data = Buffer::CopyFrom(std::string(128 * kKiB, 'x'));
  for (size_t index = 0; index < kWriter; ++index) {
    store::BlockStore& store = farm.GetStore(index);
    GroupId group = 0;
    while (farm.ListReplicaIndexes(group).front() != index) ++group;
    for (BlockNumber number = MakeBlockNumber(group, 100);
         store.GetUsage().used_bytes + (768 * kKiB) < store.GetUsage().capacity_bytes; ++number) {
      ASSERT_TRUE(farm.RunTask(index, store.Write({MakeBlock(number, 1, data)}, {})));
    }
  }
  auto& network = farm.GetSimulator().GetNetwork().GetOptions();
  network.min_latency = network.max_latency = 30ms;
  farm.GetMachine(kWriter).Resume();

  const PendingCall<void> call = farm.StartCall(kWriter, &PathClient::Close, handle);
  farm.RunFor(11min);
  ASSERT_TRUE(call->has_value());
  EXPECT_EQ(GetErrno(**call), ENOSPC);
}

TEST(FullClusterTest, CompactionOfMoreThanTheFreeSpaceLosesNoAcceptedWrite) {
  constexpr uint64_t kFileSize = 64 * kMiB;
  SmallFarm farm;
  farm.FillFile(0, "/table", kMiB, kFileSize);
  for (uint64_t pass_index = 0; pass_index < 128; ++pass_index) {
    if (pass_index == 124) {
      farm.RunFor(20s);
      farm.FillFile(1, "/fill", kMiB, farm.GetUsage(1).available_bytes - (8 * kMiB));
    }
    const fs::HandleId handle = farm.Call(0, &PathClient::Open, "/table", O_WRONLY);
    for (uint64_t offset = pass_index * 4 * kKiB; offset < kFileSize; offset += kMiB) {
      farm.Call(0, &PathClient::Write, handle, offset, std::string(4 * kKiB, 'y'));
    }
    ASSERT_TRUE(farm.TryCall(0, &PathClient::Close, handle)) << "pass_index=" << pass_index;
  }
}

TEST(FullClusterTest, ConcurrentWritersLoseNothingAndUseAllSpace) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    SmallFarm farm({.seed = seed,
                    .node_count = 2 + seed,
                    .diskless_node_count = seed / 3,
                    .disk_size = kSmallDiskSize});
    const uint64_t available_bytes = farm.GetUsage(0).available_bytes;
    std::map<std::string, PendingCall<uint64_t>> writers;
    for (size_t i = 0; i < 6 * seed; ++i) {
      const std::string path = fmt::format("/{}", i);
      writers[path] = farm.StartFilling(i % farm.GetNodeCount(), path, kMiB >> (i % 5));
    }
    uint64_t total_size = 0;
    for (const auto& [path, writer] : writers) {
      const uint64_t size = farm.WaitForCall(writer).value();
      EXPECT_EQ(farm.Call(0, &PathClient::GetAttributes, path).status.size, size);
      total_size += size;
    }
    EXPECT_NEAR(total_size, available_bytes, 0.03 * available_bytes);
    EXPECT_LT(farm.GetUsage(0).available_bytes, 4 * kMiB);
    farm.ExpectClean();
  }
}

TEST(FullClusterTest, OneWriterCanUseTheCapacityOfUnequalDisks) {
  // In units of 64 MiB. The largest disk equals the others together, and then exceeds them.
  for (const std::vector<uint64_t>& sizes :
       {std::vector<uint64_t>{2, 2, 2, 6}, {2, 2, 8}, {2, 3, 3, 4, 5}}) {
    for (const uint64_t file_size : {256 * kKiB, 200 * kMiB}) {
      FarmOptions options{.node_count = sizes.size()};
      for (size_t i = 0; i < sizes.size(); ++i) options.disk_sizes[i] = {sizes[i] * 64 * kMiB};
      SmallFarm farm(options);
      const uint64_t capacity_bytes = farm.GetUsage(0).capacity_bytes;
      uint64_t total_size = 0;
      while (const uint64_t size =
                 farm.FillFile(0, fmt::format("/{}", total_size), 256 * kKiB, file_size)) {
        total_size += size;
      }
      EXPECT_NEAR(total_size, capacity_bytes, 0.05 * capacity_bytes)
          << sizes.size() << " disks, files of " << file_size;
    }
  }
}

TEST(FullClusterTest, WriterWaitsForSpaceThatAPeerIsFreeing) {
  ExpectRuleIsNeeded("wait_for_frees", [] {
    SmallFarm farm;
    for (size_t i = 0; i < 4; ++i) {
      if (farm.FillFile(0, "/cache", kMiB, 100 * kMiB) != 100 * kMiB) return false;
      farm.Call(i % 3, &PathClient::Unlink, "/cache");
    }
    return true;
  });
}

TEST(FullClusterTest, FreedSpaceIsUsableBeforeEveryDiskHasCheckpointed) {
  SmallFarm farm;
  const uint64_t filled_bytes = farm.FillFile(0, "/old");
  farm.RunFor(20s);
  farm.Call(1, &PathClient::Unlink, "/old");
  // The discards are then on the disks, and the stores' periodic checkpoints have not applied them.
  ASSERT_TRUE(farm.GetSimulator().RunUntil(
      [&] { return farm.GetNode(1)->GetIncarnation()->log->GetOrphans().empty(); }, 10s));
  farm.RunTask(1, farm.GetNode(1)->GetIncarnation()->log->Checkpoint());
  for (const size_t index : {0, 1}) {
    ASSERT_TRUE(farm.RunTask(index, farm.GetStore(index).RefreshDigests()));
    ASSERT_LT(farm.GetStore(index).GetUsage().used_bytes, 8 * kMiB);
  }
  ASSERT_GT(farm.GetStore(2).GetUsage().used_bytes, 64 * kMiB);
  EXPECT_GT(farm.FillFile(0, "/new"), 0.95 * filled_bytes);
}

TEST(FullClusterTest, NewDataAvoidsAMovingGroup) {
  SmallFarm farm({.node_count = 4, .disk_size = kSmallDiskSize});
  const fs::HandleId handle = farm.Call(0, &PathClient::Open, "/cache", O_WRONLY | O_CREAT);
  auto append_data = [&, offset = uint64_t{0}](uint64_t size) mutable {
    for (const uint64_t end = offset + size; offset < end; offset += kMiB) {
      farm.Call(0, &PathClient::Write, handle, offset, std::string(kMiB, 'x'));
    }
    EXPECT_TRUE(farm.RunTask(0, farm.GetFileSystem(0).SyncFile(handle)));
  };
  append_data(48 * kMiB);
  farm.RunFor(10s);
  const GroupId group =
      std::ranges::max(farm.GetStore(0).ListGroupUsage(), {}, [](const auto& entry) {
        return entry.second;
      }).first;
  const size_t source = farm.ListReplicaIndexes(group).back();
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    farm.GetMachine(index).GetDisk().GetOptions().bytes_per_second = 8 * kMiB;
  }
  ASSERT_TRUE(farm.RequestDrain(0, source));
  const auto is_moving = [&] { return farm.ListReplicaIndexes(group).size() == 3; };
  ASSERT_TRUE(farm.WaitUntil(is_moving));
  farm.RunFor(1s);

  const uint64_t used_bytes = farm.GetStore(source).GetUsage().used_bytes;
  append_data(8 * kMiB);
  ASSERT_TRUE(is_moving());
  EXPECT_LT(farm.GetStore(source).GetUsage().used_bytes, used_bytes + kMiB);
}

TEST(FullClusterTest, UsageFollowsWritesAndFreesAtOnce) {
  SmallFarm farm;
  const uint64_t available_bytes = farm.GetUsage(0).available_bytes;
  farm.FillFile(0, "/large", kMiB, 80 * kMiB);
  EXPECT_NEAR(farm.GetUsage(0).available_bytes, available_bytes - (80 * kMiB), kMiB);
  farm.FillFile(0, "/small");
  EXPECT_LT(farm.GetUsage(0).available_bytes, kMiB);
  for (const char* path : {"/large", "/small"}) farm.Call(1, &PathClient::Unlink, path);
  EXPECT_NEAR(farm.GetUsage(0).available_bytes, available_bytes, kMiB);
}

TEST(FullClusterTest, UnlinkedFileThatIsOpenMakesNoWriterWaitForever) {
  for (const size_t reader : {0, 1}) {
    SmallFarm farm;
    farm.FillFile(0, "/old");
    const fs::HandleId handle = farm.Call(reader, &PathClient::Open, "/old", O_RDONLY);
    farm.Call(0, &PathClient::Unlink, "/old");
    const Duration start_time = farm.GetSimulator().GetTime();
    EXPECT_LE(farm.FillFile(2, "/refused"), kMiB);
    EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 10s);
    farm.Call(reader, &PathClient::Close, handle);
    EXPECT_GT(farm.FillFile(2, "/new"), 100 * kMiB);
  }
}

// Each grows blocks that cannot move to other disks. All inodes of the test have one primary.
using Growth = std::function<int(SmallFarm&, const std::string& path, fs::InodeNumber)>;

void ExpectGrowthEndsWithEnospc(size_t file_count, bool fills_first, const Growth& grow) {
  SmallFarm farm({.node_count = 5, .disk_size = kSmallDiskSize});
  std::map<std::string, fs::InodeNumber> files;
  for (size_t i = 0; i < file_count; ++i) {
    const std::string path = fmt::format("/{}", i);
    farm.Call(0, &PathClient::WriteFile, path, "");
    files[path] = farm.Call(0, &PathClient::GetAttributes, path).inode;
  }
  farm.FillFile(1, "/fill", kMiB, fills_first ? UINT64_MAX : kMiB);
  EXPECT_EQ(farm.GetUsage(1).available_bytes < kMiB, fills_first);
  int posix_errno = 0;
  for (const auto& [path, inode] : files) {
    if (posix_errno == 0) posix_errno = grow(farm, path, inode);
  }
  EXPECT_EQ(posix_errno, ENOSPC);
  for (const std::string& name : farm.Call(2, &PathClient::ListDirectory, "/")) {
    farm.Call(0, &PathClient::Unlink, "/" + name);
  }
  farm.ExpectOnlyRootAfterFrees();
}

TEST(FullClusterTest, ExtendedAttributesEndWithEnospc) {
  for (const bool fills_first : {false, true}) {
    ExpectGrowthEndsWithEnospc(2400, fills_first, [](SmallFarm& farm, auto&, auto inode) {
      return GetErrno(farm.RunTask(0, farm.GetFileSystem(0).SetExtendedAttribute(
                                          inode, "user.data", std::string(60'000, 'x'), 0)));
    });
  }
}

TEST(FullClusterTest, InlineDataEndsWithEnospc) {
  ExpectGrowthEndsWithEnospc(1000, true, [](SmallFarm& farm, const std::string& path, auto) {
    return GetErrno(farm.TryCall(0, &PathClient::WriteFile, path, std::string(8000, 'x')));
  });
}

TEST(FullClusterTest, LinksEndWithEnospc) {
  ExpectGrowthEndsWithEnospc(500, true, [](SmallFarm& farm, const std::string& path, auto) {
    int posix_errno = 0;
    for (int i = 0; i < 20 && posix_errno == 0; ++i) {
      posix_errno =
          GetErrno(farm.TryCall(0, &PathClient::Link, path, fmt::format("{}.{:0240}", path, i)));
    }
    return posix_errno;
  });
}

// A full cluster in which one large disk is down, and a small one is the only substitute.
class SmallSubstituteTest : public testing::Test {
 protected:
  static constexpr size_t kShotCount = 64;
  static constexpr size_t kFrameCount = 500;
  static constexpr size_t kSource = 1;
  static constexpr size_t kAbsent = 2;

  void SetUp() override {
    for (size_t shot = 0; shot < kShotCount; ++shot) {
      farm_.Call(kSource, &PathClient::MakeDirectory, fmt::format("/{}", shot));
      std::vector<Task<Result<>>> calls;
      calls.reserve(kFrameCount);
      for (size_t frame = 0; frame < kFrameCount; ++frame) {
        calls.push_back(client_.WriteFile(fmt::format("/{}/{}", shot, frame), ""));
      }
      ASSERT_TRUE(farm_.RunTask(kSource, WhenAllSucceed(std::move(calls))));
    }
    farm_.FillFile(0, "/fill");
    farm_.RunFor(30s);
    farm_.KillAndRecover(kAbsent, 0);
    // Leaves only the substitute's reserve. A merge or resync ignores blocks of so low a version.
    const Buffer data = Buffer::CopyFrom(std::string(64 * kKiB, 'x'));
    GroupId group = 0;
    while (farm_.GetLatestMap().IsHealthy(group) || farm_.ListReplicaIndexes(group).back() != 0)
      ++group;
    for (BlockNumber number = MakeBlockNumber(group, 100); farm_.RunTask(
             0, farm_.GetStore(0).Write({MakeBlock(number, 1, data)}, {.is_file_data = true}));) {
      ++number;
    }
  }

  // Unlinks every `stride`th frame of all shots but the last, and writes the changes home.
  Task<Result<>> UnlinkFrames(size_t stride) {
    for (size_t shot = 0; shot + 1 < kShotCount; ++shot) {
      std::vector<Task<Result<>>> calls;
      for (size_t frame = 0; frame < kFrameCount; frame += stride) {
        calls.push_back(client_.Unlink(fmt::format("/{}/{}", shot, frame)));
      }
      CO_TRY(co_await WhenAllSucceed(std::move(calls)));
    }
    co_await farm_.GetNode(kSource)->GetIncarnation()->log->Checkpoint();
    co_return {};
  }

  bool WaitForSuccess(const PendingCall<void>& call, Duration timeout) {
    return farm_.GetSimulator().RunUntil([&] { return call->has_value(); }, timeout) && **call;
  }

  SmallFarm farm_{{.node_count = 3, .disk_size = kSmallDiskSize, .disk_sizes = {{0, {8 * kMiB}}}}};
  const PathClient client_{farm_.GetFileSystem(kSource)};
};

TEST_F(SmallSubstituteTest, DeletionOfAlternatingFilesEndsWhenTheNodeReturns) {
  const auto removal = farm_.StartTask(kSource, UnlinkFrames(/*stride=*/2));
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(WaitForSuccess(removal, 5min)), "WaitForSuccess");
  farm_.StartNode(kAbsent);
  EXPECT_TRUE(WaitForSuccess(removal, 5min));
  farm_.ExpectClean();
}

TEST_F(SmallSubstituteTest, CallThatNeedsSpaceFailsPromptlyBesideStalledCheckpoint) {
  ASSERT_FALSE(WaitForSuccess(farm_.StartTask(kSource, UnlinkFrames(/*stride=*/2)), 5min));
  const Duration start_time = farm_.GetSimulator().GetTime();
  ASSERT_EQ(GetErrno(farm_.TryCall(0, &PathClient::MakeDirectory, "/new")), ENOSPC);
  const Duration delay = farm_.GetSimulator().GetTime() - start_time;
  // An expected failure: a survey takes each checkpoint that lacks space for a pending free.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 6s), "delay");
}

TEST_F(SmallSubstituteTest, DeletionFitsAndSurvivesTheLossOfTheSource) {
  ASSERT_TRUE(WaitForSuccess(farm_.StartTask(kSource, UnlinkFrames(/*stride=*/1)), 10min));
  const Tree expected_tree = farm_.ReadTree(0);
  farm_.ExpectClean();

  farm_.KillNode(kSource, /*is_power_loss=*/true);
  farm_.RestoreDisk(kSource, {});
  farm_.StartNode(kAbsent);
  farm_.StartNode(kSource);
  farm_.RunFor(2min);
  EXPECT_TRUE(farm_.ReadTree(1) == expected_tree);
  farm_.ExpectClean();
}

TEST(FullClusterTest, RemovalsThatKeepInlineDataWaitForAFullSubstitute) {
  for (const bool truncates : {false, true}) {
    constexpr size_t kFileCount = 4000;
    SmallFarm farm(
        {.node_count = 3, .disk_size = kSmallDiskSize, .disk_sizes = {{0, {16 * kMiB}}}});
    for (size_t i = 0; i < kFileCount; ++i) {
      farm.Call(1, &PathClient::WriteFile, fmt::format("/{}", i), std::string(7000, 'x'));
      if (!truncates)
        farm.Call(1, &PathClient::Link, fmt::format("/{}", i), fmt::format("/{}.link", i));
    }
    farm.RunFor(30s);
    farm.KillAndRecover(2, 0);
    size_t wait_count = 0;
    for (size_t i = 0, removed_count = 0; i < kFileCount; ++i) {
      const std::string path = fmt::format("/{}", i);
      const fs::InodeNumber inode = farm.Call(1, &PathClient::GetAttributes, path).inode;
      const auto truncate = [](fs::FileSystem& file_system,
                               fs::InodeNumber number) -> Task<Result<>> {
        std::ignore = CO_TRY(co_await file_system.SetAttributes(number, {.size = 6999}));
        co_return {};
      };
      const PendingCall<void> call = truncates
                                         ? farm.StartTask(1, truncate(farm.GetFileSystem(1), inode))
                                         : farm.StartCall(1, &PathClient::Unlink, path + ".link");
      if (!farm.GetSimulator().RunUntil([&] { return call->has_value(); }, 2min)) {
        ++wait_count;
        while (removed_count < i)
          farm.Call(1, &PathClient::Unlink, fmt::format("/{}", removed_count++));
      }
      ASSERT_TRUE(farm.WaitForCall(call)) << "path=" << path;
    }
    // An expected failure: some of the calls wait for space that only the test frees.
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wait_count, 0), "wait_count");
    farm.ExpectClean();
  }
}

TEST(FullClusterTest, OfflineDiskLeavesTheFreeSpaceOfTheOthersUsable) {
  SmallFarm farm(
      {.node_count = 3, .disk_size = 4 * kSmallDiskSize, .disk_sizes = {{0, {kSmallDiskSize}}}});
  for (size_t i = 0; i < 50; ++i) farm.FillFile(1, fmt::format("/{}", i), kMiB, 5 * kMiB);
  farm.RunFor(30s);
  farm.KillAndRecover(2, 0);
  farm.RunFor(10s);
  EXPECT_EQ(farm.FillFile(1, "/frame", kMiB, 5 * kMiB), 5 * kMiB);
}

}  // namespace
}  // namespace wutong::sim
