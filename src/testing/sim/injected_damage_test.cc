// Injects each kind of damage below the file system, and expects the checker to name it.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/safety_rules.h"
#include "sim/farm_test_fixture.h"

namespace wutong::sim {
namespace {

class InjectedDamageTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* path : {"/a", "/a/b", "/large"}) {
      farm_.Call(0, &PathClient::MakeDirectory, path);
    }
    for (const char* path : {"/first", "/second"}) {
      farm_.Call(0, &PathClient::WriteFile, path, GenerateBytes(1, 100 * kKiB));
    }
    for (size_t i = 0; i <= fs::kMaxInlineEntryCount; ++i) {
      farm_.Call(0, &PathClient::WriteFile, fmt::format("/large/{}", i), "x");
    }
    farm_.ExpectClean();
  }

  fs::InodeNumber GetNumber(const std::string& path) {
    return farm_.Call(0, &PathClient::GetAttributes, path).inode;
  }
  block::BlockClient& GetBlocks() { return *farm_.GetNode(0)->GetIncarnation()->block_client; }
  Version IssueVersion() { return farm_.GetMembership(0).GetVersionClock().IssueVersion(); }
  Buffer ReadBlock(BlockNumber number) {
    return farm_.RunTask(0, GetBlocks().Read({number}))->data;
  }
  fs::Inode ReadInode(const std::string& path) {
    return DecodeTagged<fs::Inode>(ReadBlock(GetNumber(path))).value();
  }
  // Empty `data` discards the block.
  void WriteBlock(BlockNumber number, Buffer data) {
    const Block block = data.empty() ? MakeTombstone({number, 1}, IssueVersion())
                                     : MakeBlock(number, IssueVersion(), data);
    ASSERT_TRUE(farm_.RunTask(0, GetBlocks().Write({block})));
  }
  void EditInode(const std::string& path, const std::function<void(fs::Inode&)>& edit) {
    fs::Inode inode = ReadInode(path);
    edit(inode);
    WriteBlock(GetNumber(path), EncodeTagged(inode));
  }
  // Also checks with so few cells that they collide, and with every narrowing scan.
  void ExpectFindings(const std::set<std::string_view>& expected_kinds,
                      const std::optional<std::set<std::string>>& expected_paths = {}) {
    for (const fsck::CheckOptions& options :
         {fsck::CheckOptions{.compares_data = true},
          fsck::CheckOptions{.min_cell_bit_count = 1, .max_listed_count = 0}}) {
      const fsck::CheckReport report = farm_.RunFileSystemCheck(1, options).value();
      std::set<std::string_view> kinds;
      std::set<std::string> paths;
      for (const fsck::Finding& finding : report.findings) {
        kinds.insert(fsck::GetFindingName(finding.kind));
        if (!finding.path.empty()) paths.insert(finding.path);
      }
      EXPECT_EQ(kinds, expected_kinds);
      EXPECT_EQ(paths, expected_paths.value_or(paths));
    }
  }
  void StartLoad();

  TestFarm farm_;
};

TEST_F(InjectedDamageTest, FindsAnEntryInTheWrongBucket) {
  const fs::Inode directory = ReadInode("/large");
  const BlockNumber bucket = fs::GetBucketNumber(directory, "7");
  WriteBlock(bucket ^ 1, ReadBlock(bucket));
  WriteBlock(bucket, {});
  ExpectFindings({"torn_directory"}, {{"/large/"}});
}

TEST_F(InjectedDamageTest, FindsADanglingEntry) {
  WriteBlock(GetNumber("/large/3"), {});
  ExpectFindings({"dangling_entry"}, {{"/large/3"}});
}

TEST_F(InjectedDamageTest, FindsAWrongLinkCount) {
  EditInode("/first", [](fs::Inode& inode) { ++inode.status.link_count; });
  ExpectFindings({"wrong_link_count"}, {{"/first"}});
}

TEST_F(InjectedDamageTest, FindsADirectoryCycle) {
  const fs::InodeNumber outer = GetNumber("/a");
  const fs::InodeNumber inner = GetNumber("/a/b");
  EditInode("/a/b",
            [&](fs::Inode& inode) { inode.inline_bucket.entries = {{"a", outer, S_IFDIR}}; });
  EditInode("/a", [&](fs::Inode& inode) { inode.parent = inner; });
  EditInode("/", [](fs::Inode& inode) {
    std::erase_if(inode.inline_bucket.entries, [](const auto& entry) { return entry.name == "a"; });
  });
  ExpectFindings({"directory_cycle"});
}

