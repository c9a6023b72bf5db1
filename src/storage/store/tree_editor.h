#pragma once

#include <functional>
#include <optional>
#include <span>

#include "store/transaction_nodes.h"

namespace wutong::store {

// Decides the row of `numbers[index]`. `previous` lacks its data, and has version 0 if there is no
// row. Returns null to keep the row, or its replacement, with version 0 for a removal.
using RowUpdater = std::function<const Entry*(size_t index, const Entry& previous)>;

struct TreeEdit {
  std::span<const BlockNumber> numbers;  // Strictly ascending.
  // If null, no row changes, and every node on the paths to `numbers` is written anew.
  RowUpdater update_row;
  // The edit stops early when it may have added this many nodes, but takes at least one number.
  size_t max_new_node_count = 0;
};

struct TreeEditResult {
  std::optional<Subtree> root;
  size_t applied_count = 0;  // A prefix of the numbers.
  // The nodes on the paths that were lost. The tree has been edited as if they were empty.
  // Their pages stay in use.
  std::vector<Subtree> removed_lost_subtrees;
};

// Replaces the changed nodes of a tree with new nodes of the transaction. Fails only if the disk
// has.
Task<Result<TreeEditResult>> EditTree(TransactionNodes& nodes, std::optional<Subtree> root,
                                      TreeEdit edit);

}  // namespace wutong::store
