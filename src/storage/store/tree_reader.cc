#include "store/tree_reader.h"

#include "runtime/combinators.h"

namespace wutong::store {
namespace {

// About 20 us of work for the event loop.
constexpr size_t kRowsPerStep = 128;

class TreeTraverser {
 public:
  TreeTraverser(NodeSource& nodes, BlockRange range, const TreeVisitor& visitor)
      : nodes_(nodes), first_(range.first), last_(range.GetEnd() - 1), visitor_(visitor) {}

  Task<Result<Traversal>> VisitSubtree(Subtree subtree) {
    const IndexNode* cached = nodes_.Find(subtree.pointer);
    const Result<IndexNode> node = cached != nullptr ? *cached : co_await nodes_.Load(subtree);
    if (!node) {
      if (node.error().code != ErrorCode::kCorrupt) co_return std::unexpected(node.error());
      if (visitor_.visit_lost) visitor_.visit_lost(subtree);
      co_return Traversal::kContinue;
    }
    for (size_t index = subtree.level == 0 ? node->FindLowerBound(first_) : node->FindFloor(first_);
         index < node->GetRowCount() && node->GetNumber(index) <= last_; ++index) {
      if (++row_count_ % kRowsPerStep == 0) co_await YieldToOtherTasks();
      Traversal traversal = Traversal::kContinue;
      if (subtree.level == 0) {
        if (visitor_.visit_row) traversal = visitor_.visit_row(*node, index);
      } else if (const Subtree child = node->GetRow(index).GetChild(); EnterSubtree(child)) {
        if (nodes_.Find(child.pointer) == nullptr) co_await ReadAhead(*node, index);
        traversal = CO_TRY(co_await VisitSubtree(child));
      }
      if (traversal == Traversal::kStop) co_return traversal;
    }
    co_return Traversal::kContinue;
  }

  // Returns whether to visit `subtree`.
  bool EnterSubtree(const Subtree& subtree) const {
    if (!IsInRange(subtree)) return false;
    if (IsSelected(subtree)) return true;
    if (visitor_.visit_unselected) visitor_.visit_unselected(subtree);
    return false;
  }

 private:
  bool IsInRange(const Subtree& subtree) const {
    return subtree.last >= first_ && subtree.first <= last_;
  }
  bool IsSelected(const Subtree& subtree) const {
    return !visitor_.is_selected || visitor_.is_selected(subtree);
  }

  Task<> ReadAhead(const IndexNode& parent, size_t index) {
    std::vector<Task<Result<IndexNode>>> loads;
    for (; index < parent.GetRowCount() && loads.size() < visitor_.read_ahead_count; ++index) {
      const Subtree child = parent.GetRow(index).GetChild();
      if (IsInRange(child) && IsSelected(child)) loads.push_back(nodes_.Load(child));
    }
    co_await WhenAll(std::move(loads));
  }

  NodeSource& nodes_;
  BlockNumber first_;
  BlockNumber last_;
  const TreeVisitor& visitor_;
  size_t row_count_ = 0;
};

std::variant<Entry, Subtree> SearchNode(const IndexNode& node, BlockNumber number) {
  const size_t index = node.FindFloor(number);
  if (node.GetLevel() > 0) return node.GetRow(index).GetChild();
  return node.GetNumber(index) == number ? node.GetEntry(index) : Entry();
}

}  // namespace

std::variant<Entry, Subtree> FindEntryInMemory(NodeSource& nodes, Subtree subtree,
                                               BlockNumber number) {
  while (subtree.MayContain(number)) {
    const IndexNode* node = nodes.Find(subtree.pointer);
    if (node == nullptr) return subtree;
    std::variant<Entry, Subtree> found = SearchNode(*node, number);
    if (std::holds_alternative<Entry>(found)) return found;
    subtree = std::get<Subtree>(found);
  }
  return Entry();
}

Task<Result<Entry>> FindEntry(NodeSource& nodes, Subtree subtree, BlockNumber number) {
  std::variant<Entry, Subtree> found = FindEntryInMemory(nodes, subtree, number);
  while (const Subtree* missing = std::get_if<Subtree>(&found)) {
    found = SearchNode(CO_TRY(co_await nodes.Load(*missing)), number);
    if (const Subtree* child = std::get_if<Subtree>(&found)) {
      found = FindEntryInMemory(nodes, *child, number);
    }
  }
  co_return std::get<Entry>(std::move(found));
}

Task<Result<Traversal>> TraverseTree(NodeSource& nodes, Subtree root, BlockRange range,
                                     const TreeVisitor& visitor) {
  TreeTraverser traverser(nodes, range, visitor);
  if (!traverser.EnterSubtree(root)) co_return Traversal::kContinue;
  co_return co_await traverser.VisitSubtree(root);
}

}  // namespace wutong::store
