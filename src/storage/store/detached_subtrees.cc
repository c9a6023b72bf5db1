#include "store/detached_subtrees.h"

namespace wutong::store {
namespace {

Task<Result<>> RestoreRows(IndexTransaction& transaction, GroupId group, IndexNode leaf) {
  std::vector<BlockNumber> numbers;
  std::vector<JournaledEntry> entries;
  const IndexedGroup& indexed = *transaction.GetGroups().at(group);
  for (size_t index = 0; index < leaf.GetRowCount(); ++index) {
    const BlockNumber number = leaf.GetNumber(index);
    Entry entry = leaf.GetEntry(index);
    if (indexed.range_tombstones.GetVersion(number) > entry.version) continue;
    numbers.push_back(number);
    entries.push_back(
        {.entry = std::move(entry), .is_repair = indexed.placeholders.contains(number)});
  }
  co_return co_await transaction.EditRows(numbers, [&entries](size_t index, const Entry& previous) {
    const JournaledEntry& row = entries[index];
    return row.entry.Supersedes(previous.version, row.is_repair) ? &row.entry : nullptr;
  });
}

}  // namespace

Task<Result<>> RestoreDetachedSubtrees(IndexTransaction& transaction, NodeCache& nodes,
                                       GroupId group) {
  if (!transaction.GetGroups().contains(group)) co_return {};
  std::vector<Subtree> pending = transaction.GetGroups().at(group)->detached_subtrees;
  while (!pending.empty()) {
    const Subtree subtree = pending.back();
    pending.pop_back();
    const Result<IndexNode> node = co_await nodes.ReadDetached(subtree);
    if (!node) continue;
    // It leaves the list first: after a commit, the pages of its restored rows can be freed.
    IndexedGroup& edited = transaction.EditGroup(group);
    const auto is_same = [&](const Subtree& other) { return other.pointer == subtree.pointer; };
    if (!edited.damaged_ranges.contains(MakeDamagedRange(subtree)) ||
        std::erase_if(edited.detached_subtrees, is_same) == 0) {
      continue;
    }
    transaction.ReleaseDetachedNode(subtree);
    for (size_t index = 0; subtree.level > 0 && index < node->GetRowCount(); ++index) {
      const Subtree& child = pending.emplace_back(node->GetRow(index).GetChild());
      edited.detached_subtrees.push_back(child);
      edited.damaged_ranges.insert(MakeDamagedRange(child));
    }
    if (subtree.level == 0) CO_TRY(co_await RestoreRows(transaction, group, *node));
    // An inner node with one child has the same damaged range as that child.
    if (subtree.level == 0 || node->GetRowCount() > 1) {
      transaction.EditGroup(group).damaged_ranges.erase(MakeDamagedRange(subtree));
    }
  }
  co_return {};
}

}  // namespace wutong::store
