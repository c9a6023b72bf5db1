#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/node_cache.h"
#include "store/page_batch.h"

namespace wutong::store {

// The index as the open transaction sees it. Its new nodes stay in memory, under provisional
// pointers, until it commits.
class TransactionNodes final : public NodeSource {
 public:
  explicit TransactionNodes(NodeCache& cache) : cache_(cache) {}

  const IndexNode* Find(const PagePointer& pointer) override;
  Task<Result<IndexNode>> Load(Subtree subtree) override;

  Subtree AddNode(IndexNode node);
  // For a node that has left its tree. Its children stay.
  void RemoveNode(const Subtree& subtree);
  size_t GetNewNodeCount() const { return new_nodes_.size(); }

  // Moves the new nodes of `subtree` to `batch` and to the cache, and returns its final pointer.
  Task<Result<PagePointer>> WriteNodes(Subtree subtree, PageBatch& batch);
  // The nodes of earlier transactions that have been removed since the last call.
  std::vector<PagePointer> TakeRemovedNodes() { return std::exchange(removed_nodes_, {}); }

 private:
  NodeCache& cache_;
  boost::unordered_flat_map<uint64_t, IndexNode> new_nodes_;
  uint64_t next_provisional_page_ = kMaxDataPageCount;
  std::vector<PagePointer> removed_nodes_;
};

}  // namespace wutong::store
