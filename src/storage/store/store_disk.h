#pragma once

#include <cstdint>
#include <vector>

#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "store/format.h"
#include "store/operation_tracker.h"

namespace wutong::store {

// A device makes no progress while a request is older than this.
inline constexpr Duration kStallTimeout = 5s;
// Applies while no request completes. With a lease added, it bounds the stall of other nodes.
inline constexpr Duration kHangTimeout = 1250ms;

// Page-aligned buffers for consecutive bytes of the disk.
struct DiskWrite {
  uint64_t offset = 0;
  uint64_t size = 0;
  std::vector<Buffer> segments;
};

// Appends a write of `segment`, or extends the last write if the two are adjacent.
void AddDiskWrite(std::vector<DiskWrite>& writes, uint64_t offset, Buffer segment);

// The store's access to its disk: data page addressing, counters and health. After the first
// failure every request fails, because a failed flush leaves the disk's contents unknown.
class StoreDisk {
 public:
  StoreDisk(EventLoop& loop, Disk& disk, const Superblock& superblock);

  uint64_t GetAllocatedPrefixSize() const { return disk_.GetAllocatedPrefixSize(); }
  const Superblock& GetSuperblock() const { return superblock_; }

  Task<Result<Buffer>> Read(uint64_t offset, size_t size);
  // Runs `writes` concurrently. With `is_durable`, one flush follows.
  Task<Result<>> Write(std::vector<DiskWrite> writes, bool is_durable);

  // Appends the writes that store `data` in `extents`. Copies only what is not page-aligned.
  void AddDataWrites(std::vector<DiskWrite>& writes, const Extents& extents,
                     const Buffer& data) const;
  // Reads and verifies the chunks of `entry` that `slice` selects.
  Task<Result<Block>> ReadBlock(BlockSlice slice, Entry entry);

  // Records `result` if it is the first failure, and returns it.
  template <typename T>
  Result<T> RecordFailure(Result<T> result) {
    if (!result) SetFailed(result.error());
    return result;
  }
  const Result<>& GetStatus() const { return status_; }
  bool IsMakingProgress() const;

 private:
  template <typename T>
  Result<T> RecordCompletion(Result<T> result) {
    last_completion_time_ = loop_.GetTime();
    return RecordFailure(std::move(result));
  }
  void SetFailed(const Error& error);
  Task<Result<Buffer>> ReadExtents(Extents extents);

  EventLoop& loop_;
  Disk& disk_;
  Superblock superblock_;
  Result<> status_;
  OperationTracker requests_;
  TimePoint last_completion_time_;
  int64_t& flush_count_;
  int64_t& write_count_;
  int64_t& written_bytes_;
  int64_t& read_bytes_;
};

}  // namespace wutong::store
