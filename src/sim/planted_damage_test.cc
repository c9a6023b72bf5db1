// Plants each kind of damage below the file system, and expects the checker to name it.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "sim/farm_test_fixture.h"

namespace wutong {
namespace {

class PlantedDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* path : {"/a", "/a/b", "/large"})
      farm_.Call(0, &PathClient::MakeDirectory, path);
    for (const char* path : {"/first", "/second"}) {
      farm_.Call(0, &PathClient::WriteFile, path, GenerateBytes(1, 100 * kKiB));
    }
    for (size_t i = 0; i <= kMaxInlineEntryCount; ++i) {
      farm_.Call(0, &PathClient::WriteFile, fmt::format("/large/{}", i), "x");
    }
    farm_.ExpectClean();
  }

  InodeNumber GetNumber(const std::string& path) {
    return farm_.Call(0, &PathClient::GetAttributes, path).inode;
  }
  BlockClient& GetBlocks() { return *farm_.GetNode(0)->GetIncarnation()->block_client; }
  Version IssueVersion() { return farm_.GetMembership(0).GetVersionClock().IssueVersion(); }
  Buffer ReadBlock(BlockNumber number) {
    return farm_.RunTask(0, GetBlocks().Read({number}))->data;
  }
  Inode ReadInode(const std::string& path) {
    return DecodeTagged<Inode>(ReadBlock(GetNumber(path))).value();
  }
  // Empty `data` discards the block.
  void WriteBlock(BlockNumber number, Buffer data) {
    const Block block = data.empty() ? MakeTombstone({number, 1}, IssueVersion())
                                     : MakeBlock(number, IssueVersion(), data);
    ASSERT_TRUE(farm_.RunTask(0, GetBlocks().Write({block})));
  }
  void EditInode(const std::string& path, const std::function<void(Inode&)>& edit) {
    Inode inode = ReadInode(path);
    edit(inode);
    WriteBlock(GetNumber(path), EncodeTagged(inode));
  }
  void ExpectFindings(const std::set<std::string_view>& expected_kinds) {
    const CheckReport report = farm_.RunFileSystemCheck(1).value();
    std::set<std::string_view> kinds;
    for (const Finding& finding : report.findings) kinds.insert(GetFindingName(finding.kind));
    EXPECT_EQ(kinds, expected_kinds);
  }

  TestFarm farm_;
};

TEST_F(PlantedDamageTest, FindsAnEntryInTheWrongBucket) {
  const Inode directory = ReadInode("/large");
  const BlockNumber bucket = GetBucketAddress(directory, GetNamePosition(directory, "7")).number;
  WriteBlock(bucket ^ 1, ReadBlock(bucket));
  WriteBlock(bucket, {});
  ExpectFindings({"torn_directory"});
}

TEST_F(PlantedDamageTest, FindsADanglingEntry) {
  WriteBlock(GetNumber("/large/3"), {});
  ExpectFindings({"dangling_entry"});
}

TEST_F(PlantedDamageTest, FindsAWrongLinkCount) {
  EditInode("/first", [](Inode& inode) { ++inode.status.link_count; });
  ExpectFindings({"wrong_link_count"});
}

TEST_F(PlantedDamageTest, FindsADirectoryCycle) {
  const InodeNumber outer = GetNumber("/a");
  const InodeNumber inner = GetNumber("/a/b");
  EditInode("/a/b", [&](Inode& inode) { inode.inline_bucket.entries = {{"a", outer, S_IFDIR}}; });
  EditInode("/a", [&](Inode& inode) { inode.parent = inner; });
  EditInode("/", [](Inode& inode) {
    std::erase_if(inode.inline_bucket.entries, [](const auto& entry) { return entry.name == "a"; });
  });
  ExpectFindings({"directory_cycle"});
}

TEST_F(PlantedDamageTest, FindsABlockReferencedTwiceAndTheOneItReplaced) {
  const MapPage page = ReadInode("/first").first_page;
  EditInode("/second", [&](Inode& inode) { inode.first_page = page; });
  ExpectFindings({"block_referenced_twice", "orphaned_block"});
}

TEST_F(PlantedDamageTest, FindsAMissingDataBlockWhichReadsAsAnError) {
  WriteBlock(ReadInode("/first").first_page.extents.at(0).block, {});
  ExpectFindings({"missing_block"});
  EXPECT_EQ(GetErrno(farm_.TryCall(1, &PathClient::ReadFile, "/first")), EIO);
}

TEST_F(PlantedDamageTest, FindsAnUnreadableInode) {
  WriteBlock(GetNumber("/large/3"), Encode(Inode::kFormatTag, 1));
  ExpectFindings({"unreadable_block", "dangling_entry"});
}

TEST_F(PlantedDamageTest, FindsABlockPastTheAllocationCounter) {
  WriteBlock(MakeBlockNumber(3, kFirstLogIndex - 1), Buffer::CopyFrom("x"));
  ExpectFindings({"unreserved_block", "orphaned_block"});
}

TEST_F(PlantedDamageTest, FindsReplicasThatDiffer) {
  const InodeNumber inode = GetNumber("/first");
  const size_t index =
      farm_.GetIndex(farm_.GetMembership(0).GetMap().groups[GetGroupId(inode)].write_set[1].node);
  const Block block = MakeBlock(inode, IssueVersion(), ReadBlock(inode));
  ASSERT_TRUE(farm_.RunTask(index, farm_.GetNode(index)->GetStore()->Write({block}, {})));
  ExpectFindings({"replicas_differ"});
}

Task<> ChurnFiles(PathClient client, std::string prefix) {
  for (uint64_t round = 0;; ++round) {
    const std::string path = fmt::format("/large/{}{}", prefix, round % 5);
    EXPECT_TRUE(co_await client.WriteFile(path, GenerateBytes(round, 20 * kKiB)));
    EXPECT_TRUE(co_await client.Rename(path, fmt::format("/a/{}{}", prefix, round % 3)));
  }
}

TEST_F(PlantedDamageTest, RaisesNoAlarmUnderLoad) {
  for (size_t i = 0; i < farm_.GetNodeCount(); ++i) {
    farm_.GetMachine(i).GetScope().Spawn(
        ChurnFiles(PathClient(farm_.GetFileSystem(i)), fmt::format("node{}.", i)));
  }
  for (int i = 0; i < 3; ++i) farm_.ExpectClean();
}

}  // namespace
}  // namespace wutong
