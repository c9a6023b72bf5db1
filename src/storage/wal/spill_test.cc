// Both replicas of a log fail while its records, which have attachments there, are in flight.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "block/block_regions.h"
#include "runtime/combinators.h"
#include "wal_testing/log_cluster.h"

namespace wutong::wal {
namespace {

constexpr size_t kWriter = 5;  // Has no disk.
constexpr size_t kAttachmentSize = 20'000;

class FailedLogGroup {
 public:
  explicit FailedLogGroup(WalOptions options = {})
      : cluster({.node_count = kWriter + 1, .diskless_node_count = 1, .log = options}) {
    EXPECT_TRUE(Commit({.reserved = {{GetAttachment(0), 1 << 20}}}));
    for (const size_t index : failed_indexes) nodes.LosePower(index);
  }

  BlockNumber GetAttachment(uint64_t index) const {
    return MakeBlockNumber(failed_group, block::kFirstFileDataIndex + index);
  }
  BlockNumber GetInode(uint64_t index) const { return MakeBlockNumber(inode_group, index); }

  Transaction MakeFile(uint64_t index) const {
    return {.images = {{GetInode(index), Buffer::CopyFrom("inode")}},
            .attachments = {{GetAttachment(index),
                             Buffer::CopyFrom(std::string(kAttachmentSize, 'd'))}},
            .claimed = {GetAttachment(index)}};
  }

  template <typename T>
  bool ReturnsSoon(Task<T> task) {
    return cluster.GetSimulator()
        .TryRunTask(nodes.GetMachine(kWriter), std::move(task), 6s)
        .has_value();
  }
  bool Commit(Transaction transaction) {
    return ReturnsSoon(log.WaitForCapacity()) &&
           ReturnsSoon(log.WaitUntilDurable(log.Append(std::move(transaction)).sequence));
  }
  std::string ReadHome(BlockNumber number) {
    const size_t reader = cluster.GetReplicas(inode_group).front();
    return std::string(
        nodes.RunTask(reader, cluster.GetBlocks(reader).Read({number}))->data.GetView());
  }

  LogCluster cluster;
  block::BlockCluster& nodes = cluster.GetCluster();
  WriteAheadLog& log = cluster.GetLog(kWriter);
  const GroupId failed_group = *log.GetGroup();
  const std::vector<size_t> failed_indexes = cluster.GetReplicas(failed_group);
  const GroupId inode_group = cluster.FindGroup(failed_indexes);
};

TEST(SpillTest, OnlyDependentBlocksWait) {
  FailedLogGroup run;
  run.log.Append(run.MakeFile(1));
  ASSERT_TRUE(run.Commit({.images = {{run.GetInode(2), Buffer::CopyFrom("other")}}}));
  ASSERT_TRUE(run.Commit({.images = {{run.GetInode(1), Buffer::CopyFrom("later")}}}));
  EXPECT_TRUE(run.ReturnsSoon(run.log.CollectBlocks({{run.GetInode(2), 1}})));
  EXPECT_TRUE(run.ReturnsSoon(run.log.WriteGroupHome(run.inode_group)));
  EXPECT_FALSE(run.ReturnsSoon(run.log.CollectBlocks({{run.GetInode(1), 1}})));
  EXPECT_TRUE(run.log.HasPendingBlocks({run.GetInode(1), 1}));
  EXPECT_EQ(run.ReadHome(run.GetInode(1)), "");
  EXPECT_EQ(run.ReadHome(run.GetInode(2)), "other");

  ASSERT_TRUE(run.cluster.RestartAndWaitUntilIdle());
  EXPECT_EQ(run.ReadHome(run.GetInode(1)), "later");
  EXPECT_EQ(run.ReadHome(run.GetAttachment(1)).size(), kAttachmentSize);
}

// The writer still has the attachment, so it could store it in another group.
TEST(SpillTest, LockOfFileIsReleasedWhileItsAttachmentWaits) {
  FailedLogGroup run;
  run.log.Append(run.MakeFile(1));
  ASSERT_TRUE(run.Commit({.images = {{run.GetInode(2), Buffer::CopyFrom("other")}}}));
  const bool has_returned = run.ReturnsSoon(run.log.CollectBlocks({{run.GetInode(1), 1}}));
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_returned), "has_returned");
}

