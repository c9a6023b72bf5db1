// Converts the cache policy to and from saved_state.h.
#include "fuse/handover/saved_state.h"
#include "fuse/policy/cache_policy.h"

namespace wutong::fuse {

SavedNodeIds NodeIdTable::SaveState() const {
  SavedNodeIds saved{.aliases = {aliases_.begin(), aliases_.end()}, .alias_count = alias_count_};
  for (const auto& [id, node] : nodes_) {
    saved.nodes.emplace_back(id, node.parent, node.lookup_count, node.key_hash,
                             node.state == State::kMoving, node.state == State::kRetired,
                             node.may_move, node.was_retired_unused, node.handle_count);
  }
  return saved;
}

void NodeIdTable::RestoreState(const SavedNodeIds& saved) {
  for (const SavedNodeIds::Node& node : saved.nodes) {
    const State live_state = node.is_moving ? State::kMoving : State::kPlaced;
    nodes_[node.id] = {.parent = node.parent,
                       .lookup_count = node.lookup_count,
                       .key_hash = node.key_hash,
                       .state = node.is_retired ? State::kRetired : live_state,
                       .may_move = node.may_move,
                       .was_retired_unused = node.was_retired_unused,
                       .handle_count = node.handle_count};
  }
  alias_count_ = saved.alias_count;
  for (const auto& [inode, aliases] : saved.aliases) {
    aliases_[inode] = aliases;
    for (const FuseNodeId alias : aliases) inodes_by_alias_[alias] = inode;
  }
  for (const auto& [id, node] : nodes_) MirrorNode(id, node);
}

std::vector<SavedThread> LookupPolicy::SaveThreads() const {
  CHECK(!HasRetryInProgress() && !HasRecentMoves());
  std::vector<SavedThread> saved;
  for (const auto& [id, thread] : threads_) {
    saved.push_back({.id = id,
                     .is_after_lookup = thread.requests[0] == RequestKind::kLookup,
                     .has_source = thread.has_source,
                     .may_be_in_retry = thread.may_be_in_retry || thread.attempt,
                     .lookup_parent = thread.lookup_parent});
    for (const PastLookup& lookup : thread.lookups) {
      saved.back().lookups.emplace_back(lookup.key_hash, lookup.node, lookup.may_be_removal_retry,
                                        lookup.private_inode);
    }
  }
  return saved;
}

// Each lookup gets the earliest time, so no lock of this process covers its name.
void LookupPolicy::RestoreThreads(const std::vector<SavedThread>& saved, TimePoint now) {
  AdvanceTime();
  for (const SavedThread& saved_thread : saved) {
    Thread& thread = threads_[saved_thread.id];
    thread.request_time = now;
    if (saved_thread.is_after_lookup) thread.requests[0] = RequestKind::kLookup;
    thread.has_source = saved_thread.has_source;
    thread.may_be_in_retry = saved_thread.may_be_in_retry;
    MirrorRetry(saved_thread.id, thread.may_be_in_retry);
    thread.lookup_parent = saved_thread.lookup_parent;
    for (size_t index = 0; index < std::min(saved_thread.lookups.size(), thread.lookups.size());
         ++index) {
      const SavedThread::Lookup& lookup = saved_thread.lookups[index];
      thread.lookups.at(index) = {.key_hash = lookup.key_hash,
                                  .node = lookup.node,
                                  .may_be_removal_retry = lookup.may_be_removal_retry,
                                  .private_inode = lookup.private_inode};
    }
  }
}

SavedInode KernelInode::SaveState() const {
  return {.node = node_,
          .status = attributes_.status,
          .data_version = attributes_.data_version,
          .acl_checksum = attributes_.acl_checksum,
          .serial_number = attributes_.serial_number,
          .naming_count = attributes_.naming_count,
          .is_copy_known = copy_ == CopyState::kKnown,
          .min_size = min_size_,
          .readers = {open_->readers.begin(), open_->readers.end()},
          .earlier_sizes = open_->earlier_sizes,
          .failed_writer = open_->failed_writer,
          .synchronized_sizes = open_->synchronized_sizes,
          .has_cached_pages = HasCachedPages(),
          .may_have_page_in_use = MayHavePageInUse(),
          .has_unknown_readers = open_->has_unknown_readers,
          .forbids_timeouts = open_->forbids_timeouts};
}

void KernelInode::RestoreState(const SavedInode& saved) {
  CHECK(copy_ == CopyState::kUnrecorded);
  // A file from before a crash has no attributes until its first synchronization.
  attributes_ = {.inode = saved.status.mode == 0 ? 0 : std::to_underlying(node_),
                 .status = saved.status,
                 .data_version = saved.data_version,
                 .acl_checksum = saved.acl_checksum,
                 .serial_number = saved.serial_number,
                 .naming_count = saved.naming_count};
  copy_ = saved.is_copy_known ? CopyState::kKnown : CopyState::kUnknown;
  has_new_permissions_ = true;
  min_size_ = saved.min_size;
  if (!saved.has_cached_pages) {
    pages_ = saved.may_have_page_in_use ? PageState::kDropped : PageState::kNone;
  }
  page_version_.reset();
  open_->readers.insert(saved.readers.begin(), saved.readers.end());
  open_->earlier_sizes = saved.earlier_sizes;
  open_->failed_writer = saved.failed_writer;
  open_->has_dropped_pages = true;
  open_->synchronized_sizes = saved.synchronized_sizes;
  open_->has_unknown_readers = saved.has_unknown_readers;
  open_->forbids_timeouts = saved.forbids_timeouts;
}

}  // namespace wutong::fuse
