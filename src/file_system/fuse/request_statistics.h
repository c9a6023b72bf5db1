// What a mount records about its requests besides counters. Recording allocates nothing
// unless callers are being sampled.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <string_view>
#include <vector>

#include "fs/file_system.h"

namespace wutong::fuse {

struct LatencyHistogram {
  static constexpr Duration kFirstBound = 8us;
  static constexpr size_t kBucketCount = 23;

  // A bucket holds the latencies up to its bound and above the previous one. The last is unbounded.
  static constexpr Duration GetUpperBound(size_t index) { return kFirstBound * (1 << index); }

  void Record(Duration latency) {
    const uint64_t multiple = std::max(latency - 1ns, 0ns) / kFirstBound;
    ++counts[std::min<size_t>(std::bit_width(multiple), kBucketCount - 1)];
    sum += latency;
  }
  uint64_t GetCount() const;
  // Interpolates linearly within a bucket. Returns 0 if the histogram is empty.
  Duration EstimateQuantile(double quantile) const;
  LatencyHistogram& operator+=(const LatencyHistogram& other);
  LatencyHistogram& operator-=(const LatencyHistogram& other);

  std::array<uint64_t, kBucketCount> counts{};
  Duration sum{};
};

// Finds the most frequent inodes of a stream in constant space, with the Space-Saving algorithm.
// An inode that is more than 1 / kSlotCount of the stream is always found.
class TopInodeSketch {
 public:
  static constexpr size_t kSlotCount = 32;

  struct Item {
    fs::InodeNumber inode = 0;
    uint64_t count = 0;  // Too low by at most 1 / kSlotCount of the stream; never too high.
  };

  void Record(fs::InodeNumber inode);
  // Returns up to `max_count` items, the most frequent first, and starts a new stream.
  std::vector<Item> TakeTopItems(size_t max_count);

 private:
  std::array<fs::InodeNumber, kSlotCount> inodes_{};
  std::array<uint64_t, kSlotCount> counts_{};
  std::array<uint64_t, kSlotCount> inherited_counts_{};  // From the slot's previous inodes.
};

// Their order is part of the wire format.
inline constexpr auto kTimedOperationNames =
    std::to_array<std::string_view>({"lookup", "getattr", "open", "create", "read", "write",
                                     "close", "fsync", "rename", "remove", "mkdir", "readdir"});

using OperationLatencies = std::array<LatencyHistogram, kTimedOperationNames.size()>;

struct CallerLoad {
  // In requests. Each 64 KiB count as a further one.
  uint64_t GetCost() const { return request_count + ((read_bytes + written_bytes) / (64 * kKiB)); }
  CallerLoad& operator+=(const CallerLoad& other);

  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};
// By uid and thread id. Thread 0 is an unknown one.
using CallerLoads = std::map<std::pair<uint32_t, uint32_t>, CallerLoad>;

class Request;

struct RequestStatistics {
  void RecordRequest(uint32_t opcode, fs::InodeNumber inode, Duration latency);
  // Call it before the request's arguments are read, if it starts before `sampling_end`.
  void RecordCaller(const Request& request, uint32_t thread_id);

  OperationLatencies latencies;  // In the order of kTimedOperationNames.
  TopInodeSketch directories;    // Of the requests that read or change a directory's entries.
  TimePoint sampling_end;
  CallerLoads callers;
  std::map<fs::InodeNumber, uint64_t> file_io_counts;  // READ and WRITE requests.
};

}  // namespace wutong::fuse
