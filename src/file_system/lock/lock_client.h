// The lock service as one incarnation uses it. A lock is named by a block number, and its master is
// the primary of that block's group. Calls stall while a master is unavailable or rebuilding.
//
// A holder need not wait for a disk to give up a lock: it *stages* the block, which is durable in
// its log, at the master. So metadata is read only through masters, and a new master serves nothing
// until every incarnation has written its logged blocks of that group home, or its log is replayed.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "base/block.h"
#include "cluster/membership.h"
#include "lock/lock_rights.h"

namespace wutong::lock {

struct LockRequest {
  BlockNumber name = 0;
  LockRights minimum = 0;
  // Granted instead if no holder or waiter conflicts with it and the lock has been quiet. Each of
  // the three families (modes, NAME, OPEN and DELETE) is decided separately.
  LockRights preferred = 0;
  // If nonzero, replaces `minimum` once any node has given up kWrite while this request waited.
  LockRights fallback = 0;
  // For the owner: kept with the lock, never sent.
  uint64_t tag = 0;
};

struct LockRelease {
  BlockNumber name = 0;
  uint64_t tag = 0;
  LockRights held = 0;
  LockRights dropped = 0;
  // The minimum that the peer asked for; 0 if the release is voluntary.
  LockRights requested = 0;
  bool has_fallback = false;  // The peer's request has a `fallback`.
  bool is_polled = false;     // Each recent request for X has had to revoke many readers.
};

// A read of a block that refers to other blocks, as a bucket does.
struct ReferenceRead {
  BlockNumber name = 0;
  // If the block is absent and no other node holds or awaits its lock, also takes kModeX on it,
  // unpinned, and calls OnBlockGranted with this tag.
  std::optional<uint64_t> absent_lock_tag;
  // With that lock: the block to which the caller will probably make this one refer, or 0. Only a
  // busy node of a large cluster passes it on.
  BlockNumber hint = 0;
  // The master may answer with the holder's hint, instead of asking the holder for the block.
  bool accepts_hint = false;
};

// A hint proves nothing about the block that was to be read.
using BlockOrHint = std::variant<Block, BlockNumber>;

// The layer whose caches the locks cover.
class LockOwner {
 public:
  virtual ~LockOwner() = default;

  // Delivers the block that comes with every grant to a node that did not hold kIntentRead and now
  // does, before any waiter resumes.
  virtual void OnBlockGranted(uint64_t tag, const Block& block) = 0;

  // Called when no pin covers `release.dropped` and new ones are held back; at most once at a time
  // per lock. Returns the logged state of the named block if it is not home, for the master to
  // stage. The rights are gone, as GetRights shows, before the call: it must drop what they
  // covered.
  virtual Task<std::optional<Block>> PrepareRelease(LockRelease release) = 0;

  // The mode of `name` is due for release, and waits for LockClient::EndDeferral.
  virtual void OnReleaseDeferred(BlockNumber /*name*/) {}

  // kOpen is not given up before this time. It is revoked separately from all other rights, without
  // PrepareRelease, and can be pinned again until it is gone.
  virtual TimePoint GetOpenDeadline(BlockNumber name) = 0;

  // Commits the changes made so far to blocks in `range`, and returns those that are not home.
  virtual Task<std::vector<Block>> CollectBlocks(BlockRange range) = 0;
  // Returns when every block of `group` that was durable in the log at the call is home.
  virtual Task<> WriteGroupHome(GroupId group) = 0;

  // Returns durable blocks, in ascending order, that a call to `master` is to carry. The master
  // writes them home.
  virtual std::vector<Block> TakePiggybackedBlocks(NodeId /*master*/) { return {}; }
  // The outcome for one of those blocks. There may be none if its master changes.
  virtual void FinishPiggybackedWrite(BlockNumber /*number*/, Version /*version*/,
                                      bool /*is_home*/) {}
};

class LockClient;

// Keeps rights from being revoked. Pins of one node do not exclude each other. Must not outlive the
// LockClient.
class LockPin {
 public:
  LockPin() = default;
  LockPin(LockClient& client, BlockNumber name, LockRights rights)
      : client_(&client), name_(name), rights_(rights) {}
  LockPin(LockPin&& other) noexcept { *this = std::move(other); }
  LockPin& operator=(LockPin&& other) noexcept {
    std::swap(client_, other.client_);
    std::swap(name_, other.name_);
    std::swap(rights_, other.rights_);
    return *this;
  }
  ~LockPin();

  // Those of the request's `minimum | preferred` that were held and not being revoked.
  LockRights GetRights() const { return rights_; }
  explicit operator bool() const { return client_ != nullptr; }

