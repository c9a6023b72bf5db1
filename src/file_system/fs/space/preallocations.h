#pragma once

#include <map>
#include <memory>

#include "fs/file_system.h"

namespace wutong::fs {

// The ranges of open files for which fallocate(2) has reserved space, and that have not been
// written since. An unset `offset` stands for an append, which uses the file's first range.
class Preallocations {
 public:
  void AddRange(InodeNumber inode, uint64_t offset, uint64_t size);
  void RemoveRange(InodeNumber inode, std::optional<uint64_t> offset, uint64_t size);
  uint64_t CountUnreservedBytes(InodeNumber inode, std::optional<uint64_t> offset,
                                uint64_t size) const;
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  struct File;

  std::map<InodeNumber, std::shared_ptr<File>> files_;
  uint64_t byte_count_ = 0;
};

}  // namespace wutong::fs
