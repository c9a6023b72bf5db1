#include <cstdio>

#include "base/safety_rules.h"
#include "fuse/coherence/expected_directories.h"
#include "fuse/coherence/working_directories.h"
#include "fuse/file_locks/removal_admission.h"
#include "fuse/handlers/metadata_handlers.h"
#include "fuse/handlers/replies.h"
#include "fuse/pages/mapped_stores.h"
#include "fuse/policy/timeouts.h"

namespace wutong::fuse {
namespace {

using DecisionKind = LookupPolicy::Decision::Kind;

Result<fs::RenameMode> ParseRenameFlags(uint32_t flags) {
  if (flags == 0) return fs::RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return fs::RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return fs::RenameMode::kExchange;
  return MakePosixError(EINVAL);
}

// A request names only `key`. Returns the nodes that its caller may have found there, which are the
// ones that the kernel has checked and will update.
NodeIdTable::NodeList FindKernelNodes(HandlerContext& context, Request& request,
                                      const EntryKey& key) {
  NodeIdTable::NodeList nodes;
  const std::shared_ptr<CachedEntry> entry = context.policy.entries.FindEntry(key);
  for (const FuseNodeId node :
       {context.policy.lookups.FindLookedUpNode(request.call->thread_id, key),
        entry ? entry->node : FuseNodeId::kNone}) {
    if (node != FuseNodeId::kNone && std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  return nodes;
}

// The kernel may have taken a file from a cached entry that has expired since. Returns `nodes`,
// which are those of FindKernelNodes, after the file that has the name if they may lack it.
Task<NodeIdTable::NodeList> AddFileOfExpiredEntry(HandlerContext& context, const EntryKey& key,
                                                  NodeIdTable::NodeList nodes) {
  const auto has_name = [&](FuseNodeId node) {
    const InodePointer record = context.policy.inodes.FindRecord(node);
    return record && record->name_lock_time && record->entry_key_hash == key.ComputeHash();
  };
  if (std::ranges::any_of(nodes, has_name)) co_return nodes;
  const Result<fs::Entry> entry =
      co_await context.file_system.Lookup(context.policy.nodes.ResolveNode(key.parent), key.name);
  if (!entry || S_ISDIR(entry->attributes.status.mode)) co_return nodes;
  const FuseNodeId node{entry->attributes.inode};
  const InodePointer record = context.policy.inodes.FindRecord(node);
  if (record && record->granted_key_hash && std::ranges::count(nodes, node) == 0) {
    nodes.insert(nodes.begin(), node);
  }
  co_return nodes;
}

NodeIdTable::NodeList SelectDirectories(HandlerContext& context, NodeIdTable::NodeList nodes) {
  const auto is_file = [&context](FuseNodeId node) {
    const InodePointer record = context.policy.inodes.FindRecord(node);
    return record && !S_ISDIR(record->GetAttributes().status.mode);
  };
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), is_file), nodes.end());
  return nodes;
}

// The kernel moves the entry of `node` to `key`, which now names `inode`. A later lookup that took
// this for a peer's change would make the kernel drop the entry, and the mounts below it.
void RecordMovedNode(CachePolicy& policy, FuseNodeId node, fs::InodeNumber inode,
                     const EntryKey& key) {
  policy.nodes.RecordRename(node, key);
  const InodePointer record = policy.inodes.FindRecord(node);
  if (!record) return;
  if (record->granted_key_hash) record->granted_key_hash = key.ComputeHash();
  if (!S_ISDIR(record->GetAttributes().status.mode)) return;
  if (record->naming_count && policy.nodes.ResolveNode(node) == inode) ++*record->naming_count;
}

// `inode`, which may be 0, has lost a name. The kernel takes that link from one of `nodes`.
void RecordLostLink(HandlerContext& context, const Request& request, fs::InodeNumber inode,
                    const NodeIdTable::NodeList& nodes) {
  CachePolicy& policy = context.policy;
  for (const FuseNodeId node : policy.nodes.ListNodes(inode)) {
    context.cache.InvalidateAttributes(node);
  }
  if (request.status.is_abandoned) return;
  for (const FuseNodeId node : nodes) {
    if (policy.nodes.ResolveNode(node) != inode && request.header.opcode != FUSE_UNLINK &&
        IsRuleEnabled("removed_directories")) {
      policy.nodes.RetireNode(node);
    }
    context.cache.InvalidateAttributes(node);
    if (const InodePointer record = policy.inodes.FindRecord(node)) {
      const fs::InodeStatus& status = record->GetAttributes().status;
      if (S_ISDIR(status.mode) || status.link_count <= 1) {
        context.unlinked_inodes.RecordLastUnlink(node);
      }
      record->RecordUnlink(request.call);
      if (S_ISDIR(status.mode)) continue;
      request.call->locked_node = node;
      record->entry_key_hash = 0;
    }
  }
}

// A new name publishes the file's contents.
Task<> WriteBackBeforeNaming(HandlerContext& context, NodeIdTable::NodeList nodes) {
  for (const FuseNodeId node : nodes) {
    const InodePointer record =
        context.policy.inodes.FindRecord(FuseNodeId{context.policy.nodes.ResolveNode(node)});
    if (record) co_await WriteBackMappedStores(context, record);
  }
}

// `key` may be a lock. The lists are those of FindKernelNodes for it and for a rename's target.
LockNames::Removal DescribeRemoval(const HandlerContext& context, const Request& request,
                                   const EntryKey& key, const NodeIdTable::NodeList& nodes,
                                   const NodeIdTable::NodeList& target_nodes = {}) {
  const CachePolicy& policy = context.policy;
  LockNames::Removal removal{.directory = policy.nodes.ResolveNode(key.parent),
                             .names = {key.name}};
  for (const NodeIdTable::NodeList* list : {&nodes, &target_nodes}) {
    for (const FuseNodeId node : *list) {
      removal.kernel_locked_inodes.push_back(policy.nodes.ResolveNode(node));
    }
  }
  const InodePointer record = nodes.empty() ? nullptr : policy.inodes.FindRecord(nodes.front());
  // The unlink of one of several links neither flushes nor removes the file.
  if (record &&
      (request.header.opcode != FUSE_UNLINK || record->GetAttributes().status.link_count <= 1)) {
    removal.omitted_inode = policy.nodes.ResolveNode(nodes.front());
  }
  return removal;
}

Task<> UnlockEnvironment(HandlerContext& context, fs::HandleId handle) {
  co_await context.file_system.ReleaseFileLocks(handle, std::nullopt);
  co_await context.file_system.Close(handle);
}

// Berkeley DB's recovery replaces the regions even if it cannot open them. Their new inodes would
// exclude no peer. Returns the handle to pass to UnlockEnvironment after the removal of the region
// `name` of `directory`, unless that has no first region.
Task<Result<std::optional<fs::HandleId>>> LockEnvironment(HandlerContext& context, Request& request,
                                                          fs::InodeNumber directory,
                                                          std::string name, bool must_exist) {
  fs::FileSystem& file_system = context.file_system;
  const std::string first_name(SharedMemoryFiles::kFirstRegionName);
  fs::Attributes region;
  fs::HandleId handle = 0;
  // A peer's removal must not count as a use, so removals first wait for each other.
  for (;;) {
    const fs::InodeNumber locked_inode = region.inode;
    const Result<fs::Entry> entry = co_await file_system.Lookup(directory, first_name);
    if (handle != 0 && entry && entry->attributes.inode == locked_inode) break;
    if (handle != 0) co_await UnlockEnvironment(context, std::exchange(handle, 0));
    region = CO_TRY(entry).attributes;
    if (region.inode == 0 && name == first_name && must_exist) co_return MakePosixError(ENOENT);
    if (region.inode == 0 || !S_ISREG(region.status.mode)) co_return std::nullopt;
    handle = CO_TRY(co_await file_system.Open(region.inode, {})).handle;
    constexpr uint64_t kOffset =
        file_lock::LockedRange::kLastOffset + 2;  // No program can lock it.
    const file_lock::FileLock lock{.range = {file_lock::FileLockType::kExclusive, kOffset, kOffset},
                                   .owner = handle,
                                   .handle = handle};
    Event interrupt;
    if (const Result<> locked =
            co_await file_system.SetFileLock(lock, &interrupt, {}, &request.status);
        !locked) {
      co_await UnlockEnvironment(context, handle);
      co_return std::unexpected(locked.error());
    }
  }
  const Result<> result = co_await file_system.SetFileLock(
      SharedMemoryFiles::MakeHandleLock(handle), nullptr, {}, &request.status);
  if (result) {
    if (name == first_name) context.shared_memory_files.RecordLocalRemoval(region.inode);
    co_return handle;
  }
  Log(LogLevel::kWarning,
      "removal of {:?} refused: path={:?} is the shared memory of a Berkeley DB environment that "
      "another node is using: {}",
      name, file_system.DescribePath(region.inode), DescribeError(result.error()));
  co_await UnlockEnvironment(context, handle);
  co_return MakePosixError(ENOLCK);
}

using RegionHandles = std::map<fs::InodeNumber, fs::HandleId>;  // By directory.

Task<> UnlockEnvironments(HandlerContext& context, RegionHandles handles) {
  for (const auto& [directory, handle] : handles) co_await UnlockEnvironment(context, handle);
}

// LockEnvironment for each directory in which `rename` moves or replaces a region. The order of the
// directories' numbers prevents a deadlock with the opposite rename.
Task<Result<RegionHandles>> LockEnvironments(HandlerContext& context, Request& request,
                                             const fs::RenameRequest& rename) {
  std::map<fs::InodeNumber, std::string> region_names;  // By directory.
  for (const auto& [directory, name] : {std::pair(rename.source_parent, rename.source_name),
                                        std::pair(rename.target_parent, rename.target_name)}) {
    if (SharedMemoryFiles::IsAnyRegionName(name) &&
        (!region_names.contains(directory) || SharedMemoryFiles::IsRegionName(name))) {
      region_names[directory] = name;
    }
  }
  RegionHandles handles;
  for (const auto& [directory, name] : region_names) {
    const Result<std::optional<fs::HandleId>> handle =
        co_await LockEnvironment(context, request, directory, name,
                                 directory == rename.source_parent && name == rename.source_name);
    if (!handle) {
      co_await UnlockEnvironments(context, std::move(handles));
      co_return std::unexpected(handle.error());
    }
    if (*handle) handles[directory] = **handle;
  }
  co_return handles;
}

// Runs `rename` under LockEnvironments. After a success, the caller unlocks `handles`. A directory
// without a first region has no lock, so there the call must not replace one that a peer creates.
Task<Result<fs::RenameOutcome>> RenameBesideRegions(HandlerContext& context, Request& request,
                                                    ExpectedDirectories& expected,
                                                    fs::RenameRequest& rename,
                                                    RegionHandles& handles) {
  const fs::RenameMode mode = rename.mode;
  for (;; rename.mode = mode) {
    handles = CO_TRY(co_await LockEnvironments(context, request, rename));
    if (mode == fs::RenameMode::kReplace &&
        SharedMemoryFiles::IsAnyRegionName(rename.target_name) &&
        !handles.contains(rename.target_parent)) {
      const Result<fs::Entry> target =
          co_await context.file_system.Lookup(rename.target_parent, rename.target_name);
      if (!target || target->attributes.inode == 0 ||
          (SharedMemoryFiles::IsRegionName(rename.target_name) &&
           S_ISREG(target->attributes.status.mode))) {
        rename.mode = fs::RenameMode::kNoReplace;
      }
    }
    const Result<fs::RenameOutcome> result = co_await expected.RunChange(
        [&] { return context.file_system.Rename(rename, &request.status); });
    if (result) co_return result;
    co_await UnlockEnvironments(context, std::exchange(handles, {}));
    if (rename.mode == mode || GetPosixErrno(result.error()) != EEXIST) co_return result;
  }
}

void ExpireName(HandlerContext& context, const EntryKey& key) {
  context.cache.ExpireSuspectEntries(
      context.policy.entries.SuspectEntry(key, context.loop.GetTime()));
  context.cache.InvalidateAttributes(key.parent);
}

}  // namespace

