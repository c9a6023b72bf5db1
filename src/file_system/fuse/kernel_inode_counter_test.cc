#include "fuse/kernel_inode_counter.h"

#include <gtest/gtest.h>

namespace wutong::fuse {
namespace {

TEST(KernelInodeCounterTest, CountsRepeatedLookupsOnce) {
  KernelInodeCounter counter;
  for (int i = 0; i < 1000; ++i) counter.RecordLookup(i % 10);
  EXPECT_EQ(counter.GetCount(), 10);
  counter.RecordForget(3, 100);
  EXPECT_EQ(counter.GetCount(), 9);
}

TEST(KernelInodeCounterTest, ReturnsToZeroAfterExceedingExactCount) {
  constexpr fs::InodeNumber kInodeCount = 2 * KernelInodeCounter::kMaxExactCount;
  KernelInodeCounter counter;
  for (fs::InodeNumber inode = 0; inode < kInodeCount; ++inode) counter.RecordLookup(inode);
  EXPECT_EQ(counter.GetCount(), kInodeCount);
  counter.RecordForget(0, 1);
  for (fs::InodeNumber inode = kInodeCount - 1; inode > 0; --inode) counter.RecordLookup(inode);
  for (fs::InodeNumber inode = 1; inode < kInodeCount; ++inode) counter.RecordForget(inode, 2);
  EXPECT_EQ(counter.GetCount(), 0);
}

}  // namespace
}  // namespace wutong::fuse
