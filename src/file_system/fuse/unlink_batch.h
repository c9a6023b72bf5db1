// An ioctl on a directory that unlinks many of its files concurrently; the kernel would serialize
// them. It is a repetition of an unlink that the kernel has just permitted: the same thread must
// have unlinked a file in the same directory within the last second, and that allows one call.
// Otherwise it fails with EPERM, as it does in a sticky directory, where permission depends on the
// file. It returns the number of names that it unlinked.
#pragma once

#include <sys/ioctl.h>

#include <array>

namespace wutong::fuse {

struct UnlinkBatch {
  // Each name ends in NUL. An empty name ends the list.
  std::array<char, 16000> names{};
};

inline constexpr unsigned kUnlinkBatchCommand = _IOW(0xd7, 1, UnlinkBatch);
inline constexpr size_t kMaxUnlinkBatchCount = 256;

}  // namespace wutong::fuse