void RecordAbortedChange(HandlerContext& context, const Request& request) {
  const NodeIdTable& nodes = context.policy.nodes;
  for (const EntryKey& key : request.changed_keys) {
    for (const FuseNodeId node : nodes.ListNodes(nodes.ResolveNode(key.parent))) {
      ExpireName(context, {node, key.name});
    }
  }
  const uint32_t opcode = request.header.opcode;
  if (opcode != FUSE_SETATTR && opcode != FUSE_SETXATTR && opcode != FUSE_REMOVEXATTR) return;
  for (const FuseNodeId node : nodes.ListNodes(request.inode)) {
    context.cache.InvalidateAttributes(node);
    context.cache.RevokeName(node);
  }
}

std::shared_ptr<CachedEntry> RecordNameChange(HandlerContext& context, const Request& request,
                                              const EntryKey& key, fs::InodeNumber child) {
  CachePolicy& policy = context.policy;
  const TimePoint now = context.loop.GetTime();
  const fs::InodeNumber parent = policy.nodes.ResolveNode(key.parent);
  for (const FuseNodeId node : policy.nodes.ListNodes(parent)) {
    if (node != key.parent || request.status.is_abandoned) {
      ExpireName(context, {node, key.name});
    }
  }
  if (request.status.is_abandoned) return nullptr;
  // The kernel invalidates the directory's times, but a late reply would restore them.
  if (const InodePointer record = policy.inodes.FindRecord(key.parent);
      record && record->GetAttributes().is_cacheable && !record->ListCallsWithTimeout().empty()) {
    context.cache.InvalidateAttributes(record);
  }
  return policy.entries.RecordChange(key, parent, child, request.call, now);
}

