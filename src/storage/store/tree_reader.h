// Lookups and traversals in one tree of the index. A root is an immutable snapshot.
#pragma once

#include <functional>
#include <variant>

#include "runtime/task.h"
#include "store/index_node.h"

namespace wutong::store {

class NodeSource {
 public:
  virtual ~NodeSource() = default;

  // The result is null unless the node is in memory, and valid until the next suspension.
  virtual const IndexNode* Find(const PagePointer& pointer) = 0;
  // Fails with kCorrupt if the node is lost, which means that it has no valid copy.
  virtual Task<Result<IndexNode>> Load(Subtree subtree) = 0;
};

// Descends from `subtree` towards `number` through the nodes that are in memory. Returns the first
// node that is not, or else the entry, which has version 0 if the tree has none.
std::variant<Entry, Subtree> FindEntryInMemory(NodeSource& nodes, Subtree subtree,
                                               BlockNumber number);
Task<Result<Entry>> FindEntry(NodeSource& nodes, Subtree subtree, BlockNumber number);

enum class Traversal : uint8_t { kContinue, kStop };

struct TreeVisitor {
  // Whether to descend into a subtree that intersects the range. May be called repeatedly, and
  // ahead of the traversal. If null, every one is selected.
  std::function<bool(const Subtree&)> is_selected;
  // The others are called in ascending order, and are optional.
  std::function<void(const Subtree&)> visit_unselected;
  std::function<void(const Subtree&)> visit_lost;
  std::function<Traversal(const IndexNode& leaf, size_t row_index)> visit_row;
  // A node that is not in memory is read together with its selected siblings, up to this many.
  size_t read_ahead_count = 1;
};

// Visits the rows of `range`. Fails only if the disk has.
Task<Result<Traversal>> TraverseTree(NodeSource& nodes, Subtree root, BlockRange range,
                                     const TreeVisitor& visitor);

}  // namespace wutong::store
