#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/task.h"

namespace wutong {

// A file or raw device of fixed size. Offsets, sizes and buffer addresses are multiples of
// Buffer::kPageSize. A power loss keeps any subset of the pages written since the last completed
// flush. A cancelled call may still take effect.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual uint64_t GetSize() const = 0;
  // A write past this offset may be the first to a hole of a sparse file. Its flush then also
  // writes the host's metadata, which takes about three times as long.
  virtual uint64_t GetAllocatedPrefixSize() const { return 0; }
  // Fails with kIo if the file has become smaller than GetSize(). So does every write then.
  virtual Result<> CheckSize() const { return {}; }
  // Whether the file has lost its last name, so that its contents end with this object.
  virtual bool IsFileDeleted() const { return false; }
  virtual Task<Result<Buffer>> Read(uint64_t offset, size_t size) = 0;
  // Writes `segments` consecutively. With `is_durable`, it then flushes, without an intervening
  // return to the event loop.
  virtual Task<Result<>> Write(uint64_t offset, std::vector<Buffer> segments, bool is_durable) = 0;
  // Makes durable every write that completed before the call.
  virtual Task<Result<>> Flush() = 0;
};

// Fails with kInvalidArgument unless the range is page-aligned and inside the disk.
inline Result<> ValidateDiskRange(uint64_t offset, size_t size, uint64_t disk_size) {
  if ((offset | size) % Buffer::kPageSize == 0 && offset <= disk_size &&
      size <= disk_size - offset) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "disk range is unaligned or out of bounds: offset={} size={} disk_size={}",
                   offset, size, disk_size);
}

}  // namespace wutong
