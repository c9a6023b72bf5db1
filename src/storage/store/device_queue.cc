#include "store/device_queue.h"

#include "runtime/combinators.h"

namespace wutong::store {
namespace {

// Of each kind, the device has at most 64 requests or 16 MiB.
constexpr int64_t kSlotCount = 64;
constexpr size_t kSlotSize = 256 * kKiB;
// How long a request may be the oldest while later ones complete.
constexpr Duration kStallTimeout = 5s;
// Longer than a disk takes to return to service. The error may be transient, so it expires.
constexpr Duration kFailedReadLifetime = 10min;

int64_t CountSlots(size_t size) { return (size + kSlotSize - 1) / kSlotSize; }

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
Task<Result<T>> DeviceQueue::TrackRequest(Task<Result<T>> task) {
  Request request{.submit_time = loop_.GetTime(), .front_time = loop_.GetTime()};
  requests_.push_back(request);
  Result<T> result = co_await task;
  last_completion_time_ = loop_.GetTime();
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
  return now - std::max(oldest.submit_time, last_completion_time_) <= kHangTimeout &&
         now - oldest.front_time <= kStallTimeout;
}

Task<Result<Buffer>> DeviceQueue::Read(uint64_t offset, size_t size,
                                       std::optional<BlockNumber> block_number) {
  const Semaphore::Permit permit = co_await read_slots_.Acquire(CountSlots(size));
  std::erase_if(failed_reads_, [this](const auto& read) { return !IsRecent(*read); });
  for (const auto& read : failed_reads_) {
    if (offset <= read->offset && read->offset + read->size <= offset + size) {
      co_return *read->result;
    }
  }
  co_return co_await TrackRequest(
      SubmitRead(std::make_shared<PendingRead>(offset, size, block_number)));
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
  read->end_time = loop_.GetTime();
  read->completed.NotifyAll();
  if (*read->result || read->end_time - start_time <= kHangTimeout) co_return;
  failed_reads_.push_back(read);
  on_slow_read_error_(read->result->error());
}

bool DeviceQueue::IsRecent(const PendingRead& read) const {
  return loop_.GetTime() - read.end_time < kFailedReadLifetime;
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
  CO_TRY(co_await TrackRequest(disk_.Write(write.offset, write.segments, has_flush)));
  std::erase_if(failed_reads_, [&write](const auto& read) {
    return read->offset < write.offset + write.size && write.offset < read->offset + read->size;
  });
  co_return {};
}

Task<Result<>> DeviceQueue::Write(const std::vector<DiskWrite>& writes, bool is_durable) {
  Semaphore& slots = is_durable ? durable_write_slots_ : cached_write_slots_;
  if (writes.size() == 1) co_return co_await SubmitWrite(writes.front(), slots, is_durable);
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(writes.size());
  for (const DiskWrite& write : writes)
    tasks.push_back(SubmitWrite(write, slots, /*has_flush=*/false));
  CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
  if (is_durable) co_return co_await TrackRequest(disk_.Flush());
  co_return {};
}

}  // namespace wutong::store
