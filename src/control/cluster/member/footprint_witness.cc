#include "cluster/member/footprint_witness.h"

#include "cluster/member/footprint_tracker.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr rpc::CallOptions kCallOptions{rpc::Channel::kForeground, 1s};
// If more reports are missing, the cluster is restarting or overloaded, and calls would not help.
constexpr size_t kMaxQueriedClientCount = 64;

struct StoredImage {
  uint64_t sequence = 0;
  FootprintImage image;
  Epoch read_epoch = 0;  // The latest of a reader.
};
using ImageTable = std::map<Incarnation, StoredImage>;

Result<> CheckIncarnation(const Membership& membership, Incarnation witness) {
  if (witness == membership.GetIncarnation()) return {};
  return MakeError(ErrorCode::kUnavailable, "the witness is incarnation {}, but this node runs {}",
                   witness, membership.GetIncarnation());
}

rpc::ResponseTask<StoreFootprintRequest> HandleStore(Membership& membership,
                                                     std::shared_ptr<ImageTable> images,
                                                     rpc::CallHeader header,
                                                     StoreFootprintRequest request) {
  CO_TRY(CheckIncarnation(membership, request.witness));
  std::erase_if(*images,
                [&](const auto& entry) { return !membership.GetMap().MayHoldLocks(entry.first); });
  StoredImage& stored = (*images)[header.sender];
  if (request.sequence > stored.sequence) {
    stored.sequence = request.sequence;
    stored.image = std::move(request.image);
  }
  co_return stored.read_epoch;
}

// The footprint of a fenced owner is final, because this node refuses its requests.
rpc::ResponseTask<ReadFootprintRequest> HandleRead(Membership& membership,
                                                   std::shared_ptr<ImageTable> images,
                                                   rpc::CallHeader header,
                                                   ReadFootprintRequest request) {
  CO_TRY(CheckIncarnation(membership, request.witness));
  const auto entry = images->find(request.owner);
  if (entry == images->end()) {
    co_return MakeError(ErrorCode::kNotFound, "incarnation {} has stored no footprint here",
                        request.owner);
  }
  auto& [sequence, image, read_epoch] = entry->second;
  read_epoch = std::max(read_epoch, header.epoch);
  ReadFootprintRequest::Response response;
  std::ranges::copy_if(request.groups, std::back_inserter(response.unused_groups),
                       [&image](GroupId group) { return !image.MayHaveUsed(group); });
  if (image.footprint && !membership.GetMap().IsLive(request.owner) && request.groups.size() == 1) {
    response.footprint = image.footprint->SelectGroup(request.groups.front());
  }
  co_return response;
}

struct WitnessCalls {
  size_t pending_count = 0;
  std::optional<ReadFootprintRequest::Response> response;
  Condition completed;
};

Task<> CallWitness(Membership& membership, ReadFootprintRequest request,
                   std::shared_ptr<WitnessCalls> calls) {
  const NodeId node = membership.GetMap().incarnations.at(request.witness).node;
  ++calls->pending_count;
  auto response = co_await membership.Call(node, std::move(request), kCallOptions);
  --calls->pending_count;
  if (response) calls->response = *std::move(response);
  calls->completed.NotifyAll();
}

// Returns the first answer, or an empty one. A silent witness therefore delays nothing.
Task<ReadFootprintRequest::Response> CallAnyWitness(Membership& membership, Incarnation owner,
                                                    std::vector<Incarnation> witnesses,
                                                    std::vector<GroupId> groups) {
  const auto calls = std::make_shared<WitnessCalls>();
  for (const Incarnation witness : witnesses) {
    if (!membership.GetMap().IsLive(witness)) continue;
    membership.GetScope().Spawn(CallWitness(membership, {witness, owner, groups}, calls));
  }
  while (!calls->response && calls->pending_count > 0) co_await calls->completed.Wait();
  co_return calls->response.value_or(ReadFootprintRequest::Response());
}

}  // namespace

void ServeFootprintWitness(Membership& membership) {
  const auto images = std::make_shared<ImageTable>();
  membership.Serve<StoreFootprintRequest>(
      std::bind_front(HandleStore, std::ref(membership), images));
  membership.Serve<ReadFootprintRequest>(std::bind_front(HandleRead, std::ref(membership), images));
}

// A witness should fail neither with this node, nor with its other witnesses.
Incarnation SelectWitness(Membership& membership, const std::vector<Incarnation>& witnesses) {
  const ClusterMap& map = membership.GetMap();
  std::vector<std::string_view> used_domains{map.nodes.at(membership.GetNodeId()).failure_domain};
  for (const Incarnation witness : witnesses) {
    used_domains.push_back(map.nodes.at(map.incarnations.at(witness).node).failure_domain);
  }
  // A cluster may consist of a few large servers, whose controllers are lock masters anyway.
  const bool may_be_controller = witnesses.empty() && membership.GetFootprint().NeedsRanges(map);
  Incarnation best = 0;
  std::tuple<bool, bool, bool, bool, uint64_t> best_rank;
  for (const auto& [id, node] : map.nodes) {
    if (node.incarnation == 0 || node.incarnation == membership.GetIncarnation() ||
        std::ranges::count(witnesses, node.incarnation) > 0 ||
        (node.is_controller && !(may_be_controller && map.HasDisk(id)))) {
      continue;
    }
    const std::tuple rank(node.is_controller, node.IsTransient(), node.slowness.IsSlow(),
                          std::ranges::count(used_domains, node.failure_domain) > 0,
                          membership.GetLoop().GenerateRandom());
    if (best == 0 || rank < best_rank)
      std::tie(best, best_rank) = std::pair(node.incarnation, rank);
  }
  return best;
}

Task<std::optional<Footprint>> ReadFencedFootprint(Membership& membership, FencedFootprint fenced,
                                                   GroupId group) {
  if (fenced.witnesses.empty()) co_return std::move(fenced.footprint);
  ReadFootprintRequest::Response response =
      co_await CallAnyWitness(membership, fenced.incarnation, std::move(fenced.witnesses), {group});
  if (!response.unused_groups.empty()) co_return Footprint();
  co_return std::move(response.footprint);
}

Task<std::map<Incarnation, std::vector<GroupId>>> ListUnusedGroups(Membership& membership,
                                                                   std::vector<Incarnation> clients,
                                                                   std::vector<GroupId> groups) {
  std::map<Incarnation, std::vector<GroupId>> unused_groups;
  const FootprintTracker& tracker = membership.GetFootprint();
  if (clients.empty() || clients.size() > kMaxQueriedClientCount || !tracker.IsStarted() ||
      membership.GetMap().feature_level < kFootprintWitnessFeatureLevel) {
    co_return unused_groups;
  }
  const auto witnesses_by_client = co_await tracker.ListWitnessesOf(std::move(clients));
  if (!witnesses_by_client) co_return unused_groups;
  std::vector<Task<ReadFootprintRequest::Response>> calls;
  for (const auto& [client, witnesses] : *witnesses_by_client) {
    calls.push_back(CallAnyWitness(membership, client, witnesses, groups));
  }
  auto entry = witnesses_by_client->begin();
  for (ReadFootprintRequest::Response& response : co_await WhenAll(std::move(calls))) {
    unused_groups[entry++->first] = std::move(response.unused_groups);
  }
  co_return unused_groups;
}

}  // namespace wutong::cluster