 private:
  LockClient* client_ = nullptr;
  BlockNumber name_ = 0;
  LockRights rights_ = 0;
};

class LockClient {
 public:
  virtual ~LockClient() = default;

  // Returns under a valid lease. A cached lock that covers `minimum` costs no message and no
  // suspension. A grant pins the lock for its requester before any revoke is considered. Fails only
  // if the master cannot read the block (kCorrupt).
  //
  // A request with kDelete first revokes only kOpen, and blocks no other request until no other
  // node holds kOpen.
  virtual Task<Result<LockPin>> Acquire(LockRequest request) = 0;
  // Like Acquire, but returns an empty pin instead of waiting.
  virtual LockPin TryPin(BlockNumber name, LockRights minimum, LockRights preferred = 0) = 0;
  // The rights that are held and not being revoked. Here and in pins, kWrite implies kModeX.
  virtual LockRights GetRights(BlockNumber name) const = 0;
  // Also includes the rights that are being revoked, until PrepareRelease has returned.
  virtual LockRights GetGrantedRights(BlockNumber name) const = 0;
  // Whether the master may list this node as a holder of any of `rights`, now or once it has
  // answered the pending requests with their minimum.
  virtual bool MayHoldRights(BlockNumber name, LockRights rights) const = 0;
  // Gives up `rights` in the background if none of them is pinned. Releases are batched per master.
  virtual void Release(BlockNumber name, LockRights rights) = 0;
  // Keeps the mode, which the caller has pinned, until EndDeferral. Unlike a pin, this admits new
  // pins after a revoke, so it can span several operations.
  virtual void DeferRelease(BlockNumber name) = 0;
  // From now on, the deferral keeps only S, so peers can read. The next DeferRelease ends that.
  virtual void LimitDeferralToReading(BlockNumber name) = 0;
  // Does nothing if the release is not deferred.
  virtual void EndDeferral(BlockNumber name) = 0;
  // Like Release, but admits no new pins and waits for the present ones. Only for rights of kModeX.
  virtual void ReleaseWhenUnpinned(BlockNumber name, LockRights rights) = 0;
  // Gives up X once it is unpinned, without batching, if peers have lately read other blocks that
  // this node had locked. A Read of `name` then needs no answer from this node. Does nothing if
  // the master has a hint for them.
  virtual void ReleaseForReaders(BlockNumber name) = 0;
  // Call during PrepareRelease. The master may pass `block` on with its next grant of S.
  virtual void AttachToRelease(BlockNumber name, Block block) = 0;
  // Call during a PrepareRelease of kRead, after its last suspension. Until this node next gives up
  // kRead, QueryLockStatus may omit it for a `refresh_size` below `size`.
  virtual void SetMinRefreshSize(BlockNumber name, uint64_t size) = 0;
  // Call during OnBlockGranted. Returns the block that the last holder has attached, if any.
  virtual std::optional<Block> TakeGrantAttachment() = 0;
  // Returns once the master has handled the releases of `name` that wait for no pin.
  virtual Task<> FlushReleases(BlockNumber name) = 0;
  // A node that uses a lock asks for its preferred mode once per quiet period, and gets it if
  // nobody conflicts. These ask at once, and not within `delay`.
  virtual void RequestUpgrade(BlockNumber name, LockRights mode) = 0;
  virtual void PostponeUpgrade(BlockNumber name, Duration delay) = 0;

  // Returns the latest state of a block without taking its lock: the master first has any other
  // node that holds kWrite on it run CollectBlocks, and stages the result.
  virtual Task<Result<Block>> Read(BlockNumber name) = 0;
  // Like Read, with the options of `request`.
  virtual Task<Result<BlockOrHint>> ReadReferences(ReferenceRead request) = 0;
  // Scans at the master. With `collects_from_holders`, the master first does what Read does for
  // every lock in the range, with one message per holder. No lock request waits for it.
  virtual Task<Result<ScanPage>> Scan(ScanRequest request, bool collects_from_holders) = 0;
  // Scans without data, but returns only the block of the page that has the highest version.
  virtual Task<Result<ScanPage>> ScanForLatest(BlockRange range) = 0;

 private:
  friend class LockPin;
  virtual void Unpin(BlockNumber name, LockRights rights) = 0;
};

inline LockPin::~LockPin() {
  if (client_ != nullptr) client_->Unpin(name_, rights_);
}

struct LockClientOptions {
  // Beyond this count, the least recently used unpinned locks are released.
  size_t max_lock_count = 16384;
};

// Every incarnation runs one from its start, because masters ask it to report. `owner` is not
// called before the first suspension.
std::unique_ptr<LockClient> CreateLockClient(cluster::Membership& membership, LockOwner& owner,
                                             LockClientOptions options);

}  // namespace wutong::lock
