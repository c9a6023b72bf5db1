// Every writer of a shared directory has a block or two for each of its stripes. A stripe's primary
// writes those of all writers together, so that a writer needs no call and no connection to the
// other replicas, and the writers share each flush. See journal/1621.
#pragma once

#include <map>

#include "block/block_client.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::block {

// Succeeds like BlockClient::Write. The blocks must be durable in the sender's log, because the
// receiver writes them even if the sender is fenced meanwhile. None may be a range.
struct RelayBlocksRequest {
  static constexpr rpc::MethodId kMethod = 44;
  using Response = rpc::EmptyResponse;
  std::vector<Block> blocks;
};

// How long a busy node of a large cluster lets a message that nobody awaits wait for another call
// to the same peer. See journal/2101.
inline constexpr Duration kMaxPiggybackDelay = 6s;

// Serves RelayBlocksRequest, and writes the blocks that have come with other calls.
class WriteRelay {
 public:
  // The longest time from a request to its response.
  static constexpr Duration kMaxDuration = 1500ms;
  // The longest duration of WritePiggybackedBlocks.
  static constexpr Duration kMaxPiggybackedDuration = 2500ms;

  WriteRelay(cluster::Membership& membership, BlockClient& client);

  // Like a RelayBlocksRequest. No call waits for the result, so its batch is open for longer.
  Task<Result<>> WritePiggybackedBlocks(std::vector<Block> blocks);

 private:
  struct Batch {
    std::map<BlockNumber, Block> blocks;
    size_t byte_count = 0;
    Event filled;
    Result<Epoch> result;
    Event completed;
  };

  struct BatchQueue {
    Duration interval;
    Duration max_duration;
    std::shared_ptr<Batch> open_batch;
  };

  rpc::ResponseTask<RelayBlocksRequest> HandleRequest(RelayBlocksRequest request);
  Task<Result<>> WriteBlocks(BatchQueue& queue, std::vector<Block> blocks);
  Task<> WriteBatch(BatchQueue& queue, std::shared_ptr<Batch> batch);

  cluster::Membership& membership_;
  BlockClient& client_;
  BatchQueue request_queue_{50ms, kMaxDuration};  // A call that waits much longer starts a probe.
  BatchQueue piggyback_queue_{1s, kMaxPiggybackedDuration};
};

}  // namespace wutong::block
