// Executions of whole nodes that break a promise if one rule is removed.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"
#include "sim/recording_client.h"

namespace wutong::sim {
namespace {

bool RemoveDirectoryWithEntryThatIsNotHome() {
  FaultTestFarm farm;
  farm.Call(0, &PathClient::MakeDirectory, "/directory");
  farm.ShareDirectory("/directory", 1, 2);
  farm.RunFor(200ms);
  farm.Call(3, &PathClient::WriteFile, "/directory/file", "contents");
  return GetErrno(farm.TryCall(0, &PathClient::RemoveDirectory, "/directory")) == ENOTEMPTY;
}

TEST(SafetyRulesTest, DirectoryWithEntryThatIsNotHomeIsNotEmpty) {
  ExpectRuleIsNeeded("directory_release", RemoveDirectoryWithEntryThatIsNotHome);
}

bool CreateNameOverTombstoneOfFasterClock(size_t creator) {
  constexpr size_t kRemover = 1;
  FaultTestFarm farm({.node_count = 5});
  farm.Call(0, &PathClient::MakeDirectory, "/directory");
  farm.ShareDirectory("/directory", kRemover, creator);
  farm.Call(kRemover, &PathClient::WriteFile, "/directory/name", "old");
  cluster::VersionClock& clock = farm.GetMembership(kRemover).GetVersionClock();
  clock.Observe(clock.GetHighest() + 1'000'000);
  farm.Call(kRemover, &PathClient::Unlink, "/directory/name");
  EXPECT_TRUE(farm.Call(creator, &PathClient::ListDirectory, "/directory").empty());
  const bool is_created =
      farm.TryCall(creator, &PathClient::WriteFile, "/directory/name", "new").has_value();
  return is_created &&
         farm.TryCall(3, &PathClient::ReadFile, "/directory/name").value_or("") == "new";
}

TEST(SafetyRulesTest, CreateAfterScanExceedsVersionOfTombstone) {
  // A creator that stores the name's bucket sees the version in any case.
  ExpectRuleIsNeeded("lock_message_versions", [] {
    return std::ranges::all_of(std::array{0, 2, 4}, CreateNameOverTombstoneOfFasterClock);
  });
}

bool RestartAllNodes() {
  FaultTestFarm farm;
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    farm.Call(index, &PathClient::WriteFile, "/file", std::to_string(index));
  }
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) farm.KillNode(index, true);
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) farm.StartNode(index);
  const auto read = farm.StartCall(0, &PathClient::ReadFile, "/file");
  return farm.WaitUntilHealthy() && farm.WaitForCall(read).value_or("") == "3" && farm.IsClean();
}

TEST(SafetyRulesTest, ColdStartNeedsNoLock) {
  ExpectRuleIsNeeded("log_opens_before_recovery", RestartAllNodes);
}

// Reads the inode of `path` from its replicas.
fs::Inode ReadStoredInode(FaultTestFarm& farm, size_t index, const std::string& path) {
  const fs::InodeNumber number = farm.Call(index, &PathClient::GetAttributes, path).inode;
  node::IncarnationComponents& components = *farm.GetNode(index)->GetIncarnation();
  farm.RunTask(index, components.log->Checkpoint());
  return DecodeTagged<fs::Inode>(farm.RunTask(index, components.block_client->Read({number}))->data)
      .value();
}

size_t CountLiveCopies(FaultTestFarm& farm, BlockNumber number) {
  return std::ranges::count_if(farm.ListReplicaIndexes(GetGroupId(number)), [&](size_t index) {
    return farm.RunTask(index, farm.GetStore(index).Read({number}))->IsPresent();
  });
}

