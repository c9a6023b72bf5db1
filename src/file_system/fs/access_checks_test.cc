#include "fs/access_checks.h"

#include <gtest/gtest.h>
#include <linux/capability.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <linux/xattr.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/posix_errno.h"
#include "fs/caller.h"

namespace wutong::fs {
namespace {

constexpr uint32_t kOwner = 10;
constexpr uint32_t kGroup = 20;
constexpr uint32_t kOtherGroup = 99;
constexpr InodeNumber kInode = 5;

struct TestInode : CachedInode {
  explicit TestInode(uint32_t mode, uint32_t uid = kOwner) {
    number = kInode;
    inode.status = {.mode = mode, .uid = uid, .gid = kGroup};
  }
};

Caller MakeCaller(uint32_t uid, std::vector<uint32_t> gids = {}, uint64_t capabilities = 0) {
  return {uid, kOtherGroup, Privileges{std::move(gids), capabilities}};
}

int GetErrno(const Result<>& result) { return result ? 0 : GetPosixErrno(result.error()); }

bool IsPermitted(uint32_t mode, const Caller& caller, uint32_t access,
                 const std::string& acl = "") {
  TestInode file(mode);
  if (!acl.empty()) file.inode.extended_attributes[XATTR_NAME_POSIX_ACL_ACCESS] = acl;
  const CallStatus call{.caller = &caller};
  return CheckAccess(&call, file, access).has_value();
}

TEST(AccessChecksTest, UsesFirstMatchingModeClass) {
  EXPECT_TRUE(IsPermitted(0000, MakeCaller(0, {}, 1U << CAP_DAC_OVERRIDE), R_OK | W_OK));
  EXPECT_FALSE(IsPermitted(0000, MakeCaller(0), R_OK | W_OK));
  EXPECT_TRUE(IsPermitted(0600, MakeCaller(kOwner), R_OK | W_OK));
  EXPECT_FALSE(IsPermitted(0466, MakeCaller(kOwner, {kGroup}), R_OK | W_OK));
  EXPECT_TRUE(IsPermitted(0660, MakeCaller(11, {kGroup}), W_OK));
  EXPECT_FALSE(IsPermitted(0660, MakeCaller(11), W_OK));
  EXPECT_FALSE(IsPermitted(0606, MakeCaller(11, {kGroup}), W_OK));
  EXPECT_TRUE(IsPermitted(0606, MakeCaller(11), W_OK));
  EXPECT_TRUE(IsPermitted(0600, MakeCaller(11, {}, 1U << CAP_DAC_OVERRIDE), W_OK));
}

TEST(AccessChecksTest, CapabilitiesApplyOnlyToMappedIds) {
  Caller caller = MakeCaller(11, {}, 1U << CAP_DAC_OVERRIDE);
  caller.privileges->mapped_uids = {{kOwner, 2}};
  caller.privileges->mapped_gids = {{kGroup, 1}};
  EXPECT_TRUE(IsPermitted(0600, caller, W_OK));
  caller.privileges->mapped_gids = {{0, kGroup}};
  EXPECT_FALSE(IsPermitted(0600, caller, W_OK));
  caller.privileges->mapped_uids = {{kOwner + 1, 1}};
  caller.privileges->mapped_gids = {{kGroup, 1}};
  EXPECT_FALSE(IsPermitted(0600, caller, W_OK));
}

TEST(AccessChecksTest, AppliesAclEntriesAndMask) {
  std::string acl(sizeof(posix_acl_xattr_header), '\0');
  for (const posix_acl_xattr_entry entry :
       {posix_acl_xattr_entry{ACL_USER, 6, 11}, {ACL_GROUP_OBJ, 0}, {ACL_GROUP, 4, 21}}) {
    acl.append(reinterpret_cast<const char*>(&entry), sizeof(entry));
  }
  EXPECT_TRUE(IsPermitted(0660, MakeCaller(11), R_OK | W_OK, acl));
  EXPECT_FALSE(IsPermitted(0646, MakeCaller(11), R_OK | W_OK, acl));
  EXPECT_TRUE(IsPermitted(0660, MakeCaller(12, {kGroup, 21}), R_OK, acl));
  EXPECT_FALSE(IsPermitted(0666, MakeCaller(12, {kGroup}), R_OK, acl));
  EXPECT_TRUE(IsPermitted(0664, MakeCaller(12), R_OK, acl));
}

TEST(AccessChecksTest, FailsIfUnknownGroupsCouldDecide) {
  const Caller caller{11, kOtherGroup};
  EXPECT_TRUE(IsPermitted(0644, caller, R_OK));
  EXPECT_FALSE(IsPermitted(0604, caller, R_OK));
  EXPECT_FALSE(IsPermitted(0640, caller, R_OK));
}

TEST(AccessChecksTest, AcceptsKernelCheckOnlyForSamePermissions) {
  const Caller caller{11, kOtherGroup, std::nullopt, {{kInode, {0660, kOwner, kGroup}}}};
  EXPECT_TRUE(IsPermitted(0660, caller, W_OK));
  EXPECT_FALSE(IsPermitted(0640, caller, W_OK));
}

TEST(AccessChecksTest, StickyDirectoryRequiresOwnership) {
  const auto check_removal = [](const Caller& caller) {
    const CallStatus call{.caller = &caller};
    return GetErrno(CheckRemoval(&call, TestInode(S_IFDIR | 01777), TestInode(0666, /*uid=*/11)));
  };
  EXPECT_EQ(check_removal(MakeCaller(kOwner)), 0);
  EXPECT_EQ(check_removal(MakeCaller(11)), 0);
  EXPECT_EQ(check_removal(MakeCaller(12)), EPERM);
  EXPECT_EQ(check_removal(MakeCaller(12, {}, 1U << CAP_FOWNER)), 0);
  // The kernel has checked the directory, but may have seen another owner of the child.
  Caller checked = MakeCaller(12);
  checked.checked_inodes = {{kInode, {S_IFDIR | 01777, kOwner, kGroup}}};
  EXPECT_EQ(check_removal(checked), EPERM);
}

TEST(AccessChecksTest, AttributeChangesRequireOwnership) {
  const auto check_changes = [](const Caller& caller, const AttributeChanges& changes) {
    const CallStatus call{.caller = &caller};
    return GetErrno(CheckAttributeChanges(&call, TestInode(S_IFREG | 0664), changes));
  };
  EXPECT_EQ(check_changes(MakeCaller(kOwner), {.mode = 0600}), 0);
  EXPECT_EQ(check_changes(MakeCaller(11), {.mode = 0600}), EPERM);
  EXPECT_EQ(check_changes(MakeCaller(kOwner), {.uid = 11}), EPERM);
  EXPECT_EQ(check_changes(MakeCaller(kOwner, {21}), {.uid = kOwner, .gid = 21}), 0);
  EXPECT_EQ(check_changes(MakeCaller(kOwner), {.gid = 21}), EPERM);
  EXPECT_EQ(check_changes(MakeCaller(11), {.size = 0}), EACCES);
  EXPECT_EQ(check_changes(MakeCaller(11), {.size = 0, .is_through_handle = true}), 0);
  EXPECT_EQ(check_changes(MakeCaller(11, {kGroup}), {.modify_time = Timestamp()}), EPERM);
  EXPECT_EQ(check_changes(MakeCaller(11, {kGroup}), {.modify_time = Timestamp(), .is_touch = true}),
            0);
}

}  // namespace
}  // namespace wutong::fs
