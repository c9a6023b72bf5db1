#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "block/block_server.h"
#include "cluster/retry_backoff.h"
#include "lock/client_sessions.h"
#include "lock/shared_scans.h"

namespace wutong::lock {

// This node's term as the master of one group: what the parts of a GroupMaster share.
class Mastership {
 public:
  Mastership(cluster::Membership& membership, block::BlockServer& block_server,
             ClientSessions& sessions, SharedScans& scans, GroupId group)
      : membership(membership),
        block_server(block_server),
        scans(scans),
        group(group),
        primary_epoch(membership.GetMap().groups[group].primary_epoch),
        disk(membership.GetMap().groups[group].FindPrimaryReplica()->disk),
        sessions_(sessions) {}

  TimePoint GetTime() const { return membership.GetLoop().GetTime(); }

  // Does nothing once the term has ended.
  void Send(Incarnation client, MasterBody body, Urgency urgency = Urgency::kImmediate) {
    if (!has_ended) sessions_.Send(client, {group, primary_epoch, std::move(body)}, urgency);
  }

  Task<ClientSessions::PagePermit> AcquirePagePermit(Incarnation client) {
    return sessions_.AcquirePagePermit(client);
  }

  // These count the answers that are pending from a client, so that one which hangs is reported.
  void BeginWait(Incarnation client) {
    ++wait_counts_[client];
    sessions_.MonitorClient(client);
  }
  void EndWait(Incarnation client) {
    if (--wait_counts_.at(client) == 0) wait_counts_.erase(client);
  }
  bool IsAwaiting(Incarnation client) const { return wait_counts_.contains(client); }

  // Repeats `call`, which returns a task of the block server, until it succeeds, fails with
  // kCorrupt, kInvalidArgument or kFenced, or the term ends. Returns under a valid lease.
  template <typename Call>
  std::invoke_result_t<Call> CallWithRetry(Call call) {
    for (cluster::RetryBackoff backoff(membership, kRetryDelay);;) {
      auto result = co_await call();
      if (!membership.HasLease()) co_await membership.WaitForLease();
      if (result || has_ended) co_return result;
      const ErrorCode code = result.error().code;
      if (code == ErrorCode::kCorrupt || code == ErrorCode::kInvalidArgument ||
          code == ErrorCode::kFenced) {
        co_return result;
      }
      co_await backoff.WaitForRetry();
    }
  }

  Task<Result<Block>> ReadBlock(BlockNumber name) {
    return CallWithRetry([this, name] { return block_server.Read(name); });
  }

  // Makes the next batch to any client carry a version at least that of `block`.
  void ObserveVersion(const Block& block) { membership.GetVersionClock().Observe(block.version); }

  cluster::Membership& membership;
  block::BlockServer& block_server;
  SharedScans& scans;
  const GroupId group;
  const Epoch primary_epoch;
  const cluster::DiskId disk;  // Of the primary replica.
  bool has_ended = false;

 private:
  static constexpr Duration kRetryDelay = 50ms;

  ClientSessions& sessions_;
  boost::unordered_flat_map<Incarnation, uint32_t> wait_counts_;
};

}  // namespace wutong::lock
