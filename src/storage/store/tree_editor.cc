#include "store/tree_editor.h"

#include <memory_resource>

#include "runtime/combinators.h"

namespace wutong::store {
namespace {

constexpr BlockNumber kMaxNumber = std::numeric_limits<BlockNumber>::max();
// A changed node with fewer bytes is merged with its next sibling.
constexpr size_t kMinNodeBytes = IndexNode::kCapacity / 4;
constexpr size_t kPrefetchConcurrency = 8;
// About 20 us of work for the event loop.
constexpr size_t kNodesPerStep = 8;

using Rows = std::vector<IndexRow>;

size_t SumStoredSizes(std::span<const IndexRow> rows) {
  size_t size = 0;
  for (const IndexRow& row : rows) size += row.GetStoredSize();
  return size;
}

// The length of the longest prefix of `rows` that fits in a node.
size_t CountFittingRows(std::span<const IndexRow> rows) {
  size_t count = 0;
  for (size_t size = 0; count < rows.size(); ++count) {
    size += rows[count].GetStoredSize();
    if (size > IndexNode::kCapacity) break;
  }
  return count;
}

// Divides `rows` among the fewest nodes, and returns the row count of the first. Unless the rows
// grow at their end, the last two nodes get equal shares, so that both have room for insertions.
size_t SelectSplit(std::span<const IndexRow> rows, bool grows_at_end) {
  size_t count = CountFittingRows(rows);
  const std::span<const IndexRow> remainder = rows.subspan(count);
  if (grows_at_end || remainder.empty() || CountFittingRows(remainder) < remainder.size()) {
    return count;
  }
  size_t left_size = SumStoredSizes(rows.first(count));
  for (size_t right_size = SumStoredSizes(remainder);; --count) {
    const size_t row_size = rows[count - 1].GetStoredSize();
    if (right_size + row_size >= left_size) return count;
    left_size -= row_size;
    right_size += row_size;
  }
}

Task<> PrefetchPaths(NodeSource& nodes, Subtree root, std::span<const BlockNumber> numbers) {
  for (size_t index = 0; index < numbers.size();) {
    const BlockNumber number = numbers[index++];
    BlockNumber last = kMaxNumber;  // Of the numbers that take the same path.
    for (Subtree subtree = root;;) {
      const IndexNode* cached = nodes.Find(subtree.pointer);
      const Result<IndexNode> node = cached != nullptr ? *cached : co_await nodes.Load(subtree);
      if (!node || subtree.level == 0) break;
      const size_t child_index = node->FindFloor(number);
      if (child_index + 1 < node->GetRowCount()) last = node->GetNumber(child_index + 1) - 1;
      subtree = node->GetRow(child_index).GetChild();
    }
    while (index < numbers.size() && numbers[index] <= last) ++index;
  }
}

class TreeEditor {
 public:
  TreeEditor(TransactionNodes& nodes, const TreeEdit& edit) : nodes_(nodes), edit_(edit) {}

  Task<Result<TreeEditResult>> EditRoot(std::optional<Subtree> root) {
    Rows rows;
    const bool has_changed =
        root ? CO_TRY(co_await EditNode(*root, kMaxNumber, rows)) : EditLeaf({}, kMaxNumber, rows);
    if (!has_changed) {
      result_.root = root;
    } else if (!rows.empty()) {
      for (uint32_t level = root ? root->level : 0; level == 0 || rows.size() > 1; ++level) {
        AddNodes(level, std::exchange(rows, {}), rows);
      }
      result_.root = rows.front().GetChild();
    }
    co_return std::move(result_);
  }

 private:
  // Whether the next number is at most `last`, and within the budget.
  bool HasNumber(BlockNumber last) const {
    const size_t index = result_.applied_count;
    return index < edit_.numbers.size() && edit_.numbers[index] <= last &&
           (index == 0 || max_new_bytes_ < edit_.max_new_node_count * IndexNode::kCapacity);
  }

  // Applies the numbers up to `last`. If that changes the node, removes it, appends its new rows to
  // `output` and returns true.
  Task<Result<bool>> EditNode(Subtree subtree, BlockNumber last, Rows& output) {
    if (++visited_count_ % kNodesPerStep == 0) co_await YieldToOtherTasks();
    Rows rows;
    const bool is_lost = !CO_TRY(co_await LoadRows(subtree, rows));
    if (is_lost) {
      result_.removed_lost_subtrees.push_back(subtree);
      EditLeaf({}, last, rows);
      for (uint32_t level = 0; level < subtree.level; ++level) {
        AddNodes(level, std::exchange(rows, {}), rows);
      }
      output.insert(output.end(), rows.begin(), rows.end());
    } else if (subtree.level == 0) {
      if (!EditLeaf(rows, last, output)) co_return false;
    } else if (!CO_TRY(co_await EditChildren(subtree.level - 1, rows, last, output))) {
      co_return false;
    }
    if (!is_lost) nodes_.RemoveNode(subtree);
    max_new_bytes_ += 2 * IndexNode::kCapacity;
    co_return true;
  }

