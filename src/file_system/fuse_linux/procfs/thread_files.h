// Reads from /proc how a thread uses a file. These reads can block, so they must not run on the
// event loop.
#pragma once

#include <optional>
#include <string>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

struct MountedFile {
  std::string mount_device;  // "MAJOR:MINOR".
  uint64_t serial_number = 0;
};

// Sends no request.
bool IsSameFile(const std::string& path, const MountedFile& file);
// Whether the thread is runnable, or sleeps in a read(2) of `file` through the page cache.
// `has_direct_mappings` is KernelFeatures::supports_direct_mappings.
bool MayBeInCachedRead(ThreadId thread_id, const MountedFile& file, bool has_direct_mappings);

}  // namespace wutong::fuse
