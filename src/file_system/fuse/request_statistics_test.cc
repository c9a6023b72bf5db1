#include "fuse/request_statistics.h"

#include <gtest/gtest.h>

#include "runtime/random.h"

namespace wutong::fuse {
namespace {

TEST(LatencyHistogramTest, BucketIncludesItsUpperBound) {
  LatencyHistogram histogram;
  for (const Duration latency : {0ns, 8000ns, 8001ns, 16000ns, 16001ns, Duration(1h)}) {
    histogram.Record(latency);
  }
  EXPECT_EQ(histogram.counts[0], 2);
  EXPECT_EQ(histogram.counts[1], 2);
  EXPECT_EQ(histogram.counts[2], 1);
  EXPECT_EQ(histogram.counts.back(), 1);
}

TEST(LatencyHistogramTest, EstimatesQuantilesWithinTheirBuckets) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.EstimateQuantile(0.5), 0ns);
  for (int index = 0; index < 1000; ++index) histogram.Record(index < 980 ? 100us : 50ms);
  EXPECT_NEAR(histogram.EstimateQuantile(0.5) / 1us, 96, 32);
  EXPECT_NEAR(histogram.EstimateQuantile(0.99) / 1ms, 49, 17);
}

TEST(TopInodeSketchTest, FindsFrequentInodesAmongManyRareOnes) {
  constexpr uint64_t kStreamLength = 100'000;
  TopInodeSketch sketch;
  Random random(1);
  std::map<fs::InodeNumber, uint64_t> expected_counts;
  for (uint64_t index = 0; index < kStreamLength; ++index) {
    const uint64_t percentile = random() % 100;
    const fs::InodeNumber inode = percentile < 20 ? 1 : percentile < 26 ? 2 : 3 + random() % 50'000;
    ++expected_counts[inode];
    sketch.Record(inode);
  }
  const std::vector<TopInodeSketch::Item> items = sketch.TakeTopItems(5);
  ASSERT_EQ(items.size(), 5);
  EXPECT_EQ(items[0].inode, 1);
  EXPECT_EQ(items[1].inode, 2);
  for (const auto& [inode, count] : items) {
    EXPECT_LE(count, expected_counts[inode]);
    EXPECT_GE(count + kStreamLength / TopInodeSketch::kSlotCount, expected_counts[inode]);
  }
  EXPECT_TRUE(sketch.TakeTopItems(5).empty());
}

}  // namespace
}  // namespace wutong::fuse