// Returns the handle of /file, whose data is stored but has not been flushed since it lost a
// replica.
fs::HandleId WriteDataAndLoseReplica(FaultTestFarm& farm, size_t writer) {
  const fs::HandleId handle = farm.Call(writer, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
  farm.Call(writer, &PathClient::Write, handle, 0, GenerateBytes(1, 4 * kMiB));
  farm.RunFor(1s);
  const BlockNumber block = ReadStoredInode(farm, writer, "/file").first_page.extents.at(0).block;
  farm.KillAndRecover(farm.ListReplicaIndexes(GetGroupId(block)).at(1), writer);
  return handle;
}

bool CloseAfterLossOfReplica() {
  constexpr size_t kWriter = 3;
  FaultTestFarm farm({.node_count = 5});
  farm.Call(kWriter, &PathClient::Close, WriteDataAndLoseReplica(farm, kWriter));
  EXPECT_TRUE(farm.Call(kWriter, &PathClient::ReadFile, "/file") == GenerateBytes(1, 4 * kMiB));
  return std::ranges::all_of(
      ReadStoredInode(farm, kWriter, "/file").first_page.extents,
      [&](const fs::Extent& extent) { return CountLiveCopies(farm, extent.block) == 2; });
}

TEST(SafetyRulesTest, CloseRewritesDataThatLostReplica) {
  EXPECT_TRUE(CloseAfterLossOfReplica());
  // A substitute would copy this data, but not that of a file which has been open for longer.
  const ScopedRuleRemoval no_copy("substitute_copies_recent_writes");
  ExpectRuleIsNeeded("rewrite_at_close", CloseAfterLossOfReplica);
}

TEST(SafetyRulesTest, CloseRewritesDataThatPeerHasMoved) {
  constexpr size_t kWriter = 3;
  constexpr size_t kPeer = 4;
  // A substitute would copy this data, but not that of a file which has been open for longer.
  const ScopedRuleRemoval no_copy("substitute_copies_recent_writes");
  FaultTestFarm farm({.node_count = 5});
  const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
  farm.Call(kWriter, &PathClient::Write, handle, 0, "line");
  const fs::HandleId peer_handle = farm.Call(kPeer, &PathClient::Open, "/file", O_WRONLY);
  farm.Call(kPeer, &PathClient::Write, peer_handle, 4, GenerateBytes(1, kMiB));
  farm.Call(kPeer, &PathClient::Close, peer_handle);
  const auto get_first_block = [&](size_t index) {
    return ReadStoredInode(farm, index, "/file").first_page.extents.at(0).block;
  };
  std::vector<size_t> indexes = farm.ListReplicaIndexes(GetGroupId(get_first_block(kPeer)));
  std::erase(indexes, kWriter);
  farm.KillAndRecover(indexes.back(), kWriter);
  farm.Call(kWriter, &PathClient::Close, handle);
  EXPECT_EQ(CountLiveCopies(farm, get_first_block(kWriter)), 2);
  EXPECT_TRUE(farm.Call(kWriter, &PathClient::ReadFile, "/file") ==
              "line" + GenerateBytes(1, kMiB));
}

// The parameter is whether the writer changes the inode between the peer's rewrite and its close.
class PeerRewriteTest : public testing::TestWithParam<bool> {};

TEST_P(PeerRewriteTest, CloseRewritesDataThatFlushOfPeerHasMoved) {
  constexpr size_t kWriter = 7;
  constexpr size_t kPeer = 8;
  constexpr size_t kWriteSize = 256 * kKiB;
  // A substitute would copy this data, but not that of a file which has been open for longer.
  const ScopedRuleRemoval no_copy("substitute_copies_recent_writes");
  FaultTestFarm farm({.node_count = 9, .diskless_node_count = 2});
  const std::string contents = GenerateBytes(1, 2 * kWriteSize);
  const fs::HandleId peer_handle = farm.Call(kPeer, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
  farm.Call(kPeer, &PathClient::Write, peer_handle, 0, contents.substr(0, kWriteSize));
  const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/file", O_WRONLY);
  farm.Call(kWriter, &PathClient::Write, handle, kWriteSize, contents.substr(kWriteSize));
  const auto get_extents = [&](size_t index) {
    return ReadStoredInode(farm, index, "/file").first_page.extents;
  };
  const auto kill_replica = [&](BlockNumber block) {
    farm.KillAndRecover(std::ranges::max(farm.ListReplicaIndexes(GetGroupId(block))), kWriter);
  };
  kill_replica(get_extents(kPeer).at(0).block);
  farm.Call(kPeer, &PathClient::Close, peer_handle);
  ASSERT_EQ(get_extents(kPeer).size(), 1) << "the peer's close did not rewrite the window";
  kill_replica(get_extents(kPeer).at(0).block);
  if (GetParam()) {
    const fs::InodeNumber inode = farm.Call(kWriter, &PathClient::GetAttributes, "/file").inode;
    ASSERT_TRUE(
        farm.RunTask(kWriter, farm.GetFileSystem(kWriter).SetAttributes(inode, {.mode = 0600})));
  }
  farm.Call(kWriter, &PathClient::Close, handle);
  EXPECT_EQ(CountLiveCopies(farm, get_extents(kWriter).at(0).block), 2);
  EXPECT_TRUE(farm.Call(kWriter, &PathClient::ReadFile, "/file") == contents);
}

INSTANTIATE_TEST_SUITE_P(LocalChange, PeerRewriteTest, testing::Bool());

TEST(SafetyRulesTest, CloseRewritesEntryThatStripingHasMoved) {
  constexpr size_t kWriter = 3;
  const ScopedRuleRemoval no_copy("substitute_copies_recent_writes");
  FaultTestFarm farm({.node_count = 5});
  const fs::InodeNumber directory = farm.Call(kWriter, &PathClient::GetAttributes, "/").inode;
  std::map<std::string, fs::HandleId> handles;
  for (size_t count = 0; count <= fs::kMaxInlineEntryCount; ++count) {
    const std::string name = fmt::format("frame{}", count);
    handles[name] = farm.Call(kWriter, &PathClient::Open, "/" + name, O_WRONLY | O_CREAT);
  }
  const fs::Inode striped = ReadStoredInode(farm, kWriter, "/");
  // A node that has a stripe, and no replica of the directory's inode.
  std::set<size_t> indexes;
  for (const BlockNumber stripe : striped.stripes) {
    for (const size_t index : farm.ListReplicaIndexes(GetGroupId(stripe))) indexes.insert(index);
  }
  for (const size_t index : farm.ListReplicaIndexes(GetGroupId(directory))) indexes.erase(index);
  indexes.erase(kWriter);
  ASSERT_FALSE(indexes.empty());
  farm.KillAndRecover(*indexes.rbegin(), kWriter);
  for (const auto& [name, handle] : handles) farm.Call(kWriter, &PathClient::Close, handle);
  ReadStoredInode(farm, kWriter, "/");  // Writes the log home.
  for (const auto& [name, handle] : handles) {
    EXPECT_EQ(CountLiveCopies(farm, fs::GetBucketNumber(striped, name)), 2) << name;
  }
}

TEST(SafetyRulesTest, CloseEndsIfDataThatLostReplicaWasTruncated) {
  constexpr size_t kWriter = 3;
  FaultTestFarm farm({.node_count = 5});
  const fs::HandleId handle = WriteDataAndLoseReplica(farm, kWriter);
  farm.Call(kWriter, &PathClient::Open, "/file", O_WRONLY | O_TRUNC);
  const auto close = farm.StartCall(kWriter, &PathClient::Close, handle);
  farm.RunFor(1s);
  EXPECT_TRUE(close->has_value() && **close);
}

TEST(SafetyRulesTest, CloseThatRewritesNothingKeepsWritesOfFencedPeer) {
  constexpr size_t kWriter = 3;
  FaultTestFarm farm({.node_count = 6});
  const fs::HandleId handle = WriteDataAndLoseReplica(farm, kWriter);
  for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
    if (farm.GetNode(index) == nullptr) farm.StartNode(index);
  }
  ASSERT_TRUE(farm.WaitUntilHealthy());
  constexpr size_t kPeer = 4;
  const fs::HandleId peer_handle = farm.Call(kPeer, &PathClient::Open, "/file", O_WRONLY | O_TRUNC);
  farm.RunFor(200ms);
  farm.Call(kPeer, &PathClient::Write, peer_handle, 0, "uncommitted");
  farm.GetMachine(kPeer).Pause();
  farm.Call(kWriter, &PathClient::Close, handle);
  farm.GetMachine(kPeer).Resume();
  farm.Call(kPeer, &PathClient::Close, peer_handle);
  EXPECT_EQ(farm.Call(kWriter, &PathClient::ReadFile, "/file"), "uncommitted");
}

// Data blocks that no durable record has reserved are not discarded by the recovery, and their
// addresses are allocated again.
bool CutPowerDuringFirstDataWrite(Duration delay) {
  constexpr size_t kWriter = 3;
  FaultTestFarm farm({.node_count = 5});
  const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
  farm.RunFor(1s);
  farm.StartCall(kWriter, &PathClient::Write, handle, 0, GenerateBytes(1, 4 * kMiB));
  farm.RunFor(delay);
  farm.KillAndRecover(kWriter, 0);
  farm.StartNode(kWriter);
  return farm.WaitUntilHealthy() && farm.IsClean();
}

TEST(SafetyRulesTest, DataIsWrittenOnlyToDurablyReservedBlocks) {
  ExpectRuleIsNeeded("durable_data_reservation", [] {
    return std::ranges::all_of(std::array{250us, 500us, 1000us, 2000us},
                               CutPowerDuringFirstDataWrite);
  });
}

bool AppendToUnlinkedFile() {
  FaultTestFarm farm;
  farm.Call(1, &PathClient::WriteFile, "/file", GenerateBytes(1, 20 * kKiB));
  const fs::HandleId handle = farm.Call(1, &PathClient::Open, "/file", O_RDWR);
  farm.Call(2, &PathClient::Unlink, "/file");
  farm.RunFor(10s);
  farm.Call(1, &PathClient::Write, handle, std::nullopt, GenerateBytes(2, 20 * kKiB));
  EXPECT_TRUE(farm.Call(1, &PathClient::Read, handle, 0, kMiB) ==
              GenerateBytes(1, 20 * kKiB) + GenerateBytes(2, 20 * kKiB));
  farm.Call(1, &PathClient::Close, handle);
  const fsck::CheckReport report = farm.RunFileSystemCheck().value();
  return report.findings.empty() && report.data_block_count == 0;
}

TEST(SafetyRulesTest, FreeIncludesDataAppendedAfterUnlink) {
  ExpectRuleIsNeeded("free_under_exclusive_lock", AppendToUnlinkedFile);
}

bool LookUpNewInodeOfDisklessNode() {
  constexpr size_t kCreator = 4;
  FaultTestFarm farm({.node_count = 5, .diskless_node_count = 1});
  EXPECT_TRUE(farm.RunTask(
      kCreator, farm.GetFileSystem(kCreator).MakeInode(fs::kRootInode, "file", {S_IFREG | 0644})));
  return farm.TryCall(0, &PathClient::GetAttributes, "/file").has_value();
}

TEST(SafetyRulesTest, EntryOfDisklessNodeLeadsToItsNewInode) {
  ExpectRuleIsNeeded("new_inode_locks", LookUpNewInodeOfDisklessNode);
}

bool LookUpNameWhileItsInodeIsFreed() {
  const ScopedRuleRemoval removal("calls_are_relayed");
  constexpr size_t kOldWriter = 3;  // The master of the old inode.
  constexpr size_t kDirectoryMaster = 4;
  constexpr size_t kReader = 5;
  FaultTestFarm farm({.node_count = 6});
  farm.Call(kDirectoryMaster, &PathClient::MakeDirectory, "/directory");
  farm.Call(kOldWriter, &PathClient::WriteFile, "/directory/file", "old");
  farm.RunFor(5s);
  farm.Call(kDirectoryMaster, &PathClient::WriteFile, "/directory/temporary", "new");
  const fs::InodeNumber directory =
      farm.Call(kReader, &PathClient::GetAttributes, "/directory").inode;
  // Connects the reader to the old inode's master.
  farm.Call(kOldWriter, &PathClient::WriteFile, "/other", "");
  farm.Call(kReader, &PathClient::ReadFile, "/other");

  // The request for the old inode's lock is delayed until that inode has been freed.
  farm.GetSimulator().PartitionOneWay(farm.GetMachine(kReader), farm.GetMachine(kOldWriter));
  const auto lookup =
      farm.StartTask(kReader, farm.GetFileSystem(kReader).Lookup(directory, "file"));
  farm.RunFor(10ms);
  farm.Call(kDirectoryMaster, &PathClient::Rename, "/directory/temporary", "/directory/file",
            fs::RenameMode::kReplace);
  farm.RunFor(2500ms);
  EXPECT_FALSE(lookup->has_value());
  farm.GetSimulator().GetNetwork().Heal();
  return farm.WaitForCall(lookup).value().attributes.inode != 0;
}

TEST(SafetyRulesTest, LookupRereadsEntryOfFreedInode) {
  ExpectRuleIsNeeded("lookup_rereads", LookUpNameWhileItsInodeIsFreed);
}

Task<> WalkThroughDirectory(RecordingClient& client) {
  for (;;) {
    const fs::InodeNumber directory = (co_await client.Lookup({fs::kRootInode, "before"})).inode;
    if (directory != 0) co_await client.Lookup({directory, "file"});
    co_await Sleep(20ms);
  }
}

bool RenameDirectoryThatAllNodesWalkThrough() {
  constexpr size_t kNodeCount = 600;
  History history;
  FaultTestFarm farm({.node_count = kNodeCount, .diskless_node_count = kNodeCount - 8});
  std::vector<RecordingClient*> clients;
  clients.reserve(kNodeCount);
  for (size_t index = 0; index < kNodeCount; ++index) {
    clients.push_back(&farm.GetMachine(index).Adopt(
        std::make_unique<RecordingClient>(farm, index, history, std::vector<size_t>{16})));
    clients.back()->GetKernelCache().DisableBlockedNotifications();
  }
  const fs::InodeNumber directory =
      farm.RunTask(0, clients[0]->MakeDirectory({fs::kRootInode, "before"}));
  for (size_t index = 1; index < kNodeCount; ++index) {
    farm.GetMachine(index).GetScope().Spawn(WalkThroughDirectory(*clients[index]));
  }
  farm.RunFor(100ms);
  farm.RunTask(0,
               clients[0]->Rename({fs::kRootInode, "before"}, {fs::kRootInode, "after"},
                                  fs::RenameMode::kReplace),
               5s);
  const uint64_t rename_order = history.last_order;
  farm.RunFor(100ms);
  size_t miss_count = 0;
  for (const Operation& operation : history.operations) {
    if (operation.start.order < rename_order || operation.name.name != "before") continue;
    if (operation.inode == directory) return false;
    miss_count += operation.IsSuccessful();
  }
  return miss_count >= kNodeCount;
}

TEST(SafetyRulesTest, RenameInvalidatesDirectoryEntryOnAllNodes) {
  ExpectRuleIsNeeded("name_lock", RenameDirectoryThatAllNodesWalkThrough);
}

// The reader is fenced, and rejoins between two steps of freeing its open file.
bool FailsReadOfPartlyFreedFile() {
  constexpr size_t kRemover = 3;
  constexpr size_t kReader = 4;
  constexpr uint64_t kPageCount = 200;
  FaultTestFarm farm({.node_count = 5, .diskless_node_count = 2});
  const fs::HandleId writer = farm.Call(kRemover, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
  for (uint64_t page = 0; page < kPageCount; ++page) {
    EXPECT_TRUE(farm.TryCall(kRemover, &PathClient::Write, writer, page * fs::kPageSpan, "data"));
  }
  EXPECT_TRUE(farm.TryCall(kRemover, &PathClient::Close, writer));
  const fs::HandleId reader = farm.Call(kReader, &PathClient::Open, "/file", O_RDONLY);
  const Incarnation incarnation = farm.GetMembership(kReader).GetIncarnation();
  farm.GetMachine(kReader).Pause();
  farm.WaitForRecovery(incarnation, 0);
  farm.RunFor(5s);

  farm.Call(kRemover, &PathClient::Unlink, "/file");
  const auto count_transactions = [&] {
    return farm.GetMetric(kRemover, "wal_transactions_total");
  };
  const int64_t transaction_count = count_transactions();
  CHECK(
      farm.GetSimulator().RunUntil([&] { return count_transactions() > transaction_count; }, 10s));
  farm.GetMachine(kRemover).Pause();
  farm.GetMachine(kReader).Resume();
  const auto read = farm.StartCall(kReader, &PathClient::Read, reader, fs::kPageSpan, size_t{4});
  farm.RunFor(2s);
  farm.GetMachine(kRemover).Resume();
  const int error = GetErrno(farm.WaitForCall(read));
  std::ignore = farm.TryCall(kReader, &PathClient::Close, reader);
  farm.RunFor(10s);
  EXPECT_EQ(farm.RunFileSystemCheck().value().pending_free_count, 0);
  return error == ESTALE;
}

TEST(SafetyRulesTest, PartlyFreedFileIsNotRead) {
  ExpectRuleIsNeeded("partly_freed_is_stale", FailsReadOfPartlyFreedFile);
}

}  // namespace
}  // namespace wutong::sim
