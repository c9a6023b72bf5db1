// The request with which a storage node sums its stored inodes. It carries no names.
#pragma once

#include <vector>

#include "fs/file_system.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::usage {

struct Usage {
  uint64_t allocated_bytes = 0;  // As du(1) counts them.
  uint64_t apparent_bytes = 0;
  uint64_t file_count = 0;  // Of everything but directories.
  uint64_t directory_count = 0;

  Usage& operator+=(const Usage& other) {
    allocated_bytes += other.allocated_bytes;
    apparent_bytes += other.apparent_bytes;
    file_count += other.file_count;
    directory_count += other.directory_count;
    return *this;
  }
  bool IsEmpty() const { return file_count + directory_count == 0; }
};

// The files of one owner in `parent`, or one inode there.
struct OwnerUsage {
  fs::InodeNumber parent = 0;  // For an inode, as fs::Inode::parent.
  uint32_t uid = 0;
  Usage usage;
};

struct InodeUsage {
  fs::InodeNumber number = 0;
  uint64_t serial_number = 0;  // 0 if only the serial table has it.
  OwnerUsage owned;
};

struct UsagePage {
  std::vector<OwnerUsage> file_sums;
  std::vector<InodeUsage> directories;  // Also those that the request does not count.
  // The files that have a link in an unknown directory. They are not in `file_sums`.
  std::vector<InodeUsage> linked_files;
  uint64_t next_index = 0;  // 0 at the end of the group.
};

struct ScanUsageRequest {
  static constexpr rpc::MethodId kMethod = 115;
  using Response = UsagePage;
  GroupId group = 0;
  uint64_t first_index = 0;
  int64_t min_change_seconds = INT64_MIN;  // An inode with an earlier st_ctime is not counted.
};

}  // namespace wutong::usage
