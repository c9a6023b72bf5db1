#include "store/device_queue.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace wutong::store {
namespace {

// Of each kind, the device has at most 64 requests or 16 MiB.
constexpr int64_t kSlotCount = 64;
constexpr size_t kSlotSize = 256 * kKiB;
// How long a request may be the oldest while later ones complete. A device with a backlog must also
// complete kSlotCount slots in this time.
constexpr Duration kStallTimeout = 5s;
// An error may be transient, so the delay starts short, and doubles with each failure.
constexpr Duration kMinRetryDelay = 10s;
// Longer than a disk takes to return to service.
constexpr Duration kFailedReadLifetime = 10min;

int64_t CountSlots(size_t size) { return std::max<int64_t>(1, (size + kSlotSize - 1) / kSlotSize); }

}  // namespace

DeviceQueue::DeviceQueue(EventLoop& loop, Disk& disk,
                         std::function<void(const Error&)> on_slow_read_error)
    : loop_(loop),
      disk_(disk),
      on_slow_read_error_(std::move(on_slow_read_error)),
      read_slots_(kSlotCount),
      durable_write_slots_(kSlotCount),
      cached_write_slots_(kSlotCount),
      scope_(loop) {}

template <typename T>
Task<Result<T>> DeviceQueue::TrackRequest(Task<Result<T>> task, size_t size) {
  Request request{.submit_time = loop_.GetTime(),
                  .front_time = loop_.GetTime(),
                  .completed_slot_count = completed_slot_count_};
  requests_.push_back(request);
  Result<T> result = co_await task;
  last_completion_time_ = loop_.GetTime();
  completed_slot_count_ += CountSlots(size);
  if (&requests_.front() == &request) {
    requests_.pop_front();
    if (!requests_.empty()) requests_.front().front_time = last_completion_time_;
  }
  co_return result;
}

bool DeviceQueue::IsMakingProgress() const {
  if (requests_.empty()) return true;
  const Request& oldest = requests_.front();
  const TimePoint now = loop_.GetTime();
  const Duration age = now - oldest.submit_time;
  const int64_t slot_count = completed_slot_count_ - oldest.completed_slot_count;
  if (age > kStallTimeout && slot_count < kSlotCount * age / kStallTimeout) return false;
  return now - std::max(oldest.submit_time, last_completion_time_) <= kHangTimeout &&
         now - oldest.front_time <= kStallTimeout;
}

Task<Result<Buffer>> DeviceQueue::Read(uint64_t offset, size_t size,
                                       std::optional<BlockNumber> block_number) {
  const Semaphore::Permit permit = co_await read_slots_.Acquire(CountSlots(size));
  std::erase_if(failed_reads_, [this](const auto& read) { return !IsRecent(*read); });
  for (const auto& read : failed_reads_) {
    if (loop_.GetTime() < read->retry_time && offset <= read->offset &&
        read->offset + read->size <= offset + size) {
      co_return *read->result;
    }
  }
  co_return co_await TrackRequest(
      SubmitRead(std::make_shared<PendingRead>(offset, size, block_number)), size);
}

Task<Result<Buffer>> DeviceQueue::SubmitRead(std::shared_ptr<PendingRead> read) {
  // A separate task, because a disk that goes out of service has its reads cancelled.
  scope_.Spawn(CompleteRead(read));
  while (!read->result) co_await read->completed.Wait();
  co_return *read->result;
}

Task<> DeviceQueue::CompleteRead(std::shared_ptr<PendingRead> read) {
  const TimePoint start_time = loop_.GetTime();
  read->result = co_await disk_.Read(read->offset, read->size);
  read->completed.NotifyAll();
  if (*read->result || loop_.GetTime() - start_time <= kHangTimeout) co_return;
  RecordFailedRead(read);
  on_slow_read_error_(read->result->error());
}

void DeviceQueue::RecordFailedRead(std::shared_ptr<PendingRead> read) {
  auto entry = std::ranges::find_if(failed_reads_, [&read](const auto& earlier) {
    return earlier->offset == read->offset && earlier->size == read->size;
  });
  if (entry == failed_reads_.end()) {
    entry = failed_reads_.insert(entry, std::move(read));
  } else if (loop_.GetTime() < (*entry)->retry_time) {
    return;  // The two reads were concurrent.
  }
  PendingRead& failed = **entry;
  failed.retry_delay = std::clamp(2 * failed.retry_delay, kMinRetryDelay, kFailedReadLifetime);
  failed.retry_time = loop_.GetTime() + failed.retry_delay;
}

bool DeviceQueue::IsRecent(const PendingRead& read) const {
  return loop_.GetTime() - read.retry_time < kFailedReadLifetime;
}

std::set<BlockNumber> DeviceQueue::ListUnreadableBlocks() const {
  std::set<BlockNumber> numbers;
  for (const auto& read : failed_reads_) {
    if (read->block_number && IsRecent(*read)) numbers.insert(*read->block_number);
  }
  return numbers;
}

Task<Result<>> DeviceQueue::SubmitWrite(const DiskWrite& write, Semaphore& slots, bool has_flush) {
  const Semaphore::Permit permit = co_await slots.Acquire(CountSlots(write.size));
  CO_TRY(co_await TrackRequest(disk_.Write(write.offset, write.segments, has_flush), write.size));
  std::erase_if(failed_reads_, [&write](const auto& read) {
    return read->offset < write.offset + write.size && write.offset < read->offset + read->size;
  });
  co_return {};
}

Task<Result<>> DeviceQueue::Write(const std::vector<DiskWrite>& writes, bool is_durable) {
  Semaphore& slots = is_durable ? durable_write_slots_ : cached_write_slots_;
  const TimePoint start_time = loop_.GetTime();
  if (writes.size() == 1) {
    CO_TRY(co_await SubmitWrite(writes.front(), slots, is_durable));
  } else {
    std::vector<Task<Result<>>> tasks;
    tasks.reserve(writes.size());
    for (const DiskWrite& write : writes)
      tasks.push_back(SubmitWrite(write, slots, /*has_flush=*/false));
    CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
    if (is_durable) CO_TRY(co_await TrackRequest(disk_.Flush(), /*size=*/0));
  }
  // A flush without a write may not reach the medium.
  if (is_durable && !writes.empty()) {
    write_latencies_[durable_write_count_++ % write_latencies_.size()] =
        loop_.GetTime() - start_time;
  }
  co_return {};
}

}  // namespace wutong::store
