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
  static constexpr uint32_t kFeatureLevel = 3;
  using Response = rpc::EmptyResponse;
  std::vector<Block> blocks;
};

// Serves RelayBlocksRequest.
class WriteRelay {
 public:
  // The longest time from a request to its response.
  static constexpr Duration kMaxDuration = 1500ms;

  WriteRelay(cluster::Membership& membership, BlockClient& client);

 private:
  struct Batch {
    std::map<BlockNumber, Block> blocks;
    size_t byte_count = 0;
    Event filled;
    Result<Epoch> result;
    Event completed;
  };

  rpc::ResponseTask<RelayBlocksRequest> HandleRequest(RelayBlocksRequest request);
  Task<> WriteBatch(std::shared_ptr<Batch> batch);

  cluster::Membership& membership_;
  BlockClient& client_;
  std::shared_ptr<Batch> open_batch_;
};

}  // namespace wutong::block
