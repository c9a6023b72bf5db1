#include "store/index_transaction.h"

#include <algorithm>

#include "store/damaged_ranges.h"

namespace wutong::store {
namespace {

// Bounds the nodes that one edit keeps in memory.
constexpr size_t kMaxEditRowCount = 256;
// Bounds the bitmaps that a transaction keeps in memory.
constexpr size_t kMaxChangedRegionCount = 256;

}  // namespace

IndexTransaction::IndexTransaction(StoreState& state,
                                   std::function<Task<Result<>>()> commit_when_full)
    : state_(state),
      commit_when_full_(std::move(commit_when_full)),
      nodes_(state.nodes),
      groups_(state.memtable.GetIndexedGroups()) {}

IndexedGroup& IndexTransaction::EditGroup(GroupId group) {
  std::shared_ptr<IndexedGroup>& edited = edited_groups_[group];
  if (!edited) {
    std::shared_ptr<const IndexedGroup>& current = groups_[group];
    current = edited = std::make_shared<IndexedGroup>(current ? *current : IndexedGroup());
  }
  return *edited;
}

void IndexTransaction::RemoveGroup(GroupId group) {
  CHECK(!groups_.at(group)->root);
  ReleaseDetachedSubtrees(group);
  groups_.erase(group);
  edited_groups_.erase(group);
}

void IndexTransaction::ReleaseDetachedSubtrees(GroupId group) {
  if (!groups_.contains(group)) return;
  for (const Subtree& subtree : std::exchange(EditGroup(group).detached_subtrees, {})) {
    ReleaseDetachedNode(subtree);
  }
}

void IndexTransaction::ReleaseDetachedNode(const Subtree& subtree) {
  nodes_.RemoveNode(subtree);
  if (subtree.level > 0 || subtree.data_page_count > 0) state_.space_map.RecordLeak();
}

Task<Result<size_t>> IndexTransaction::EditGroupRows(std::span<const BlockNumber> numbers,
                                                     RowUpdater update_row) {
  const GroupId group = GetGroupId(numbers.front());
  const std::optional<Subtree> root = EditGroup(group).root;
  TreeEdit edit{numbers, std::move(update_row),
                state_.max_new_node_count - nodes_.GetNewNodeCount()};
  const TreeEditResult result = CO_TRY(co_await EditTree(nodes_, root, std::move(edit)));
  EditGroup(group).root = result.root;
  for (const Subtree& subtree : result.removed_lost_subtrees) {
    IndexedGroup& edited = EditGroup(group);
    edited.damaged_ranges.insert(MakeDamagedRange(subtree));
    edited.detached_subtrees.push_back(subtree);
    edited.placeholders.erase(edited.placeholders.lower_bound(subtree.first),
                              edited.placeholders.upper_bound(subtree.last));
    removed_nodes_.push_back(subtree.pointer);
  }
  co_return result.applied_count;
}

Task<Result<>> IndexTransaction::EditRows(std::span<const BlockNumber> numbers,
                                          RowUpdater update_row) {
  size_t first_index = 0;
  Extents freed_extents;
  Extents added_extents;
  const RowUpdater update_and_account = [&](size_t index, const Entry& previous) {
    const Entry* entry = update_row(first_index + index, previous);
    if (entry != nullptr) {
      AppendExtents(freed_extents, previous.extents);
      AppendExtents(added_extents, entry->extents);
      const BlockNumber number = numbers[first_index + index];
      std::set<BlockNumber>& placeholders = EditGroup(GetGroupId(number)).placeholders;
      placeholders.erase(number);
      if (IsPlaceholder(entry->data, entry->checksums)) placeholders.insert(number);
    }
    return entry;
  };
  while (first_index < numbers.size()) {
    const auto step =
        numbers.subspan(first_index, std::min(numbers.size() - first_index, kMaxEditRowCount));
    const auto group_end = std::ranges::upper_bound(step, GetGroupId(step.front()), {}, GetGroupId);
    first_index += CO_TRY(co_await EditGroupRows({step.begin(), group_end},
                                                 update_row ? update_and_account : nullptr));
    // A replayed entry may replace a row that has the same pages.
    CO_TRY(co_await state_.space_map.Unrecord(std::exchange(freed_extents, {})));
    CO_TRY(co_await state_.space_map.Record(std::exchange(added_extents, {})));
    if (nodes_.GetNewNodeCount() >= state_.max_new_node_count ||
        state_.allocator.GetChangedRegions().size() >= kMaxChangedRegionCount) {
      CO_TRY(co_await commit_when_full_());
    }
    co_await YieldToOtherTasks();
  }
  co_return {};
}

Task<Result<PagePointer>> IndexTransaction::Prepare() {
  for (const auto& [id, group] : edited_groups_) {
    std::erase_if(group->detached_subtrees, [&](const Subtree& subtree) {
      const bool is_repaired = !group->damaged_ranges.contains(MakeDamagedRange(subtree));
      if (is_repaired) ReleaseDetachedNode(subtree);
      return is_repaired;
    });
  }
  Manifest manifest{.space_map = state_.space_map.GetRoot()};
  for (const auto& [id, group] : groups_) {
    const GroupRecord& record = manifest.groups[id] = GroupRecord::FromGroup(id, *group);
    if (!record.range_tombstones.empty()) co_await YieldToOtherTasks();
  }
  const uint64_t manifest_page_count = CountManifestPages(manifest);

  Extents replaced_pages;
  for (const PagePointer& pointer : nodes_.TakeRemovedNodes()) {
    AppendExtents(replaced_pages, pointer);
    removed_nodes_.push_back(pointer);
  }
  for (const PagePointer& pointer : state_.manifest_pages) AppendExtents(replaced_pages, pointer);
  CO_TRY(co_await state_.space_map.Unrecord(std::move(replaced_pages)));

  PageBatch batch(state_.disk);
  CO_TRY(co_await state_.space_map.AllocateBatch(nodes_.GetNewNodeCount() + manifest_page_count,
                                                 batch));
  for (const auto& [id, group] : edited_groups_) {
    if (!group->root) continue;
    group->root->pointer = CO_TRY(co_await nodes_.WriteNodes(*group->root, batch));
    manifest.groups[id].root = group->root;
  }
  CO_TRY(co_await state_.space_map.WriteChanges(batch));
  manifest.space_map = state_.space_map.GetRoot();
  state_.manifest_pages = WriteManifest(manifest, manifest_page_count, batch);
  state_.loop.GetMetrics().GetValue("store_index_written_bytes_total") +=
      kPageCopyCount * batch.GetCapacity() * kPageSize;
  CO_TRY(co_await batch.Finish());
  co_return state_.manifest_pages.front();
}

void IndexTransaction::Publish() {
  edited_groups_.clear();
  state_.memtable.SetIndexedGroups(groups_);
}

Task<Result<>> IndexTransaction::Finish() {
  co_await state_.reads.WaitForEarlierOperations();
  for (const PagePointer& pointer : std::exchange(removed_nodes_, {})) state_.nodes.Erase(pointer);
  state_.allocator.FinishTransaction();
  co_return co_await state_.space_map.Refill(0);
}

}  // namespace wutong::store
