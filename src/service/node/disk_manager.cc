#include "node/disk_manager.h"

#include "block/block_disk.h"
#include "node/known_disk_paths.h"
#include "runtime/combinators.h"

namespace wutong::node {
namespace {

constexpr Duration kOpenTimeout = 10s;
// Longer than systemd waits for a device at boot.
constexpr Duration kDeviceTimeout = 2min;
constexpr Duration kDeviceRetryInterval = 500ms;
constexpr size_t kMinMemoryShareBytes = 256 * kKiB;

// The store is destroyed first.
struct StoreOwner {
  std::shared_ptr<Disk> device;
  std::unique_ptr<store::BlockStore> store;
};

std::unexpected<Error> MakeOpeningError(const std::string& path) {
  return MakeError(ErrorCode::kUnavailable, "disk {:?} is being opened", path);
}

}  // namespace

DiskManager::DiskManager(EventLoop& loop, DiskOpener open_disk, cluster::MapStorage* storage,
                         store::StoreOptions options, StoreWrapper wrap_store)
    : loop_(loop),
      open_disk_(std::move(open_disk)),
      storage_(storage),
      options_(std::move(options)),
      wrap_store_(std::move(wrap_store)),
      scope_(loop) {}

Task<Result<>> DiskManager::OpenDisks(std::vector<std::string> paths, uint64_t size_if_new) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (storage_ != nullptr) {
    known_paths_ = co_await LoadKnownDiskPaths(*storage_);
    std::erase_if(known_paths_,
                  [&](const auto& path) { return std::ranges::count(paths, path) == 0; });
  }
  for (const std::string& path : paths) CHECK(disks_.SetDisk(path, MakeOpeningError(path)));
  const TimePoint deadline = loop_.ComputeDeadline(kOpenTimeout);
  for (const std::string& path : known_paths_) {
    ++reopening_count_;
    scope_.Spawn(ReopenDisk(path));
  }
  for (const std::string& path : paths) {
    if (known_paths_.contains(path)) continue;
    CO_TRY(disks_.SetDisk(path, CO_TRY(co_await OpenDisk(path, size_if_new))));
    known_paths_.insert(path);
    co_await SaveKnownPaths();
  }
  while (reopening_count_ > 0 && loop_.GetTime() < deadline) co_await reopened_.WaitUntil(deadline);
  co_return refusal_;
}

Task<> DiskManager::ReopenDisk(std::string path) {
  const TimePoint deadline = loop_.ComputeDeadline(kDeviceTimeout);
  auto disk = co_await OpenDisk(path, /*size_if_new=*/0);
  while (!disk && disk.error().code == ErrorCode::kUnavailable && loop_.GetTime() < deadline) {
    co_await Sleep(kDeviceRetryInterval);
    if (!known_paths_.contains(path)) break;
    disk = co_await OpenDisk(path, /*size_if_new=*/0);
  }
  --reopening_count_;
  reopened_.NotifyAll();
  if (!known_paths_.contains(path)) co_return;  // It has been removed meanwhile.
  const Result<> result = disk ? disks_.SetDisk(path, disk) : std::unexpected(disk.error());
  if (!result) {
    Log(LogLevel::kError, "the node runs without disk {:?}: {}", path, result.error().message);
    CHECK(disks_.SetDisk(path, MakeError(ErrorCode::kIo, "{}", result.error().message)));
    // A disk that was truncated or erased under writes has data, but no superblock.
    if (result.error().code == ErrorCode::kConflict && result.error().posix_errno != EMEDIUMTYPE) {
      refusal_ = result;
    }
  }
}

Task<Result<std::shared_ptr<cluster::LocalDisk>>> DiskManager::FindOrOpenDisk(
    std::string path, uint64_t size_if_new) {
  if (const auto present = disks_.FindDisk(path)) {
    const std::optional<Error> failure = (*present)->GetFailure();
    if (!failure && (*present)->IsFileDeleted()) {
      co_return MakeError(ErrorCode::kConflict,
                          "the deleted file of disk {:?} is still in use; run 'wutong disk remove' "
                          "once it is drained",
                          path);
    }
    if (!failure) co_return present;
    // This releases the lock on the device.
    CHECK(disks_.SetDisk(path, std::unexpected(*failure)));
  } else if (present.error().code == ErrorCode::kUnavailable) {
    co_return std::unexpected(present.error());
  } else if (present.error().code == ErrorCode::kNotFound &&
             disks_.GetDiskCount() >= cluster::kMaxDiskCountPerNode) {
    co_return MakeError(ErrorCode::kNoSpace, "a node has at most {} disks",
                        cluster::kMaxDiskCountPerNode);
  }
  co_return co_await OpenDisk(path, size_if_new);
}

Task<Result<>> DiskManager::PrepareDisk(std::string path, uint64_t size_if_new,
                                        std::function<Task<Result<>>(store::BlockStore&)> prepare) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const auto disk = CO_TRY(co_await FindOrOpenDisk(path, size_if_new));
  CO_TRY(disks_.CheckDiskIsUnique(path, disk->GetStatus().uuid));
  co_return co_await prepare(*block::BlockDisk::GetStore(*disk));
}

Task<Result<>> DiskManager::AddDisk(std::string path, uint64_t size_if_new) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const auto disk = CO_TRY(co_await FindOrOpenDisk(path, size_if_new));
  if (disks_.FindDisk(path).value_or(nullptr) == disk) co_return {};
  CO_TRY(disks_.SetDisk(path, disk));
  known_paths_.insert(path);
  co_await SaveKnownPaths();
  co_return {};
}

Task<> DiskManager::RemoveDisk(std::string path) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  disks_.RemoveDisk(path);
  known_paths_.erase(path);
  co_await SaveKnownPaths();
}

std::vector<std::shared_ptr<store::BlockStore>> DiskManager::ListStores() const {
  std::vector<std::shared_ptr<store::BlockStore>> stores;
  for (const auto& disk : disks_.ListOpenDisks())
    stores.push_back(block::BlockDisk::GetStore(*disk));
  return stores;
}

Task<Result<std::shared_ptr<cluster::LocalDisk>>> DiskManager::OpenDisk(std::string path,
                                                                        uint64_t size_if_new) {
  const auto present = disks_.FindDisk(path);
  const bool is_new = !present && present.error().code == ErrorCode::kNotFound;
  store::StoreOptions options = options_;
  for (size_t* byte_count : {&options.memory_budget_bytes, &options.index_cache_bytes}) {
    *byte_count = std::max(*byte_count / (disks_.GetDiskCount() + is_new),
                           std::min(*byte_count, kMinMemoryShareBytes));
  }
  const auto owner = std::make_shared<StoreOwner>(CO_TRY(co_await open_disk_(path, size_if_new)));
  owner->store = CO_TRY(co_await store::OpenBlockStore(loop_, *owner->device, options));
  if (wrap_store_) owner->store = wrap_store_(path, std::move(owner->store));
  co_return std::make_shared<block::BlockDisk>(
      std::shared_ptr<store::BlockStore>(owner, owner->store.get()), owner->device.get());
}

Task<> DiskManager::SaveKnownPaths() {
  if (storage_ == nullptr) co_return;
  const Result<> result =
      co_await storage_->Save(kKnownPathsFile, EncodeTagged(KnownPaths{known_paths_}));
  if (!result) Log(LogLevel::kWarning, "cannot save the list of disks: {}", result.error().message);
}

}  // namespace wutong::node
