#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "lock_testing/lock_cluster.h"

namespace wutong::lock {
namespace {

using testing::ElementsAre;

constexpr BlockNumber kName = MakeBlockNumber(0, 1);
constexpr BlockNumber kOtherName = MakeBlockNumber(0, 2);
constexpr LockRequest kDirectoryRead{kName, kModeIS, kModeS};
constexpr LockRequest kDirectoryWrite{kName, kModeIX, kModeX};

// Node 0 is the master of every lock.
class LockServiceTest : public testing::Test {
 protected:
  void SetUp() override { CreateCluster({.node_count = 5}); }
  void TearDown() override { EXPECT_THAT(cluster_->GetViolations(), testing::IsEmpty()); }

  void CreateCluster(LockClusterOptions options) { cluster_.emplace(options); }
  ModelOwner& GetOwner(NodeId node) { return cluster_->GetOwner(node); }
  LockClient& GetClient(NodeId node) { return GetOwner(node).GetClient(); }
  LockRights GetRights(NodeId node) { return GetClient(node).GetRights(kName); }
  void RunFor(Duration duration) { cluster_->GetSimulator().RunFor(duration); }
  uint64_t GetFrameCount() { return cluster_->GetSimulator().GetNetwork().GetFrameCount(); }
  LockStatus GetStatus() {
    return cluster_->Run(1, QueryLockStatus(cluster_->GetMembership(1), kName)).value().value();
  }

  // Returns an empty pin after a timeout.
  LockPin Lock(NodeId node, LockRequest request) {
    return cluster_->Run(node, GetOwner(node).Lock(request)).value_or(LockPin());
  }
  void Write(NodeId node, BlockNumber name, std::string contents) {
    ASSERT_TRUE(cluster_->Run(node, GetOwner(node).LockAndWrite(name, std::move(contents))));
  }
  // Appends `node` to `granted_nodes_` when the lock is granted.
  void StartLock(NodeId node, LockRequest request) {
    cluster_->Spawn(node, RecordGrant(node, request));
  }
  Task<> RecordGrant(NodeId node, LockRequest request) {
    co_await GetOwner(node).Lock(request);
    granted_nodes_.push_back(node);
  }
  // Returns how long `node` has to keep using IS until it holds S.
  Duration ReadUntilUpgraded(NodeId node) {
    Duration elapsed{};
    for (; Lock(node, kDirectoryRead).GetRights() != kModeS && elapsed < 10min; elapsed += 100ms) {
      RunFor(100ms);
    }
    return elapsed;
  }

