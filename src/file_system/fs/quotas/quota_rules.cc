#include "fs/quotas/quota_rules.h"

namespace wutong::fs {
namespace {

using cluster::QuotaState;

const cluster::QuotaTable& GetTable(const Session& session) {
  return session.membership.GetMap().quotas;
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

void TagNewLink(const Session& session, Inode& child, const Inode& parent) {
  const cluster::QuotaId id = GetTable(session).GetActiveId(parent.quota.id);
  // A further link outside every quota does not take a file out of its quota.
  if (id != 0 || child.status.link_count == 1) child.quota.id = id;
}

bool NeedsRetagging(const Session& session, const Inode& child, const Inode& parent) {
  const cluster::QuotaTable& table = GetTable(session);
  const cluster::QuotaId id = table.GetActiveId(child.quota.id);
  return child.quota.is_root ? id == 0 : id != table.GetActiveId(parent.quota.id);
}

void InheritQuota(Session& session, Inode& child, const Inode& parent) {
  if (!NeedsRetagging(session, child, parent)) return;
  child.quota = {GetTable(session).GetActiveId(parent.quota.id)};
  if (child.IsDirectory() && IsRuleEnabled("quota_marks_moved_directory")) {
    child.quota.retag_version = session.membership.GetVersionClock().IssueVersion();
  }
}

void TagMovedLink(Session& session, Inode& child, const Inode& source, const Inode& target) {
  // The file may count for another of its links. While `source` is marked, its tag does not tell.
  const bool counts_elsewhere = !child.IsDirectory() && child.status.link_count > 1 &&
                                source.quota.retag_version == 0 &&
                                NeedsRetagging(session, child, source);
  if (counts_elsewhere && GetTable(session).GetActiveId(target.quota.id) == 0) return;
  InheritQuota(session, child, target);
}

}  // namespace wutong::fs
