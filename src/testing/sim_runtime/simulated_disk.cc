#include "sim_runtime/simulated_disk.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "runtime/sync.h"

namespace wutong::sim_runtime {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;
using PageBytes = std::array<char, kPageSize>;

SimulatedDisk::Page CopyPage(const char* bytes) {
  static constexpr PageBytes kZeros{};
  if (std::memcmp(bytes, kZeros.data(), kPageSize) == 0) return nullptr;
  auto page = std::make_shared_for_overwrite<PageBytes>();
  std::memcpy(page->data(), bytes, kPageSize);
  return page;
}

}  // namespace

struct SimulatedDisk::Operation {
  uint64_t offset = 0;
  size_t size = 0;
  bool is_read = false;
  bool is_flush = false;
  std::vector<Buffer> segments;

  uint64_t preceding_write_sequence = 0;
  bool is_stalled = false;
  bool is_abandoned = false;
  std::list<std::shared_ptr<Operation>>::iterator position;
  Result<Buffer> result;
  Condition completed;
};

SimulatedDisk::SimulatedDisk(EventQueue& events, uint64_t size, SimulatedDiskOptions options)
    : events_(events), size_(size), options_(options) {}

SimulatedDisk::~SimulatedDisk() = default;

Task<Result<Buffer>> SimulatedDisk::Read(uint64_t offset, size_t size) {
  return Execute(std::make_shared<Operation>(offset, size, /*is_read=*/true));
}

Task<Result<>> SimulatedDisk::Write(uint64_t offset, std::vector<Buffer> segments,
                                    bool is_durable) {
  size_t size = 0;
  for (const Buffer& segment : segments) {
    CHECK(segment.size() % kPageSize == 0);
    CHECK(reinterpret_cast<uintptr_t>(segment.data()) % kPageSize == 0);
    size += segment.size();
  }
  CO_TRY(co_await Execute(std::make_shared<Operation>(offset, size, /*is_read=*/false, is_durable,
                                                      std::move(segments))));
  co_return {};
}

Task<Result<>> SimulatedDisk::Flush() { return Write(0, {}, /*is_durable=*/true); }

