#include "fuse/moved_directories.h"

namespace wutong {
namespace {

// A lost record only lets a rename fail with ESTALE until the next stat(2) of the directory.
constexpr size_t kMaxDirectoryCount = 50'000;

}  // namespace

InodeNumber MovedDirectories::ResolveNode(uint64_t node_id) const {
  return IsProxy(node_id) ? proxies_.at(node_id).inode : node_id;
}

bool MovedDirectories::HasMoved(InodeNumber directory, uint64_t parent_node_id) const {
  if (IsProxy(parent_node_id)) return true;
  const auto found = directories_.find(directory);
  return found != directories_.end() && found->second.parent_node_id != parent_node_id;
}

void MovedDirectories::RecordLookup(InodeNumber directory, uint64_t parent_node_id) {
  if (directories_.size() >= kMaxDirectoryCount) directories_.clear();
  Node& node = directories_[directory];
  node.parent_node_id = parent_node_id;
  ++node.lookup_count;
}

uint64_t MovedDirectories::AcquireProxy(InodeNumber directory, uint64_t parent_node_id) {
  uint64_t& proxy = directories_[directory].last_proxy;
  const auto previous = proxies_.find(proxy);
  if (previous == proxies_.end() || previous->second.parent_node_id != parent_node_id) {
    proxy = kProxyBit | ++proxy_count_;
    proxies_[proxy] = {directory, parent_node_id};
  }
  ++proxies_.at(proxy).lookup_count;
  return proxy;
}

void MovedDirectories::RecordMove(InodeNumber inode, uint64_t old_parent_node_id,
                                  uint64_t parent_node_id) {
  const auto found = directories_.find(inode);
  if (found == directories_.end()) return;
  Node& node = found->second;
  if (node.parent_node_id == old_parent_node_id) node.parent_node_id = parent_node_id;
  node.last_proxy = 0;
}

void MovedDirectories::RecordForget(uint64_t node_id, uint64_t lookup_count) {
  auto& nodes = IsProxy(node_id) ? proxies_ : directories_;
  const auto found = nodes.find(node_id);
  if (found == nodes.end()) return;
  if (found->second.lookup_count > lookup_count) {
    found->second.lookup_count -= lookup_count;
  } else {
    nodes.erase(found);
  }
}

}  // namespace wutong
