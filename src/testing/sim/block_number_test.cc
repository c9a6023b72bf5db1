// Groups whose counters are far advanced, and inodes with the numbers of format 1.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "fs/space/serial_numbers.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

class BlockNumberTest : public testing::Test {
 protected:
  void SetUp() override {
    farm_.Call(0, &PathClient::MakeDirectory, "/old");
    farm_.ExpectClean();  // Writes every log home.
  }

  block::BlockClient& GetBlocks() { return *farm_.GetNode(0)->GetIncarnation()->block_client; }

  // Bypasses the locks, so RestartNodes must follow.
  template <typename T>
  void EditBlock(BlockNumber number, const std::function<void(T&)>& edit) {
    T value = fs::DecodeBlock<T>(farm_.RunTask(0, GetBlocks().Read({number})).value()).value();
    edit(value);
    const Version version = farm_.GetMembership(0).GetVersionClock().IssueVersion();
    const Block block = MakeBlock(number, version, EncodeTagged(value));
    ASSERT_TRUE(farm_.RunTask(0, GetBlocks().Write({block})));
  }

  void RestartNodes() {
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.KillNode(i, /*is_power_loss=*/true);
    for (size_t i = 0; i < farm_.GetNodeCount(); ++i) farm_.StartNode(i);
    farm_.RunFor(1min);
  }

  void SetRangeCounters(const std::function<uint64_t(GroupId)>& get_index) {
    for (size_t group = 0; group < farm_.GetLatestMap().groups.size(); ++group) {
      EditBlock<fs::GroupHeader>(MakeBlockNumber(group, 0),
                                 [&](auto& header) { header.next_range_index = get_index(group); });
    }
  }

  void ExpectStripedDirectoryWorks() {
    farm_.Call(0, &PathClient::MakeDirectory, "/shot");
    Tree expected_tree;
    for (size_t i = 0; i < 3000; ++i) {
      const std::string path = fmt::format("/shot/{}", i);
      farm_.Call(i % 4, &PathClient::WriteFile, path, path);
      expected_tree[path] = path;
    }
    EXPECT_EQ(farm_.ReadTree(1, "/shot"), expected_tree);
    farm_.ExpectClean();
    for (const auto& [path, contents] : expected_tree) farm_.Call(2, &PathClient::Unlink, path);
    for (const char* path : {"/shot", "/old"}) farm_.Call(3, &PathClient::RemoveDirectory, path);
    farm_.ExpectOnlyRootAfterFrees();
  }

  const fs::IndexRange ranges_ = fs::GetAllocatableIndexes(fs::Region::kRanges, 0);
  FaultTestFarm farm_;
};

TEST_F(BlockNumberTest, DirectoriesGetSmallerStripesOnceManyRangesAreUsed) {
  // What is left of each group holds no stripe of the initial size.
  SetRangeCounters([&](GroupId) { return ranges_.end - (1 << 21); });
  RestartNodes();
  ExpectStripedDirectoryWorks();
}

TEST_F(BlockNumberTest, OtherGroupsReplaceThoseWithoutRanges) {
  SetRangeCounters([&](GroupId group) { return group % 4 == 0 ? ranges_.end : ranges_.end / 2; });
  RestartNodes();
  ExpectStripedDirectoryWorks();
}

TEST_F(BlockNumberTest, Format1InodesGetUniqueAndStableSerialNumbers) {
  const uint64_t high_index = ranges_.end / 2;
  SetRangeCounters([&](GroupId) { return ranges_.end / 4 * 3; });
  std::vector<fs::StoredEntry> entries;
  for (const GroupId group : {0, 40, 63}) {
    for (const uint64_t index : {fs::ComputeFirstIndex(group, ranges_), high_index, high_index + 1,
                                 high_index + fs::kFormat1ChunkSize}) {
      const fs::InodeNumber number = MakeBlockNumber(group, index);
      EditBlock<fs::Inode>(number, [](auto& inode) {
        inode.status = {.mode = S_IFREG, .link_count = 1};
        inode.data_version = 1;
      });
      entries.push_back({std::to_string(entries.size()), number, S_IFREG});
    }
  }
  EditBlock<fs::Inode>(farm_.Call(0, &PathClient::GetAttributes, "/old").inode,
                       [&](auto& inode) { inode.inline_bucket.entries = entries; });
  RestartNodes();

  std::map<std::string, uint64_t> serials;
  std::set<uint64_t> distinct_serials;
  for (const fs::StoredEntry& entry : entries) {
    const auto first = farm_.StartCall(1, &PathClient::GetAttributes, "/old/" + entry.name);
    const auto second = farm_.StartCall(2, &PathClient::GetAttributes, "/old/" + entry.name);
    serials[entry.name] = farm_.WaitForCall(first).value().serial_number;
    EXPECT_EQ(farm_.WaitForCall(second).value().serial_number, serials[entry.name]);
    distinct_serials.insert(serials[entry.name]);
  }
  RestartNodes();
  constexpr size_t kNewFileCount = 2100;  // Some in every group.
  for (size_t i = 0; i < kNewFileCount; ++i) {
    farm_.Call(i % 4, &PathClient::WriteFile, "/new", "");
    distinct_serials.insert(farm_.Call(i % 4, &PathClient::GetAttributes, "/new").serial_number);
    farm_.Call(i % 4, &PathClient::Unlink, "/new");
  }
  EXPECT_EQ(distinct_serials.size(), entries.size() + kNewFileCount);
  EXPECT_LT(*distinct_serials.rbegin(), uint64_t{1} << 53);

  const fs::HandleId handle = farm_.Call(3, &PathClient::Open, "/old", O_RDONLY);
  std::map<std::string, uint64_t> listed_serials;
  for (const fs::DirectoryEntry& entry :
       farm_.RunTask(3, ListAndCloseDirectory(farm_.GetFileSystem(3), handle, 5)).value()) {
    listed_serials[entry.name] = entry.serial_number;
  }
  EXPECT_EQ(listed_serials, serials);
  farm_.ExpectClean();
}

}  // namespace
}  // namespace wutong::sim
