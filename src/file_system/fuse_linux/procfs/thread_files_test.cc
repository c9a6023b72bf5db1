#include "fuse_linux/procfs/thread_files.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "real_runtime/posix.h"

namespace wutong::fuse {
namespace {

TEST(ThreadFilesTest, FindsDescriptorOnlyWhileItIsOpen) {
  real_runtime::OwnedDescriptor descriptor(memfd_create("texture", MFD_CLOEXEC));
  struct stat status{};
  ASSERT_EQ(fstat(descriptor.Get(), &status), 0);
  const MountedFile file{fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev)),
                         status.st_ino};
  const auto thread_id = static_cast<ThreadId>(gettid());
  EXPECT_TRUE(MayHaveDescriptor(thread_id, file));
  descriptor = real_runtime::OwnedDescriptor();
  EXPECT_FALSE(MayHaveDescriptor(thread_id, file));
}

}  // namespace
}  // namespace wutong::fuse
