#pragma once

#include <filesystem>
#include <memory>

#include "real_runtime/real_event_loop.h"
#include "runtime/disk.h"

namespace wutong::real_runtime {

// Makes a missing or empty file a sparse file of `size`, whose first `prewrite_size` bytes are
// written with zeros. Blocks meanwhile.
Result<> CreateDiskFile(const std::filesystem::path& path, uint64_t size, uint64_t prewrite_size);

// Opens a file or block device for direct I/O through io_uring, or through a thread pool where
// io_uring is denied. If `size_if_new` is not 0, a missing or empty file becomes a sparse file of
// that size; an existing disk keeps its size. The first `prewrite_size` bytes of a new file are
// written with zeros.
//
// Fails with kConflict if another process has locked it or the device is mounted. If that lock is
// shared, and so not a DirectDisk's, `posix_errno` is EWOULDBLOCK. The destructor waits for the I/O
// of cancelled calls, so that none reaches the disk after the next open.
Result<std::unique_ptr<Disk>> OpenDirectDisk(RealEventLoop& loop, const std::filesystem::path& path,
                                             uint64_t size_if_new = 0, uint64_t prewrite_size = 0);

// Fails with kTimeout if a disk of `loop` has a request older than `max_age`. One that was
// incomplete when its disk was closed stays so.
Result<> CheckNoStalledDiskRequest(const EventLoop& loop, Duration max_age);

}  // namespace wutong::real_runtime