namespace {

// A repeated open with O_CREAT has no retry left for a CREATE that finds a symbolic link again. So
// its lookup makes the file if the name is absent.
Task<Result<fs::Entry>> LookUpOrCreateFile(HandlerContext& context, Request& request,
                                           const EntryKey& key, fs::NewInode inode) {
  for (bool may_create = true;;) {
    Result<fs::Entry> entry = co_await context.file_system.Lookup(request.inode, key.name);
    if (!may_create || !entry || entry->attributes.inode != 0) co_return entry;
    entry = co_await RunWithPrivileges(context, request, [&] {
      return context.file_system.MakeInode(request.inode, key.name, inode, &request.status);
    });
    if (entry) {
      RecordNameChange(context, request, key, entry->attributes.inode);
      context.cache.InvalidateAttributes(request.node);
      co_return entry;
    }
    may_create = GetPosixErrno(entry.error()) == EEXIST;  // The CREATE reports any other error.
  }
}

// For the lookup of a directory by a thread that may have no retry left. A private alias replaces
// the kernel's entry, which would detach its mounts and make getcwd(2) fail. Returns the
// directories that are excluded for the latter reason, or nullopt if none may get such an alias.
Task<std::optional<std::set<fs::InodeNumber>>> PrepareRemovalRetry(HandlerContext& context,
                                                                   LookupPolicy::Lookup& lookup) {
  const SystemCall call = co_await context.processes.ReadSystemCall(lookup.thread_id);
  if (call >= SystemCall::kNameChange) context.policy.lookups.EndSuccessfulMove(lookup.thread_id);
  if (context.policy.lookups.CanRetry(lookup.thread_id)) co_return std::nullopt;
  lookup.may_be_removal_retry = call == SystemCall::kUnknown || call >= SystemCall::kNameChange;
  if (call < SystemCall::kNameChange ||
      !co_await context.processes.IsRemovingUnmountedName(lookup.thread_id, lookup.key.name)) {
    co_return std::nullopt;
  }
  // rename(2) walks each path separately, so a parent with the removed name would get two aliases.
  // The kernel would then require write permission on a directory that keeps its parent.
  const std::string path = co_await context.processes.ReadRemovedPath(lookup.thread_id);
  if (!context.policy.nodes.MayBeLastComponent(lookup.key, path)) co_return std::nullopt;
  co_return ListPathInodes(context.policy.nodes,
                           co_await context.processes.ListWorkingDirectories());
}

// Another thread's reply can have given a sticky directory new permissions with a timeout during
// this lookup. The caller's check must then send a GETATTR, which refreshes the entry's owner.
void InvalidateChangedStickyParents(HandlerContext& context, const Request& request) {
  for (const LookupPolicy::FoundEntry& entry : context.policy.lookups.ListOutdatedStickyEntries(
           request.call->thread_id, request.header.uid)) {
    context.cache.InvalidateAttributes(entry.parent);
  }
}

// Returns false, without a reply, if the name's inode was freed while the lookup was stalled.
Task<Result<bool>> TryLookup(HandlerContext& context, Request& request, const EntryKey& key) {
  CachePolicy& policy = context.policy;
  LookupPolicy::Lookup lookup{request.call->thread_id, key, policy.lookups.GetTime()};
  Result<fs::Entry> entry;
  LookupPolicy::Decision decision{};
  bool may_allow_move = context.kernel.GetFeatures().reads_lookup_names_late &&
                        lookup.thread_id != ThreadId::kInvisible;
  bool may_be_retry =
      lookup.thread_id != ThreadId::kInvisible && !policy.lookups.CanRetry(lookup.thread_id);
  std::optional<std::set<fs::InodeNumber>> working_inodes;
  while (true) {
    if (auto inode = policy.lookups.TakeRetriedCreate(lookup.thread_id, key)) {
      lookup.system_call = co_await context.processes.ReadSystemCall(lookup.thread_id);
      if (lookup.system_call != SystemCall::kOpen) continue;
      entry = co_await LookUpOrCreateFile(context, request, key, std::move(*inode));
    } else {
      entry = co_await context.file_system.Lookup(request.inode, key.name);
    }
    // A freed directory has no entries.
    if (!entry && GetPosixErrno(entry.error()) == ESTALE) entry = fs::Entry();
    if (entry &&
        context.gateway_listings.MayHaveChanged(request, key.name, entry->attributes.inode)) {
      if (!lookup.system_call) {
        lookup.system_call = co_await context.processes.ReadSystemCall(lookup.thread_id);
        continue;
      }
      if (lookup.system_call == SystemCall::kReadLink) {
        GatewayListings::SendLinkPlaceholder(request);
        co_return true;
      }
    }
    if (const fs::InodeNumber inode = entry ? entry->attributes.inode : 0;
        may_allow_move && policy.nodes.HasPlacement(inode) &&
        policy.nodes.FindPlacement(inode, key).kind != NodeIdTable::Placement::Kind::kInPlace) {
      may_allow_move = false;
      co_await AllowMovesOfWorkingDirectory(context, inode);
      continue;
    }
    const bool is_directory = entry && S_ISDIR(entry->attributes.status.mode);
    if (is_directory && std::exchange(may_be_retry, false)) {
      working_inodes = co_await PrepareRemovalRetry(context, lookup);
      continue;
    }
    lookup.needs_private_alias =
        is_directory && working_inodes && !working_inodes->contains(entry->attributes.inode);
    if (entry) context.cache.ObserveNaming(entry->attributes);
    lookup.suspect_entry_time = context.cache.GetSuspectEntryTime();
    const std::shared_ptr<CachedEntry> cached = policy.entries.FindEntry(key);
    lookup.cached_node = cached ? cached->node : FuseNodeId::kNone;
    decision =
        policy.lookups.DecideLookup(lookup, entry.value_or(fs::Entry()), context.loop.GetTime());
    if (decision.kind != DecisionKind::kNeedsSystemCall) break;
    lookup.system_call = co_await context.processes.ReadSystemCall(lookup.thread_id);
    if (const InodePointer record = policy.inodes.FindRecord(decision.node);
        record && S_ISDIR(entry->attributes.status.mode)) {
      co_await context.cache.WaitForCalls(record->ListCalls(KernelInode::Effect::kNone));
    }
  }
  CO_TRY(entry);
  if (lookup.needs_private_alias) request.aliased_directory = entry->attributes.inode;
  if (decision.kind == DecisionKind::kNewAlias) ++context.alias_count;
  if (decision.kind == DecisionKind::kStale) {
    ++context.retry_count;
    context.cache.InvalidateDirectoryAttributes();
    co_return MakePosixError(ESTALE);
  }

  EntryReply reply{key};
  const Duration entry_timeout = ChooseEntryTimeout(*entry, context.loop.GetWallTime());
  if (decision.kind == DecisionKind::kAbsent) {
    if (entry->attributes.inode == 0) reply.entry_timeout = entry_timeout;
    InvalidateChangedStickyParents(context, request);
    if (!context.gateway_listings.SendPlaceholder(request, key.name))
      SendEntry(context, request, reply);
    co_return true;
  }
  const InodePointer& record = reply.record =
      context.cache.GetRecord(decision.node, Presence::kUnknown);
  if (!record->name_lock_time) record->name_lock_time = policy.lookups.GetTime();
  if (S_ISDIR(entry->attributes.status.mode)) {
    record->RecordEntryName(key.ComputeHash(), request.call, context.loop.GetTime());
  } else {
    record->entry_key_hash = key.ComputeHash();
  }
  record->RecordCall(request.call, KernelInode::Effect::kNone);
  ++record->unsent_lookup_count;
  const auto prepared = co_await context.cache.PrepareAttributes(record, entry->attributes,
                                                                 ReplyKind::kLookup, *request.call);
  --record->unsent_lookup_count;
  if (!prepared) policy.nodes.RecordForget(decision.node, 1);
  if (!prepared && GetPosixErrno(prepared.error()) == ESTALE) co_return false;
  const auto [attributes, is_covered] = CO_TRY(prepared);
  reply.attributes = attributes;
  const bool is_attempt = decision.kind == DecisionKind::kMoveAttempt;
  if (is_covered && !is_attempt) reply.attribute_timeout = ChooseAttributeTimeout(attributes);
  // A thread that allocates the inode can sleep before it starts the timeout.
  if (is_covered && (record->lookup_count > 0 || is_attempt)) reply.entry_timeout = entry_timeout;
  // A repeated rename might have to wait for that timeout.
  if (!is_attempt && policy.lookups.HasRetryInProgress()) reply.entry_timeout = 0ns;
  // Without the expiry of single names, a peer's change would stall the directory's local calls.
  if (!S_ISDIR(attributes.status.mode) &&
      (!record->MayCacheFileName() || NodeIdTable::IsAlias(decision.node) ||
       !context.kernel.GetFeatures().supports_entry_expiry)) {
    reply.entry_timeout = 0ns;
  }
  if (record->MayReturnToEarlierName() ||
      record->MayRevalidateFormerName(key.ComputeHash(), request.start_time,
                                      context.loop.GetTime())) {
    reply.entry_timeout = 0ns;
  }
  // The readlinkat(2) that follows must send its own lookup.
  if (!S_ISDIR(attributes.status.mode) &&
      context.gateway_listings.MayBeListedLink(request, key.name)) {
    reply.entry_timeout = 0ns;
  }
  InvalidateChangedStickyParents(context, request);
  SendEntry(context, request, reply);
  co_return true;
}

}  // namespace

