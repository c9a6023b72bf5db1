#pragma once

#include "block/block_client.h"
#include "fsck/messages.h"
#include "store/block_store.h"

namespace wutong {

// A storage node's part of a check, for one incarnation. It runs one request at a time and holds
// one page of blocks, so that it needs a few MiB whatever the node stores.
class CheckService {
 public:
  CheckService(RpcEndpoint& rpc, Membership& membership, BlockClient& blocks, BlockStore& store);

 private:
  template <typename Request>
  ResponseTask<Request> AdmitRequest(Request request);
  template <typename Request>
  ResponseTask<Request> RunExclusively(Request request);

  Task<Result<ScanGroupResponse>> HandleRequest(ScanGroupRequest request);
  Task<Result<ScanRangesResponse>> HandleRequest(ScanRangesRequest request);
  Task<Result<CompareReplicasResponse>> HandleRequest(CompareReplicasRequest request);
  Task<Result<ScanPage>> ReadPage(BlockRange range, bool includes_data);

  Membership& membership_;
  BlockClient& blocks_;
  BlockStore& store_;
  Semaphore mutex_;
  std::array<std::shared_ptr<void>, 3> registrations_;
};

}  // namespace wutong
