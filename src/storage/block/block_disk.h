#pragma once

#include <memory>

#include "cluster/member/local_disks.h"
#include "runtime/disk.h"
#include "store/block_store.h"

namespace wutong::block {

// A store as a disk of the cluster. A block server requires all its disks to be of this class.
class BlockDisk final : public cluster::LocalDisk {
 public:
  // `device` is optional, and lives as long as `store`.
  explicit BlockDisk(std::shared_ptr<store::BlockStore> store, const Disk* device = nullptr)
      : store_(std::move(store)), device_(device) {}

  static const std::shared_ptr<store::BlockStore>& GetStore(const cluster::LocalDisk& disk) {
    return dynamic_cast<const BlockDisk&>(disk).store_;
  }

  // As in DiskStatus. The disk's server maintains it.
  static const std::shared_ptr<std::set<GroupId>>& GetVerifiedGroups(
      const cluster::LocalDisk& disk) {
    return dynamic_cast<const BlockDisk&>(disk).verified_groups_;
  }

  cluster::DiskStatus GetStatus() const override {
    const store::StoreUsage usage = store_->GetUsage();
    std::vector<GroupId> damaged_groups = store_->ListGroups();
    std::erase_if(damaged_groups, [this](GroupId group) {
      return store_->ListDamagedRanges(group).empty() && store_->ListPlaceholders(group).empty();
    });
    return {store_->GetDiskId(),
            usage.capacity_bytes,
            usage.used_bytes,
            store_->GetWriteCounter(),
            store_->ListGroupUsage(),
            std::move(damaged_groups),
            /*drops_obsolete_copies=*/true,
            *verified_groups_};
  }
  std::optional<Error> GetFailure() const override { return store_->GetFailure(); }
  bool IsMakingProgress() const override { return store_->IsMakingProgress(); }
  Duration GetWriteLatency() const override { return store_->GetWriteLatency(); }
  bool IsFileDeleted() const override { return device_ != nullptr && device_->IsFileDeleted(); }
  Task<Result<>> RaiseWriteCounter(uint64_t minimum) override {
    return store_->RaiseWriteCounter(minimum);
  }
  bool CanSaveMap() const override { return true; }
  Task<Result<Buffer>> LoadMap() override;
  Task<Result<>> SaveMap(Buffer contents) override;
  Task<Result<Buffer>> LoadMapDeltas() override;
  Task<Result<>> SaveMapDeltas(Buffer contents) override;

 private:
  Task<Result<>> LoadVersionOfDamagedMap();

  std::shared_ptr<store::BlockStore> store_;
  const Disk* device_;
  std::shared_ptr<std::set<GroupId>> verified_groups_ = std::make_shared<std::set<GroupId>>();
  Version map_version_ = 0;  // The highest among the blocks of the map, from LoadMap on.
  bool may_have_map_deltas_ = false;
};

}  // namespace wutong::block
