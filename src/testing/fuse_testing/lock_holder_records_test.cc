// What LockHolders leaves for the node's next mount.
#include <fcntl.h>

#include "fuse_testing/model_lock_holder_store.h"
#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

struct TrackingMount {
  TrackingMount(EventLoop& loop, fs::FileSystem& file_system)
      : kernel(loop), dispatcher(loop, file_system, kernel, kernel, state, statistics) {
    dispatcher.GetLockHolders().StartTracking(std::make_unique<ModelLockHolderStore>(records),
                                              /*device=*/1);
    kernel.SetReceiver(std::bind_front(&RequestDispatcher::DispatchMessage, &dispatcher));
  }

  RequestStatistics statistics;
  ModelKernel kernel;
  ConnectionState state;
  ModelLockHolderStore::Records records;
  RequestDispatcher dispatcher;
};

TEST(LockHolderRecordsTest, StoresHolderOnlyWhileItsLockIsExclusive) {
  sim::FaultTestFarm farm({.seed = 1, .node_count = 3});
  auto& machine = farm.GetMachine(kMountedNode);
  TrackingMount& mount =
      machine.Adopt(std::make_unique<TrackingMount>(machine, farm.GetFileSystem(kMountedNode)));
  ModelKernel::Thread& thread = mount.kernel.AddThread(/*uid=*/0);
  ModelProcess process(mount.kernel, /*uid=*/0);
  ASSERT_TRUE(farm.RunTask(kMountedNode, process.MakeInode("lock", S_IFREG | 0644)));
  const auto file = farm.RunTask(kMountedNode, process.OpenFile("lock", O_RDONLY)).value();
  const auto set_lock = [&](uint32_t type) {
    const fuse_lk_in arguments{.fh = file.handle,
                               .owner = 1,
                               .lk = {.end = INT64_MAX, .type = type, .pid = thread.pid},
                               .lk_flags = FUSE_LK_FLOCK};
    return farm.RunTask(kMountedNode, mount.kernel.SendRequest(thread, FUSE_SETLK, file.inode->node,
                                                               EncodeArguments(arguments)));
  };
  const ModelLockHolderStore::Records& records = mount.records;

  ASSERT_TRUE(set_lock(F_RDLCK));
  EXPECT_TRUE(records.empty());
  ASSERT_TRUE(set_lock(F_WRLCK));
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records.begin()->second.locker_id, ThreadId{thread.pid});
  ASSERT_TRUE(set_lock(F_UNLCK));
  EXPECT_TRUE(farm.WaitUntil([&] { return records.empty(); }));
}

}  // namespace
}  // namespace wutong::fuse