Task<Result<>> HandleLookup(HandlerContext& context, Request& request) {
  const EntryKey key{request.node, request.arguments.ReadName()};
  request.lookup_name = key.name;
  for (;;) {
    if (CO_TRY(co_await TryLookup(context, request, key))) co_return Result<>{};
    // Bounds the rate of attempts if the entry and the inode disagree because of damage.
    co_await Sleep(1ms);
    if (request.status.is_abandoned) co_return MakePosixError(EINTR);
    context.policy.lookups.RecordRequest(request.call, LookupPolicy::RequestKind::kLookup,
                                         request.node, context.loop.GetTime());
  }
}

Task<Result<>> HandleMakeInode(HandlerContext& context, Request& request) {
  fs::NewInode inode{
      .mode = S_IFLNK | ACCESSPERMS, .uid = request.header.uid, .gid = request.header.gid};
  if (request.header.opcode == FUSE_MKNOD) {
    const auto arguments = request.arguments.ReadStruct<fuse_mknod_in>();
    inode.mode = arguments.mode;
    inode.umask = arguments.umask;
    inode.device = arguments.rdev;
  } else if (request.header.opcode == FUSE_MKDIR) {
    const auto arguments = request.arguments.ReadStruct<fuse_mkdir_in>();
    inode.mode = S_IFDIR | arguments.mode;
    inode.umask = arguments.umask;
  }
  const EntryKey key{request.node, request.arguments.ReadName()};
  request.changed_keys = {key};
  if (request.header.opcode == FUSE_SYMLINK) inode.symlink_target = request.arguments.ReadName();

  RecordKernelCheck(context, request, request.node);
  const fs::Attributes attributes =
      CO_TRY(co_await RunWithPrivileges(context, request, [&] {
        return context.file_system.MakeInode(request.inode, key.name, inode, &request.status);
      })).attributes;
  RecordNameChange(context, request, key, attributes.inode);
  request.named_inode = attributes.inode;
  const FuseNodeId node{attributes.inode};
  if (S_ISDIR(inode.mode)) context.policy.nodes.RecordLookup(node, key, /*is_certain=*/true);
  const InodePointer record = context.cache.GetRecord(node, Presence::kAbsent);
  if (S_ISDIR(inode.mode)) record->entry_key_hash = key.ComputeHash();
  SendEntry(context, request, {key, record, attributes});
  co_return Result<>{};
}

