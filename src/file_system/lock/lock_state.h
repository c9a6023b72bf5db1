#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <vector>

#include "lock/lock_messages.h"
#include "lock/sharing_policy.h"

namespace wutong::lock {

// The holders and the queue of one lock at its master, and the decisions on them. Does no I/O.
class LockState {
 public:
  struct Holder {
    Incarnation client = 0;
    LockRights rights = 0;
    LockRights revoked = 0;         // Of `rights`.
    uint64_t min_refresh_size = 0;  // From its latest release of kRead.
  };
  struct Request {
    Incarnation client = 0;
    RequestId id = 0;
    LockRights minimum = 0;
    LockRights preferred = 0;
    LockRights fallback = 0;
    bool uses_fallback = false;
  };
  struct Grant {
    Incarnation client = 0;
    GrantMessage message;  // Without the block.
  };
  struct Revoke {
    Incarnation client = 0;
    RevokeMessage message;
    // The holder had no revoked right before, and has now; kOpen does not count.
    bool starts_wait = false;
  };
  using Holders = boost::container::small_vector<Holder, 1>;  // Sorted by `client`.
  using Grants = boost::container::small_vector<Grant, 1>;

  const Holders& GetHolders() const { return holders_; }
  Holder GetHolder(Incarnation client) const;
  std::vector<Request> ListRequests() const;
  bool HasRequests() const { return queue_ && !queue_->requests.empty(); }
  // Frees what an uncontended lock does not need. Returns whether the lock has no state at all.
  bool Compact();

  void AddRights(Incarnation client, LockRights rights);
  void RemoveRights(Incarnation client, LockRights rights, TimePoint now);
  // Does nothing unless `client` is a holder.
  void SetMinRefreshSize(Incarnation client, uint64_t size);
  // Forgets the revokes that `client` has been sent, so that TakeRevokes repeats those still
  // needed.
  void CancelRevokes(Incarnation client);
  void AddRequest(Request request);
  // Gives `block` to the first of the next TakeGrants that grants S. Does nothing without a
  // request.
  void AttachToNextGrant(Block block);
  // Removes one request, or with an `id` of 0 all those of `client`. Returns whether there was any.
  bool RemoveRequests(Incarnation client, RequestId id);

  // Records and returns a grant for every request that conflicts with no holder and with no earlier
  // request.
  Grants TakeGrants(BlockNumber name, TimePoint now);
  // Records and returns the revokes that the requests which only holders block still need.
  std::vector<Revoke> TakeRevokes(BlockNumber name, TimePoint now);
  // Records and returns revokes of all rights.
  std::vector<Revoke> TakeEvictionRevokes(BlockNumber name);

 private:
  struct Queue {
    std::vector<Request> requests;
    SharingPolicy policy;
    std::unique_ptr<Block> attachment;
  };

  Holders::iterator FindHolder(Incarnation client);
  static void AddRevoke(Holder& holder, RevokeMessage message, std::vector<Revoke>& revokes);
  LockRights ChooseRevocationTarget(const Request& request, LockRights held_by_others,
                                    LockRights awaited_by_others, TimePoint now);

  Holders holders_;
  std::unique_ptr<Queue> queue_;
};

}  // namespace wutong::lock
