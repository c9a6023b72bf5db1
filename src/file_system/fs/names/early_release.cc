#include "fs/names/early_release.h"

#include "base/safety_rules.h"
#include "runtime/combinators.h"

namespace wutong::fs {

bool NeedsEarlyRelease(const Session& session) {
  const cluster::Membership& membership = session.membership;
  const cluster::SlowCause cause =
      membership.GetMap().nodes.at(membership.GetNodeId()).slowness.cause;
  return (cause == cluster::SlowCause::kCpu || cause == cluster::SlowCause::kNetwork) &&
         IsRuleEnabled("slow_node_releases_early");
}

Task<Result<>> ReleasePublishedFile(Session& session, InodeNumber file) {
  std::vector<Task<>> flushes;
  const auto release = [&](BlockNumber name, lock::LockRights rights) {
    if ((session.locks.GetRights(name) & lock::kWrite) == 0) return;
    session.locks.Release(name, rights);
    flushes.push_back(session.locks.FlushReleases(name));
  };
  if (const auto cached = session.inodes.Find(file); cached && !cached->inode.IsDirectory()) {
    const std::shared_ptr<CachedInode> parent = session.inodes.Find(cached->last_parent);
    if (parent && parent->inode.IsStriped()) {
      release(GetBucketNumber(parent->inode, cached->last_name), lock::kModeX);
    }
    release(file, lock::kWrite | lock::kIntentWrite);
  }
  co_await WhenAll(std::move(flushes));
  co_return {};
}

Task<Result<>> FlushAndReleaseFile(Session& session, std::shared_ptr<OpenFile> file) {
  CO_TRY(co_await session.write_back.Flush(*file));
  co_return co_await ReleasePublishedFile(session, file->inode);
}

}  // namespace wutong::fs
