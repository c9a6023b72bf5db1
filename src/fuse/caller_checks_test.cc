#include <fcntl.h>
#include <gtest/gtest.h>

#include "fuse/file_handlers.h"
#include "fuse/process_status.h"

namespace wutong {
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

TEST(OpenPermissionTest, PermitsOnlyWhatModeProves) {
  const auto is_permitted = [](uint32_t mode, uint32_t uid, uint32_t gid, uint32_t flags,
                               bool has_acl = false) {
    return IsOpenPermittedByMode({.mode = mode, .uid = 10, .gid = 20}, has_acl, uid, gid, flags);
  };
  EXPECT_TRUE(is_permitted(0000, 0, 0, O_RDWR));
  EXPECT_TRUE(is_permitted(0600, 10, 99, O_RDWR));
  EXPECT_FALSE(is_permitted(0466, 10, 20, O_RDONLY | O_TRUNC));
  EXPECT_TRUE(is_permitted(0660, 11, 20, O_WRONLY));
  EXPECT_FALSE(is_permitted(0660, 11, 99, O_WRONLY));
  EXPECT_FALSE(is_permitted(0606, 11, 99, O_WRONLY)) << "20 may be a supplementary group";
  EXPECT_TRUE(is_permitted(0666, 11, 99, O_WRONLY));
  EXPECT_FALSE(is_permitted(0666, 11, 99, O_WRONLY, /*has_acl=*/true));
}

}  // namespace
}  // namespace wutong
