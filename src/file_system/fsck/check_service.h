#pragma once

#include "block/block_client.h"
#include "block/block_server.h"
#include "fsck/messages.h"
#include "fsck/reference_recorder.h"

namespace wutong::fsck {

// A storage node's part of a check, for one incarnation. It runs one request at a time and holds
// one page of blocks, so that it needs a few MiB whatever the node stores.
class CheckService {
 public:
  CheckService(rpc::RpcEndpoint& rpc, cluster::Membership& membership, block::BlockClient& blocks,
               block::BlockServer& server);

 private:
  template <typename Request>
  rpc::ResponseTask<Request> AdmitRequest(Request request);
  template <typename Request>
  rpc::ResponseTask<Request> RunExclusively(Request request);

  Task<Result<ScanGroupResponse>> HandleRequest(ScanGroupRequest request);
  Task<Result<ScanRangesResponse>> HandleRequest(ScanRangesRequest request);
  Task<Result<CompareReplicasResponse>> HandleRequest(CompareReplicasRequest request);
  rpc::ResponseTask<DiscardLostRangesRequest> HandleRequest(DiscardLostRangesRequest request);
  Task<Result<>> CheckHistories(const std::vector<Block>& blocks, ReferenceRecorder& recorder);
  Task<Result<ScanPage>> ReadPage(BlockRange range, bool includes_data,
                                  ReferenceRecorder& recorder);

  cluster::Membership& membership_;
  block::BlockClient& blocks_;
  block::BlockServer& server_;
  Semaphore mutex_;
  std::array<std::shared_ptr<void>, 4> registrations_;
};

}  // namespace wutong::fsck
