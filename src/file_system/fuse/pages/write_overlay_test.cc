#include "fuse/pages/write_overlay.h"

#include <gtest/gtest.h>

namespace wutong::fuse {
namespace {

TEST(WriteOverlayTest, WritebackWaitsForEarlierWriteAndThenKeepsItsBytes) {
  WriteOverlay overlay;
  WriteOverlay::Write writeback{
      .inode = 2, .is_writeback = true, .data = Buffer::CopyFrom("......")};
  {
    WriteOverlay::Write write{.inode = 2, .data = Buffer::CopyFrom("abcd")};
    WriteOverlay::Write other_file{.inode = 3, .data = Buffer::CopyFrom("xx")};
    EXPECT_FALSE(overlay.BeginWrite(write));
    EXPECT_FALSE(overlay.BeginWrite(other_file));
    EXPECT_TRUE(overlay.BeginWrite(writeback));
    overlay.EndWrite(write, 8);
    overlay.EndWrite(other_file, 14);
    EXPECT_EQ(overlay.OverlayWrites(writeback, 10).GetView(), "cd....");
    EXPECT_EQ(overlay.OverlayWrites(writeback, 5).GetView(), "...abc");
  }
  EXPECT_EQ(overlay.OverlayWrites(writeback, 10).GetView(), "......");
  WriteOverlay::Write later{.inode = 2};
  EXPECT_TRUE(overlay.BeginWrite(later));
}

}  // namespace
}  // namespace wutong::fuse
