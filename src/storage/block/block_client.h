#pragma once

#include <memory>
#include <vector>

#include "base/block.h"
#include "block/hot_block_tracker.h"
#include "cluster/membership.h"
#include "store/block_store.h"

namespace wutong::block {

// The indexes from here to the end of each group are for commit records, which are written once.
// Resync copies blocks one by one, yet a replica that has a commit record also has the blocks below
// this index that were in the same Write, or later versions of them.
inline constexpr uint64_t kFirstCommitRecordIndex = uint64_t{3} << 46;

struct WriteOptions {
  store::Durability durability = store::Durability::kImmediate;  // kImmediate or kDeferred.
  bool is_file_data = false;
};

struct BlockOrRedirect {
  Block block;  // Set if `redirect.peers` is empty.
  Redirect redirect;
};

// The replicated virtual block device, as one incarnation uses it. A call stalls and retries while
// replicas are unreachable. Every version that it returns has been observed by the version clock.
class BlockClient {
 public:
  virtual ~BlockClient() = default;

  // Makes `blocks`, which may be of any groups, durable on every member of their write sets. The
  // blocks of one group, up to 8 MiB (counting each as at least 4 KiB), are applied atomically on
  // each replica. Holds the horizon below their versions meanwhile. Returns the epoch of the oldest
  // map under which a part succeeded: if a group's `write_set_epoch` is later, a replica that
  // acknowledged may have left. Fails with kNoSpace, only for file data. It also fails on a
  // caller's bug: with kConflict if a version is already below the horizon, and with
  // kInvalidArgument for a malformed block.
  virtual Task<Result<Epoch>> Write(std::vector<Block> blocks, WriteOptions options = {}) = 0;

  // Makes `blocks` visible at their groups' current primaries, without waiting for a flush. The
  // caller guarantees that they are durable in its log, and writes them normally later.
  virtual Task<> Stage(std::vector<Block> blocks) = 0;

  // Reads from any complete replica, and verifies the checksums; a corrupt copy is repaired from
  // another. An absent block is a tombstone. Fails with kCorrupt if no copy is valid. Staged blocks
  // may not be visible here: metadata is read through the lock service.
  virtual Task<Result<Block>> Read(BlockSlice slice) = 0;
  // Like Read, for a slice of `size` bytes of a data block. If other nodes have just read it, the
  // replica names them instead. In either case it may redirect later readers to this node. See
  // HotBlockTracker for `stream_size`.
  virtual Task<Result<BlockOrRedirect>> ReadOrRedirect(BlockSlice slice, uint32_t /*size*/,
                                                       uint64_t /*stream_size*/) {
    co_return BlockOrRedirect{CO_TRY(co_await Read(slice))};
  }
  // Like Read. With `replica`, asks only that node, which must be complete (kUnavailable
  // otherwise).
  virtual Task<Result<ScanPage>> Scan(ScanRequest request, std::optional<NodeId> replica = {}) = 0;
};

std::unique_ptr<BlockClient> CreateBlockClient(cluster::Membership& membership);

}  // namespace wutong::block
