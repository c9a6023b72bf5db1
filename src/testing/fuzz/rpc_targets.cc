#include "block/messages.h"
#include "block/write_relay.h"
#include "cache/peer_reader.h"
#include "cluster/footprint.h"
#include "cluster/protocol.h"
#include "file_lock/messages.h"
#include "fs/caching/peer_refresh.h"
#include "fs/files/peer_flush.h"
#include "fs/names/time_messages.h"
#include "fs/pending_work.h"
#include "fsck/messages.h"
#include "fuzz/fuzz_targets.h"
#include "lock/lock_messages.h"
#include "monitor/activity.h"
#include "rpc/handshake.h"
#include "rpc/wire_format.h"
#include "security/link_session.h"
#include "security/messages.h"
#include "security/node_authenticator.h"
#include "sim/path_client.h"
#include "sim/simulated_farm.h"
#include "usage/messages.h"

namespace wutong::fuzz {
namespace {

constexpr int kMaxFrameCount = 16;

template <typename Request>
bool DecodeMessages(const Buffer& bytes) {
  const auto check_round_trip = []<typename T>(const Result<T>& value) {
    if (value) CHECK(Encode(Decode<T>(Encode(*value)).value()) == Encode(*value));
    return value.has_value();
  };
  const bool is_request = check_round_trip(Decode<Request>(bytes));
  return check_round_trip(Decode<typename Request::Response>(bytes)) || is_request;
}

// Sends a request from node 0 to the node that serves `Request`, as a member would.
template <typename Request>
bool SendRequest(sim::SimulatedFarm& farm, FuzzInput& input) {
  constexpr bool kIsForController =
      Request::kMethod <= cluster::CollectEmptyReportsRequest::kMethod ||
      std::is_same_v<Request, cluster::DeclareFootprintRequest> ||
      std::is_same_v<Request, cluster::ListFencedFootprintsRequest> ||
      std::is_same_v<Request, cluster::SetWitnessesRequest> ||
      std::is_same_v<Request, cluster::ListWitnessesRequest>;
  const size_t index = kIsForController ? farm.FindActiveController().value_or(1) : 1;
  if (!farm.IsReady(0) || !farm.IsReady(index)) return false;
  cluster::Membership& sender = farm.GetMembership(0);
  const rpc::CallHeader header{sender.GetNodeId(), sender.GetIncarnation(),
                               farm.GetMembership(index).GetIncarnation(), sender.GetMap().epoch};
  const Address address = farm.GetMachine(index).GetAddress();
  return farm
      .RunTask(0, farm.GetNode(0)->GetRpcEndpoint().Call(
                      address, header, input.GenerateValue<Request>(), {.timeout = 100ms}))
      .has_value();
}

struct RequestType {
  bool (*decode)(const Buffer&);
  bool (*send)(sim::SimulatedFarm&, FuzzInput&);
};

template <typename... Requests>
constexpr auto ListRequestTypes() {
  return std::array{RequestType{DecodeMessages<Requests>, SendRequest<Requests>}...};
}

constexpr auto kRequestTypes = ListRequestTypes<
    cluster::JoinRequest, cluster::HeartbeatRequest, cluster::WatchMapRequest,
    cluster::ChangeMapRequest, cluster::PrepareLeaveRequest, cluster::LeaveRequest,
    cluster::ClusterStatusRequest, cluster::OperatorChangeRequest,
    cluster::ReachabilityProbeRequest, cluster::PublishEmptyReportRequest,
    cluster::CollectEmptyReportsRequest, block::WriteBlocksRequest, block::StageBlocksRequest,
    block::RelayBlocksRequest, block::ReadBlockRequest, block::ReadOrRedirectRequest,
    block::ScanBlocksRequest, block::ReadCopyRequest, block::BeginSyncRequest,
    block::RefreshDigestsRequest, block::ListDigestsRequest, block::ListRangesRequest,
    block::FetchBlocksRequest, block::FetchSliceRequest, cache::ReadCachedSliceRequest,
    cache::JoinSegmentTreeRequest, lock::StreamToClient::IncomingRequest,
    lock::StreamToMaster::IncomingRequest, lock::ProbeRequest, lock::LockStatusRequest,
    file_lock::AwaitClosesRequest, fs::IdleTimeRequest, fs::FlushFileRequest,
    fs::RefreshInodeRequest, file_lock::UpdateRequest, file_lock::QueryRequest,
    file_lock::ReportRequest, cluster::RegisterKeyRequest, security::FetchKeyringRequest,
    security::ExchangeKeysRequest, security::TokenRegistrationRequest, fsck::ScanGroupRequest,
    fsck::ScanRangesRequest, fsck::CompareReplicasRequest, fs::PendingWorkRequest,
    usage::ScanUsageRequest, monitor::ActivityReportRequest, monitor::ClusterActivityRequest,
    fsck::DiscardLostRangesRequest, fs::QueryTimeRequest, fs::SettleTimeRequest,
    fs::EndEstimatesRequest, cluster::DeclareFootprintRequest, cluster::ListFencedFootprintsRequest,
    cluster::StoreFootprintRequest, cluster::ReadFootprintRequest, cluster::SetWitnessesRequest,
    cluster::ListWitnessesRequest>();

rpc::HelloFrame GenerateHello(FuzzInput& input) {
  const Buffer message = input.ReadIndex(2) == 0
                             ? Encode(input.GenerateValue<security::ClientMessage>())
                             : Encode(input.GenerateValue<security::ServerMessage>());
  rpc::HelloFrame hello{.authentication = std::string(message.GetView())};
  input.MutateValue(hello);
  return hello;
}

// `message` is a valid frame, as a tuple of the variant index of its CallPrefix, the prefix and the
// body.
void SendFrames(Connection& connection, FuzzInput& input, const auto& message) {
  for (int i = 0; i < kMaxFrameCount && !input.IsEmpty(); ++i) {
    Encoder frame;
    const size_t kind = input.ReadIndex(3);
    if (kind == 1) frame.Write(GenerateHello(input));
    if (kind == 2) {
      auto mutated = message;
      input.MutateValue(mutated);
      frame.Write(mutated);
    }
    for (const char byte : input.ReadString()) frame.Write(static_cast<uint8_t>(byte));
    connection.Send(frame, Encoder());
  }
}

Task<> ImitateServer(Listener& listener, FuzzInput& input,
                     std::unique_ptr<rpc::PeerSession> session) {
  rpc::PeerLink link{co_await listener.Accept(), std::move(session)};
  if (link.session) CHECK(co_await rpc::RunServerHandshake(link));
  SendFrames(*link.connection, input, std::tuple(uint8_t{1}, rpc::ResponsePrefix{1}, Block{}));
  co_await Sleep(10ms);
}

}  // namespace

bool FuzzRpcFrames(FuzzInput& input) {
  using Request = block::ReadBlockRequest;
  const bool is_authenticated = input.ReadIndex(2) == 1;
  const bool targets_client = input.ReadIndex(2) == 1;
  sim_runtime::Simulator simulator;
  sim_runtime::SimulatedMachine& machine = simulator.AddMachine();
  sim_runtime::SimulatedMachine& peer = simulator.AddMachine();
  const security::ClusterKeys keys =
      security::GenerateClusterKeys({{"a", machine.GetAddress()}, {"b", peer.GetAddress()}});
  security::KeyStore machine_keys(keys.credentials[0], keys.keyring);
  security::KeyStore peer_keys(keys.credentials[1], keys.keyring);
  const auto authenticator = CreateNodeAuthenticator(machine_keys, /*requires_encryption=*/true);
  const auto peer_authenticator = CreateNodeAuthenticator(peer_keys, /*requires_encryption=*/true);
  const std::unique_ptr<rpc::RpcEndpoint> rpc =
      rpc::CreateRpcEndpoint(machine, machine.GetNetwork(), machine.GetAddress(), "",
                             authenticator.get())
          .value();
  bool is_accepted = false;
  if (targets_client) {
    const Address address = peer.GetAddress();
    const std::unique_ptr<Listener> listener = peer.GetNetwork().Listen(address).value();
    TaskScope scope(peer);
    scope.Spawn(ImitateServer(
        *listener, input,
        is_authenticated ? peer_authenticator->CreateServerSession(address) : nullptr));
    is_accepted = simulator.RunTask(machine, rpc->Call(address, {}, Request{})).has_value();
  } else {
    TaskScope scope(machine);
    const auto registration = rpc->Serve<Request>(
        scope, [](rpc::CallHeader, Request) -> rpc::ResponseTask<Request> { co_return Block{}; });
    rpc::PeerLink link{
        simulator.RunTask(peer, peer.GetNetwork().Connect(machine.GetAddress())).value(),
        peer_authenticator->CreateClientSession(machine.GetAddress())};
    if (is_authenticated) {
      CHECK(simulator.RunTask(peer, rpc::RunClientHandshake(link)));
    }
    SendFrames(*link.connection, input,
               std::tuple(uint8_t{0}, rpc::RequestPrefix{1, Request::kMethod}, Request{}));
    simulator.RunFor(10ms);
    is_accepted = machine.GetMetrics().GetValue(
                      fmt::format("rpc_method_{}_requests_total", Request::kMethod)) > 0;
  }
  CHECK(is_authenticated || !is_accepted);
  return is_accepted;
}

bool FuzzMessages(FuzzInput& input) {
  const RequestType& type = kRequestTypes[input.ReadIndex(kRequestTypes.size())];
  return type.decode(Buffer::CopyFrom(input.ReadRemainder()));
}

bool FuzzRequests(FuzzInput& input) {
  sim::SimulatedFarm farm({.node_count = 3});
  const sim::PathClient client(farm.GetFileSystem(1));
  CHECK(farm.RunTask(1, client.WriteFile("/file", std::string(20 * kKiB, 'x'))));
  const fs::InodeNumber inode = farm.RunTask(1, client.GetAttributes("/file")).value().inode;
  const cluster::ClusterMap& map = farm.GetLatestMap();
  const GroupId group = GetGroupId(inode);
  for (const uint64_t value :
       {fs::kRootInode, inode, uint64_t{group}, MakeBlockNumber(group, 0), map.epoch,
        map.groups[group].primary_epoch, farm.GetMembership(0).GetVersionClock().IssueVersion()}) {
    input.AddKnownValue(value);
  }
  bool is_accepted = false;  // Of the last request: nearly every input has some valid one.
  for (int i = 0; i < kMaxFrameCount && !input.IsEmpty(); ++i) {
    is_accepted = kRequestTypes[input.ReadIndex(kRequestTypes.size())].send(farm, input);
  }
  farm.GetSimulator().RunFor(300ms);
  return is_accepted;
}

}  // namespace wutong::fuzz
