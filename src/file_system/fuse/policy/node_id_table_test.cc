#include "fuse/policy/node_id_table.h"

#include <gtest/gtest.h>

#include "fuse/handover/crash_recovery.h"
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
  const std::unique_ptr<CrashMemory, decltype(&std::free)> memory(
      static_cast<CrashMemory*>(std::calloc(1, sizeof(CrashMemory))), std::free);
  SharedTable<NodeRecord> records(memory->nodes);
  for (const uint64_t count : {kCount, kCount - 1}) {
    records.StoreRecord({.key = NodeIdTable::kAliasBit | count, .inode = 100 + count});
  }
  const SavedNodeIds recovered = RecoverHandlers(*memory, {}).node_ids;
  EXPECT_EQ(recovered.alias_count, kCount);
  NodeIdTable table;
  table.RestoreState(recovered);
  EXPECT_GE(table.SaveState().alias_count, kCount);
}

}  // namespace
}  // namespace wutong::fuse
