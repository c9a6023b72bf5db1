#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fsck/messages.h"

namespace wutong::fsck {

// Builds the ScanOutput of one request. A reference adds a hash of what it expects of its target,
// and a target subtracts that hash once for each reference that it expects.
class ReferenceRecorder {
 public:
  explicit ReferenceRecorder(const ScanMode& mode) : mode_(mode) {}

  void AddInode(const InodeRecord& inode);
  void AddEntry(fs::InodeNumber directory, const fs::StoredEntry& entry);
  void AddDataBlock(BlockNumber number);
  void AddDataReference(const DataReference& reference);
  // `page` is stored in block `page_number`. Returns the total size of its data blocks.
  uint64_t AddMapPage(fs::InodeNumber file, BlockNumber page_number, const fs::MapPage& page,
                      bool is_stale);
  void AddFinding(Finding finding);
  // Counts a record that the response holds outside the ScanOutput.
  void AddResponseBytes(size_t byte_count) { byte_count_ += byte_count; }

  // Whether the request should end, to bound its memory.
  bool IsFull() const;
  ScanOutput TakeOutput();

 private:
  bool SelectTarget(BlockNumber target);
  void AddToSum(BlockNumber target, uint64_t term);

  const ScanMode& mode_;
  boost::unordered_flat_map<uint32_t, uint64_t> sums_;
  ScanOutput output_;
  size_t byte_count_ = 0;
};

}  // namespace wutong::fsck
