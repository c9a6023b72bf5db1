// Each call that promises durability commits the file, restores its replicas, and reports a drop.
#include <fcntl.h>

#include "fs/files/peer_flush.h"
#include "sim/fault_test_fixture.h"
#include "sim/restart_steps.h"

namespace wutong::sim {
namespace {

using enum file_lock::FileLockType;

constexpr size_t kWriter = 5;
constexpr size_t kPeer = 6;

class DurabilityPointTest : public testing::Test {
 protected:
  fs::HandleId WriteOpenFile(const std::string& path, const std::string& data) {
    const fs::HandleId handle = farm_.Call(kWriter, &PathClient::Open, path, O_RDWR | O_CREAT);
    farm_.Call(kWriter, &PathClient::Write, handle, 0, data);
    return handle;
  }
  int SyncHandle(fs::HandleId handle, size_t index = kWriter) {
    return GetErrno(farm_.RunTask(index, farm_.GetFileSystem(index).SyncFile(handle)));
  }
  int SyncPath(const std::string& path, size_t index = kWriter) {
    return SyncHandle(farm_.Call(index, &PathClient::Open, path, O_RDONLY), index);
  }
  int SetFlock(fs::HandleId handle, file_lock::FileLockType type) {
    const file_lock::FileLock lock{{.type = type, .is_flock = true}, handle, handle};
    return GetErrno(
        farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).SetFileLock(lock, nullptr)));
  }
  // The peer's write fences the writer, and conflicts with its uncommitted changes.
  void DropChanges(const std::string& path) {
    farm_.GetMachine(kWriter).Pause();
    farm_.Call(kPeer, &PathClient::WriteFile, path, "peer");
    farm_.GetMachine(kWriter).Resume();
    ASSERT_TRUE(farm_.WaitUntilHealthy());
  }
  fs::InodeNumber GetInodeNumber(const std::string& path) {
    return farm_.Call(kWriter, &PathClient::GetAttributes, path).inode;
  }
  fs::Inode ReadInode(const std::string& path) {
    const auto block = farm_.RunTask(
        kWriter, farm_.GetFileSystem(kWriter).ReadMetadataBlock(GetInodeNumber(path)));
    return DecodeTagged<fs::Inode>(block.value().data).value();
  }
  void KillReplica(BlockNumber number) {
    farm_.KillAndRecover(farm_.ListReplicaIndexes(GetGroupId(number)).at(1), kWriter);
  }
  size_t CountCopies(BlockNumber number) {
    farm_.RunTask(kWriter, farm_.GetNode(kWriter)->GetIncarnation()->log->Checkpoint());
    return std::ranges::count_if(farm_.ListReplicaIndexes(GetGroupId(number)), [&](size_t index) {
      return farm_.RunTask(index, farm_.GetStore(index).Read({number}))->IsPresent();
    });
  }

  FaultTestFarm farm_{{.node_count = 7, .diskless_node_count = 2}};
};

TEST_F(DurabilityPointTest, LinkAndExchangeStoreTheDataOfOpenFiles) {
  farm_.Call(kWriter, &PathClient::WriteFile, "/frame", "old");
  WriteOpenFile("/exchanged", "new");
  WriteOpenFile("/linked", "data");
  farm_.Call(kWriter, &PathClient::Rename, "/frame", "/exchanged", fs::RenameMode::kExchange);
  farm_.Call(kWriter, &PathClient::Link, "/linked", "/link");
  farm_.KillAndRecover(kWriter, 0);
  EXPECT_EQ(
      farm_.ReadTree(0),
      (Tree{{"/frame", "new"}, {"/exchanged", "old"}, {"/linked", "data"}, {"/link", "data"}}));
}

TEST_F(DurabilityPointTest, DroppedWritesFailEachCallUntilTheWriterCloses) {
  farm_.Call(kWriter, &PathClient::WriteFile, "/file", "old");
  const fs::HandleId writer = WriteOpenFile("/file", "new");
  const fs::HandleId reader = farm_.Call(kWriter, &PathClient::Open, "/file", O_RDONLY);
  DropChanges("/file");

  const fs::HandleId later_writer = WriteOpenFile("/file", "later");
  EXPECT_EQ(SyncHandle(later_writer), EIO);
  EXPECT_EQ(SyncHandle(later_writer), 0);
  EXPECT_EQ(SyncPath("/file"), EIO);
  EXPECT_EQ(GetErrno(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).SyncAllFiles())), EIO);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Link, "/file", "/link")), EIO);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Rename, "/file", "/frame",
                                   fs::RenameMode::kReplace)),
            EIO);

  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, writer)), EIO);
  EXPECT_EQ(SyncHandle(reader), EIO);
  EXPECT_EQ(SyncHandle(reader), 0);
  farm_.Call(kWriter, &PathClient::Rename, "/file", "/frame", fs::RenameMode::kReplace);
}

