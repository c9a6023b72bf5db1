#include "cache/data_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "base/safety_rules.h"
#include "block_testing/block_cluster.h"

namespace wutong::cache {
namespace {

constexpr size_t kBudgetBytes = 4 * kMiB;
// These have no disk.
constexpr size_t kFirstReader = 3;
constexpr size_t kSecondReader = 4;

class DataCacheTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_upper_layers = [](block::BlockNode& node) {
      return std::make_shared<DataCache>(node.membership, *node.client,
                                         DataCacheOptions{kBudgetBytes});
    };
    ASSERT_TRUE(cluster_.StartAll());
    std::ranges::generate(contents_, std::minstd_rand(cluster_.GetSimulator().GetSeed()));
  }

  BlockNumber WriteBlock() {
    const BlockNumber number = MakeBlockNumber(cluster_.FindHomeGroup(0), ++block_count_);
    const Version version = cluster_.GetMembership(0).GetVersionClock().IssueVersion();
    EXPECT_TRUE(cluster_.RunTask(
        0, cluster_.GetClient(0).Write({MakeBlock(number, version, Buffer::CopyFrom(contents_))})));
    return number;
  }

  DataCache& GetCache(size_t index) { return cluster_.GetUpperLayers<DataCache>(index); }

  Result<Buffer> ReadBytes(size_t index, BlockNumber number, uint32_t offset = 0,
                           uint32_t size = kMiB) {
    return cluster_.RunTask(index, GetCache(index).Read({number, kMiB, offset, size}, false));
  }

  bool ReadsExpectedBytes(size_t index, BlockNumber number, uint32_t offset = 0,
                          uint32_t size = kMiB) {
    const Result<Buffer> bytes = ReadBytes(index, number, offset, size);
    return bytes && bytes->GetView() == contents_.substr(offset, size);
  }

  // Returns whether the second reader gets the right bytes after the first one's copy is damaged.
  bool ReadAfterCorruption() {
    const BlockNumber number = WriteBlock();
    ReadBytes(kFirstReader, number).value().GetMutableData()[1000] ^= 1;
    return ReadsExpectedBytes(kSecondReader, number);
  }

  block::BlockCluster cluster_{{.node_count = 5, .diskless_node_count = 2}};
  std::string contents_ = std::string(kMiB, '\0');
  uint64_t block_count_ = 0;
};

TEST_F(DataCacheTest, ConcurrentAndRepeatedReadsShareOneFetch) {
  const BlockNumber number = WriteBlock();
  ASSERT_TRUE(GetCache(kFirstReader).Prefetch(number, kMiB));
  EXPECT_TRUE(ReadsExpectedBytes(kFirstReader, number, 5000, 100));
  EXPECT_TRUE(ReadsExpectedBytes(kFirstReader, number));
  EXPECT_EQ(cluster_.SumMetric("block_read_bytes_total"), kMiB);
}

TEST_F(DataCacheTest, TileReadFetchesOnlyItsChunks) {
  EXPECT_TRUE(ReadsExpectedBytes(kFirstReader, WriteBlock(), 10 * kChecksumChunkSize - 1, 4096));
  EXPECT_EQ(cluster_.SumMetric("block_read_bytes_total"), 2 * kChecksumChunkSize);
}

TEST_F(DataCacheTest, ReadsAndPrefetchesStayWithinBudget) {
  size_t prefetch_count = 0;
  for (int i = 0; i < 8; ++i) prefetch_count += GetCache(kFirstReader).Prefetch(WriteBlock(), kMiB);
  EXPECT_EQ(prefetch_count, kBudgetBytes / 2 / kMiB);
  for (int i = 0; i < 8; ++i) EXPECT_TRUE(ReadsExpectedBytes(kFirstReader, WriteBlock()));
  EXPECT_EQ(cluster_.GetMetric(kFirstReader, "cache_bytes"), kBudgetBytes);
}

TEST_F(DataCacheTest, AbsentBlockIsAnErrorAndIsNotCached) {
  const BlockNumber number = MakeBlockNumber(cluster_.FindHomeGroup(0), 1);
  EXPECT_EQ(ReadBytes(kFirstReader, number).error().code, ErrorCode::kNotFound);
  ASSERT_EQ(WriteBlock(), number);
  EXPECT_TRUE(ReadsExpectedBytes(kFirstReader, number));
}

TEST_F(DataCacheTest, SecondReaderGetsBlockFromFirst) {
  const BlockNumber number = WriteBlock();
  EXPECT_TRUE(ReadsExpectedBytes(kFirstReader, number));
  EXPECT_TRUE(ReadsExpectedBytes(kSecondReader, number));
  EXPECT_EQ(cluster_.GetMetric(kFirstReader, "cache_peer_sent_bytes_total"), kMiB);
  EXPECT_EQ(cluster_.SumMetric("block_read_bytes_total"), kMiB);
}

TEST_F(DataCacheTest, PeerServesTileOfWholeBlock) {
  const BlockNumber number = WriteBlock();
  ASSERT_TRUE(ReadsExpectedBytes(kFirstReader, number));
  PeerReader reader(cluster_.GetMembership(kSecondReader));
  const std::optional<Block> tile = cluster_.RunTask(
      kSecondReader, reader.Read({number, 3, 2}, 2 * kChecksumChunkSize,
                                 {{cluster_.GetMembership(kFirstReader).GetNodeId()}, 1}));
  EXPECT_TRUE(tile && tile->data.GetView() ==
                          contents_.substr(3 * kChecksumChunkSize, 2 * kChecksumChunkSize));
}

TEST_F(DataCacheTest, CorruptCopyOfPeerIsRejected) {
  EXPECT_TRUE(ReadAfterCorruption());
  EXPECT_EQ(cluster_.GetMetric(kSecondReader, "cache_peer_exclusions_total"), 1);
}

TEST_F(DataCacheTest, CorruptCopyOfPeerIsReturnedWithoutChecksumRule) {
  const ScopedRuleRemoval removal("peer_checksums");
  EXPECT_FALSE(ReadAfterCorruption());
}

}  // namespace
}  // namespace wutong::cache
