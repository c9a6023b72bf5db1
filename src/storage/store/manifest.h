// The manifest is what the superblock points to: the state of every group, and the space map's
// root.
#pragma once

#include <map>
#include <memory>

#include "store/block_store.h"
#include "store/index_node.h"
#include "store/range_tombstones.h"
#include "store/space_map.h"

namespace wutong::store {

inline DamagedRange MakeDamagedRange(const Subtree& lost) {
  return {lost.GetRange(), lost.newest_version + 1, lost.digest};
}

struct IndexedGroup {
  Version floor = 0;
  std::optional<Subtree> root;
  RangeTombstones range_tombstones;
  // The parts of `range_tombstones` whose superseded rows may still be in the tree.
  RangeTombstones unswept_ranges;
  DamagedRanges damaged_ranges;
  // Some rows have been removed; recovery removes the others.
  bool is_partly_dropped = false;
  // Lost nodes that have left the tree. Their pages stay in use for as long as their range is in
  // `damaged_ranges`, because a read error can be transient.
  std::vector<Subtree> detached_subtrees;
  std::set<BlockNumber> placeholders;  // The rows from MakeCorruptBlock.
};
using IndexedGroups = std::map<GroupId, std::shared_ptr<const IndexedGroup>>;

// The stored form of an IndexedGroup.
struct GroupRecord {
  static constexpr size_t kBaseFieldCount = 6;

  static GroupRecord FromGroup(GroupId id, const IndexedGroup& group);
  // Fails with kCorrupt unless every range is within the group.
  Result<IndexedGroup> ToGroup(GroupId id) const;

  Version floor = 0;
  std::optional<Subtree> root;
  std::vector<RangeTombstone> range_tombstones;
  std::vector<RangeTombstone> unswept_ranges;
  DamagedRanges damaged_ranges;
  bool is_partly_dropped = false;
  std::vector<Subtree> detached_subtrees;
  std::set<BlockNumber> placeholders;
};

struct Manifest {
  std::map<GroupId, GroupRecord> groups;
  SpaceMapRoot space_map;
};

struct StoredManifest {
  Manifest manifest;
  std::vector<PagePointer> pages;
};

// Reads every copy of the chain of pages that starts at `first_page`.
Task<Result<StoredManifest>> ReadManifest(StoreDisk& disk, PagePointer first_page);
// Enough for `manifest` with any values of its pointers.
uint64_t CountManifestPages(Manifest manifest);
// Returns the pages of the chain, in its order.
std::vector<PagePointer> WriteManifest(const Manifest& manifest, uint64_t page_count,
                                       PageBatch& batch);

}  // namespace wutong::store