TEST(SpillTest, DiscardOfAttachmentReleasesItsDependents) {
  FailedLogGroup run;
  ASSERT_TRUE(run.Commit(run.MakeFile(1)));
  ASSERT_TRUE(run.Commit({.images = {{run.GetInode(1), Buffer::CopyFrom("empty")}},
                          .discards = {{run.GetAttachment(1), 1}}}));
  EXPECT_TRUE(run.ReturnsSoon(run.log.CollectBlocks({{run.GetInode(1), 1}})));
  ASSERT_TRUE(run.cluster.RestartAndWaitUntilIdle());
  EXPECT_EQ(run.ReadHome(run.GetInode(1)), "empty");
  EXPECT_EQ(run.ReadHome(run.GetAttachment(1)), "");
}

Task<> AppendFiles(FailedLogGroup& run, uint64_t& file_count) {
  while (run.log.GetGroup() == run.failed_group) {
    run.log.Append(run.MakeFile(++file_count));
    co_await run.log.WaitForCapacity();
  }
}

// The second budget exceeds what a checkpoint can hold.
TEST(SpillTest, FullBudgetOfAttachmentsStopsNoCommit) {
  for (const size_t budget_bytes : {kMiB, 128 * kMiB}) {
    FailedLogGroup run({.memory_budget_bytes = budget_bytes});
    uint64_t file_count = 0;
    ASSERT_TRUE(run.ReturnsSoon(AppendFiles(run, file_count)));
    for (int i = 0; i < 4; ++i) {
      ASSERT_TRUE(
          run.Commit({.images = {{run.GetInode(0), Buffer::CopyFrom(std::string(kMiB, 'i'))}}}))
          << "budget_bytes=" << budget_bytes << " file_count=" << file_count;
    }
  }
}

// Returns whether the inode stays away from its home until its attachment is there.
bool ReplaysAttachmentFirst(Duration crash_delay) {
  FailedLogGroup run;
  EXPECT_TRUE(run.Commit(run.MakeFile(1)));
  run.cluster.GetSimulator().RunFor(crash_delay);
  run.nodes.LosePower(kWriter);
  run.cluster.GetSimulator().RunFor(10s);
  const bool is_ordered = run.ReadHome(run.GetInode(1)).empty();
  EXPECT_TRUE(run.cluster.RestartAndWaitUntilIdle());
  EXPECT_EQ(run.ReadHome(run.GetInode(1)), "inode");
  EXPECT_EQ(run.ReadHome(run.GetAttachment(1)).size(), kAttachmentSize);
  return is_ordered;
}

// The second crash follows a checkpoint, which has replaced the record.
TEST(SpillTest, ReplayWritesAttachmentFirst) {
  for (const Duration crash_delay : {0s, 5s}) {
    EXPECT_TRUE(ReplaysAttachmentFirst(crash_delay));
    const ScopedRuleRemoval removal("attachment_precedes_reference");
    EXPECT_FALSE(ReplaysAttachmentFirst(crash_delay));
  }
}

TEST(SpillTest, CrashOrFenceDuringHomeWritesLosesNothing) {
  for (const bool stalls_inode : {false, true}) {
    for (const bool is_fence : {false, true}) {
      FailedLogGroup run;
      ASSERT_TRUE(run.Commit(run.MakeFile(1)));
      const BlockNumber stalled = stalls_inode ? run.GetInode(1) : run.GetAttachment(1);
      run.cluster.is_write_stalled = [=](const Block& block) {
        return block.range.first == stalled;
      };
      ASSERT_TRUE(run.nodes.StartAll());
      run.cluster.GetSimulator().RunFor(5s);
      EXPECT_EQ(run.ReadHome(run.GetInode(1)), "");
      EXPECT_EQ(run.ReadHome(run.GetAttachment(1)).empty(), !stalls_inode);
      auto& network = run.cluster.GetSimulator().GetNetwork();
      network.SetIsolated(run.nodes.GetMachine(kWriter).GetNetwork(), is_fence);
      if (!is_fence) run.nodes.LosePower(kWriter);
      run.cluster.is_write_stalled = nullptr;
      run.cluster.GetSimulator().RunFor(10s);
      network.Heal();
      ASSERT_TRUE(run.cluster.RestartAndWaitUntilIdle());
      EXPECT_EQ(run.ReadHome(run.GetInode(1)), "inode");
      EXPECT_EQ(run.ReadHome(run.GetAttachment(1)).size(), kAttachmentSize);
    }
  }
}

}  // namespace
}  // namespace wutong::wal
