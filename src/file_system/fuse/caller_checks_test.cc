#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "fuse/open_permission.h"
#include "fuse/process_status.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {
namespace {

bool IsFatal(uint64_t pending, uint64_t caught) {
  return HasFatalSignal(
      fmt::format("Name:\tblender\nSigPnd:\t{:016x}\nShdPnd:\t{:016x}\nSigCgt:\t{:016x}\n", 0,
                  pending, caught));
}

TEST(ProcessStatusTest, OnlyUnhandledTerminatingSignalsAreFatal) {
  constexpr uint64_t kKill = 0x100;
  constexpr uint64_t kTerminate = 0x4000;
  constexpr uint64_t kStop = 0x40000;
  EXPECT_TRUE(IsFatal(kKill, kTerminate));
  EXPECT_TRUE(IsFatal(kTerminate, 0));
  EXPECT_FALSE(IsFatal(kTerminate, kTerminate));
  EXPECT_FALSE(IsFatal(kStop, 0));
  EXPECT_FALSE(HasFatalSignal(""));
}

TEST(ProcessStatusTest, NormalExitIsNotAKill) {
  const auto is_killed = [](int flags, int exit_code) {
    std::string stat = fmt::format("7 (a) b) S 1 1 1 0 -1 {}", flags);
    for (int field = 10; field < 52; ++field) stat += " 0";
    return IsExitingBySignal(fmt::format("{} {}\n", stat, exit_code));
  };
  EXPECT_TRUE(is_killed(0x404, 15));
  EXPECT_FALSE(is_killed(0x404, 1 << 8));
  EXPECT_FALSE(is_killed(0, 15));
  EXPECT_FALSE(IsExitingBySignal(""));
}

TEST(ProcessStatusTest, ListsThreadsOnlyWhileTheirProcessHasFileOpen) {
  real_runtime::OwnedDescriptor file(memfd_create("file", MFD_CLOEXEC));
  struct stat status{};
  ASSERT_EQ(fstat(file.Get(), &status), 0);
  const auto list_threads = [&] {
    return ListActiveThreadsWithFiles({status.st_ino})[status.st_ino];
  };
  EXPECT_THAT(list_threads(), testing::Contains(gettid()));
  file = real_runtime::OwnedDescriptor();
  EXPECT_THAT(list_threads(), testing::Not(testing::Contains(gettid())));
}

// The file belongs to user 10 and group 20.
bool IsPermitted(uint32_t mode, const Credentials& credentials, uint32_t flags,
                 std::string_view acl = {}) {
  return IsOpenPermitted({.mode = mode, .uid = 10, .gid = 20}, acl, credentials, flags);
}

TEST(OpenPermissionTest, UsesFirstMatchingModeClass) {
  EXPECT_TRUE(IsPermitted(0000, {0}, O_RDWR));
  EXPECT_TRUE(IsPermitted(0600, {10}, O_RDWR));
  EXPECT_FALSE(IsPermitted(0466, {10, {20}}, O_RDONLY | O_TRUNC));
  EXPECT_TRUE(IsPermitted(0660, {11, {99, 20}}, O_WRONLY));
  EXPECT_FALSE(IsPermitted(0660, {11, {99}}, O_WRONLY));
  EXPECT_FALSE(IsPermitted(0606, {11, {20}}, O_WRONLY));
  EXPECT_TRUE(IsPermitted(0606, {11, {99}}, O_WRONLY));
}

TEST(OpenPermissionTest, AppliesAclEntriesAndMask) {
  std::string acl(sizeof(posix_acl_xattr_header), '\0');
  for (const posix_acl_xattr_entry entry :
       {posix_acl_xattr_entry{ACL_USER, 6, 11}, {ACL_GROUP_OBJ, 0}, {ACL_GROUP, 4, 21}}) {
    acl.append(reinterpret_cast<const char*>(&entry), sizeof(entry));
  }
  EXPECT_TRUE(IsPermitted(0660, {11}, O_RDWR, acl));
  EXPECT_FALSE(IsPermitted(0646, {11}, O_RDWR, acl));
  EXPECT_TRUE(IsPermitted(0660, {12, {20, 21}}, O_RDONLY, acl));
  EXPECT_FALSE(IsPermitted(0666, {12, {20}}, O_RDONLY, acl));
  EXPECT_TRUE(IsPermitted(0664, {12, {99}}, O_RDONLY, acl));
}

}  // namespace
}  // namespace wutong::fuse