  bool EditLeaf(std::span<const IndexRow> rows, BlockNumber last, Rows& output) {
    const size_t initial_size = output.size();
    bool has_changed = !edit_.update_row;
    auto row = rows.begin();
    while (HasNumber(last)) {
      const size_t index = result_.applied_count++;
      const BlockNumber number = edit_.numbers[index];
      while (row != rows.end() && row->number < number) output.push_back(*row++);
      if (!edit_.update_row) continue;
      const bool exists = row != rows.end() && row->number == number;
      const Entry* entry = edit_.update_row(index, exists ? row->GetEntryWithoutData() : Entry());
      if (entry == nullptr || (!exists && entry->version == 0)) continue;
      if (!std::exchange(has_changed, true)) grows_at_end_ = row == rows.end();
      if (exists) ++row;
      if (entry->version == 0) continue;
      char* const value = static_cast<char*>(values_.allocate(GetMaxLeafValueSize(*entry), 1));
      output.push_back({number, {value, EncodeLeafValue(*entry, value)}});
      max_new_bytes_ += 2 * output.back().GetStoredSize();
    }
    output.insert(output.end(), row, rows.end());
    if (!has_changed) output.resize(initial_size);
    return has_changed;
  }

  Task<Result<bool>> EditChildren(uint32_t child_level, std::span<const IndexRow> children,
                                  BlockNumber last, Rows& output) {
    const size_t initial_size = output.size();
    bool has_changed = false;
    Rows pending_rows;  // Of consecutive changed children, which are repacked together.
    for (size_t index = 0; index < children.size(); ++index) {
      const BlockNumber child_last =
          index + 1 < children.size() ? children[index + 1].number - 1 : last;
      if (HasNumber(child_last) &&
          CO_TRY(co_await EditNode(children[index].GetChild(), child_last, pending_rows))) {
        has_changed = true;
      } else if (!pending_rows.empty() && SumStoredSizes(pending_rows) < kMinNodeBytes &&
                 CO_TRY(co_await LoadRows(children[index].GetChild(), pending_rows))) {
        nodes_.RemoveNode(children[index].GetChild());
        grows_at_end_ = false;
      } else {
        AddNodes(child_level, pending_rows, output);
        pending_rows.clear();
        output.push_back(children[index]);
      }
    }
    AddNodes(child_level, pending_rows, output);
    if (!has_changed) output.resize(initial_size);
    co_return has_changed;
  }

  // Appends the rows of a node to `output`, or returns false if it is lost.
  Task<Result<bool>> LoadRows(Subtree subtree, Rows& output) {
    Result<IndexNode> result = co_await nodes_.Load(subtree);
    if (!result && result.error().code == ErrorCode::kCorrupt) co_return false;
    const IndexNode& node = loaded_nodes_.emplace_back(CO_TRY(std::move(result)));
    const size_t initial_size = output.size();
    output.resize(initial_size + node.GetRowCount());
    for (size_t index = initial_size; index < output.size(); ++index) {
      output[index] = node.GetRow(index - initial_size);
    }
    co_return true;
  }

  // Packs `rows` into new nodes of `level`, and appends a row for each to `parent_rows`.
  void AddNodes(uint32_t level, std::span<const IndexRow> rows, Rows& parent_rows) {
    while (!rows.empty()) {
      const size_t count = SelectSplit(rows, level == 0 && grows_at_end_);
      const Subtree subtree = nodes_.AddNode(IndexNode(level, rows.first(count)));
      char* const value = static_cast<char*>(values_.allocate(sizeof(subtree), 1));
      parent_rows.push_back({subtree.first, {value, StoreFixed(value, subtree)}});
      rows = rows.subspan(count);
    }
  }

  TransactionNodes& nodes_;
  const TreeEdit& edit_;
  TreeEditResult result_;
  // These own the values of all rows.
  std::vector<IndexNode> loaded_nodes_;
  std::pmr::monotonic_buffer_resource values_;
  // Assumes that every changed node splits, and that new rows fill nodes only by half.
  size_t max_new_bytes_ = 0;
  size_t visited_count_ = 0;
  bool grows_at_end_ = false;  // Whether the last changed leaf only had rows appended.
};

}  // namespace

Task<Result<TreeEditResult>> EditTree(TransactionNodes& nodes, std::optional<Subtree> root,
                                      TreeEdit edit) {
  if (root) {
    const size_t slice_size = edit.numbers.size() / kPrefetchConcurrency + 1;
    std::vector<Task<>> prefetches;
    for (size_t index = 0; index < edit.numbers.size(); index += slice_size) {
      const size_t count = std::min(slice_size, edit.numbers.size() - index);
      prefetches.push_back(PrefetchPaths(nodes, *root, edit.numbers.subspan(index, count)));
    }
    co_await WhenAll(std::move(prefetches));
  }
  TreeEditor editor(nodes, edit);
  co_return co_await editor.EditRoot(root);
}

}  // namespace wutong::store