Task<Result<Buffer>> SimulatedDisk::Execute(std::shared_ptr<Operation> operation) {
  CO_TRY(ValidateDiskRange(operation->offset, operation->size, size_));
  events_.AddToTrace(operation->offset + operation->size);
  operation->preceding_write_sequence = write_sequence_;
  operation->position = operations_.insert(operations_.end(), operation);
  Duration queue_delay{};
  if (options_.bytes_per_second > 0) {
    const auto round_down = [period = std::max(options_.quota_period, 1ns)](Duration time) {
      return time - (time % period);
    };
    transfer_end_time_ = std::max(transfer_end_time_, round_down(events_.GetTime())) +
                         Duration(operation->size * 1'000'000'000 / options_.bytes_per_second);
    queue_delay = std::max(0ns, round_down(transfer_end_time_) - events_.GetTime());
  }
  if (operation->is_read && HasUnreadablePage(*operation))
    queue_delay += options_.read_error_latency;
  ScheduleCompletion(operation, queue_delay);
  co_await operation->completed.Wait();
  co_return std::move(operation->result);
}

void SimulatedDisk::ScheduleCompletion(const std::shared_ptr<Operation>& operation,
                                       Duration queue_delay) {
  const Duration latency =
      events_.GetRandom().GenerateDuration(options_.min_latency, options_.max_latency);
  events_.ScheduleAfter(queue_delay + latency, [this, operation] {
    if (operation->is_abandoned) return;
    operation->is_stalled = is_hung_;
    if (!is_hung_) Complete(*operation);
  });
}

void SimulatedDisk::Complete(Operation& operation) {
  operations_.erase(operation.position);
  operation.completed.NotifyAll();
  if (is_failing_) {
    operation.result =
        MakeError(ErrorCode::kIo, "simulated disk failure at offset {}", operation.offset);
    return;
  }
  if (operation.is_read) {
    ++statistics_.read_count;
    statistics_.read_bytes += operation.size;
    if (HasUnreadablePage(operation)) {
      operation.result =
          MakeError(ErrorCode::kIo, "simulated unreadable sector in the {} bytes at offset {}",
                    operation.size, operation.offset);
    } else {
      operation.result = ReadPages(operation.offset, operation.size);
    }
    return;
  }
  if (!WriteToCache(operation)) {
    operation.result =
        MakeError(ErrorCode::kNoSpace, "simulated full host at offset {}", operation.offset);
    return;
  }
  if (!operation.is_flush) return;
  ++statistics_.flush_count;
  std::erase_if(unflushed_writes_, [&](const UnflushedWrite& write) {
    return write.sequence <= operation.preceding_write_sequence ||
           write.page_index * kPageSize - operation.offset < operation.size;
  });
}

bool SimulatedDisk::WriteToCache(const Operation& operation) {
  if (operation.segments.empty()) return true;
  ++write_sequence_;
  ++statistics_.write_count;
  statistics_.written_bytes += operation.size;
  uint64_t page_index = operation.offset / kPageSize;
  for (const Buffer& segment : operation.segments) {
    for (size_t offset = 0; offset < segment.size(); offset += kPageSize, ++page_index) {
      if (is_host_full_ && !pages_.contains(page_index)) return false;
      if (const auto page = unreadable_pages_.find(page_index);
          page != unreadable_pages_.end() && page->second == SectorFault::kUntilWritten) {
        unreadable_pages_.erase(page);
      }
      unflushed_writes_.push_back({write_sequence_, page_index,
                                   ReplacePage(page_index, CopyPage(segment.data() + offset))});
    }
  }
  return true;
}

bool SimulatedDisk::HasUnreadablePage(const Operation& operation) const {
  const auto page = unreadable_pages_.lower_bound(operation.offset / kPageSize);
  return page != unreadable_pages_.end() &&
         page->first * kPageSize < operation.offset + operation.size;
}

Buffer SimulatedDisk::ReadPages(uint64_t offset, size_t size) const {
  Buffer buffer = Buffer::AllocateAligned(size);
  for (size_t position = 0; position < size; position += kPageSize) {
    char* output = buffer.GetMutableData() + position;
    if (const auto page = pages_.find((offset + position) / kPageSize); page != pages_.end()) {
      std::memcpy(output, page->second->data(), kPageSize);
    } else {
      std::memset(output, 0, kPageSize);
    }
  }
  return buffer;
}

SimulatedDisk::Page SimulatedDisk::ReplacePage(uint64_t page_index, Page page) {
  if (page) return std::exchange(pages_[page_index], std::move(page));
  if (const auto entry = pages_.find(page_index); entry != pages_.end()) {
    page = std::move(entry->second);
    pages_.erase(entry);
  }
  return page;
}

void SimulatedDisk::SetHung(bool is_hung) {
  is_hung_ = is_hung;
  if (is_hung) return;
  for (const auto& operation : operations_) {
    if (std::exchange(operation->is_stalled, false)) ScheduleCompletion(operation, 0ns);
  }
}

void SimulatedDisk::FlipBit(uint64_t offset, int bit_index) {
  Buffer page = ReadPages(offset / kPageSize * kPageSize, kPageSize);
  page.GetMutableData()[offset % kPageSize] ^= 1 << bit_index;
  ReplacePage(offset / kPageSize, CopyPage(page.data()));
}

void SimulatedDisk::SetUnreadable(uint64_t offset, uint64_t size, SectorFault fault) {
  for (uint64_t page_index = offset / kPageSize; page_index * kPageSize < offset + size;
       ++page_index) {
    unreadable_pages_[page_index] = fault;
  }
}

void SimulatedDisk::AbandonOperations() {
  for (const auto& operation : std::exchange(operations_, {})) {
    operation->is_abandoned = true;
    if (!is_failing_) WriteToCache(*operation);
  }
  transfer_end_time_ = {};
}

void SimulatedDisk::LosePower() {
  AbandonOperations();
  Random& random = events_.GetRandom();
  const double loss_probability = random.SelectValue({0.0, 0.1, 0.5, 0.5, 1.0});
  std::set<uint64_t> kept_page_indexes;
  for (; !unflushed_writes_.empty(); unflushed_writes_.pop_back()) {
    const UnflushedWrite& write = unflushed_writes_.back();
    if (!kept_page_indexes.contains(write.page_index) && random.GenerateBool(loss_probability)) {
      ReplacePage(write.page_index, write.previous);
    } else {
      kept_page_indexes.insert(write.page_index);
    }
  }
}

void SimulatedDisk::RestoreImage(Image image) {
  AbandonOperations();
  unflushed_writes_.clear();
  unreadable_pages_.clear();
  pages_ = std::move(image);
}

std::vector<uint64_t> SimulatedDisk::ListPageOffsets() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(pages_.size());
  for (const auto& [page_index, page] : pages_) offsets.push_back(page_index * kPageSize);
  std::ranges::sort(offsets);
  return offsets;
}

}  // namespace wutong::sim_runtime
