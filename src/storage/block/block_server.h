#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/block.h"
#include "cluster/member/local_disks.h"
#include "store/block_store.h"

namespace wutong::block {

struct BlockServerOptions {
  // If false, background requests ignore the foreground latency. For comparison only.
  bool is_background_throttled = true;
  // Scrub verifies the blocks of each disk at this rate, and pauses between passes. 0 disables it.
  size_t scrub_bytes_per_second = 4 * kMiB;
  Duration scrub_pause = 1h;
  size_t metadata_cache_bytes = kMiB;
  size_t request_bytes = 64 * kMiB;  // For the peers' requests that are in progress.
};

// Serves this node's replicas to block clients, and brings them up to date. The methods are for the
// lock master of the same node. They fail with kUnavailable unless this node is the primary of the
// group, and wait for the lease.
class BlockServer {
 public:
  virtual ~BlockServer() = default;

  // As BlockClient::Stage, on behalf of `writer`. Fails with kFenced if `writer` is not live.
  virtual Task<Result<>> Stage(Incarnation writer, std::vector<Block> blocks) = 0;
  // Returns once every block that is staged in `group` at the call is durable on its write set.
  virtual Task<Result<>> PersistStaged(GroupId group) = 0;
  // Returns the blocks that were staged in `group` on `disk` and may not be home, or later
  // versions. It needs neither the lease nor the primary role. Fails if it cannot return them all
  // in `max_bytes`.
  virtual Task<Result<std::vector<Block>>> ListStaged(cluster::DiskId disk, GroupId group,
                                                      size_t max_bytes) = 0;
  // These see staged blocks, and repair a corrupt copy from another replica. The version of an
  // absent block is at least that of any tombstone that it ever had.
  virtual Task<Result<Block>> Read(BlockNumber number) = 0;
  virtual Task<Result<ScanPage>> Scan(ScanRequest request) = 0;

  // These offer copies from this node's other caches. One that has the stored version saves Read a
  // disk request. `source` must stay valid for as long as the incarnation's scope is open.
  virtual void CacheBlock(Block block) = 0;
  virtual void SetCopySource(std::function<std::optional<Block>(BlockNumber)> source) = 0;

  // The stores of the disks that this node serves.
  virtual std::map<cluster::DiskId, std::shared_ptr<store::BlockStore>> ListStores() const = 0;
  // How many block numbers of file data have been discarded on `disk` since its service began.
  virtual uint64_t GetDiscardedDataBlockCount(cluster::DiskId disk) const = 0;
};

// Serves `disks`, which are BlockDisks, as they come and go.
std::unique_ptr<BlockServer> CreateBlockServer(cluster::Membership& membership,
                                               cluster::LocalDisks& disks,
                                               BlockServerOptions options = {});

}  // namespace wutong::block
