#include "fuse_linux/procfs/proc_parsers.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "fuse_linux/procfs/proc_reader.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::Optional;

ThreadId GetOwnThreadId() { return static_cast<ThreadId>(gettid()); }

TEST(ProcParsersTest, AcceptEmptyText) {
  EXPECT_EQ(ThreadStatus("").GetState(), '\0');
  EXPECT_EQ(ThreadStatus("").GetMask("SigPnd"), 0);
  EXPECT_THAT(ThreadStatus("").GetNumbers("Uid"), IsEmpty());
  EXPECT_FALSE(ThreadStatus("").HasAddressSpace());
  EXPECT_FALSE(ParseThreadStat(""));
  EXPECT_THAT(ParseMappings(""), IsEmpty());
  EXPECT_EQ(ParseCallRegisters("").value().number, -1);
  EXPECT_FALSE(ParseDescriptorInfo(""));
}

TEST(ProcParsersTest, StatusFieldEndsAtItsLine) {
  const ThreadStatus status("Name:\ta\nUid:\t1\t2\t3\t4\nGroups:\t \nCapEff:\t00000000000001ff\n");
  EXPECT_THAT(status.GetNumbers("Uid"), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(status.GetNumbers("Groups"), IsEmpty());
  EXPECT_EQ(status.GetMask("CapEff"), 0x1ff);
}

TEST(ProcParsersTest, ThreadNameIsNotTakenForFields) {
  std::thread([] {
    ASSERT_EQ(pthread_setname_np(pthread_self(), "a) b\nState:\tZ"), 0);
    const std::string status = ReadThreadFile(GetOwnThreadId(), "status");
    EXPECT_EQ(ThreadStatus(status).GetState(), 'R');
    EXPECT_TRUE(ThreadStatus(status).HasAddressSpace());
    EXPECT_THAT(ParseThreadStat(ReadThreadFile(GetOwnThreadId(), "stat")),
                Optional(FieldsAre(false, 0, testing::Gt(0))));
    EXPECT_THAT(ListThreads(static_cast<ThreadId>(getpid())), Contains(GetOwnThreadId()));
  }).join();
}

TEST(ProcParsersTest, ParseMappingAndDescriptorOfOwnFile) {
  const size_t size = getpagesize();
  const real_runtime::OwnedDescriptor file(memfd_create("name with\nline break", 0));
  struct stat status{};
  ASSERT_EQ(fstat(file.Get(), &status), 0);
  ASSERT_EQ(lseek(file.Get(), 19, SEEK_SET), 19);
  ASSERT_EQ(fcntl(file.Get(), F_SETFL, O_APPEND), 0);
  void* const memory = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.Get(), 0);
  ASSERT_NE(memory, MAP_FAILED);
  const auto address = reinterpret_cast<uintptr_t>(memory);

  EXPECT_THAT(
      ParseMappings(ReadThreadFile(GetOwnThreadId(), "maps")),
      Contains(FieldsAre(address, address + size, false, true, status.st_dev, status.st_ino)));
  EXPECT_THAT(ParseDescriptorInfo(ReadDescriptorInfo(GetOwnThreadId(), file.Get())),
              Optional(FieldsAre(19, fcntl(file.Get(), F_GETFL))));
  munmap(memory, size);
}

TEST(ProcParsersTest, ParseEachFormOfSyscallFile) {
  EXPECT_FALSE(ParseCallRegisters("running\n"));
  EXPECT_THAT(ParseCallRegisters("-1 0x7ffc0 0x401000\n"),
              Optional(FieldsAre(-1, testing::Each(0), 0, 0)));
  EXPECT_THAT(ParseCallRegisters("17 0x3 0xa0 0x10 0x0 0x0 0x6 0x7ffc0 0x401000\n"),
              Optional(FieldsAre(17, ElementsAre(3, 0xa0, 0x10, 0, 0, 6), 0x7ffc0, 0x401000)));
}

}  // namespace
}  // namespace wutong::fuse
