#include "block/request_admission.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "block/block_regions.h"
#include "block_testing/block_scenario.h"
#include "runtime/combinators.h"

namespace wutong::block {
namespace {

constexpr size_t kBlockSize = 60 * kKiB;
constexpr size_t kAdmittedCount = 16;
constexpr size_t kRequestCount = 1000;
constexpr Duration kServiceTime = 5ms;

// The disk of node 0 serves one request for file data at a time.
class OverloadedCluster : public BlockScenario {
 public:
  OverloadedCluster() {
    server_options.request_bytes = kAdmittedCount * (kBlockSize + RequestAdmission::kOverheadBytes);
    StartHealthy();
    GetHooks(0).before_write = std::bind_front(&OverloadedCluster::ServeRequest, this);
  }
  // The tasks refer to the members.
  ~OverloadedCluster() override {
    for (size_t index = 0; index < GetNodeCount(); ++index) Kill(index);
  }

  Task<> ServeRequest(BlockNumber number) {
    if (GetBlockIndex(number) < kFirstFileDataIndex) co_return;
    max_queue_length = std::max(max_queue_length, ++queue_length_);
    const absl::Cleanup decrement_length = [this] { --queue_length_; };
    const Semaphore::Permit permit = co_await disk_.Acquire();
    co_await Sleep(kServiceTime);
  }
  Task<> WriteDataBlock(size_t sender, uint64_t index) {
    std::vector<Block> blocks{MakeBlock(GetNumber(kFirstFileDataIndex + index),
                                        GetMembership(sender).GetVersionClock().IssueVersion(),
                                        Buffer::CopyFrom(std::string(kBlockSize, 'x')))};
    EXPECT_TRUE(co_await GetClient(sender).Write(std::move(blocks), {.is_file_data = true}));
    ++completed_count;
  }
  void StartWrites(size_t sender) {
    for (uint64_t index = 0; index < kRequestCount; ++index) {
      GetMembership(sender).GetScope().Spawn(WriteDataBlock(sender, index));
    }
  }
  Duration MeasureDuration(const std::function<void()>& function) {
    const Duration start_time = GetSimulator().GetTime();
    function();
    return GetSimulator().GetTime() - start_time;
  }
  bool WaitForRequests() {
    return WaitUntil([&] { return completed_count == kRequestCount; });
  }
  int64_t CountRefusals() { return GetMetric(0, "block_busy_refusals_total"); }

  size_t max_queue_length = 0;
  size_t completed_count = 0;

 private:
  size_t queue_length_ = 0;
  Semaphore disk_;
};

size_t MeasureQueueLength() {
  OverloadedCluster cluster;
  const Epoch epoch = cluster.GetLatestMap().epoch;
  cluster.StartWrites(cluster.GetClientIndex());
  EXPECT_TRUE(cluster.WaitForRequests());
  EXPECT_EQ(cluster.GetLatestMap().epoch, epoch);
  EXPECT_THAT(cluster.ListDifferences(), testing::IsEmpty());
  return cluster.max_queue_length;
}

TEST(RequestAdmissionTest, WritesInProgressAreBounded) {
  EXPECT_LE(MeasureQueueLength(), kAdmittedCount);
  const ScopedRuleRemoval removal("block_requests_are_bounded");
  EXPECT_GT(MeasureQueueLength(), kRequestCount / 2);
}

// The first attempts are sent before any refusal arrives, and do not count.
size_t CountRefusedRepetitions() {
  OverloadedCluster cluster;
  cluster.StartWrites(cluster.GetClientIndex());
  EXPECT_TRUE(cluster.WaitUntil([&] { return cluster.completed_count > 2 * kAdmittedCount; }));
  const int64_t first_count = cluster.CountRefusals();
  EXPECT_TRUE(cluster.WaitForRequests());
  return cluster.CountRefusals() - first_count;
}

TEST(RequestAdmissionTest, RefusalsDoNotMultiplyRequests) {
  EXPECT_LT(CountRefusedRepetitions(), kRequestCount / 10);
  const ScopedRuleRemoval removal("refused_writes_are_paced");
  EXPECT_GT(CountRefusedRepetitions(), kRequestCount);
}

TEST(RequestAdmissionTest, DiskStaysBusy) {
  OverloadedCluster cluster;
  cluster.StartWrites(cluster.GetClientIndex());
  EXPECT_LT(cluster.MeasureDuration([&] { EXPECT_TRUE(cluster.WaitForRequests()); }),
            kRequestCount * kServiceTime * 11 / 10);
}

TEST(RequestAdmissionTest, OtherSenderAndMetadataDoNotWaitForBacklog) {
  OverloadedCluster cluster;
  cluster.StartWrites(cluster.GetClientIndex());
  cluster.GetSimulator().RunFor(20ms);
  ASSERT_GT(cluster.CountRefusals(), 0);
  EXPECT_LT(cluster.MeasureDuration([&] { cluster.WriteText(1, "entry"); }), 2 * kServiceTime);
  EXPECT_LT(cluster.MeasureDuration(
                [&] { cluster.RunTask(1, cluster.WriteDataBlock(1, kRequestCount)); }),
            2 * kAdmittedCount * kServiceTime);
}

TEST(RequestAdmissionTest, RefusedWritesOutlastFailureOfReplica) {
  OverloadedCluster cluster;
  cluster.StartWrites(cluster.GetClientIndex());
  cluster.GetSimulator().RunFor(1s);
  cluster.KillAndFence(0);
  ASSERT_TRUE(cluster.WaitForRequests());
  cluster.GetHooks(0).before_write = {};
  cluster.RestartAndSettle();
  EXPECT_THAT(cluster.ListDifferences(), testing::IsEmpty());
  for (uint64_t index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(cluster.ReadText(kFirstFileDataIndex + index).size(), kBlockSize) << index;
  }
}

TEST(RequestAdmissionTest, RefusedReadsComplete) {
  OverloadedCluster cluster;
  const size_t client = cluster.GetClientIndex();
  cluster.RunTask(client, cluster.WriteDataBlock(client, 0));
  cluster.GetHooks(0).before_read = cluster.GetHooks(0).before_write;
  const auto read_block = [&]() -> Task<> {
    const BlockSlice slice{cluster.GetNumber(kFirstFileDataIndex), 0,
                           kBlockSize / kChecksumChunkSize};
    const Result<Block> block = co_await cluster.GetClient(client).Read(slice);
    EXPECT_FALSE(block.value().data.empty());
    ++cluster.completed_count;
  };
  for (size_t count = 1; count < kRequestCount; ++count) {
    cluster.GetMembership(client).GetScope().Spawn(read_block());
  }
  EXPECT_TRUE(cluster.WaitForRequests());
  EXPECT_GT(cluster.CountRefusals(), 0);
  EXPECT_LE(cluster.max_queue_length, 2 * kAdmittedCount);
}

}  // namespace
}  // namespace wutong::block