Task<Result<>> HandleLink(HandlerContext& context, Request& request) {
  const FuseNodeId node{request.arguments.ReadStruct<fuse_link_in>().oldnodeid};
  const fs::InodeNumber inode = context.policy.nodes.ResolveNode(node);
  const EntryKey key{request.node, request.arguments.ReadName()};
  RecordKernelCheck(context, request, request.node);
  request.changed_keys = {key};
  co_await WriteBackBeforeNaming(context, {node});
  const fs::Entry entry = CO_TRY(co_await RunWithPrivileges(context, request, [&] {
    return context.file_system.Link(inode, request.inode, key.name, &request.status);
  }));
  // The reply may have to wait, so it cannot replace a cached absence in time.
  context.cache.ExpireSuspectEntries(
      context.policy.entries.SuspectEntry(key, context.loop.GetTime()));
  RecordInodeChange(context, request, inode, node);
  const InodePointer record = context.cache.GetRecord(node);
  const auto prepared = co_await context.cache.PrepareAttributes(record, entry.attributes,
                                                                 ReplyKind::kChange, *request.call);
  RecordNameChange(context, request, key, inode);
  request.named_inode = inode;
  if (NodeIdTable::IsAlias(node)) context.policy.nodes.RecordLookup(node, key, /*is_certain=*/true);
  SendEntry(context, request, {key, record, prepared ? prepared->attributes : entry.attributes});
  co_return Result<>{};
}

