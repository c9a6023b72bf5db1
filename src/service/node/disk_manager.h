#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/member/local_disks.h"
#include "runtime/disk.h"
#include "store/open_store.h"

namespace wutong::node {

// Opens a device or a file. If `size_if_new` is not 0, a file that does not exist is created.
// Fails with kUnavailable for a device that may yet appear.
using DiskOpener =
    std::function<Task<Result<std::shared_ptr<Disk>>>(std::string path, uint64_t size_if_new)>;
using StoreWrapper = std::function<std::unique_ptr<store::BlockStore>(
    const std::string& path, std::unique_ptr<store::BlockStore>)>;

// Opens and closes the stores of a node's disks.
class DiskManager {
 public:
  // The disks share the memory of `options`. `storage` and `wrap_store` are optional.
  DiskManager(EventLoop& loop, DiskOpener open_disk, cluster::MapStorage* storage,
              store::StoreOptions options, StoreWrapper wrap_store);

  // Opens the disks with which the node starts. One that the node has never had is created if
  // necessary, and its error is returned. Any other becomes a failed disk if it cannot be opened,
  // unless it is in use or of another cluster or format. A slow one is left to the background.
  Task<Result<>> OpenDisks(std::vector<std::string> paths, uint64_t size_if_new);
  // Adds a disk, or replaces a failed one. Does nothing if `path` has a working one.
  Task<Result<>> AddDisk(std::string path, uint64_t size_if_new);
  // Does what AddDisk does, but passes the store to `prepare` instead of using it.
  Task<Result<>> PrepareDisk(std::string path, uint64_t size_if_new,
                             std::function<Task<Result<>>(store::BlockStore&)> prepare);
  // Closes the disk, and leaves its contents as they are.
  Task<> RemoveDisk(std::string path);

  cluster::LocalDisks& GetDisks() { return disks_; }
  // In the order of their paths.
  std::vector<std::shared_ptr<store::BlockStore>> ListStores() const;

 private:
  Task<Result<std::shared_ptr<cluster::LocalDisk>>> OpenDisk(std::string path,
                                                             uint64_t size_if_new);
  Task<Result<std::shared_ptr<cluster::LocalDisk>>> FindOrOpenDisk(std::string path,
                                                                   uint64_t size_if_new);
  Task<> ReopenDisk(std::string path);
  Task<> SaveKnownPaths();

  EventLoop& loop_;
  DiskOpener open_disk_;
  cluster::MapStorage* storage_;
  store::StoreOptions options_;
  StoreWrapper wrap_store_;
  std::set<std::string> known_paths_;  // A disk has been opened at each.
  cluster::LocalDisks disks_;
  size_t reopening_count_ = 0;
  Condition reopened_;
  Result<> refusal_;
  Semaphore mutex_;
  TaskScope scope_;
};

}  // namespace wutong::node
