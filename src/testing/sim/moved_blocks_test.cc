// A flush after a peer has moved the file's unflushed name or bytes, and a replica has been lost.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 5;
constexpr size_t kPeer = 6;

class MovedBlocksTest : public testing::Test {
 protected:
  fs::Inode ReadStoredInode(size_t index, const std::string& path) {
    const fs::InodeNumber number = farm_.Call(index, &PathClient::GetAttributes, path).inode;
    node::IncarnationComponents& components = *farm_.GetNode(index)->GetIncarnation();
    farm_.RunTask(index, components.log->Checkpoint());
    const Buffer encoded = farm_.RunTask(index, components.block_client->Read({number}))->data;
    return DecodeTagged<fs::Inode>(encoded).value();
  }

  size_t CountLiveCopies(BlockNumber number) {
    return std::ranges::count_if(farm_.ListReplicaIndexes(GetGroupId(number)), [&](size_t index) {
      return farm_.RunTask(index, farm_.GetStore(index).Read({number}))->IsPresent();
    });
  }

  // Kills a node that has a replica of `moved_block` and none of `original_block`, if one exists.
  bool KillReplica(BlockNumber moved_block, BlockNumber original_block) {
    std::vector<size_t> indexes = farm_.ListReplicaIndexes(GetGroupId(moved_block));
    for (const size_t index : farm_.ListReplicaIndexes(GetGroupId(original_block))) {
      std::erase(indexes, index);
    }
    if (!indexes.empty()) farm_.KillAndRecover(indexes.back(), kWriter);
    return !indexes.empty();
  }

  // A substitute would copy these blocks, but not those of a file which has been open for longer.
  const ScopedRuleRemoval no_copy_{"substitute_copies_recent_writes"};
  FaultTestFarm farm_{{.node_count = 7, .diskless_node_count = 2}};
};

TEST_F(MovedBlocksTest, CloseRewritesWindowThatPeerHasCompacted) {
  constexpr uint64_t kOffset = 3 * fs::kWindowSize;
  const std::string contents = GenerateBytes(1, fs::kWindowSize);
  const fs::HandleId handle = farm_.Call(kWriter, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
  farm_.Call(kWriter, &PathClient::Write, handle, kOffset, contents);
  farm_.RunFor(5s);
  const auto get_last_block = [this](size_t index) {
    return ReadStoredInode(index, "/file").first_page.extents.back().block;
  };
  const BlockNumber original_block = get_last_block(kWriter);
  for (const size_t size : {1000 * kKiB, 900 * kKiB}) {
    const fs::HandleId peer_handle = farm_.Call(kPeer, &PathClient::Open, "/file", O_WRONLY);
    farm_.Call(kPeer, &PathClient::Write, peer_handle, kOffset, contents.substr(0, size));
    farm_.Call(kPeer, &PathClient::Close, peer_handle);
  }
  ASSERT_GT(farm_.GetMetric(kPeer, "fs_rewritten_bytes_total"), 0);
  ASSERT_TRUE(KillReplica(get_last_block(kPeer), original_block));
  farm_.Call(kWriter, &PathClient::Close, handle);
  EXPECT_EQ(CountLiveCopies(get_last_block(kWriter)), 2);
}

TEST_F(MovedBlocksTest, CloseAfterPeerRenameRewritesNoFlushedData) {
  constexpr uint64_t kFileSize = 200 * fs::kWindowSize;
  const std::string flushed_data(16 * kKiB, 'x');
  const fs::HandleId peer_handle =
      farm_.Call(kPeer, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
  for (uint64_t offset = 1; offset < kFileSize; offset += fs::kWindowSize) {
    farm_.Call(kPeer, &PathClient::Write, peer_handle, offset, flushed_data);
  }
  farm_.Call(kPeer, &PathClient::Close, peer_handle);
  const BlockNumber flushed_block = ReadStoredInode(kPeer, "/file").first_page.extents[0].block;
  // A node with a disk writes to its own groups.
  size_t writer = 0;
  const std::vector<size_t> replicas = farm_.ListReplicaIndexes(GetGroupId(flushed_block));
  while (std::ranges::count(replicas, writer) > 0) ++writer;
  const fs::HandleId handle = farm_.Call(writer, &PathClient::Open, "/file", O_WRONLY);
  for (uint64_t offset = 0; offset < kFileSize; offset += 2 * fs::kWindowSize) {
    farm_.Call(writer, &PathClient::Write, handle, offset, "y");
  }
  farm_.Call(kPeer, &PathClient::Rename, "/file", "/renamed", fs::RenameMode::kReplace);
  ASSERT_TRUE(
      KillReplica(flushed_block, ReadStoredInode(kPeer, "/renamed").first_page.extents[0].block));
  farm_.Call(writer, &PathClient::Close, handle);
  // The first window may have been inline data.
  EXPECT_LE(farm_.GetMetric(writer, "fs_rewritten_bytes_total"), flushed_data.size() + 1);
}

TEST_F(MovedBlocksTest, CloseRewritesEntryThatPeerHasStriped) {
  // A bucket can have the same replicas as its directory, and then shows nothing.
  for (int attempt = 0; attempt < 10; ++attempt) {
    const std::string path = fmt::format("/directory{}", attempt);
    farm_.Call(kWriter, &PathClient::MakeDirectory, path);
    const fs::InodeNumber directory = farm_.Call(kWriter, &PathClient::GetAttributes, path).inode;
    const fs::HandleId handle =
        farm_.Call(kWriter, &PathClient::Open, path + "/file", O_WRONLY | O_CREAT);
    for (size_t count = 0; count <= fs::kMaxInlineEntryCount; ++count) {
      farm_.Call(kPeer, &PathClient::WriteFile, fmt::format("{}/{}", path, count), "");
    }
    const BlockNumber bucket = fs::GetBucketNumber(ReadStoredInode(kPeer, path), "file");
    const bool has_lost_replica = KillReplica(bucket, directory);
    farm_.Call(kWriter, &PathClient::Close, handle);
    if (!has_lost_replica) continue;
    ReadStoredInode(kWriter, path);  // Writes the log home.
    EXPECT_EQ(CountLiveCopies(bucket), 2);
    return;
  }
  FAIL() << "each bucket has the replicas of its directory";
}

}  // namespace
}  // namespace wutong::sim
