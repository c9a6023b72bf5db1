#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "block/block_client.h"
#include "block/block_server.h"
#include "cluster/membership.h"
#include "lock/lock_rights.h"

namespace wutong::lock {

// Masters the locks of every group whose primary is this node. Destroy it only after the
// incarnation's scope has been closed.
class LockMaster {
 public:
  virtual ~LockMaster() = default;
};

struct LockMasterOptions {
  // Beyond this count, over all groups, the master revokes locks that no request waits for.
  size_t max_lock_count = 65536;
  // Of scans that run or whose reply is unacknowledged, over all groups; further scans wait. One
  // client gets at most half. At least one scan always runs.
  size_t max_page_count = 64;
  // If a fenced incarnation's log is not replayed after this time, its locks are stored in each
  // group, so that a later master of the group need not wait for the replay.
  Duration stalled_recovery_timeout = 5s;
};

// Every incarnation that runs a BlockServer runs one.
std::unique_ptr<LockMaster> CreateLockMaster(cluster::Membership& membership,
                                             block::BlockServer& block_server,
                                             LockMasterOptions options = {});
// Writes stored locks with `block_client` instead of the result of CreateBlockClient.
std::unique_ptr<LockMaster> CreateLockMaster(cluster::Membership& membership,
                                             block::BlockServer& block_server,
                                             std::unique_ptr<block::BlockClient> block_client,
                                             LockMasterOptions options);

struct LockParticipant {
  NodeId node = 0;
  Incarnation incarnation = 0;
  LockRights rights = 0;  // What a holder holds, or the minimum of a waiter.
};

struct LockStatus {
  static constexpr size_t kBaseFieldCount = 4;

  NodeId master = 0;
  std::vector<LockParticipant> holders;
  std::vector<LockParticipant> waiters;  // In queue order.
  // The incarnations whose report or replay the master still needs. While there are any, it
  // grants nothing and `holders` may be incomplete.
  std::vector<Incarnation> unreported;
  // How often this master has granted IX without X, for any lock of the group.
  uint64_t intent_write_grant_count = 0;
  bool omits_other_holders = false;  // Than one of X. See QueryLockStatus.
};

// Asks the master of `name`, once. Fails with kUnavailable if there is none, or with kTimeout.
// With `refresh_size`, the master may omit the waiters, and the holders whose latest
// LockClient::SetMinRefreshSize was larger.
Task<Result<LockStatus>> QueryLockStatus(cluster::Membership& membership, BlockNumber name,
                                         std::optional<uint64_t> refresh_size = std::nullopt);

}  // namespace wutong::lock
