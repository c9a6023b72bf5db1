#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "fuse/handover/crash_state.h"

namespace wutong::fuse {

// The files that were closed with many pages, until the kernel forgets them. The event loop must
// not wait for their eviction.
class LargeFileSet {
 public:
  bool ContainsFile(FuseNodeId node) const { return nodes_.contains(node); }
  void AddFile(FuseNodeId node) {
    if (nodes_.insert(node).second && mirror_ != nullptr) {
      mirror_->StoreRecord({std::to_underlying(node)});
    }
  }
  void RemoveFile(FuseNodeId node) {
    if (nodes_.erase(node) > 0 && mirror_ != nullptr)
      mirror_->EraseRecord(std::to_underlying(node));
  }
  std::vector<FuseNodeId> ListFiles() const { return {nodes_.begin(), nodes_.end()}; }

  // Each later change is also stored in `mirror`.
  void SetMirror(SharedTable<LargeFileRecord>& mirror) { mirror_ = &mirror; }

 private:
  boost::unordered_flat_set<FuseNodeId> nodes_;
  SharedTable<LargeFileRecord>* mirror_ = nullptr;
};

}  // namespace wutong::fuse
