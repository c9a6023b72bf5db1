#include "fs/caching/possible_holders.h"

#include "lock/lock_master.h"

namespace wutong::fs {
namespace {

// With more, waiting for their reports to the lock master costs less than calling them.
constexpr size_t kMaxUnreportedNodeCount = 8;

}  // namespace

Task<Result<std::vector<NodeId>>> ListPossibleHolders(Session& session, InodeNumber inode,
                                                      lock::LockRights rights) {
  co_return CO_TRY(co_await ListRefreshTargets(session, inode, rights, std::nullopt)).nodes;
}

Task<Result<RefreshTargets>> ListRefreshTargets(Session& session, InodeNumber inode,
                                                lock::LockRights rights,
                                                std::optional<uint64_t> file_size) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  std::vector<NodeId> nodes;
  const auto add_peer = [&](Incarnation incarnation) {
    if (map.IsLive(incarnation) && incarnation != session.membership.GetIncarnation()) {
      nodes.push_back(map.incarnations.at(incarnation).node);
    }
  };
  // No lock master answers until a replica returns, but a flush needs only the logs.
  if (!map.IsWritable(GetGroupId(inode))) {
    for (const auto& [id, node] : map.nodes) add_peer(node.incarnation);
    co_return RefreshTargets{std::move(nodes)};
  }
  const lock::LockStatus status =
      CO_TRY(co_await lock::QueryLockStatus(session.membership, inode, file_size));
  for (const Incarnation unreported : status.unreported) add_peer(unreported);
  if (nodes.size() > kMaxUnreportedNodeCount) {
    co_return MakeError(ErrorCode::kUnavailable, "the master of inode {} is rebuilding", inode);
  }
  for (const lock::LockParticipant& holder : status.holders) {
    if ((holder.rights & rights) != 0) add_peer(holder.incarnation);
  }
  co_return RefreshTargets{std::move(nodes), status.omits_other_holders};
}

}  // namespace wutong::fs
