#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "runtime/disk.h"
#include "sim_runtime/event_queue.h"

namespace wutong::sim_runtime {

struct SimulatedDiskOptions {
  Duration min_latency = 50us;
  Duration max_latency = 300us;
  // Transfers queue behind each other at this rate. 0 is unlimited.
  uint64_t bytes_per_second = 0;
  // If set, that rate is a quota instead: each period's first bytes take no time, and others wait.
  Duration quota_period{};
  // Added to a read of an unreadable page, as by the retries of a hard disk.
  Duration read_error_latency{};
};

enum class SectorFault : uint8_t {
  kUntilWritten,  // As on a drive that remaps the sector.
  kPermanent,     // Writes still succeed.
};

// A sparse in-memory disk with a volatile write cache. Concurrent operations complete in any order.
class SimulatedDisk final : public Disk {
 public:
  using Page = std::shared_ptr<const std::array<char, Buffer::kPageSize>>;
  // By page index. An absent page holds zeros. Copies share their pages.
  using Image = boost::unordered_flat_map<uint64_t, Page>;

  // `events` must not run after this disk is destroyed.
  SimulatedDisk(EventQueue& events, uint64_t size, SimulatedDiskOptions options = {});
  ~SimulatedDisk() override;

  uint64_t GetSize() const override { return size_; }
  Task<Result<Buffer>> Read(uint64_t offset, size_t size) override;
  Task<Result<>> Write(uint64_t offset, std::vector<Buffer> segments, bool is_durable) override;
  Task<Result<>> Flush() override;

  // May be changed at any time.
  SimulatedDiskOptions& GetOptions() { return options_; }
  // While the disk is hung, no operation completes.
  void SetHung(bool is_hung);
  // While the disk is failing, operations complete with kIo.
  void SetFailing(bool is_failing) { is_failing_ = is_failing; }
  void FlipBit(uint64_t offset, int bit_index = 0);
  // A read of a page that overlaps these bytes completes with kIo.
  void SetUnreadable(uint64_t offset, uint64_t size = 1,
                     SectorFault fault = SectorFault::kUntilWritten);
  // As for a sparse file on a full file system: a write stops at its first page that holds only
  // zeros, and completes with kNoSpace.
  void SetHostFull(bool is_host_full) { is_host_full_ = is_host_full; }

  // The end of a process: the writes in progress reach the cache, and no operation completes.
  void AbandonOperations();
  // Like AbandonOperations, then keeps a random subset of the unflushed page writes.
  void LosePower();

  Image CopyImage() const { return pages_; }
  // Replaces the contents; an empty image is a new disk. Abandons the operations in progress.
  void RestoreImage(Image image);
  // The offsets of the pages that are not all zeros, ascending.
  std::vector<uint64_t> ListPageOffsets() const;

  struct Statistics {
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t flush_count = 0;  // Includes durable writes.
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
  };
  const Statistics& GetStatistics() const { return statistics_; }

 private:
  struct Operation;
  struct UnflushedWrite {
    uint64_t sequence;
    uint64_t page_index;
    Page previous;
  };

  Task<Result<Buffer>> Execute(std::shared_ptr<Operation> operation);
  void ScheduleCompletion(const std::shared_ptr<Operation>& operation, Duration queue_delay);
  void Complete(Operation& operation);
  // Returns false if the host is full.
  bool WriteToCache(const Operation& operation);
  bool HasUnreadablePage(const Operation& operation) const;
  Buffer ReadPages(uint64_t offset, size_t size) const;
  // Returns the previous contents.
  Page ReplacePage(uint64_t page_index, Page page);

  EventQueue& events_;
  uint64_t size_;
  SimulatedDiskOptions options_;
  Statistics statistics_;
  Image pages_;
  std::vector<UnflushedWrite> unflushed_writes_;
  uint64_t write_sequence_ = 0;
  std::list<std::shared_ptr<Operation>> operations_;
  Duration transfer_end_time_{};
  std::map<uint64_t, SectorFault> unreadable_pages_;
  bool is_host_full_ = false;
  bool is_hung_ = false;
  bool is_failing_ = false;
};

}  // namespace wutong::sim_runtime
