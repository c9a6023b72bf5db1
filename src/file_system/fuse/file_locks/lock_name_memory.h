// The contents of LockNames, in a mapped file that the node's next process reads. That can be a
// later release, so the layout must not change.
#pragma once

#include <array>
#include <climits>

#include "fuse/handover/shared_table.h"
#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

struct LockNameRecord {
  static constexpr size_t kCapacity = 32768;

  uint64_t key = 0;  // EntryKey::ComputeHash.
  fs::InodeNumber inode = 0;
  ThreadId process_id{};
};

// Zeroed memory is valid, and has no name.
struct LockNameMemory {
  // 2 MiB. After a million evicted names, 2% of other removals commit files needlessly.
  static constexpr size_t kFilterBitCount = size_t{1} << 24;

  bool is_initialized;
  bool has_evicted_names;
  bool has_unknown_names;
  SharedSlots<LockNameRecord> names;
  std::array<char, kFilterBitCount / CHAR_BIT> evicted_bits;  // Eight per byte, from the lowest.
};

}  // namespace wutong::fuse