TEST_F(DurabilityPointTest, DroppedWritesFailAnUnlockThroughAReadOnlyHandle) {
  farm_.Call(kWriter, &PathClient::WriteFile, "/file", "old");
  const fs::HandleId writer = WriteOpenFile("/file", "new");
  const fs::HandleId reader = farm_.Call(kWriter, &PathClient::Open, "/file", O_RDONLY);
  DropChanges("/file");

  for (const file_lock::FileLockType weaker_type : {kShared, kUnlocked}) {
    EXPECT_EQ(SetFlock(reader, kExclusive), 0);
    EXPECT_EQ(SetFlock(reader, weaker_type), EIO);
  }
  const file_lock::FileLock other_lock{{.type = kExclusive, .is_flock = true}, reader + 1, reader};
  EXPECT_FALSE(
      farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).FindConflictingFileLock(other_lock))
          .value());
  // A shared lock guards no write.
  EXPECT_EQ(SetFlock(reader, kShared), 0);
  EXPECT_EQ(SetFlock(reader, kUnlocked), 0);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, writer)), EIO);
  EXPECT_EQ(SetFlock(reader, kExclusive), 0);
  EXPECT_EQ(SetFlock(reader, kUnlocked), 0);
}

TEST_F(DurabilityPointTest, DroppedWritesFailTheWritersCallsAndAnExchange) {
  farm_.Call(kWriter, &PathClient::WriteFile, "/file", "old");
  farm_.Call(kWriter, &PathClient::WriteFile, "/frame", "old");
  const fs::HandleId writer = WriteOpenFile("/file", "new");
  DropChanges("/file");

  const fs::WriteRequest write{
      .handle = writer, .data = Buffer::CopyFrom("x"), .is_synchronous = true};
  EXPECT_EQ(GetErrno(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Write(write))), EIO);
  EXPECT_EQ(SyncHandle(writer), EIO);
  EXPECT_EQ(SetFlock(writer, kUnlocked), EIO);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Rename, "/frame", "/file",
                                   fs::RenameMode::kExchange)),
            EIO);
}

TEST_F(DurabilityPointTest, SynchronousAppendRestoresItsNameBesideAPeersRename) {
  const ScopedRuleRemoval no_copy("substitute_copies_recent_writes");
  // Its RequestAppendEnd does nothing, as in a mount while a request of the append is unanswered.
  struct AppendingKernel final : fs::KernelCache {
    void InvalidateInode(fs::InodeNumber /*inode*/) override {}
    void InvalidateAbsences(fs::InodeNumber /*directory*/) override {}
    void InvalidateName(fs::InodeNumber /*inode*/) override {}
  } kernel;
  fs::FileSystem& file_system = farm_.GetFileSystem(kWriter);
  file_system.SetKernelCache(&kernel);
  fs::WriteRequest write{.handle = WriteOpenFile("/file", "a"),
                         .data = Buffer::CopyFrom("b"),
                         .may_be_continued = true};
  EXPECT_TRUE(farm_.RunTask(kWriter, file_system.Write(write)));
  farm_.RunFor(10s);
  KillReplica(fs::kRootInode);

  const auto rename =
      farm_.StartCall(kPeer, &PathClient::Rename, "/file", "/frame", fs::RenameMode::kReplace);
  farm_.RunFor(100ms);
  write.is_synchronous = true;
  const auto append = farm_.StartTask(kWriter, file_system.Write(write));
  farm_.RunFor(20s);
  EXPECT_TRUE(rename->has_value() && **rename);
  EXPECT_TRUE(append->has_value() && **append);
  file_system.SetKernelCache(nullptr);
}

TEST_F(DurabilityPointTest, DroppedCreateFailsTheSyncOfItsDirectory) {
  const fs::HandleId directory = farm_.Call(kWriter, &PathClient::Open, "/", O_RDONLY);
  const fs::HandleId writer = WriteOpenFile("/file", "new");
  DropChanges("/file");
  EXPECT_EQ(SyncPath("/"), EIO);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, writer)), EIO);
  EXPECT_EQ(SyncHandle(directory), EIO);
  EXPECT_EQ(SyncHandle(directory), 0);
}

