#include "fs/quotas/quota_rules.h"

namespace wutong::fs {
namespace {

using cluster::QuotaState;

// About 3 KiB of the inode.
constexpr size_t kMaxQuotaLinkCount = 256;

const cluster::QuotaTable& GetTable(const Session& session) {
  return session.membership.GetMap().quotas;
}

QuotaLink MakeQuotaLink(const cluster::QuotaTable& table, const LinkName& link) {
  return {HashName(link.parent, link.name), table.GetActiveId(link.directory.quota.id)};
}

// A `link.quota_id` of 0 stands for a link that is removed, or outside every quota.
void SetLinkQuota(const cluster::QuotaTable& table, QuotaTag& tag, QuotaLink link, bool is_latest) {
  std::vector<QuotaLink>& links = tag.links;
  if (links.empty() && table.GetActiveId(tag.id) != 0) {
    // One of the unknown links may remain below the quota.
    if (link.quota_id != 0 && is_latest) tag.id = link.quota_id;
    return;
  }
  std::erase_if(links, [&](const QuotaLink& other) {
    return other.name_hash == link.name_hash || table.GetActiveId(other.quota_id) == 0;
  });
  if (link.quota_id != 0) links.insert(is_latest ? links.end() : links.begin(), link);
  tag.id = links.empty() ? 0 : links.back().quota_id;
  if (links.size() > kMaxQuotaLinkCount) links.clear();
}

}  // namespace

Result<> CheckQuotaForCreation(const Session& session, const Inode& parent) {
  if (GetTable(session).GetEnforcedState(parent.quota.id) < QuotaState::kExceeded) return {};
  return MakePosixError(EDQUOT);
}

Result<> CheckQuotaForWrite(const Session& session, const Inode& file, uint64_t end_offset) {
  if (end_offset <= kUnlimitedFilePrefixSize ||
      GetTable(session).GetEnforcedState(file.quota.id) < QuotaState::kFarExceeded) {
    return {};
  }
  return MakePosixError(EDQUOT);
}

void TagNewLink(const Session& session, Inode& child, const LinkName& link) {
  const cluster::QuotaTable& table = GetTable(session);
  QuotaTag& tag = child.quota;
  if (child.IsDirectory() || child.status.link_count == 1) {
    tag.id = table.GetActiveId(link.directory.quota.id);
    return;
  }
  if (child.status.link_count == 2 && child.parent != 0 && tag.links.empty() &&
      table.GetActiveId(tag.id) != 0) {
    tag.links = {{HashName(child.parent, child.name), tag.id}};
  }
  SetLinkQuota(table, tag, MakeQuotaLink(table, link), /*is_latest=*/true);
}

bool NeedsRetagging(const Session& session, const Inode& child, const Inode& parent) {
  const cluster::QuotaTable& table = GetTable(session);
  const cluster::QuotaId id = table.GetActiveId(child.quota.id);
  return child.quota.is_root ? id == 0 : id != table.GetActiveId(parent.quota.id);
}

void InheritQuota(Session& session, Inode& child, const Inode& parent) {
  child.quota.links.clear();
  if (!NeedsRetagging(session, child, parent)) return;
  child.quota = {GetTable(session).GetActiveId(parent.quota.id)};
  if (child.IsDirectory() && IsRuleEnabled("quota_marks_moved_directory")) {
    child.quota.retag_version = session.membership.GetVersionClock().IssueVersion();
  }
}

void TagMovedLink(Session& session, Inode& child, const LinkName& source, const LinkName& target) {
  if (child.IsDirectory() || child.status.link_count == 1) {
    return InheritQuota(session, child, target.directory);
  }
  UntagLink(session, child, source.parent, source.name);
  SetLinkQuota(GetTable(session), child.quota, MakeQuotaLink(GetTable(session), target),
               /*is_latest=*/true);
}

void UntagLink(const Session& session, Inode& child, InodeNumber parent, std::string_view name) {
  if (child.IsDirectory() || child.status.link_count == 1) return;
  SetLinkQuota(GetTable(session), child.quota, {HashName(parent, name)}, /*is_latest=*/false);
}

bool HasOnlyOwnEntry(const Inode& file) {
  return file.parent != 0 && file.status.link_count == 1 && file.quota.links.empty();
}

std::optional<QuotaTag> ComputeLinkRetagging(const Session& session, const Inode& file,
                                             const LinkName& link) {
  const cluster::QuotaTable& table = GetTable(session);
  const QuotaLink entry = MakeQuotaLink(table, link);
  if (std::ranges::count(file.quota.links, entry) > 0) return std::nullopt;
  // The only link decides, also if the links were unknown.
  QuotaTag tag = file.status.link_count == 1 ? QuotaTag() : file.quota;
  SetLinkQuota(table, tag, entry,
               /*is_latest=*/file.parent == link.parent && file.name == link.name);
  if (tag.links == file.quota.links &&
      table.GetActiveId(tag.id) == table.GetActiveId(file.quota.id)) {
    return std::nullopt;
  }
  return tag;
}

}  // namespace wutong::fs
