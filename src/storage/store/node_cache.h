#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <map>
#include <set>

#include "store/store_disk.h"
#include "store/tree_reader.h"

namespace wutong::store {

// Reads the index nodes of committed transactions, caches them, and tracks the damaged ones.
class NodeCache final : public NodeSource {
 public:
  NodeCache(EventLoop& loop, StoreDisk& disk, size_t capacity_bytes);

  const IndexNode* Find(const PagePointer& pointer) override;
  Task<Result<IndexNode>> Load(Subtree subtree) override;
  // Reads every copy from the disk, and leaves the cache as it is. Fails only if the disk has.
  Task<Result<>> Verify(Subtree subtree);

  // Reads a node that is in no tree. Neither caches it nor tracks its damage.
  Task<Result<IndexNode>> ReadDetached(Subtree subtree);

  void Insert(const PagePointer& pointer, IndexNode node);
  // For a node that neither the index nor any running read refers to.
  void Erase(const PagePointer& pointer);

  // By their first page. They stay lost until they are erased, and are not read again.
  const std::map<uint64_t, Subtree>& GetLostNodes() const { return lost_nodes_; }
  uint64_t GetLossCount() const { return loss_count_; }
  // Only for an opening, before anything has relied on those losses.
  void ForgetLostNodes() {
    lost_nodes_.clear();
    loss_count_ = 0;
  }
  // The first numbers of the nodes that were found with a damaged copy since the last call.
  std::set<BlockNumber> TakeDegradedNodes() { return std::exchange(degraded_nodes_, {}); }

 private:
  struct CachedNode {
    PagePointer pointer;
    IndexNode node;
  };

  Task<Result<IndexNode>> ReadNode(Subtree subtree, CopySelection selection);
  void Evict(uint64_t first_page);

  StoreDisk& disk_;
  size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  std::function<Version()> issue_version_;
  std::list<CachedNode> nodes_;  // The most recently used one is first.
  boost::unordered_flat_map<uint64_t, std::list<CachedNode>::iterator> nodes_by_page_;
  std::set<uint64_t> loading_pages_;
  Condition load_finished_;
  // A longer queue at a slow device would make it look hung.
  Semaphore read_slots_{16};
  std::map<uint64_t, Subtree> lost_nodes_;
  uint64_t loss_count_ = 0;  // Of all nodes that have entered `lost_nodes_`.
  std::set<BlockNumber> degraded_nodes_;
  int64_t& miss_count_;
};

}  // namespace wutong::store
