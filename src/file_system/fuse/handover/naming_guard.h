#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

// A crash fails a rename or link in progress, after which a program may copy the file instead.
// While this object exists, the node's next process counts that as a refusal of the file.
class NamingGuard {
 public:
  explicit NamingGuard(HandlerContext& context) : context_(context) {}
  NamingGuard(const NamingGuard&) = delete;
  ~NamingGuard() {
    const std::set<fs::InodeNumber> refused_inodes = context_.file_system.ListRefusedFiles();
    for (const fs::InodeNumber inode : inodes_) {
      if (!refused_inodes.contains(inode)) GetTable().EraseRecord(inode);
    }
  }

  void AddSources(const NodeIdTable::NodeList& nodes) {
    for (const FuseNodeId node : nodes) {
      inodes_.push_back(context_.policy.nodes.ResolveNode(node));
      GetTable().StoreRecord({inodes_.back()});
    }
  }

 private:
  SharedTable<LostFileRecord>& GetTable() { return context_.state.crash_state.refused_files; }

  HandlerContext& context_;
  boost::container::small_vector<fs::InodeNumber, 2> inodes_;
};

}  // namespace wutong::fuse
