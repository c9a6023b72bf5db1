#include "fs/repair.h"

#include <sys/stat.h>

#include <set>

#include "fs/names/creation.h"
#include "fs/names/lookup.h"
#include "fs/names/name_locks.h"
#include "fs/quotas/quota_rules.h"

namespace wutong::fs {
namespace {

// The cached version is unsuitable: that of a striped directory also follows its entries.
Task<Result<bool>> HasVersion(Session& session, InodeNumber inode, Version version) {
  const Block block = CO_TRY(co_await session.metadata.Read(inode));
  co_return (block.IsPresent() ? block.version : 0) == version;
}

Task<Result<InodeNumber>> EnsureLostAndFound(Session& session) {
  std::string name;
  Entry entry;
  for (int index = 0;
       index == 0 || (entry.attributes.inode != 0 && !S_ISDIR(entry.attributes.status.mode));
       ++index) {
    name = GetLostAndFoundName(index);
    entry = CO_TRY(co_await LookUpName(session, kRootInode, name));
  }
  if (entry.attributes.inode == 0) {
    const NewInode request{
        .mode = S_IFDIR | 0700, .uid = session.options.root_uid, .gid = session.options.root_gid};
    PendingResult<Entry> pending;
    entry = CO_TRY(
        co_await MakeInode(session, kRootInode, name, request, pending, /*may_use_reserve=*/true));
  }
  co_return entry.attributes.inode;
}

Task<Result<>> ApplyRepair(Session& session, const RemoveEntry& repair) {
  NameLocks names(session, {{.parent = repair.directory, .name = repair.name}}, repair.inode);
  // If the directory has been removed, its entries are freed with it.
  if (!co_await names.Acquire()) co_return {};
  if (!CO_TRY(co_await HasVersion(session, repair.inode, repair.version))) co_return {};
  if (!names.IsCurrent() || names.GetEntry(0) == nullptr ||
      names.GetEntry(0)->inode != repair.inode) {
    co_return {};
  }
  Change change(session);
  names.SetEntry(change, 0, 0);
  change.Commit();
  co_return {};
}

// Applies `edit(change, inode)` if the inode has `version`. Returns the new version, or 0.
Task<Result<Version>> EditInode(Session& session, InodeNumber inode, Version version, auto edit) {
  const LockedInode locked =
      CO_TRY(co_await LockInodeBlock(session, {inode, lock::kModeX | lock::kModeNameX}));
  const Version cached_version = locked.cached->version;
  if (!CO_TRY(co_await HasVersion(session, inode, version)) || !locked.cached->exists ||
      locked.cached->version != cached_version) {
    co_return 0;
  }
  Change change(session);
  change.PreserveInode(*locked.cached);
  edit(change, locked.GetInode());
  session.names.Erase(inode);
  change.PutInode(*locked.cached);
  change.Commit();
  co_return locked.cached->version;
}

void ForgetLostLinks(Inode& file, const SetLinkCount& repair) {
  std::set<uint64_t> name_hashes;
  for (const auto& [directory, name] : repair.entries)
    name_hashes.insert(HashName(directory, name));
  if (std::ranges::count(repair.entries, std::pair(file.parent, file.name)) == 0) file.parent = 0;
  std::vector<QuotaLink>& links = file.quota.links;
  const auto is_lost = [&](const QuotaLink& link) { return !name_hashes.contains(link.name_hash); };
  if (std::erase_if(links, is_lost) > 0) file.quota.id = links.empty() ? 0 : links.back().quota_id;
}

Task<Result<>> ApplyRepair(Session& session, const SetLinkCount& repair) {
  const auto edit = [&repair](Change& change, Inode& inode) {
    inode.status.link_count = repair.link_count;
    if (!repair.entries.empty() && IsRuleEnabled("repair_forgets_lost_links")) {
      ForgetLostLinks(inode, repair);
    }
    if (repair.link_count == 0 || !inode.stale_pages.empty()) change.AddOrphan(repair.inode);
  };
  std::ignore = CO_TRY(co_await EditInode(session, repair.inode, repair.version, edit));
  co_return {};
}

// After a crash between the two transactions, the inode is merely still unreachable.
Task<Result<>> ApplyRepair(Session& session, const ReattachInode& repair) {
  const InodeNumber parent = CO_TRY(co_await EnsureLostAndFound(session));
  const Inode directory = CO_TRY(co_await LockInodeForRead(session, parent)).GetInode();
  const auto edit = [&](Change&, Inode& inode) {
    inode.status.link_count = 1;
    inode.reattachment_epoch = session.membership.GetMap().epoch;
    inode.is_salvaged = inode.GetHistory().is_excluded = false;
    inode.parent = parent;
    inode.name = repair.name;
    InheritQuota(session, inode, directory);
  };
  if (CO_TRY(co_await EditInode(session, repair.inode, repair.version, edit)) == 0) co_return {};

  NameLocks names(
      session,
      {{.parent = parent, .name = repair.name, .may_insert = true, .may_use_reserve = true}},
      repair.inode);
  CO_TRY(co_await names.Acquire());
  const CachedInode& child = *names.GetLocked(repair.inode).cached;
  if (names.GetEntry(0) != nullptr || !child.exists) co_return {};
  Change change(session);
  names.SetEntry(change, 0, repair.inode, child.inode.status.mode & S_IFMT);
  change.Commit();
  co_return {};
}

Task<Result<>> ApplyRepair(Session& session, const DiscardBlock& repair) {
  Change change(session);
  change.PutBlock(repair.number, {});
  change.Commit();
  co_return {};
}

Task<Result<>> ApplyRepair(Session& session, const RestoreMapPage& repair) {
  const LockedInode locked = CO_TRY(co_await LockInodeBlock(session, {repair.inode, lock::kModeX}));
  const Semaphore::Permit permit = co_await locked.cached->content_mutex.Acquire();
  const Block block = CO_TRY(co_await session.metadata.Read(repair.number));
  const Result<SalvagedMapPage> salvaged = DecodeTagged<SalvagedMapPage>(block.data);
  if (!salvaged || !locked.cached->exists) co_return {};
  Change change(session);
  locked.GetInode().is_salvaged = true;
  change.PutInode(*locked.cached);
  change.PutBlock(repair.number, EncodeTagged(salvaged->page));
  change.Commit();
  co_return {};
}

// Considers only the groups that `is_selected` accepts.
bool HasSurvivedLoss(const cluster::ClusterMap& map, InodeNumber number, const Inode& inode,
                     auto is_selected) {
  const auto predates_loss = [&](BlockNumber block) {
    const std::optional<Region> region = FindRegion(GetBlockIndex(block));
    if (!region || GetGroupId(block) >= map.groups.size()) return false;
    const cluster::GroupRecord& group = map.groups[GetGroupId(block)];
    return std::invoke(is_selected, group) && inode.reattachment_epoch < group.loss_epoch &&
           GetBlockIndex(block) < GetAllocatableIndexes(*region, group.loss_count).first;
  };
  if (inode.is_salvaged) return inode.status.link_count > 0;
  return S_ISREG(inode.status.mode) && inode.status.link_count > 0 &&
         (predates_loss(number) ||
          std::ranges::any_of(inode.GetRanges(), predates_loss, &BlockRange::first));
}

}  // namespace

std::string GetLostAndFoundName(int index) {
  return index == 0 ? kLostAndFoundName : fmt::format("{}.{}", kLostAndFoundName, index);
}

Buffer SalvageBlock(const Block& block) {
  if (!FindRegion(GetBlockIndex(block.range.first))) return {};
  if (Result<MapPage> page = DecodeStructure<MapPage>(block.data)) {
    return EncodeTagged(SalvagedMapPage{*std::move(page)});
  }
  if (DecodeTagged<SalvagedMapPage>(block.data)) return block.data;
  Result<Inode> inode = DecodeStructure<Inode>(block.data);
  // An old directory would give files their former paths. Its children are reattached instead.
  if (!inode || inode->IsDirectory() || inode->status.link_count == 0) return {};
  inode->is_salvaged = true;
  return EncodeTagged(*inode);
}

bool IsLossSurvivor(const cluster::ClusterMap& map, InodeNumber number, const Inode& inode) {
  return HasSurvivedLoss(map, number, inode, [](const cluster::GroupRecord&) { return true; });
}

Result<> CheckContentsAreCurrent(Session& session, InodeNumber number, const Inode& inode) {
  if (!HasSurvivedLoss(session.membership.GetMap(), number, inode,
                       &cluster::GroupRecord::are_survivors_moved)) {
    return {};
  }
  return MakeError(
      ErrorCode::kCorrupt,
      "{:?} may lack writes, and is unreadable until 'wutong accept-loss' has moved it",
      session.DescribePath(number));
}

Task<Result<>> ApplyRepairs(Session& session, std::vector<Repair> repairs) {
  const auto start = [&session](const auto& repair) { return ApplyRepair(session, repair); };
  for (const Repair& repair : repairs) {
    co_await session.log.WaitForCapacity();
    CO_TRY(co_await std::visit(start, repair));
  }
  co_return {};
}

}  // namespace wutong::fs