TEST_F(DurabilityPointTest, RedoneWriteHasLaterTimesThanAPeerSaw) {
  farm_.Call(kWriter, &PathClient::WriteFile, "/file", "old");
  const fs::HandleId writer = WriteOpenFile("/file", "new");
  farm_.GetMachine(kWriter).Pause();
  EXPECT_EQ(farm_.Call(kPeer, &PathClient::ReadFile, "/file"), "old");
  farm_.Call(kPeer, &PathClient::WriteFile, "/backup", "old");
  farm_.RunFor(1min);
  farm_.GetMachine(kWriter).Resume();
  farm_.Call(kWriter, &PathClient::Close, writer);
  const fs::InodeStatus file = farm_.Call(kPeer, &PathClient::GetAttributes, "/file").status;
  const fs::InodeStatus backup = farm_.Call(kPeer, &PathClient::GetAttributes, "/backup").status;
  EXPECT_GT(file.modify_time, backup.modify_time);
  EXPECT_GT(file.change_time, backup.modify_time);
}

TEST_F(DurabilityPointTest, ExclusiveCreateHasOneWinnerAcrossAFence) {
  for (Duration delay = 50us; delay < 20ms; delay *= 2) {
    const std::string path = fmt::format("/{}", delay / 1us);
    const int flags = O_WRONLY | O_CREAT | O_EXCL;
    farm_.Call(kWriter, &PathClient::MakeDirectory, path);
    const auto create = farm_.StartCall(kWriter, &PathClient::Open, path + "/lock", flags);
    farm_.RunFor(delay);
    farm_.GetMachine(kWriter).Pause();
    const bool has_returned = create->has_value();
    const auto peer_create = farm_.TryCall(kPeer, &PathClient::Open, path + "/lock", flags);
    farm_.GetMachine(kWriter).Resume();
    EXPECT_FALSE(has_returned && peer_create);
    EXPECT_EQ(GetErrno(farm_.WaitForCall(create)), peer_create ? EEXIST : 0);
    ASSERT_TRUE(farm_.WaitUntilHealthy());
    farm_.RunFor(2min);
  }
}

TEST(HomeWriteTest, BatchOfSmallBlocksMayExceedAJournalRecord) {
  constexpr uint64_t kBlockCount = 2000;
  const std::string data = GenerateBytes(1, 400);
  FaultTestFarm farm({.node = {.memory_budget_bytes = kGiB}});
  node::IncarnationComponents& components = *farm.GetNode(0)->GetIncarnation();
  const BlockNumber first_block = fs::kInterruptedWriteRange.first;
  wal::Transaction transaction;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    transaction.images.emplace_back(first_block + index, Buffer::CopyFrom(data));
  }
  components.log->Append(std::move(transaction));
  farm.RunTask(0, components.log->Checkpoint());
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    ASSERT_EQ(farm.RunTask(0, components.block_client->Read({first_block + index}))->data.GetView(),
              data);
  }
}

enum class LostBlock : uint8_t { kData, kMapPage, kInode, kInlineEntry, kBucket };
enum class FlushCall : uint8_t {
  kClose,
  kRename,
  kSynchronousWrite,
  kPeerSync,
  kSync,
  kSyncAll,
  kLink,
  kExchange,
  kUnlock,
  kCloseAfterSyncAll,
  kCloseAfterRestart,
  kCloseAfterUpgrade,      // From release 0.3.0, which saves no unflushed block.
  kCloseAfterSynchronize,  // As for `wutong fsck`, or for a restart that is refused.
  kCloseAfterFlush,        // As by a child process that has inherited the descriptor.
  kCloseAfterFlushAndRestart,
  kCloseAfterReaderSync,
  kPeerSyncAfterFlush,
};

class LostReplicaTest : public DurabilityPointTest,
                        public testing::WithParamInterface<std::tuple<LostBlock, FlushCall>> {
 protected:
  BlockNumber GetBlockNumber(const std::string& path) {
    switch (std::get<LostBlock>(GetParam())) {
      case LostBlock::kData:
        return ReadInode(path).first_page.extents.at(0).block;
      case LostBlock::kMapPage:
        return ReadInode(path).GetPageNumber(2);
      case LostBlock::kInode:
        return GetInodeNumber(path);
      case LostBlock::kInlineEntry:
        return fs::kRootInode;
      case LostBlock::kBucket:
        return fs::GetBucketNumber(ReadInode("/"), path.substr(1));
    }
    std::unreachable();
  }
};

