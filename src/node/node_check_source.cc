#include "node/node_check_source.h"

namespace wutong {
namespace {

// Far above the number of writes in progress, which count as differences too.
constexpr size_t kMaxDifferenceCount = 100'000;

}  // namespace

Task<Result<ClusterState>> NodeCheckSource::Synchronize() {
  return node_.RunInIncarnation<ClusterState>(
      [](IncarnationComponents& components) -> Task<Result<ClusterState>> {
        PendingWork work = CO_TRY(co_await CollectPendingWork(*components.membership));
        co_return ClusterState{components.membership->GetMap(), std::move(work)};
      });
}

Task<Result<ScanPage>> NodeCheckSource::Scan(ScanRequest request) {
  return node_.RunInIncarnation<ScanPage>([request](IncarnationComponents& components) {
    return components.block_client->Scan(request);
  });
}

Task<Result<std::vector<ReplicaDifference>>> NodeCheckSource::Compare(ComparisonRequest request) {
  return node_.RunInIncarnation<std::vector<ReplicaDifference>>(
      [request](IncarnationComponents& components) {
        return CompareReplicas(*components.membership, *components.block_client, request.group,
                               request.compares_data, kMaxDifferenceCount);
      });
}

}  // namespace wutong
