#include "fuse_linux/mounts/mount_table.h"

#include <gtest/gtest.h>

#include <sstream>

namespace wutong::fuse {
namespace {

std::optional<std::string> FindDevice(const std::string& mount_point) {
  std::istringstream mount_info(
      "30 1 0:40 / /my\\040farm rw shared:1 - fuse.wutong wutong rw\n"
      "31 1 0:41 / /farm rw - fuse.wutong wutong rw\n"
      "32 31 0:42 / /farm rw - tmpfs tmpfs rw\n"
      "33 1 0:43 / /studio/shots rw - fuse.wutong wutong rw\n"
      "34 1 0:44 / /studio rw - nfs server:/studio rw\n"
      "35 36 0:45 / /assets rw - fuse.wutong wutong rw\n"
      "36 1 0:46 / /assets rw - fuse.wutong wutong rw\n");
  return FindMountDevice(mount_info, mount_point);
}

TEST(MountTableTest, FindsOnlyTopmostWutongMount) {
  EXPECT_EQ(FindDevice("/my farm"), "0:40");
  EXPECT_EQ(FindDevice("/farm"), std::nullopt);
  EXPECT_EQ(FindDevice("/my"), std::nullopt);
}

TEST(MountTableTest, IgnoresMountUnderCoveredAncestor) {
  EXPECT_EQ(FindDevice("/studio/shots"), std::nullopt);
}

TEST(MountTableTest, OrdersStackByParentId) { EXPECT_EQ(FindDevice("/assets"), "0:45"); }

}  // namespace
}  // namespace wutong::fuse