TEST_P(LostReplicaTest, FlushLeavesTwoCopies) {
  // A substitute would copy these blocks, but not those of a file that has been open for longer.
  const ScopedRuleRemoval no_copy("substitute_copies_recent_writes");
  if (std::get<LostBlock>(GetParam()) == LostBlock::kBucket)
    farm_.ShareDirectory("/", kWriter, kPeer);
  std::string path = "/file";
  const fs::HandleId handle = WriteOpenFile(path, GenerateBytes(1, kMiB));
  farm_.Call(kWriter, &PathClient::Write, handle, 2 * fs::kPageSpan, "end");
  farm_.RunFor(10s);
  const bool restarts = std::get<FlushCall>(GetParam()) == FlushCall::kCloseAfterFlushAndRestart;
  if (restarts || std::get<FlushCall>(GetParam()) == FlushCall::kCloseAfterFlush ||
      std::get<FlushCall>(GetParam()) == FlushCall::kPeerSyncAfterFlush) {
    ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Flush(handle)));
  }
  if (std::get<FlushCall>(GetParam()) == FlushCall::kCloseAfterSyncAll) {
    ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).SyncAllFiles()));
  } else if (restarts || std::get<FlushCall>(GetParam()) == FlushCall::kCloseAfterRestart) {
    StartWithSavedFiles(farm_, kWriter, StopForRestart(farm_, kWriter));
    ASSERT_TRUE(farm_.WaitUntilHealthy());
  } else if (std::get<FlushCall>(GetParam()) == FlushCall::kCloseAfterUpgrade) {
    ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetNode(kWriter)->Synchronize(/*is_final=*/true)));
    fs::SavedFiles saved = Decode<fs::SavedFiles>(StopForRestart(farm_, kWriter)).value();
    saved.lists_all_unflushed_blocks = false;
    saved.files.at(0).unflushed_blocks = {};
    StartWithSavedFiles(farm_, kWriter, Encode(saved));
    ASSERT_TRUE(farm_.WaitUntilHealthy());
  } else if (std::get<FlushCall>(GetParam()) == FlushCall::kCloseAfterSynchronize) {
    ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetNode(kWriter)->Synchronize()));
  } else if (std::get<FlushCall>(GetParam()) == FlushCall::kCloseAfterReaderSync) {
    ASSERT_EQ(SyncPath(path), 0);
  }
  KillReplica(GetBlockNumber(path));
  ASSERT_EQ(CountCopies(GetBlockNumber(path)), 1);

  switch (std::get<FlushCall>(GetParam())) {
    case FlushCall::kClose:
    case FlushCall::kCloseAfterSyncAll:
    case FlushCall::kCloseAfterRestart:
    case FlushCall::kCloseAfterUpgrade:
    case FlushCall::kCloseAfterSynchronize:
    case FlushCall::kCloseAfterFlush:
    case FlushCall::kCloseAfterReaderSync:
    case FlushCall::kCloseAfterFlushAndRestart:
      farm_.Call(kWriter, &PathClient::Close, handle);
      break;
    case FlushCall::kPeerSync:
    case FlushCall::kPeerSyncAfterFlush:
      EXPECT_EQ(SyncPath(path, kPeer), 0);
      break;
    case FlushCall::kSync:
      EXPECT_EQ(SyncPath(path), 0);
      break;
    case FlushCall::kSyncAll:
      EXPECT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).SyncAllFiles()));
      break;
    case FlushCall::kLink:
      farm_.Call(kWriter, &PathClient::Link, path, "/link");
      break;
    case FlushCall::kExchange:
      farm_.Call(kWriter, &PathClient::WriteFile, "/frame", "old");
      farm_.Call(kWriter, &PathClient::Rename, path = "/frame", "/file", fs::RenameMode::kExchange);
      break;
    case FlushCall::kUnlock:
      EXPECT_EQ(SetFlock(handle, kExclusive), 0);
      EXPECT_EQ(SetFlock(handle, kUnlocked), 0);
      break;
    case FlushCall::kRename:
      farm_.Call(kWriter, &PathClient::Rename, "/file", path = "/frame", fs::RenameMode::kReplace);
      break;
    case FlushCall::kSynchronousWrite:
      ASSERT_TRUE(
          farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Write({.handle = handle,
                                                                     .offset = kMiB,
                                                                     .data = Buffer::CopyFrom("x"),
                                                                     .is_synchronous = true})));
      break;
  }
  EXPECT_EQ(CountCopies(GetBlockNumber(path)), 2);
}

INSTANTIATE_TEST_SUITE_P(
    AllBlocks, LostReplicaTest,
    testing::Combine(
        testing::Values(LostBlock::kData, LostBlock::kMapPage, LostBlock::kInode,
                        LostBlock::kInlineEntry, LostBlock::kBucket),
        testing::Values(FlushCall::kClose, FlushCall::kRename, FlushCall::kSynchronousWrite,
                        FlushCall::kPeerSync, FlushCall::kSync, FlushCall::kSyncAll,
                        FlushCall::kLink, FlushCall::kExchange, FlushCall::kUnlock,
                        FlushCall::kCloseAfterSyncAll, FlushCall::kCloseAfterRestart,
                        FlushCall::kCloseAfterUpgrade, FlushCall::kCloseAfterSynchronize,
                        FlushCall::kCloseAfterFlush, FlushCall::kCloseAfterFlushAndRestart,
                        FlushCall::kCloseAfterReaderSync, FlushCall::kPeerSyncAfterFlush)));

}  // namespace
}  // namespace wutong::sim
