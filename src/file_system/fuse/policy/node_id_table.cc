#include "fuse/policy/node_id_table.h"

#include <algorithm>
#include <ranges>

#include "base/bit_mixing.h"
#include "base/safety_rules.h"
#include "fuse/handover/crash_state.h"

namespace wutong::fuse {

fs::InodeNumber NodeIdTable::ResolveNode(FuseNodeId node) const {
  const auto found = IsAlias(node) ? inodes_by_alias_.find(node) : inodes_by_alias_.end();
  return found == inodes_by_alias_.end() ? std::to_underlying(node) : found->second;
}

NodeIdTable::NodeList NodeIdTable::ListNodes(fs::InodeNumber inode) const {
  NodeList nodes{FuseNodeId{inode}};
  if (const auto found = aliases_.find(inode); found != aliases_.end()) {
    nodes.insert(nodes.end(), found->second.begin(), found->second.end());
  }
  return nodes;
}

FuseNodeId NodeIdTable::CreateAlias(fs::InodeNumber inode) {
  FuseNodeId alias = kPlaceholderNode;
  // A crash changes the count.
  while (alias == kPlaceholderNode || alias == kLinkPlaceholderNode ||
         inodes_by_alias_.contains(alias)) {
    alias = FuseNodeId{kAliasBit | MixBits(MixBits(inode) + ++alias_count_)};
  }
  aliases_[inode].push_back(alias);
  inodes_by_alias_.emplace(alias, inode);
  return alias;
}

NodeIdTable::Placement NodeIdTable::FindPlacement(fs::InodeNumber directory,
                                                  const EntryKey& key) const {
  using enum Placement::Kind;
  const FuseNodeId own_node{directory};
  Placement best{kImpossible};
  for (const FuseNodeId id : ListNodes(directory)) {
    const auto found = nodes_.find(id);
    if (found == nodes_.end() || found->second.state == State::kRetired) continue;
    const Node& node = found->second;
    Placement::Kind kind = kUncertain;
    if (node.parent != key.parent) {
      // An entry under an alias of the parent stays in use there. Moving an entry below itself
      // fails with ELOOP, for which the kernel has no retry.
      if (ResolveNode(node.parent) == ResolveNode(key.parent) || MayBeAncestor(id, key.parent)) {
        continue;
      }
    } else if (node.state == State::kPlaced) {
      kind = node.key_hash == static_cast<uint32_t>(key.ComputeHash()) ? kInPlace : kCertain;
    }
    if (kind <= best.kind && (allows_moves_ || node.may_move || kind == kInPlace))
      best = {kind, id};
  }
  const bool is_own_node_free = best.kind == kImpossible && !nodes_.contains(own_node);
  return is_own_node_free || !IsRuleEnabled("directory_aliases") ? Placement{kCertain, own_node}
                                                                 : best;
}

std::set<FuseNodeId> NodeIdTable::ListPathNodes(FuseNodeId node) const {
  std::set<FuseNodeId> path_nodes;
  while (nodes_.contains(node) && path_nodes.insert(node).second) node = nodes_.at(node).parent;
  return path_nodes;
}

bool NodeIdTable::MayBeLastComponent(const EntryKey& key, std::string_view path) const {
  std::vector<std::string> names;
  for (const auto component : std::views::split(path, '/')) {
    const std::string_view name(component.begin(), component.end());
    if (names.empty() ? name == key.name : !name.empty() && name != ".") names.emplace_back(name);
  }
  FuseNodeId ancestor = key.parent;
  for (std::string& name : names | std::views::reverse | std::views::drop(1)) {
    const auto found = nodes_.find(ancestor);
    if (found == nodes_.end()) return false;
    ancestor = found->second.parent;
    const size_t key_hash = EntryKey{ancestor, std::move(name)}.ComputeHash();
    if (found->second.key_hash != static_cast<uint32_t>(key_hash)) return false;
  }
  return true;
}

bool NodeIdTable::MayBeAncestor(FuseNodeId node, FuseNodeId descendant) const {
  constexpr int kMaxAncestorCount = 4096;
  for (int count = 0; descendant != FuseNodeId::kRoot; ++count) {
    const auto found = nodes_.find(descendant);
    if (descendant == node || found == nodes_.end() || count == kMaxAncestorCount) return true;
    descendant = found->second.parent;
  }
  return false;
}

void NodeIdTable::RecordLookup(FuseNodeId node, const EntryKey& key, bool is_certain) {
  Node& record = nodes_[node];
  record = {.parent = key.parent,
            .lookup_count = record.lookup_count + 1,
            .key_hash = static_cast<uint32_t>(key.ComputeHash()),
            .state = is_certain ? State::kPlaced : State::kMoving,
            .handle_count = record.handle_count};
  MirrorNode(node, record);
}

bool NodeIdTable::AddReference(FuseNodeId node) {
  Node* const record = FindNode(node);
  if (record == nullptr || record->state == State::kRetired) return false;
  ++record->lookup_count;
  MirrorNode(node, *record);
  return true;
}

void NodeIdTable::RecordForget(FuseNodeId node, uint64_t lookup_count) {
  Node* const record = FindNode(node);
  if (record == nullptr) return;
  record->lookup_count -= std::min(record->lookup_count, lookup_count);
  if (record->lookup_count > 0) return MirrorNode(node, *record);
  if (mirror_ != nullptr) mirror_->EraseRecord(std::to_underlying(node));
  nodes_.erase(node);
  const fs::InodeNumber inode = ResolveNode(node);
  if (inodes_by_alias_.erase(node) == 0) return;
  std::erase(aliases_.at(inode), node);
  if (aliases_.at(inode).empty()) aliases_.erase(inode);
}

void NodeIdTable::ConfirmPlacement(FuseNodeId node, FuseNodeId parent) {
  Node* const record = FindNode(node);
  if (record != nullptr && record->parent == parent && record->state == State::kMoving) {
    record->state = State::kPlaced;
    MirrorNode(node, *record);
  }
}

void NodeIdTable::ForgetPlacement(FuseNodeId node) {
  if (Node* const record = FindNode(node)) {
    record->parent = FuseNodeId::kNone;
    MirrorNode(node, *record);
  }
}

void NodeIdTable::RecordRename(FuseNodeId node, const EntryKey& key) {
  if (Node* const record = FindNode(node)) {
    record->parent = key.parent;
    record->key_hash = key.ComputeHash();
    MirrorNode(node, *record);
  }
}

void NodeIdTable::RetireNode(FuseNodeId node) {
  if (Node* const record = FindNode(node)) {
    record->state = State::kRetired;
    MirrorNode(node, *record);
  }
}

void NodeIdTable::AllowMove(FuseNodeId node) {
  if (Node* const record = FindNode(node)) record->may_move = true;
}

void NodeIdTable::RetireUnusedNode(FuseNodeId node) {
  if (Node* const record = FindNode(node)) record->was_retired_unused = true;
  RetireNode(node);
}

bool NodeIdTable::WasRetiredUnused(FuseNodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.was_retired_unused;
}

void NodeIdTable::AddHandles(FuseNodeId node, int count) {
  if (Node* const record = FindNode(node)) {
    record->handle_count += count;
    MirrorNode(node, *record);
  }
}

bool NodeIdTable::HasHandles(FuseNodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.handle_count > 0;
}

void NodeIdTable::MirrorNode(FuseNodeId id, const Node& node) {
  if (mirror_ == nullptr) return;
  mirror_->StoreRecord({std::to_underlying(id), ResolveNode(id), node.parent, node.lookup_count,
                        node.key_hash, node.handle_count, node.state == State::kMoving,
                        node.state == State::kRetired, node.was_retired_unused});
}

NodeIdTable::Node* NodeIdTable::FindNode(FuseNodeId node) {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nullptr : &found->second;
}

}  // namespace wutong::fuse
