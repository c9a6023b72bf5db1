// An execve(2) races with a writer of the same file on another node.
#include <fcntl.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

using Descriptor = ModelProcess::Descriptor;

constexpr size_t kWriter = 3;
constexpr size_t kRunner = 4;
constexpr uint64_t kSeedCount = 40;

// A third node is the master of the file's locks.
class ProgramFarm : public sim::FaultTestFarm {
 public:
  explicit ProgramFarm(uint64_t seed) : FaultTestFarm({.seed = seed, .node_count = 5}) {
    Call(0, &PathClient::WriteFile, "/tool", "program");
    const fs::InodeNumber inode = Call(0, &PathClient::GetAttributes, "/tool").inode;
    CHECK(RunTask(0, GetFileSystem(0).SetAttributes(inode, {.mode = 0755})));
  }

  sim::PendingCall<Descriptor> StartWritableOpen() {
    return StartTask(kWriter, RunAfterDelay(writer_.OpenFile("tool", O_WRONLY)));
  }
  sim::PendingCall<Descriptor> StartProgram() {
    return StartTask(kRunner, RunAfterDelay(runner_.OpenFile("tool", O_RDONLY | kExecuteFlag)));
  }
  sim::PendingCall<void> StartWrite(Descriptor file) {
    return StartTask(kWriter, RunAfterDelay(writer_.AppendBytes(std::move(file), "line")));
  }
  void CloseFile(size_t index, const sim::PendingCall<Descriptor>& open) {
    if (**open) RunTask(index, (index == kWriter ? writer_ : runner_).CloseFile(***open));
  }

  // Returns ETIMEDOUT if the call is still waiting after 500 ms.
  template <typename T>
  int WaitForErrno(const sim::PendingCall<T>& call) {
    return GetSimulator().RunUntil([&] { return call->has_value(); }, 500ms) ? GetErrno(**call)
                                                                             : ETIMEDOUT;
  }

 private:
  ModelProcess& StartProcess(size_t index) {
    sim_runtime::SimulatedMachine& machine = GetMachine(index);
    ScriptedMount& mount = machine.Adopt(
        std::make_unique<ScriptedMount>(machine, GetFileSystem(index), KernelFeatures{true, true}));
    mount.GetKernel().DisableDelaysAndEvictions();
    return machine.Adopt(std::make_unique<ModelProcess>(mount.GetKernel(), /*uid=*/0));
  }

  template <typename T>
  Task<T> RunAfterDelay(Task<T> task) {
    co_await Sleep(GetSimulator().GetRandom().GenerateDuration(0ms, 1ms));
    co_return co_await task;
  }

  ModelProcess& writer_ = StartProcess(kWriter);
  ModelProcess& runner_ = StartProcess(kRunner);
};

TEST(ProgramRaceTest, ExactlyOneOfExecveAndWritableOpenSucceeds) {
  ProgramFarm farm(/*seed=*/1);
  std::set<int> writer_errnos;
  for (int count = 0; count < 300; ++count) {
    const auto open = farm.StartWritableOpen();
    const auto start = farm.StartProgram();
    const int writer_errno = farm.WaitForErrno(open);
    ASSERT_TRUE(writer_errno == 0 || writer_errno == ETXTBSY) << "errno=" << writer_errno;
    ASSERT_EQ(farm.WaitForErrno(start), writer_errno == 0 ? ETXTBSY : 0);
    writer_errnos.insert(writer_errno);
    farm.CloseFile(kWriter, open);
    farm.CloseFile(kRunner, start);
  }
  EXPECT_EQ(writer_errnos.size(), 2U);
}

// The first write of a new incarnation asks whether a peer has started the program meanwhile.
TEST(ProgramRaceTest, FirstWriteAfterFenceSucceedsBesideRefusedExecve) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    ProgramFarm farm(seed);
    const Descriptor file = farm.WaitForCall(farm.StartWritableOpen()).value();
    farm.GetMachine(kWriter).Pause();
    farm.RunFor(5s);
    farm.GetMachine(kWriter).Resume();
    ASSERT_TRUE(farm.WaitUntilHealthy());
    farm.RunFor(1s);
    ASSERT_EQ(farm.WaitForErrno(farm.StartProgram()), ETXTBSY);  // Fills the caches.
    const auto write = farm.StartWrite(file);
    const auto start = farm.StartProgram();
    ASSERT_EQ(farm.WaitForErrno(write), 0) << "seed=" << seed;
    ASSERT_EQ(farm.WaitForErrno(start), ETXTBSY) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace wutong::fuse