TEST_F(InjectedDamageTest, FindsABlockReferencedTwiceAndTheOneItReplaced) {
  const fs::MapPage page = ReadInode("/first").first_page;
  EditInode("/second", [&](fs::Inode& inode) { inode.first_page = page; });
  ExpectFindings({"block_referenced_twice", "orphaned_block"}, {{"/second"}});
}

TEST_F(InjectedDamageTest, FindsAMissingDataBlockWhichReadsAsAnError) {
  WriteBlock(ReadInode("/first").first_page.extents.at(0).block, {});
  ExpectFindings({"missing_block"}, {{"/first"}});
  farm_.GetSimulator().RunFor(1s);  // Until then, the writer passes its own copy to a reader.
  EXPECT_EQ(GetErrno(farm_.TryCall(1, &PathClient::ReadFile, "/first")), EIO);
}

TEST_F(InjectedDamageTest, FindsAMissingMapPageWhichReadsAsAnError) {
  std::set<std::string> paths;
  for (const uint32_t page_index : {1U, fs::kSmallMapPageCount}) {
    const std::string path = *paths.insert(fmt::format("/sparse{}", page_index)).first;
    const uint64_t offset = page_index * fs::kPageSpan;
    const fs::HandleId writer = farm_.Call(0, &PathClient::Open, path, O_WRONLY | O_CREAT);
    farm_.Call(0, &PathClient::Write, writer, offset, "lost");
    farm_.Call(0, &PathClient::Write, writer, offset + fs::kPageSpan, "kept");
    farm_.Call(0, &PathClient::Close, writer);
    farm_.GetSimulator().RunFor(5s);
    WriteBlock(ReadInode(path).GetPageNumber(page_index), {});

    const fs::HandleId reader = farm_.Call(1, &PathClient::Open, path, O_RDONLY);
    EXPECT_EQ(GetErrno(farm_.TryCall(1, &PathClient::Read, reader, offset, 4)), EIO);
    EXPECT_EQ(GetErrno(farm_.RunTask(1, farm_.GetFileSystem(1).Seek(reader, 0, SEEK_DATA))), EIO);
    EXPECT_EQ(farm_.Call(1, &PathClient::Read, reader, offset + fs::kPageSpan, 4), "kept");
    const ScopedRuleRemoval removal("verify_holes");
    const fs::HandleId other = farm_.Call(2, &PathClient::Open, path, O_RDONLY);
    EXPECT_EQ(farm_.Call(2, &PathClient::Read, other, offset, 4), std::string(4, '\0'));
  }
  ExpectFindings({"missing_block", "orphaned_block"}, paths);
}

TEST_F(InjectedDamageTest, FindsAnUnreadableInode) {
  WriteBlock(GetNumber("/large/3"), Encode(fs::Inode::kFormatTag, 1));
  ExpectFindings({"unreadable_block", "dangling_entry"});
}

TEST_F(InjectedDamageTest, FindsABlockPastTheAllocationCounter) {
  WriteBlock(MakeBlockNumber(3, wal::kFirstLogIndex - 1), Buffer::CopyFrom("x"));
  ExpectFindings({"unreserved_block", "orphaned_block"});
}

TEST_F(InjectedDamageTest, FindsReplicasThatDiffer) {
  const fs::InodeNumber inode = GetNumber("/first");
  const size_t index =
      farm_.GetIndex(farm_.GetMembership(0).GetMap().groups[GetGroupId(inode)].write_set[1].node);
  const Block block = MakeBlock(inode, IssueVersion(), ReadBlock(inode));
  ASSERT_TRUE(farm_.RunTask(index, farm_.GetStore(index).Write({block}, {})));
  ExpectFindings({"replicas_differ"});
}

TEST_F(InjectedDamageTest, FindsEntriesThatDisagreeWithTheirInodes) {
  EditInode("/a/b", [](fs::Inode& inode) { inode.name = "c"; });
  EditInode("/first", [](fs::Inode& inode) { inode.status.mode = S_IFLNK | 0777; });
  ExpectFindings({"torn_directory"}, {{"/a/b", "/first"}});
}

TEST_F(InjectedDamageTest, FindsAnEntryThatRefersToAnotherFile) {
  const fs::InodeNumber second = GetNumber("/second");
  EditInode("/", [&](fs::Inode& inode) {
    std::ranges::find(inode.inline_bucket.entries, "first", &fs::StoredEntry::name)->inode = second;
  });
  ExpectFindings({"wrong_link_count"});
}

