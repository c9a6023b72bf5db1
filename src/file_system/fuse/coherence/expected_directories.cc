#include "fuse/coherence/expected_directories.h"

namespace wutong::fuse {
namespace {

constexpr Duration kExpiryPollInterval = 10ms;

}  // namespace

void ExpectedDirectories::ExpectRemoval(const EntryKey& key, const NodeIdTable::NodeList& nodes) {
  const ThreadId thread_id = request_.call->thread_id;
  const LookupPolicy& lookups = context_.policy.lookups;
  if (request_.header.opcode == FUSE_RMDIR && !lookups.MayBeRemovalRetry(thread_id, key)) {
    may_retry_ = true;  // A retry would have looked up `key`.
  }
  if (!may_retry_ && lookups.HasPrivateAlias(thread_id, key)) return;
  for (const FuseNodeId node : nodes) {
    // A retry uses no cached entry.
    if (may_retry_ || node == context_.policy.lookups.FindLookedUpNode(thread_id, key)) {
      request_.caller.expected_removals.push_back(context_.policy.nodes.ResolveNode(node));
      removed_nodes_.push_back(node);
    }
  }
}

void ExpectedDirectories::ExpectSource(const EntryKey& key, const NodeIdTable::NodeList& nodes) {
  request_.caller.expected_source = PrepareMove(key, nodes);
}

void ExpectedDirectories::ExpectExchangedTarget(const EntryKey& key,
                                                const NodeIdTable::NodeList& nodes) {
  is_exchange_ = true;
  if (const auto inode = PrepareMove(key, nodes)) request_.caller.expected_removals = {*inode};
}

std::optional<fs::InodeNumber> ExpectedDirectories::PrepareMove(
    const EntryKey& key, const NodeIdTable::NodeList& nodes) {
  if (nodes.empty()) return std::nullopt;
  // The kernel revalidates an entry without the directory's lock.
  grant_suspensions_.push_back(context_.policy.entries.SuspendGrants(key.parent));
  if (may_retry_) return nodes.size() == 1 ? context_.policy.nodes.ResolveNode(nodes.front()) : 0;
  const std::shared_ptr<CachedEntry> entry = context_.policy.entries.FindEntry(key);
  if (!entry || entry->node == FuseNodeId::kNone) return std::nullopt;
  moved_entries_.push_back(entry);
  return context_.policy.nodes.ResolveNode(entry->node);
}

bool ExpectedDirectories::IsMismatch(const Error& error) const {
  return GetPosixErrno(error) == ESTALE &&
         (request_.caller.expected_source || !request_.caller.expected_removals.empty());
}

Task<Result<>> ExpectedDirectories::ResolveMismatch() {
  fs::Caller& caller = request_.caller;
  if (may_retry_) {
    context_.cache.PrepareRetry(request_.call->thread_id);
    co_return MakePosixError(ESTALE);
  }
  if (!moved_entries_.empty()) {
    for (const std::shared_ptr<CachedEntry>& entry : moved_entries_) {
      while (entry->MayBeValid(context_.loop.GetTime())) co_await Sleep(kExpiryPollInterval);
    }
    moved_entries_.clear();
    caller.expected_source.reset();
    if (is_exchange_) caller.expected_removals.clear();
    co_return {};
  }
  const Result<fs::Attributes> attributes =
      co_await context_.file_system.GetAttributes(caller.expected_removals.back());
  if (!attributes && GetPosixErrno(attributes.error()) != ESTALE) CO_TRY(attributes);
  if (attributes && attributes->status.link_count > 0)
    CO_TRY(co_await ExcludeUsers(removed_nodes_.back()));
  caller.expected_removals.pop_back();
  removed_nodes_.pop_back();
  co_return {};
}

// An open or a chdir(2) needs a reply for the node, which waits for its mutex.
Task<Result<>> ExpectedDirectories::ExcludeUsers(FuseNodeId node) {
  const NodeIdTable& nodes = context_.policy.nodes;
  const InodePointer record = context_.cache.GetRecord(node);
  Semaphore::Permit permit = co_await record->mutex.Acquire();
  context_.cache.InvalidateAttributes(record);
  co_await context_.cache.WaitForCalls(record->ListCalls(KernelInode::Effect::kNone));
  const UsedNodes used = co_await context_.processes.ListUsedNodes();
  const auto is_below_node = [&](FuseNodeId other) {
    return nodes.ListPathNodes(other).contains(node);
  };
  if (!used.is_complete || nodes.HasHandles(node) ||
      std::ranges::any_of(used.nodes, is_below_node)) {
    co_return MakePosixError(EBUSY);
  }
  unused_records_.emplace_back(record, std::move(permit));
  co_return {};
}

void ExpectedDirectories::RetireUnusedNodes() {
  for (const auto& [record, permit] : unused_records_) {
    context_.policy.nodes.RetireUnusedNode(record->GetNode());
  }
}

}  // namespace wutong::fuse