Task<Result<>> HandleRemove(HandlerContext& context, Request& request, LockHolders& holders) {
  const EntryKey key{request.node, request.arguments.ReadName()};
  request.changed_keys = {key};
  const bool is_unlink = request.header.opcode == FUSE_UNLINK;
  RecordKernelCheck(context, request, request.node);
  NodeIdTable::NodeList nodes = FindKernelNodes(context, request, key);
  if (is_unlink) nodes = co_await AddFileOfExpiredEntry(context, key, std::move(nodes));
  // An earlier lookup may have led to a use without a handle. See UnlinkedInodes.
  const InodePointer record =
      nodes.empty() ? nullptr : context.policy.inodes.FindRecord(nodes.front());
  request.status.follows_own_lookup = is_unlink && !context.policy.entries.FindEntry(key) &&
                                      record && record->counts_all_lookups &&
                                      record->lookup_count == 1;
  ExpectedDirectories expected(context, request);
  // If the caller has used an entry that has expired since, its retry looks the name up.
  if (!is_unlink) {
    expected.ExpectRemoval(key, nodes.empty() ? NodeIdTable::NodeList{FuseNodeId::kNone}
                                              : SelectDirectories(context, nodes));
  }
  RemovalAdmission admission(context.file_system, holders.GetNames(), request.status,
                             DescribeRemoval(context, request, key, nodes));
  co_await admission.AppendGuardedWrites();
  std::optional<fs::HandleId> region_handle;
  if (is_unlink && SharedMemoryFiles::IsAnyRegionName(key.name)) {
    region_handle = CO_TRY(
        co_await LockEnvironment(context, request, request.inode, key.name, /*must_exist=*/true));
  }
  const Result<fs::InodeNumber> inode = co_await expected.RunChange([&] {
    return is_unlink
               ? context.file_system.Unlink(request.inode, key.name, &request.status)
               : context.file_system.RemoveDirectory(request.inode, key.name, &request.status);
  });
  if (inode) {
    RecordNameChange(context, request, key, *inode);
    RecordLostLink(context, request, *inode, nodes);
    holders.GetNames().RecordRemovedName(request.inode, key.name);
    request.SendReply();
  }
  if (region_handle) co_await UnlockEnvironment(context, *region_handle);
  if (!inode) co_return std::unexpected(inode.error());
  co_return Result<>{};
}