TEST_F(InjectedDamageTest, FindsAnUnlinkedInodeThatIsOnNoOrphanList) {
  EditInode("/first", [](fs::Inode& inode) { inode.status.link_count = 0; });
  EditInode("/", [](fs::Inode& inode) {
    std::erase_if(inode.inline_bucket.entries,
                  [](const auto& entry) { return entry.name == "first"; });
  });
  ExpectFindings({"orphaned_block"});
}

TEST_F(InjectedDamageTest, FindsABlockPastTheEndOfATimeRange) {
  const BlockRange range = ReadInode("/large").GetTimeRange();
  WriteBlock(range.first + 100, EncodeTagged(fs::DirectoryTime()));
  WriteBlock(range.GetEnd(), EncodeTagged(fs::DirectoryTime()));
  ExpectFindings({"orphaned_block", "unreserved_block"});
  const auto is_past_end = testing::Field(&fsck::Finding::block, range.GetEnd());
  EXPECT_THAT(farm_.RunFileSystemCheck(1)->findings,
              testing::ElementsAre(is_past_end, is_past_end));
}

TEST_F(InjectedDamageTest, FindsARangeThatHasTwoOwners) {
  const BlockNumber stripe = ReadInode("/large").stripes.front();
  EditInode("/second", [&](fs::Inode& inode) { inode.map_range = stripe; });
  ExpectFindings({"block_referenced_twice"}, {{"/second"}});
}

TEST_F(InjectedDamageTest, NeedsOneScanIfNothingChanges) {
  EXPECT_EQ(farm_.RunFileSystemCheck(1)->scan_count, 1);
}

// The directories do not fit in one response, so the scan of their group is resumed.
TEST_F(InjectedDamageTest, FindsDamageAfterTheFirstResponse) {
  constexpr size_t kDirectoryCount = 4000;
  std::string path;
  for (size_t i = 0; i < kDirectoryCount; ++i) {
    path = fmt::format("/a/{:0255}", i);
    farm_.Call(0, &PathClient::MakeDirectory, path);
    // A larger write-back would exceed one record of the simulated disk's small journal.
    if (i % 200 == 0) farm_.GetSimulator().RunFor(1s);
  }
  const fsck::CheckReport report = farm_.RunFileSystemCheck(1).value();
  EXPECT_EQ(report.scan_count, 1);
  EXPECT_EQ(report.inode_count, kDirectoryCount + fs::kMaxInlineEntryCount + 7);
  WriteBlock(GetNumber(path), {});
  ExpectFindings({"dangling_entry"}, {{path + "/"}});
}

TEST_F(InjectedDamageTest, ContinuesAfterANodeFails) {
  WriteBlock(GetNumber("/large/3"), {});
  fsck::CheckOptions options;
  options.report_progress = [&](size_t /*count*/, size_t /*total*/) {
    if (farm_.GetNode(2) != nullptr) farm_.KillNode(2);
  };
  EXPECT_THAT(farm_.RunFileSystemCheck(1, options)->findings,
              testing::ElementsAre(testing::Field(&fsck::Finding::path, "/large/3")));
}

Task<> ReplaceFilesRepeatedly(PathClient client, std::string prefix) {
  for (uint64_t round = 0;; ++round) {
    const std::string path = fmt::format("/large/{}{}", prefix, round % 5);
    EXPECT_TRUE(co_await client.WriteFile(path, GenerateBytes(round, 20 * kKiB)));
    EXPECT_TRUE(co_await client.Rename(path, fmt::format("/a/{}{}", prefix, round % 3)));
  }
}

void InjectedDamageTest::StartLoad() {
  for (size_t i = 0; i < farm_.GetNodeCount(); ++i) {
    farm_.GetMachine(i).GetScope().Spawn(
        ReplaceFilesRepeatedly(PathClient(farm_.GetFileSystem(i)), fmt::format("node{}.", i)));
  }
}

TEST_F(InjectedDamageTest, ReportsNoFindingUnderLoad) {
  StartLoad();
  for (int i = 0; i < 3; ++i) farm_.ExpectClean();
  ExpectFindings({});
}

TEST_F(InjectedDamageTest, FindsOnlyTheDamageUnderLoad) {
  WriteBlock(GetNumber("/large/3"), {});
  StartLoad();
  ExpectFindings({"dangling_entry"}, {{"/large/3"}});
}

}  // namespace
}  // namespace wutong::sim