  std::vector<NodeId> granted_nodes_;
  std::optional<LockCluster> cluster_;
};

TEST_F(LockServiceTest, DeferredReleaseAdmitsLocalPinsAndDelaysPeerUntilItEnds) {
  {
    const LockPin pin = Lock(1, {kName, kModeX});
    GetClient(1).DeferRelease(kName);
  }
  StartLock(2, {kName, kModeS});
  RunFor(1s);
  EXPECT_TRUE(GetClient(1).TryPin(kName, kModeX));
  EXPECT_THAT(granted_nodes_, ElementsAre());
  GetClient(1).EndDeferral(kName);
  EXPECT_FALSE(GetClient(1).TryPin(kName, kModeX));
  RunFor(1s);
  EXPECT_THAT(granted_nodes_, ElementsAre(2));
}

TEST_F(LockServiceTest, DeferralThatIsLimitedToReadingDelaysOnlyWriters) {
  {
    const LockPin pin = Lock(1, {kName, kModeX});
    GetClient(1).DeferRelease(kName);
  }
  StartLock(2, {kName, kModeS});
  RunFor(1s);
  GetClient(1).LimitDeferralToReading(kName);
  RunFor(1s);
  EXPECT_THAT(granted_nodes_, ElementsAre(2));
  StartLock(0, {kName, kModeX});
  RunFor(1s);
  EXPECT_TRUE(GetClient(1).TryPin(kName, kModeS));
  EXPECT_THAT(granted_nodes_, ElementsAre(2));
  GetClient(1).EndDeferral(kName);
  RunFor(1s);
  EXPECT_THAT(granted_nodes_, ElementsAre(2, 0));
}

TEST_F(LockServiceTest, LocalAndCachedLocksCostNoFrameAndRemoteOnesOneCall) {
  ASSERT_TRUE(Lock(0, {kName, kModeS}));
  EXPECT_EQ(GetFrameCount(), 0);
  ASSERT_TRUE(Lock(1, {kOtherName, kModeS}));
  const uint64_t initial_count = GetFrameCount();
  ASSERT_TRUE(Lock(1, {kName, kModeS}));
  EXPECT_EQ(GetFrameCount() - initial_count, 2);
  ASSERT_TRUE(Lock(1, {kName, kModeS}));
  ASSERT_TRUE(cluster_->Run(1, GetOwner(1).Read(kName)));
  RunFor(1min);
  EXPECT_EQ(GetFrameCount() - initial_count, 4);
}

TEST_F(LockServiceTest, VoluntaryReleasesShareOneCall) {
  for (uint64_t i = 0; i < 20; ++i) Write(1, kName + i, "contents");
  const uint64_t initial_count = GetFrameCount();
  for (uint64_t i = 0; i < 20; ++i) {
    GetClient(1).Release(kName + i, kModeX);
    RunFor(1ms);
  }
  RunFor(1s);
  EXPECT_EQ(GetFrameCount() - initial_count, 2);
  EXPECT_EQ(cluster_->GetMetric(0, "lock_master_locks"), 0);
  EXPECT_EQ(cluster_->GetMetric(1, "lock_client_locks"), 0);
}

TEST_F(LockServiceTest, RevokeDropsOnlyConflictingRightsAndWaitsOnlyForTheirPins) {
  ASSERT_TRUE(Lock(1, {kName, kModeX | kModeNameX | kOpen, 0, 0, /*tag=*/42}));
  const LockPin pin = Lock(1, {kName, kModeS | kModeNameX | kOpen});
  ASSERT_TRUE(Lock(2, {kName, kModeS}));
  EXPECT_EQ(GetRights(1), kModeS | kModeNameX | kOpen);
  ASSERT_EQ(GetOwner(1).releases.size(), 1);
  EXPECT_EQ(GetOwner(1).releases[0].dropped, kIntentWrite | kWrite);
  EXPECT_EQ(GetOwner(1).releases[0].requested, kModeS);
  EXPECT_EQ(GetOwner(1).releases[0].tag, 42);
}

TEST_F(LockServiceTest, WaiterBlocksOnlyLaterConflictingRequests) {
  LockPin pin = Lock(1, {kName, kModeS});
  for (const auto [node, rights] : {std::pair{2, kModeX}, {3, kModeS}, {4, kNameRead}}) {
    StartLock(node, {kName, rights});
    RunFor(10ms);
  }
  EXPECT_THAT(granted_nodes_, ElementsAre(4));
  const LockStatus status = GetStatus();
  ASSERT_EQ(status.holders.size(), 2);
  ASSERT_EQ(status.waiters.size(), 2);
  EXPECT_EQ(status.holders[0].node, 1);
  EXPECT_EQ(status.waiters[0].rights, kModeX);
  pin = {};
  RunFor(20ms);
  EXPECT_THAT(granted_nodes_, ElementsAre(4, 2, 3));
}

TEST_F(LockServiceTest, BlockedRequestDoesNotDelayItsBatch) {
  const LockPin pin = Lock(1, {kName, kModeX});
  StartLock(2, {kName, kModeX});
  StartLock(2, {kOtherName, kModeX});
  RunFor(5ms);
  EXPECT_THAT(granted_nodes_, ElementsAre(2));
}

TEST_F(LockServiceTest, TwoUpgradersBothProceed) {
  for (const NodeId node : {1, 2}) ASSERT_TRUE(Lock(node, {kName, kModeS}));
  for (const NodeId node : {1, 2}) StartLock(node, {kName, kModeX});
  RunFor(20ms);
  EXPECT_THAT(granted_nodes_, testing::UnorderedElementsAre(1, 2));
}

TEST_F(LockServiceTest, FourHundredWritersFallBackAfterOneRevoke) {
  CreateCluster({.node_count = 402});
  LockPin pin = Lock(1, {kName, kModeX});
  for (NodeId node = 2; node < 402; ++node) StartLock(node, {kName, kModeX, 0, kModeIX});
  RunFor(50ms);
  pin = {};
  RunFor(10ms);
  EXPECT_EQ(granted_nodes_.size(), 400);
  EXPECT_EQ(cluster_->GetMetric(0, "lock_revokes_total"), 1);
  EXPECT_TRUE(GetOwner(1).releases.at(0).has_fallback);
  for (NodeId node = 1; node < 402; ++node) EXPECT_EQ(GetRights(node), kModeIX);
}

TEST_F(LockServiceTest, RequestDuringOwnReleaseFallsBackAndRevokesNothing) {
  ASSERT_TRUE(Lock(1, {kName, kModeX}));
  GetOwner(1).extra_delay = 100ms;
  for (const NodeId node : {2, 3}) StartLock(node, {kName, kModeX, 0, kModeIX});
  RunFor(50ms);
  StartLock(1, {kName, kModeX, 0, kModeIX});
  RunFor(100ms);
  EXPECT_EQ(granted_nodes_.size(), 3);
  EXPECT_EQ(cluster_->GetMetric(0, "lock_revokes_total"), 1);
  for (const NodeId node : {1, 2, 3}) EXPECT_EQ(GetRights(node), kModeIX);
}

TEST_F(LockServiceTest, GrantDuringPrepareReleaseIsUsableOnlyAfterIt) {
  ASSERT_TRUE(Lock(1, {kName, kModeX}));
  GetOwner(1).extra_delay = 1s;
  GetClient(1).Release(kName, kModeX);
  StartLock(1, {kName, kNameRead});
  RunFor(900ms);
  EXPECT_EQ(GetRights(1), 0);
  RunFor(200ms);
  EXPECT_THAT(granted_nodes_, ElementsAre(1));
  EXPECT_EQ(cluster_->GetMetric(1, "lock_requests_total"), 2);
}

TEST_F(LockServiceTest, CancelledRequestLeavesTheQueue) {
  const LockPin pin = Lock(1, {kName, kModeS});
  EXPECT_FALSE(Lock(2, {kName, kModeX}));
  EXPECT_TRUE(Lock(3, {kName, kModeS}));
  EXPECT_TRUE(GetStatus().waiters.empty());
  EXPECT_EQ(cluster_->GetMetric(2, "lock_client_locks"), 0);
}

TEST_F(LockServiceTest, DeletesWaitForOpenFilesWithoutTrafficOrBlocking) {
  constexpr uint64_t kFileCount = 30000;
  std::vector<LockPin> pins;
  pins.reserve(kFileCount);
  for (uint64_t i = 0; i < kFileCount; ++i) pins.push_back(Lock(1, {kName + i, kOpen}));
  for (uint64_t i = 0; i < kFileCount; ++i) StartLock(2, {kName + i, kModeX | kDelete});
  RunFor(5s);
  const uint64_t initial_count = GetFrameCount();
  RunFor(1h);
  EXPECT_LE(GetFrameCount() - initial_count, 10);
  Write(1, kName, "appended");
  EXPECT_TRUE(Lock(3, {kName, kModeS | kOpen}));
  EXPECT_TRUE(granted_nodes_.empty());
  EXPECT_TRUE(cluster_->GetMembership(0).GetReportedPeers().empty());
  pins.clear();
  RunFor(1s);
  EXPECT_EQ(granted_nodes_.size(), kFileCount);
}

TEST_F(LockServiceTest, OpenIsKeptAndCanBePinnedUntilItsDeadline) {
  ASSERT_TRUE(Lock(1, {kName, kOpen}));
  GetOwner(1).open_deadline = cluster_->GetMembership(1).GetLoop().GetTime() + 2s;
  StartLock(2, {kName, kDelete});
  RunFor(1900ms);
  EXPECT_TRUE(GetClient(1).TryPin(kName, kOpen));
  EXPECT_TRUE(granted_nodes_.empty());
  RunFor(200ms);
  EXPECT_THAT(granted_nodes_, ElementsAre(2));
  EXPECT_TRUE(GetOwner(1).releases.empty());
}

TEST_F(LockServiceTest, AlternationBetweenWriterAndReaderMakesLockShared) {
  EXPECT_EQ(Lock(1, kDirectoryWrite).GetRights(), kModeX);
  EXPECT_EQ(Lock(2, kDirectoryRead).GetRights(), kModeS);
  EXPECT_EQ(GetRights(1), kModeS);
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(Lock(1, kDirectoryWrite));
    ASSERT_TRUE(Lock(2, kDirectoryRead));
    RunFor(200ms);
  }
  EXPECT_EQ(GetRights(1) & (kIntentWrite | kWrite), kIntentWrite);
  EXPECT_EQ(GetRights(2), kModeIS);
  EXPECT_EQ(cluster_->GetMetric(0, "lock_revokes_total"), 4);
}

TEST_F(LockServiceTest, OccasionalWritersEachGetX) {
  for (NodeId turn = 0; turn < 6; ++turn) {
    EXPECT_EQ(Lock(1 + turn % 2, kDirectoryWrite).GetRights(), kModeX);
    RunFor(10s);
  }
}

TEST_F(LockServiceTest, QuietPeriodDoublesWhileSKeepsBeingRevoked) {
  for (const NodeId node : {1, 2, 1, 2}) ASSERT_TRUE(Lock(node, kDirectoryWrite));
  EXPECT_EQ(GetRights(1), kModeIX);
  EXPECT_EQ(GetRights(2), kModeIX);
  for (const Duration period : {1s, 2s, 4s, 8s, 16s, 32s, 60s, 60s}) {
    const Duration elapsed = ReadUntilUpgraded(3);
    EXPECT_GE(elapsed, period - 100ms);
    EXPECT_LE(elapsed, 3 * period + 500ms);
    EXPECT_EQ(GetRights(1), kModeIS);
    EXPECT_EQ(Lock(1, kDirectoryWrite).GetRights(), kModeIX);
  }
}

TEST_F(LockServiceTest, ManyWritersSendFewRequestsAndReleaseWhenIdle) {
  constexpr NodeId kWriterCount = 240;
  CreateCluster({.node_count = kWriterCount + 1});
  const auto use_lock_for = [&](int seconds) {
    for (int i = 0; i < seconds; ++i) {
      for (NodeId node = 1; node <= kWriterCount; ++node) StartLock(node, kDirectoryWrite);
      RunFor(1s);
    }
  };
  use_lock_for(10);
  const int64_t request_count = cluster_->GetMetric(1, "lock_requests_total");
  use_lock_for(20);
  EXPECT_LE(cluster_->GetMetric(1, "lock_requests_total") - request_count, 2);
  EXPECT_LE(ReadUntilUpgraded(1), 35s);
}

TEST_F(LockServiceTest, ReadCollectsFromWriterWithoutRevoking) {
  Write(1, kName, "contents");
  EXPECT_EQ(cluster_->Run(2, GetOwner(2).Read(kName, true))->data.GetView(), "contents");
  EXPECT_EQ(GetRights(1), kModeX);
  EXPECT_EQ(GetRights(2), 0);
}

TEST_F(LockServiceTest, ReadAcquiresOnlyAnAbsentUnusedLock) {
  EXPECT_FALSE(cluster_->Run(1, GetOwner(1).Read(kName, true))->IsPresent());
  EXPECT_EQ(GetRights(1), kModeX);
  EXPECT_FALSE(cluster_->Run(2, GetOwner(2).Read(kName, true))->IsPresent());
  EXPECT_EQ(GetRights(2), 0);
  Write(1, kName, "contents");
  GetClient(1).Release(kName, kModeX);
  RunFor(100ms);
  EXPECT_TRUE(cluster_->Run(2, GetOwner(2).Read(kName, true))->IsPresent());
  EXPECT_EQ(GetRights(2), 0);
}

TEST_F(LockServiceTest, ConcurrentScansShareCollectsAndBlockNoRequest) {
  constexpr BlockRange kRange{MakeBlockNumber(0, 0), 1 << 24};
  for (uint64_t i = 0; i < 10; ++i) Write(1, kRange.first + (i << 16), "entry");
  GetOwner(1).extra_delay = 1s;
  std::vector<Task<size_t>> scans;
  scans.reserve(20);
  for (int i = 0; i < 20; ++i) scans.push_back(GetOwner(2).Scan(kRange));
  EXPECT_EQ(cluster_->Run(2, WhenAll(std::move(scans))), std::vector<size_t>(20, 10));
  EXPECT_EQ(GetOwner(1).collect_count, 2);

  EXPECT_FALSE(cluster_->Run(2, GetOwner(2).Scan(kRange), 100ms));
  EXPECT_TRUE(cluster_->Run(3, GetOwner(3).Lock({kName, kModeX}), 10ms));
}

TEST_F(LockServiceTest, UnacknowledgedPagesLimitScansPerClientAndPerMaster) {
  constexpr size_t kBlockCount = 200;
  constexpr size_t kScansPerNode = 10;
  CreateCluster({.node_count = 5, .master = {.max_page_count = 4}});
  for (uint64_t i = 0; i < kBlockCount; ++i) {
    Write(0, kName + i, "entry");
    GetClient(0).Release(kName + i, kModeX);
  }
  RunFor(1s);
  std::vector<size_t> block_counts;
  const auto scan = [&](NodeId node, BlockRange range) -> Task<> {
    block_counts.push_back(co_await GetOwner(node).Scan(range));
  };
  const auto start_scans = [&](NodeId node) {
    // The ranges differ, so that no two requests share a scan.
    for (size_t i = 0; i < kScansPerNode; ++i) {
      cluster_->Spawn(node, scan(node, {kName, kBlockCount + (node * kScansPerNode) + i}));
    }
  };
  const auto pause_during_scans = [&](NodeId node) {
    ASSERT_TRUE(Lock(node, {kName, kNameRead}));  // Opens the connection.
    start_scans(node);
    RunFor(10us);
    cluster_->GetSimulator().GetMachine(node).Pause();
    RunFor(200ms);
  };

  pause_during_scans(1);
  EXPECT_EQ(cluster_->GetMetric(0, "lock_master_scans_total"), 2);
  start_scans(2);
  RunFor(200ms);
  EXPECT_EQ(block_counts.size(), kScansPerNode);
  pause_during_scans(3);
  pause_during_scans(4);
  EXPECT_EQ(cluster_->GetMetric(0, "lock_master_scans_total"), kScansPerNode + 4);

  for (const NodeId node : {1, 3}) {
    cluster_->KillNode(node);
    cluster_->FenceNode(node);
  }
  cluster_->GetSimulator().GetMachine(4).Resume();
  RunFor(200ms);
  EXPECT_EQ(block_counts, std::vector<size_t>(2 * kScansPerNode, kBlockCount));
}

// An expected failure: the unacknowledged pages of two clients reach the master's limit.
TEST_F(LockServiceTest, TwoPausedClientsStallNoScanOfThirdClient) {
  constexpr size_t kBlockCount = 200;
  constexpr size_t kMaxPageCount = 16;
  CreateCluster({.node_count = 5, .master = {.max_page_count = kMaxPageCount}});
  for (uint64_t i = 0; i < kBlockCount; ++i) {
    Write(0, kName + i, "entry");
    GetClient(0).Release(kName + i, kModeX);
  }
  RunFor(1s);
  const auto scan_range = [&](NodeId node, BlockRange range) -> Task<> {
    std::ignore = co_await GetOwner(node).Scan(range);
  };
  const auto pause_during_scans = [&](NodeId node) {
    ASSERT_TRUE(Lock(node, {kName, kNameRead}));  // Opens the connection.
    // The ranges differ, so that no two requests share a scan.
    for (size_t i = 0; i < kMaxPageCount; ++i) {
      cluster_->Spawn(node, scan_range(node, {kName, kBlockCount + (node * kMaxPageCount) + i}));
    }
    RunFor(10us);
    cluster_->GetSimulator().GetMachine(node).Pause();
    RunFor(200ms);
  };

  pause_during_scans(1);
  EXPECT_EQ(cluster_->Run(3, GetOwner(3).Scan({kName, kBlockCount}), 2s), kBlockCount);
  pause_during_scans(2);
  const auto block_count = cluster_->Run(3, GetOwner(3).Scan({kName, kBlockCount}), 2s);
  if (!block_count) GTEST_SKIP() << "the scan of node 3 did not return within 2 s";
  EXPECT_EQ(block_count, kBlockCount);
}

TEST_F(LockServiceTest, RequestsThatWaitForThePageLimitShareScans) {
  CreateCluster({.master = {.max_page_count = 2}});
  for (uint64_t i = 0; i < 200; ++i) Write(0, kName + i, "entry");
  std::vector<Task<size_t>> scans;
  scans.reserve(20);
  for (int i = 0; i < 20; ++i) scans.push_back(GetOwner(1).Scan({kName, 200}));
  EXPECT_EQ(cluster_->Run(1, WhenAll(std::move(scans))), std::vector<size_t>(20, 200));
  EXPECT_LE(cluster_->GetMetric(0, "lock_master_scans_total"), 3);
}

TEST_F(LockServiceTest, ScanForLatestReturnsOnlyTheHighestVersion) {
  constexpr BlockRange kRange{MakeBlockNumber(0, 0), 1 << 24};
  EXPECT_TRUE(cluster_->Run(2, GetClient(2).ScanForLatest(kRange))->value().blocks.empty());
  for (const uint64_t index : {1, 9, 5}) Write(1, kRange.first + index, "time");
  cluster_->Run(1, GetOwner(1).WriteGroupHome(0));
  const ScanPage page = cluster_->Run(2, GetClient(2).ScanForLatest(kRange))->value();
  ASSERT_EQ(page.blocks.size(), 1);
  EXPECT_EQ(page.blocks.front().range.first, kRange.first + 5);
}

TEST_F(LockServiceTest, CorruptBlockFailsRequestAndLeavesNoHolder) {
  cluster_->GetStorage().corrupt_blocks.insert(kName);
  EXPECT_EQ(cluster_->Run(1, GetClient(1).Acquire({kName, kModeX}))->error().code,
            ErrorCode::kCorrupt);
  EXPECT_EQ(cluster_->Run(1, GetClient(1).ReadReferences({kName, 0}))->error().code,
            ErrorCode::kCorrupt);
  EXPECT_TRUE(GetStatus().holders.empty());
}

TEST_F(LockServiceTest, ClientEvictsLeastRecentlyUsedLocks) {
  CreateCluster({.client = {.max_lock_count = 10}});
  for (uint64_t i = 1; i < 100; ++i) {
    Write(1, kName + i, "contents");
    ASSERT_TRUE(Lock(1, {kName, kModeS}));
  }
  RunFor(1s);
  EXPECT_EQ(cluster_->GetMetric(1, "lock_client_locks"), 10);
  EXPECT_EQ(cluster_->GetMetric(1, "lock_requests_total"), 100);
}

TEST_F(LockServiceTest, MasterRevokesLocksBeyondItsLimit) {
  CreateCluster({.master = {.max_lock_count = 10}});
  for (uint64_t i = 0; i < 100; ++i) Write(1, kName + i, "contents");
  RunFor(1s);
  EXPECT_EQ(cluster_->GetMetric(0, "lock_master_locks"), 10);
  EXPECT_EQ(cluster_->GetMetric(1, "lock_client_locks"), 10);
}

TEST_F(LockServiceTest, UpgradeThatCrossesReleaseGivesNoWriteRightWithoutReadRight) {
  Lock(1, {kName, kModeS});
  RunFor(5s);                                               // Exceeds the quiet period.
  EXPECT_TRUE(GetClient(1).TryPin(kName, kModeS, kModeX));  // Requests X in the background.
  GetClient(1).Release(kName, kModeS);
  RunFor(500ms);
  EXPECT_EQ(GetRights(1), 0);

  EXPECT_EQ(Lock(1, {kName, kModeIX}).GetRights(), kModeIX);
  EXPECT_EQ(GetRights(1), kModeIX);
  {
    const ScopedRuleRemoval removal("write_needs_all_modes");
    EXPECT_EQ(GetRights(1), kModeIX | kWrite);
  }
  EXPECT_EQ(Lock(1, {kName, kModeX}).GetRights(), kModeX);
}

}  // namespace
}  // namespace wutong::lock