Task<Result<>> HandleRename(HandlerContext& context, Request& request, LockHolders& holders) {
  CachePolicy& policy = context.policy;
  fuse_rename2_in arguments{};
  if (request.header.opcode == FUSE_RENAME2) {
    arguments = request.arguments.ReadStruct<fuse_rename2_in>();
  } else {
    arguments.newdir = request.arguments.ReadStruct<fuse_rename_in>().newdir;
  }
  const EntryKey source{request.node, request.arguments.ReadName()};
  const EntryKey target{FuseNodeId{arguments.newdir}, request.arguments.ReadName()};
  request.changed_keys = {source, target};
  fs::RenameRequest rename{request.inode, source.name, policy.nodes.ResolveNode(target.parent),
                           target.name, CO_TRY(ParseRenameFlags(arguments.flags))};
  const bool is_exchange = rename.mode == fs::RenameMode::kExchange;
  // Peers see the rename before the kernel does, so its entries end as after a peer's rename.
  rename.prepare_peer_wait = [&] {
    for (const EntryKey& key : {source, target}) {
      for (const FuseNodeId node : policy.nodes.ListNodes(policy.nodes.ResolveNode(key.parent))) {
        ExpireName(context, {node, key.name});
      }
    }
    const TimePoint now = context.loop.GetTime();
    context.cache.ExpireSuspectEntries(policy.entries.SuspectPendingMove(source, target, now));
    if (!is_exchange) return;
    context.cache.ExpireSuspectEntries(policy.entries.SuspectPendingMove(target, source, now));
  };
  RecordKernelCheck(context, request, source.parent);
  if (target.parent != source.parent) RecordKernelCheck(context, request, target.parent);
  const NodeIdTable::NodeList source_nodes = FindKernelNodes(context, request, source);
  const NodeIdTable::NodeList target_nodes = FindKernelNodes(context, request, target);
  const bool may_retry = policy.lookups.CanRetry(request.call->thread_id);
  ExpectedDirectories expected(context, request);
  expected.ExpectSource(source, SelectDirectories(context, source_nodes));
  if (is_exchange) {
    expected.ExpectExchangedTarget(target, SelectDirectories(context, target_nodes));
  } else {
    expected.ExpectRemoval(target, SelectDirectories(context, target_nodes));
  }
  // The kernel checks write permission on a directory that changes its parent.
  if (source_nodes.size() == 1) RecordKernelCheck(context, request, source_nodes.front(), false);
  if (target_nodes.size() == 1 && is_exchange) {
    RecordKernelCheck(context, request, target_nodes.front(), false);
  }

  const NodeIdTable::NodeList named_nodes =
      co_await AddFileOfExpiredEntry(context, source, source_nodes);
  co_await WriteBackBeforeNaming(context, named_nodes);
  if (is_exchange) co_await WriteBackBeforeNaming(context, target_nodes);
  RemovalAdmission admission(context.file_system, holders.GetNames(), request.status,
                             DescribeRemoval(context, request, source, named_nodes, target_nodes));
  co_await admission.AppendGuardedWrites();
  RegionHandles region_handles;
  const Result<fs::RenameOutcome> result =
      co_await RenameBesideRegions(context, request, expected, rename, region_handles);
  if (!result && GetPosixErrno(result.error()) == ENOENT && !target_nodes.empty() && may_retry) {
    // After ENOENT, Linux 6.12 drops both entries, and detaches the mounts on the one that
    // exists. The retry fails in a lookup instead.
    const Result<fs::Entry> entry = co_await context.file_system.Lookup(request.inode, source.name);
    const bool has_source =
        is_exchange && entry && std::ranges::any_of(source_nodes, [&](FuseNodeId node) {
          return policy.nodes.ResolveNode(node) == entry->attributes.inode;
        });
    context.cache.PrepareRetry(request.call->thread_id, has_source ? target : source);
    co_return MakePosixError(ESTALE);
  }
  const fs::RenameOutcome outcome = CO_TRY(result);
  if (!is_exchange) holders.GetNames().RecordRemovedName(rename.source_parent, source.name);
  // Only one of several concurrent renames of `source` succeeds, so it can take a lock.
  holders.GetNames().RecordRenamedName(request, rename.target_parent, target.name,
                                       outcome.moved_inode);
  if (outcome.needs_release) {
    rename.prepare_peer_wait();
    co_await context.file_system.ReleaseRenamedFile(outcome.moved_inode);
  }

  // No suspension may lie between these records and the reply.
  const auto source_entry = RecordNameChange(context, request, source, outcome.moved_inode);
  const auto target_entry = RecordNameChange(context, request, target, outcome.other_inode);
  // The kernel moves the entry that it has looked up, with its timeout.
  const auto record_move = [&](const NodeIdTable::NodeList& nodes, const CachedEntry* entry,
                               fs::InodeNumber inode, const EntryKey& key) {
    RecordInodeChange(context, request, inode, FuseNodeId{inode});
    context.pending_mounts->RecordEntry(policy.nodes.ResolveNode(key.parent), key.name, inode,
                                        /*is_new_name=*/false);
    if (request.status.is_abandoned) return;
    if (const InodePointer record = policy.inodes.FindRecord(FuseNodeId{inode})) {
      record->was_renamed = true;
    }
    for (const FuseNodeId node : nodes) {
      policy.nodes.ForgetPlacement(node);
      const InodePointer record = policy.inodes.FindRecord(node);
      if (!record) continue;
      record->was_renamed = true;
      if (S_ISDIR(record->GetAttributes().status.mode)) {
        record->RecordEntryName(key.ComputeHash(), request.call, context.loop.GetTime());
      } else {
        record->entry_key_hash = 0;
      }
    }
    if (nodes.size() == 1) RecordMovedNode(policy, nodes.front(), inode, key);
    if (entry == nullptr) return;
    policy.entries.RecordMove(*entry, key);
    if (policy.nodes.ResolveNode(entry->node) != inode ||
        policy.entries.IsBlocked(entry->key.parent, context.loop.GetTime())) {
      context.cache.ExpireSuspectEntries(policy.entries.SuspectEntry(key, context.loop.GetTime()));
    }
  };
  record_move(source_nodes, source_entry.get(), outcome.moved_inode, target);
  if (is_exchange) {
    record_move(target_nodes, target_entry.get(), outcome.other_inode, source);
  } else {
    RecordLostLink(context, request, outcome.other_inode, target_nodes);
  }
  request.SendReply();
  co_await UnlockEnvironments(context, region_handles);
  co_return Result<>{};
}

Task<Result<>> HandleReadLink(HandlerContext& context, Request& request) {
  std::string target(GatewayListings::kPlaceholderTarget);
  if (request.node != NodeIdTable::kLinkPlaceholderNode) {
    target = CO_TRY(co_await context.file_system.ReadLink(request.inode));
  }
  request.SendBytes(target);
  co_return Result<>{};
}

}  // namespace wutong::fuse
