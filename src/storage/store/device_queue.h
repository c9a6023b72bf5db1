#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "runtime/disk.h"
#include "runtime/sync.h"
#include "runtime/task_scope.h"

namespace wutong::store {

// Page-aligned buffers for consecutive bytes of the disk.
struct DiskWrite {
  uint64_t offset = 0;
  uint64_t size = 0;
  std::vector<Buffer> segments;
};

// Bounds the requests that a device has at once, and tells a hung or very slow device from a busy
// one.
//
// Reads, durable writes and other writes each have their own bound, so a backlog of file data
// delays neither the journal nor a read by more than that bound.
class DeviceQueue {
 public:
  // A device that completes no request for this long hangs. It bounds the stall of other nodes.
  static constexpr Duration kHangTimeout = 1250ms;

  // Calls `on_slow_read_error` for a read that fails after kHangTimeout, even if it was cancelled.
  DeviceQueue(EventLoop& loop, Disk& disk, std::function<void(const Error&)> on_slow_read_error);

  // Fails at once if it includes a range whose read has recently failed after kHangTimeout, and
  // that has not been written since. `block_number` is that of the data in the range, if any.
  Task<Result<Buffer>> Read(uint64_t offset, size_t size, std::optional<BlockNumber> block_number);
  // Runs `writes` concurrently. With `is_durable`, one flush follows.
  Task<Result<>> Write(const std::vector<DiskWrite>& writes, bool is_durable);

  // The `block_number` of each recent read that failed after kHangTimeout.
  std::set<BlockNumber> ListUnreadableBlocks() const;
  bool IsMakingProgress() const;
  // See BlockStore::GetWriteLatency.
  Duration GetWriteLatency() const { return std::ranges::min(write_latencies_); }

 private:
  // A request at the device for which a caller waits.
  struct Request : IntrusiveListHook {
    TimePoint submit_time;
    TimePoint front_time;              // Since when no earlier request is at the device.
    int64_t completed_slot_count = 0;  // As of `submit_time`.
  };
  struct PendingRead {
    uint64_t offset = 0;
    size_t size = 0;
    std::optional<BlockNumber> block_number;
    std::optional<Result<Buffer>> result;
    // After a slow failure, the device gets no such read until `retry_time`.
    Duration retry_delay{};
    TimePoint retry_time;
    Condition completed;
  };

  template <typename T>
  Task<Result<T>> TrackRequest(Task<Result<T>> task, size_t size);
  Task<Result<Buffer>> SubmitRead(std::shared_ptr<PendingRead> read);
  Task<> CompleteRead(std::shared_ptr<PendingRead> read);
  Task<Result<>> SubmitWrite(const DiskWrite& write, Semaphore& slots, bool has_flush);
  void RecordFailedRead(std::shared_ptr<PendingRead> read);
  bool IsRecent(const PendingRead& read) const;

  EventLoop& loop_;
  Disk& disk_;
  std::function<void(const Error&)> on_slow_read_error_;
  Semaphore read_slots_;
  Semaphore durable_write_slots_;
  Semaphore cached_write_slots_;
  IntrusiveList<Request> requests_;
  TimePoint last_completion_time_;
  int64_t completed_slot_count_ = 0;
  std::array<Duration, 4> write_latencies_{};  // Of the last durable writes, as a ring.
  size_t durable_write_count_ = 0;
  std::vector<std::shared_ptr<PendingRead>> failed_reads_;
  TaskScope scope_;
};

}  // namespace wutong::store
