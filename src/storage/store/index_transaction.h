#pragma once

#include <functional>
#include <span>

#include "store/store_state.h"
#include "store/tree_editor.h"

namespace wutong::store {

// The open transaction on a store's index, space map and manifest. It overwrites nothing that the
// last commit refers to. One task at a time may use it.
class IndexTransaction {
 public:
  // `commit_when_full` is called between edits, and must end the transaction: Prepare, a durable
  // reference to the manifest, Publish and Finish. The next transaction then starts.
  IndexTransaction(StoreState& state, std::function<Task<Result<>>()> commit_when_full);

  const IndexedGroups& GetGroups() const { return groups_; }
  NodeSource& GetNodes() { return nodes_; }
  // Creates the group if necessary. The result is valid until the next suspension.
  IndexedGroup& EditGroup(GroupId group);
  // The group's tree must be empty.
  void RemoveGroup(GroupId group);
  // Gives up the rows of the group's detached subtrees. Their ranges stay damaged.
  void ReleaseDetachedSubtrees(GroupId group);
  // Frees the page of a node that has been taken out of `detached_subtrees`. The pages below it
  // that the index does not adopt stay in use until the next opening.
  void ReleaseDetachedNode(const Subtree& subtree);

  // As TreeEdit, for numbers of any groups. Records the pages of new rows, and frees those of
  // replaced ones. A lost node on the way becomes a damaged range and a detached subtree.
  Task<Result<>> EditRows(std::span<const BlockNumber> numbers, RowUpdater update_row);

  // Writes the new pages, flushes the disk, and returns the manifest's first page.
  Task<Result<PagePointer>> Prepare();
  // Makes later reads see the changes.
  void Publish();
  // Waits for the earlier reads, and frees the replaced pages.
  Task<Result<>> Finish();

 private:
  // Edits a prefix of `numbers`, which are of one group, and returns its length.
  Task<Result<size_t>> EditGroupRows(std::span<const BlockNumber> numbers, RowUpdater update_row);

  StoreState& state_;
  std::function<Task<Result<>>()> commit_when_full_;
  TransactionNodes nodes_;
  IndexedGroups groups_;
  std::map<GroupId, std::shared_ptr<IndexedGroup>> edited_groups_;
  std::vector<PagePointer> removed_nodes_;  // Also the detached ones.
};

}  // namespace wutong::store
