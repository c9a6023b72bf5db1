#pragma once

#include <map>
#include <memory>
#include <vector>

#include "lock/lock_state.h"
#include "lock/mastership.h"

namespace wutong::lock {

struct LockHolder {
  Incarnation client = 0;
  HeldLock lock;
};

// The locks of one group at its master. It queues requests from the start, and grants once it has
// been activated. Must be owned by a shared_ptr.
class LockTable : public std::enable_shared_from_this<LockTable> {
 public:
  explicit LockTable(std::shared_ptr<Mastership> mastership);
  LockTable(const LockTable&) = delete;

  void Activate();

  void Acquire(Incarnation client, const AcquireMessage& request);
  void Cancel(Incarnation client, const CancelMessage& cancel);
  void Release(Incarnation client, const ReleaseMessage& release);
  // Answers `read`, with kModeX if the block is absent. Returns false, having done nothing, if the
  // lock is in use.
  bool TryAcquireAbsent(Incarnation client, const ReadMessage& read);
  // Answers `read` with the hint of another holder. Returns false, having done nothing, without
  // one.
  bool TrySendHint(Incarnation client, const ReadMessage& read);
  void AddHolder(const LockHolder& holder);
  // Makes `locks` the rights of `client`, which has rights only on `inherited_names` so far.
  void ApplyReport(Incarnation client, const std::vector<HeldLock>& locks,
                   const std::vector<BlockNumber>& inherited_names);
  // Grants nothing in `ranges` until the log of `fenced` is replayed. Call before Activate.
  void BlockRanges(Incarnation fenced, const std::vector<BlockRange>& ranges);
  bool HasBlockedRanges() const { return !blocked_ranges_.empty(); }
  // Returns an incarnation that blocks a part of `range`, or 0.
  Incarnation FindBlocker(BlockRange range) const;

  // Removes the requests of incarnations that are not live, and the rights of replayed ones. A
  // fenced one keeps only the locks on which it has one of kChangeRights.
  void RemoveDepartedClients();
  // Revokes the `count` locks after those of the last call, except any that a request waits for.
  void EvictLocks(size_t count);

  size_t GetLockCount() const { return locks_.size(); }
  // The holders of kWrite in `range` other than `excluded`, sorted.
  std::vector<Incarnation> ListWriters(BlockRange range, Incarnation excluded) const;
  std::vector<HeldLock> ListHeldLocks(Incarnation client) const;
  std::vector<LockHolder> ListHolders() const;
  LockStatus GetStatus(BlockNumber name, std::optional<uint64_t> refresh_size) const;

 private:
  struct Entry {
    LockState state;
    // A task is reading the block for a grant. Until it has sent the grant, nothing else is granted
    // or revoked, and the entry stays.
    bool is_reading = false;
    BlockNumber hint = 0;  // From the ReadMessage that has acquired the lock, until a release.
  };
  using Iterator = std::map<BlockNumber, Entry>::iterator;

  void AdvanceLock(Iterator lock);
  Task<> GrantWithBlock(std::shared_ptr<LockTable> self, Iterator lock, LockState::Grants grants);
  Task<> GrantIfAbsent(std::shared_ptr<LockTable> self, Iterator lock, Incarnation client,
                       ReadMessage read);
  void SendGrants(LockState::Grants& grants);
  void SendRevokes(const std::vector<LockState::Revoke>& revokes);
  void RemoveRights(LockState& state, Incarnation client, LockRights rights);

  std::shared_ptr<Mastership> mastership_;
  int64_t& grant_count_;
  int64_t& revoke_count_;
  uint64_t intent_write_grant_count_ = 0;  // See LockStatus.
  std::map<BlockNumber, Entry> locks_;     // Ordered, for ListWriters.
  std::vector<std::pair<Incarnation, BlockRange>> blocked_ranges_;
  BlockNumber eviction_cursor_ = 0;
  bool is_active_ = false;
};

}  // namespace wutong::lock
