#include "fuse_linux/procfs/creation_call.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "fuse_linux/procfs/process_status.h"

namespace wutong::fuse {
namespace {

// The open of a FIFO sleeps until its other end is opened.
std::string ReadPathOfBlockedOpen(const std::string& path, int flags) {
  EXPECT_EQ(mkfifo(path.c_str(), 0600), 0);
  std::atomic<ThreadId> thread_id = ThreadId::kInvisible;
  std::jthread opener([&] {
    thread_id = static_cast<ThreadId>(gettid());
    close(open(path.c_str(), O_WRONLY | flags, 0600));
  });
  std::optional<std::string> created_path;
  while (!created_path) {
    std::this_thread::yield();
    if (ReadSystemCall(thread_id) == SystemCall::kOpen) created_path = ReadCreatedPath(thread_id);
  }
  close(open(path.c_str(), O_RDONLY));
  opener.join();
  std::filesystem::remove(path);
  return *created_path;
}

TEST(CreationCallTest, ReadsPathOnlyOfOpenThatCreates) {
  const std::string path =
      testing::TempDir() + std::string(600, '/') + "fifo." + std::to_string(getpid());
  EXPECT_EQ(ReadPathOfBlockedOpen(path, O_CREAT), path);
  EXPECT_EQ(ReadPathOfBlockedOpen(path, 0), "");
}

}  // namespace
}  // namespace wutong::fuse
