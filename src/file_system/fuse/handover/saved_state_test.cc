#include "fuse/handover/saved_state.h"

#include <gtest/gtest.h>

namespace wutong::fuse {
namespace {

// The saved state has such hashes, so another value needs a higher SavedNode::kFormatTag.
TEST(SavedStateTest, HashOfEntryKeyEqualsThatOfEarlierBuilds) {
  EXPECT_EQ((EntryKey{FuseNodeId{7}, "frame.0001.exr"}.ComputeHash()), 1655515601374966859U);
}

}  // namespace
}  // namespace wutong::fuse
