#include "fuse/request_statistics.h"

#include <linux/fuse.h>

#include <numeric>

#include "fuse/request.h"

namespace wutong::fuse {
namespace {

// Of each map. Further threads count as an unknown one of their user, and further files not at all.
constexpr size_t kMaxSampledCount = 4096;

struct OpcodeClass {
  int8_t operation_index = -1;
  bool is_on_directory = false;
};

constexpr auto kOpcodeClasses = [] {
  std::array<OpcodeClass, 64> classes{};
  constexpr std::pair<fuse_opcode, std::string_view> kOperations[] = {
      {FUSE_LOOKUP, "lookup"},  {FUSE_GETATTR, "getattr"}, {FUSE_OPEN, "open"},
      {FUSE_CREATE, "create"},  {FUSE_READ, "read"},       {FUSE_WRITE, "write"},
      {FUSE_FLUSH, "close"},    {FUSE_FSYNC, "fsync"},     {FUSE_RENAME, "rename"},
      {FUSE_RENAME2, "rename"}, {FUSE_UNLINK, "remove"},   {FUSE_RMDIR, "remove"},
      {FUSE_MKDIR, "mkdir"},    {FUSE_READDIR, "readdir"}};
  for (const auto& [opcode, name] : kOperations) {
    classes[opcode].operation_index =
        std::ranges::find(kTimedOperationNames, name) - kTimedOperationNames.begin();
  }
  for (const fuse_opcode opcode :
       {FUSE_LOOKUP, FUSE_CREATE, FUSE_MKNOD, FUSE_MKDIR, FUSE_SYMLINK, FUSE_LINK, FUSE_UNLINK,
        FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2, FUSE_READDIR}) {
    classes[opcode].is_on_directory = true;
  }
  return classes;
}();

}  // namespace

uint64_t LatencyHistogram::GetCount() const { return std::reduce(counts.begin(), counts.end()); }

Duration LatencyHistogram::EstimateQuantile(double quantile) const {
  double rank = quantile * GetCount();
  for (size_t index = 0; index < kBucketCount; rank -= counts[index++]) {
    if (counts[index] == 0 || rank > counts[index]) continue;
    const Duration lower_bound = index == 0 ? 0ns : GetUpperBound(index - 1);
    if (index == kBucketCount - 1) return lower_bound;
    return lower_bound +
           duration_cast<Duration>((GetUpperBound(index) - lower_bound) * (rank / counts[index]));
  }
  return 0ns;
}

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  sum += other.sum;
  return *this;
}

LatencyHistogram& LatencyHistogram::operator-=(const LatencyHistogram& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::minus());
  sum -= other.sum;
  return *this;
}

void TopInodeSketch::Record(fs::InodeNumber inode) {
  size_t index = std::ranges::find(inodes_, inode) - inodes_.begin();
  if (index == kSlotCount) {
    index = std::ranges::min_element(counts_) - counts_.begin();
    inodes_[index] = inode;
    inherited_counts_[index] = counts_[index];
  }
  ++counts_[index];
}

std::vector<TopInodeSketch::Item> TopInodeSketch::TakeTopItems(size_t max_count) {
  std::vector<Item> items;
  for (size_t index = 0; index < kSlotCount && counts_[index] > 0; ++index) {
    items.push_back({inodes_[index], counts_[index] - inherited_counts_[index]});
  }
  std::ranges::sort(items, std::greater(), &Item::count);
  items.resize(std::min(items.size(), max_count));
  *this = {};
  return items;
}

CallerLoad& CallerLoad::operator+=(const CallerLoad& other) {
  request_count += other.request_count;
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  return *this;
}

void RequestStatistics::RecordCaller(const Request& request, uint32_t thread_id) {
  std::pair caller(request.header.uid, thread_id);
  if (callers.size() >= kMaxSampledCount && !callers.contains(caller)) caller.second = 0;
  CallerLoad& load = callers[caller];
  ++load.request_count;
  ArgumentReader arguments = request.arguments;
  if (request.header.opcode == FUSE_READ) {
    load.read_bytes += arguments.ReadStruct<fuse_read_in>().size;
  } else if (request.header.opcode == FUSE_WRITE) {
    load.written_bytes += arguments.ReadStruct<fuse_write_in>().size;
  } else {
    return;
  }
  if (file_io_counts.size() < kMaxSampledCount) file_io_counts.try_emplace(request.inode);
  if (const auto file = file_io_counts.find(request.inode); file != file_io_counts.end()) {
    ++file->second;
  }
}

void RequestStatistics::RecordRequest(uint32_t opcode, fs::InodeNumber inode, Duration latency) {
  if (opcode >= kOpcodeClasses.size()) return;
  const OpcodeClass& opcode_class = kOpcodeClasses[opcode];
  if (opcode_class.operation_index >= 0) latencies[opcode_class.operation_index].Record(latency);
  if (opcode_class.is_on_directory) directories.Record(inode);
}

}  // namespace wutong::fuse
