// A reader whose cache of locks is full releases one lock for each that it acquires.
#include <gmock/gmock.h>

#include "lock_testing/lock_cluster.h"

namespace wutong::lock {
namespace {

constexpr NodeId kNodeCount = 64;
constexpr NodeId kReader = 0;
constexpr NodeId kWriter = 1;
constexpr size_t kCachedLockCount = 16;
// The reader then calls each master every 2.5 s, as a node that publishes in a cluster of 400 does.
constexpr Duration kReadInterval = 40ms;

class EvictedLocksTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_THAT(cluster_.GetViolations(), testing::IsEmpty()); }

  void ReadNewFiles(int file_count) {
    for (int count = 0; count < file_count; ++count) {
      const GroupId group = 2 + (cluster_.GetSimulator().GetRandom()() % (kNodeCount - 2));
      const BlockNumber name = names_.emplace_back(MakeBlockNumber(group, 1 + names_.size()));
      ASSERT_TRUE(cluster_.Run(kReader, cluster_.GetOwner(kReader).Lock({name, kModeS | kOpen})));
      cluster_.GetSimulator().RunFor(kReadInterval);
    }
  }

  BlockNumber GetLastEvictedName() const { return names_.at(names_.size() - kCachedLockCount - 1); }
  bool TryLockExclusively(BlockNumber name, Duration timeout) {
    return cluster_.Run(kWriter, cluster_.GetOwner(kWriter).Lock({name, kModeX | kDelete}), timeout)
        .has_value();
  }

  LockCluster cluster_{{.node_count = kNodeCount,
                        .group_count = kNodeCount,
                        .client = {.max_lock_count = kCachedLockCount},
                        .feature_level = 4}};
  std::vector<BlockNumber> names_;
};

TEST_F(EvictedLocksTest, ReleasesShareTheCallsOfLaterReads) {
  constexpr int kFileCount = 500;
  ReadNewFiles(kFileCount / 2);
  const int64_t call_count = cluster_.GetMetric(kReader, "rpc_remote_calls_total");
  ReadNewFiles(kFileCount);
  EXPECT_LE(cluster_.GetMetric(kReader, "rpc_remote_calls_total") - call_count,
            kFileCount * 115 / 100);
}

TEST_F(EvictedLocksTest, UnsentReleaseDelaysNoPeer) {
  ReadNewFiles(100);
  EXPECT_TRUE(TryLockExclusively(GetLastEvictedName(), kReadInterval));
}

TEST_F(EvictedLocksTest, RecoveryEndsTheLockOfAnUnsentRelease) {
  ReadNewFiles(100);
  cluster_.KillNode(kReader);
  cluster_.FenceNode(kReader);
  cluster_.RecoverNode(kReader);
  EXPECT_TRUE(TryLockExclusively(GetLastEvictedName(), 1s));
}

}  // namespace
}  // namespace wutong::lock
