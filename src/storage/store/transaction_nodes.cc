#include "store/transaction_nodes.h"

namespace wutong::store {
namespace {

// About 20 us of work for the event loop.
constexpr size_t kNodesPerStep = 16;

}  // namespace

const IndexNode* TransactionNodes::Find(const PagePointer& pointer) {
  const auto position = new_nodes_.find(pointer.pages[0]);
  return position != new_nodes_.end() ? &position->second : cache_.Find(pointer);
}

Task<Result<IndexNode>> TransactionNodes::Load(Subtree subtree) {
  if (const IndexNode* node = Find(subtree.pointer)) co_return *node;
  co_return co_await cache_.Load(subtree);
}

Subtree TransactionNodes::AddNode(IndexNode node) {
  Subtree subtree = node.Summarize();
  subtree.pointer.pages[0] = next_provisional_page_++;
  new_nodes_.emplace(subtree.pointer.pages[0], std::move(node));
  return subtree;
}

void TransactionNodes::RemoveNode(const Subtree& subtree) {
  if (new_nodes_.erase(subtree.pointer.pages[0]) == 0) removed_nodes_.push_back(subtree.pointer);
}

Task<Result<PagePointer>> TransactionNodes::WriteNodes(Subtree subtree, PageBatch& batch) {
  const auto position = new_nodes_.find(subtree.pointer.pages[0]);
  if (position == new_nodes_.end()) co_return subtree.pointer;
  IndexNode node = std::move(position->second);
  new_nodes_.erase(position);
  if (new_nodes_.size() % kNodesPerStep == 0) co_await YieldToOtherTasks();

  if (subtree.level > 0) {
    std::vector<Subtree> children(node.GetRowCount());
    std::vector<IndexRow> rows;
    for (Subtree& child : children) {
      child = node.GetRow(rows.size()).GetChild();
      if (new_nodes_.contains(child.pointer.pages[0])) {
        child.pointer = CO_TRY(co_await WriteNodes(child, batch));
      }
      rows.push_back({child.first, {reinterpret_cast<const char*>(&child), sizeof(child)}});
    }
    node = IndexNode(subtree.level, rows);
  }
  const PagePointer pointer = batch.AddPage(node.GetBytes());
  cache_.Insert(pointer, std::move(node));
  CO_TRY(co_await batch.WriteIfLarge());
  co_return pointer;
}

}  // namespace wutong::store
