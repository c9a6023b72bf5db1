#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace wutong::cluster {

// Every commit of a controller replaces the value of this key with a unique one, and is conditional
// on the previous value. So the value identifies all that controllers have stored.
inline constexpr char kTermKey[] = "wutong/term";

struct ConsensusEntry {
  std::string key;
  std::string value;
  int64_t revision = 0;  // Of the transaction that last wrote the key.
};

struct ConsensusTransaction {
  // The transaction applies only if `guard_key` has `guard_revision`; 0 means absent.
  std::string guard_key;
  int64_t guard_revision = 0;
  // At most 1,000 keys and 4 MiB in all. A missing value deletes the key.
  std::vector<std::pair<std::string, std::optional<std::string>>> writes;
  // The value of `guard_revision`, if no other revision has it. A store may compare it instead.
  std::optional<std::string> guard_value;
};

// A linearizable compare-and-swap store. Only controllers use it. Calls fail with kUnavailable or
// kTimeout within about a second if there is no quorum; a failed Commit may have been applied.
class ConsensusStore {
 public:
  virtual ~ConsensusStore() = default;

  // Returns the entries whose keys start with `prefix`, in key order, at one revision.
  virtual Task<Result<std::vector<ConsensusEntry>>> ReadPrefix(std::string prefix) = 0;
  // Returns the new revision, or fails with kConflict if the guard does not hold.
  virtual Task<Result<int64_t>> Commit(ConsensusTransaction transaction) = 0;
  // Whether a majority of the voting members has, or has had, `entry`. Members can differ after
  // they were restored from backups. An `entry` with revision 0 stands for an absent key.
  virtual Task<bool> IsStoredByMajority(ConsensusEntry /*entry*/) { co_return true; }
  // If this machine's member is the leader, asks another to take that role. If that fails and
  // `is_forced`, the member restarts, so that the others elect a leader.
  virtual Task<> HandOverLeadership(bool /*is_forced*/) { co_return; }
  // Reports that a takeover has replaced this store. This machine's member leaves it.
  virtual void Abandon() = 0;
  // The number of voting members, running or not, as of the last seconds; 0 if it is unknown.
  virtual size_t GetVoterCount() const { return 0; }
};

}  // namespace wutong::cluster
