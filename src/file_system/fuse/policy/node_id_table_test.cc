#include "fuse/policy/node_id_table.h"

#include <gtest/gtest.h>

#include "fuse/handover/saved_state.h"

namespace wutong::fuse {
namespace {

// A new mount, and one that has crashed, know nothing of the aliases that file handles name.
TEST(NodeIdTableTest, AliasOfEarlierTableNamesNoOtherInode) {
  std::map<FuseNodeId, fs::InodeNumber> inodes_by_alias;
  for (fs::InodeNumber first_inode = 100; first_inode < 200; ++first_inode) {
    NodeIdTable table;
    for (fs::InodeNumber inode = first_inode; inode < first_inode + 100; ++inode) {
      const FuseNodeId alias = table.CreateAlias(inode);
      ASSERT_TRUE(NodeIdTable::IsAlias(alias));
      ASSERT_EQ(inodes_by_alias.try_emplace(alias, inode).first->second, inode);
    }
  }
}

TEST(NodeIdTableTest, NewAliasDiffersFromRecoveredOne) {
  constexpr fs::InodeNumber kInode = 100;
  const FuseNodeId alias = NodeIdTable().CreateAlias(kInode);
  NodeIdTable table;
  table.RestoreState({.aliases = {{kInode, {alias}}}});
  EXPECT_NE(table.CreateAlias(kInode), alias);
}

TEST(NodeIdTableTest, SavedCountCoversRecoveredAliasesOfThePreviousRelease) {
  constexpr uint64_t kCount = 7;
  NodeIdTable table;
  table.RestoreState({.aliases = {{100, {FuseNodeId{(uint64_t{1} << 47) | kCount}}}}});
  EXPECT_GE(table.SaveState().alias_count, kCount);
}

}  // namespace
}  // namespace wutong::fuse
