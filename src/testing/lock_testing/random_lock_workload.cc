#include "lock_testing/random_lock_workload.h"

#include "runtime/combinators.h"

namespace wutong::lock {
namespace {

constexpr uint64_t kLocksPerGroup = 4;
constexpr int kWorkersPerNode = 3;
constexpr LockRights kAllRights = 0xff;

uint32_t GenerateIndex(EventLoop& loop, uint32_t limit) { return loop.GenerateRandom() % limit; }

LockRequest GenerateRequest(EventLoop& loop, BlockNumber name) {
  const LockRequest requests[] = {{name, kModeX},          {name, kModeX | kModeNameX},
                                  {name, kModeS | kOpen},  {name, kModeS},
                                  {name, kModeIX, kModeX}, {name, kModeIS, kModeS | kNameRead},
                                  {name, kOpen},           {name, kModeX, 0, kModeIX},
                                  {name, kNameRead},       {name, kModeX | kDelete}};
  return requests[GenerateIndex(loop, std::size(requests))];
}

}  // namespace

BlockNumber RandomLockWorkload::GenerateName(EventLoop& loop) const {
  const GroupId group = GenerateIndex(loop, group_count_) * group_stride_;
  return MakeBlockNumber(group, GenerateIndex(loop, kLocksPerGroup));
}

Task<> RandomLockWorkload::RunLockedOperation(EventLoop& loop, ModelOwner& owner) const {
  std::vector<std::pair<BlockNumber, LockPin>> pins;
  for (const BlockNumber name : std::set{GenerateName(loop), GenerateName(loop)}) {
    pins.emplace_back(name, co_await owner.Lock(GenerateRequest(loop, name)));
  }
  co_await Sleep(GenerateIndex(loop, 2000) * 1us);
  for (const auto& [name, pin] : pins) {
    if (!(pin.GetRights() & kWrite)) continue;
    owner.Write(name, GenerateIndex(loop, 3) == 0 ? "" : std::to_string(loop.GenerateRandom()));
  }
}

Task<> RandomLockWorkload::RunWorker(EventLoop& loop, ModelOwner& owner,
                                     std::shared_ptr<int> /*token*/) {
  while (!is_stopping_) {
    const BlockNumber name = GenerateName(loop);
    const Duration timeout = GenerateIndex(loop, 2000) * 1us;
    const uint32_t choice = GenerateIndex(loop, 10);
    if (choice < 4) co_await RunLockedOperation(loop, owner);
    if (choice == 4) co_await RunWithTimeout(RunLockedOperation(loop, owner), timeout);
    if (choice == 5) co_await owner.Read(name, /*acquires_if_absent=*/GenerateIndex(loop, 2) == 0);
    if (choice == 6) co_await RunWithTimeout(owner.Read(name, true), timeout);
    if (choice == 7) co_await owner.Scan({MakeBlockNumber(GetGroupId(name), 0), kLocksPerGroup});
    if (choice >= 8) owner.GetClient().Release(name, 1 << GenerateIndex(loop, 8));
    ++operation_count_;
    co_await Sleep(GenerateIndex(loop, 10000) * 1us);
  }
}

void RandomLockWorkload::StartWorkers(TaskScope& scope, ModelOwner& owner) {
  for (int i = 0; i < kWorkersPerNode; ++i) {
    scope.Spawn(RunWorker(scope.GetLoop(), owner, worker_token_));
  }
}

Task<> RandomLockWorkload::AcquireEveryLock(ModelOwner& owner) const {
  for (GroupId i = 0; i < group_count_; ++i) {
    for (uint64_t index = 0; index < kLocksPerGroup; ++index) {
      co_await owner.Lock({MakeBlockNumber(i * group_stride_, index), kAllRights});
    }
  }
}

}  // namespace wutong::lock
