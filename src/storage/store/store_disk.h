#pragma once

#include <cstdint>
#include <vector>

#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "store/device_queue.h"
#include "store/format.h"
#include "store/operation_tracker.h"

namespace wutong::store {

// Appends a write of `segment`, or extends the last write if the two are adjacent.
void AddDiskWrite(std::vector<DiskWrite>& writes, uint64_t offset, Buffer segment);
// Returns `data` if it consists of aligned pages, and otherwise a copy that is padded with zeros.
Buffer AlignToPages(Buffer data);

enum class CopySelection : uint8_t { kFirstValid, kAll };

// The store's access to its disk: page addressing, verification, counters and health.
//
// An unreadable sector or a wrong checksum is damage: that read fails with kCorrupt. After a failed
// write or a truncation, or once no copy of the superblock is readable, the disk has failed, and
// every request fails with kIo.
class StoreDisk {
 public:
  StoreDisk(EventLoop& loop, Disk& disk, const Superblock& superblock);

  uint64_t GetAllocatedPrefixSize() const { return disk_.GetAllocatedPrefixSize(); }
  const DiskLayout& GetLayout() const { return superblock_.layout; }
  const Superblock& GetSuperblock() const { return superblock_; }

  Task<Result<Buffer>> Read(uint64_t offset, size_t size);
  // Runs `writes` concurrently. With `is_durable`, one flush follows. Waits while the host file
  // system of a sparse disk file is full.
  Task<Result<>> Write(std::vector<DiskWrite> writes, bool is_durable);

  // Durably replaces every copy, and increments the commit number.
  Task<Result<>> WriteSuperblock(Superblock superblock);
  // Does that with the present superblock, whose copies may differ after a crash.
  Task<Result<>> RewriteSuperblock();
  // Reads every copy. Fails the disk if none is valid, as when it is dead, truncated or erased.
  Task<Result<>> VerifySuperblock();
  // Fails the disk if its file has been truncated. Reads nothing.
  void VerifySize();

  // Appends the writes that store `data` in `extents`. Copies only what is not page-aligned.
  void AddDataWrites(std::vector<DiskWrite>& writes, const Extents& extents,
                     const Buffer& data) const;
  // Reads and verifies the chunks of `entry` that `slice` selects.
  Task<Result<Block>> ReadBlock(BlockSlice slice, Entry entry);
  // Returns the data in the pages of `entry`, if it matches the checksums. A mismatch does not
  // count as damage.
  Task<std::optional<Buffer>> ReadIntactData(Entry entry);
  // Fails with kCorrupt if no copy is valid. Calls `on_damaged_copy` if only some are.
  Task<Result<Buffer>> ReadPage(PagePointer pointer, CopySelection selection,
                                std::function<void()> on_damaged_copy = nullptr);

  // Counts and logs damage, and returns it as a kCorrupt error.
  std::unexpected<Error> RecordDamage(std::string description);
  // Returns a count that grows with all damage, once it is above `known_count`.
  Task<uint64_t> WaitForDamage(uint64_t known_count);
  uint64_t GetDamageCount() const { return damage_count_; }
  // The data pages of the reads that the device has failed since the last call.
  Extents TakeUnreadableExtents() { return std::exchange(unreadable_extents_, {}); }
  std::set<BlockNumber> ListUnreadableBlocks() const { return queue_.ListUnreadableBlocks(); }

  void SetFailed(const Error& error);
  const Result<>& GetStatus() const { return status_; }
  bool IsMakingProgress() const;
  Duration GetWriteLatency() const { return queue_.GetWriteLatency(); }

 private:
  Task<Result<Buffer>> ReadFromDevice(uint64_t offset, size_t size,
                                      std::optional<BlockNumber> block_number = {});
  Task<Result<Buffer>> ReadExtent(Extent extent, std::optional<BlockNumber> block_number = {});
  Task<Result<Buffer>> ReadExtents(Extents extents, std::optional<BlockNumber> block_number = {});
  // Returns the disk's failure if the superblock is gone too, and otherwise records damage.
  Task<std::unexpected<Error>> ClassifyReadError(std::string description);
  void NotifyDamage();
  bool IsCurrentCopy(const Result<Superblock>& copy) const;

  EventLoop& loop_;
  Disk& disk_;
  Superblock superblock_;
  Semaphore superblock_mutex_;
  bool is_second_copy_current_ = true;
  Result<> status_;
  OperationTracker full_host_waits_;
  TimePoint next_warning_time_;
  uint64_t damage_count_ = 0;
  Condition damage_found_;
  Extents unreadable_extents_;
  int64_t& flush_count_;
  int64_t& write_count_;
  int64_t& written_bytes_;
  int64_t& read_bytes_;
  int64_t& node_damage_count_;
  DeviceQueue queue_;
};

}  // namespace wutong::store
