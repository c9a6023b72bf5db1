#include "node/node.h"

#include <algorithm>
#include "cluster/departure_gate.h"
#include "cluster/map/handle_generation.h"
#include "cluster/member/operator_client.h"

#include "cluster/map/map_lineage.h"
#include "fs/layout_validation.h"
#include "runtime/combinators.h"
#include "usage/quota_service.h"
#include "usage/usage_scan.h"

namespace wutong::node {
namespace {

// A lock master's table entry with one holder, including allocator overhead.
constexpr size_t kMasterBytesPerLock = 256;
// One page of a listing, with its encoding and the rows that the store reads for it.
constexpr size_t kMasterBytesPerPage = 128 * kKiB;
constexpr const char* kControllersFile = "controllers";

struct StoredControllers {
  static constexpr uint8_t kFormatTag = 0xe3;
  std::vector<Address> addresses;
};

lock::LockMasterOptions MakeLockMasterOptions(size_t budget_bytes) {
  const size_t page_count = budget_bytes / 4 / kMasterBytesPerPage;
  return {
      .max_lock_count = (budget_bytes - (page_count * kMasterBytesPerPage)) / kMasterBytesPerLock,
      .max_page_count = page_count};
}

// The copy can outlive its cluster, if the machine is set up again.
std::string GetControllersCopyName(const NodeOptions& options) {
  return fmt::format("{}-{:016x}", kControllersFile, options.cluster_id);
}

std::vector<Address> ListControllers(const cluster::ClusterMap& map) {
  std::vector<Address> addresses;
  for (const auto& [id, record] : map.nodes) {
    if (record.is_controller) addresses.push_back(record.address);
  }
  return addresses;
}

fs::HistoryPosition MakeHistoryPosition(const cluster::ClusterMap& map, uint64_t tick) {
  const auto segment = map.lineage.empty() ? cluster::LineageSegment() : map.lineage.back();
  return {segment.base_epoch, segment.first_epoch, segment.term_id, map.epoch, tick};
}

// JoinCluster's check for a rejoin does not fit. It needs the whole map, and counts the floors of
// the disks, which can exceed the tick of a fence that has waited for no lease.
Result<> CheckPositionIsInHistory(const fs::HistoryPosition& position,
                                  const cluster::Membership& membership) {
  if (position.first_epoch == 0) return {};
  cluster::ClusterMap previous;
  previous.epoch = position.epoch;
  previous.lineage = {{position.base_epoch, position.first_epoch, position.term_id}};
  const cluster::ClusterMap& map = membership.GetMap();
  // The present tick may have caught up since the fence. A node that was removed has no fence tick.
  const uint64_t fence_tick = map.nodes.at(membership.GetNodeId()).fence_tick;
  if (cluster::FindLastSharedEpoch(previous, map) == position.epoch &&
      position.tick <= (fence_tick != 0 ? fence_tick : membership.GetTick())) {
    return {};
  }
  return MakeError(ErrorCode::kConflict,
                   "the cluster was restored to a state before epoch {} or tick {}, which the "
                   "mount has used, so its open files are invalid",
                   position.epoch, position.tick);
}

// Takes no lock, so that a new master of the root's group does not wait for an unused mount.
Task<Result<>> ReadRootDirectory(fs::NodeFileSystem& file_system) {
  const Block root = CO_TRY(co_await file_system.ReadMetadataBlock(fs::kRootInode));
  std::ignore = CO_TRY(fs::DecodeStructure<fs::Inode>(root.data));
  co_return {};
}

}  // namespace

Result<std::unique_ptr<Node>> Node::Start(NodeEnvironment environment, NodeOptions options) {
  std::unique_ptr<rpc::RpcEndpoint> rpc =
      TRY(rpc::CreateRpcEndpoint(environment.loop, environment.network, options.address,
                                 options.address, options.authenticator));
  std::unique_ptr<Node> node(new Node(std::move(environment), std::move(options), std::move(rpc)));
  node->scope_.Spawn(node->RunAndRecordFailure());
  node->scope_.Spawn(node->DetectReadiness());
  return {std::move(node)};
}

Node::Node(NodeEnvironment environment, NodeOptions options, std::unique_ptr<rpc::RpcEndpoint> rpc)
    : environment_(std::move(environment)),
      options_(std::move(options)),
      budget_(options_.memory_division.value_or(
          DivideMemoryBudget(options_.memory_budget_bytes, !options_.disk_paths.empty()))),
      rpc_(std::move(rpc)),
      disk_manager_(environment_.loop, environment_.open_disk, environment_.map_storage,
                    {.cluster_id = options_.cluster_id,
                     .memory_budget_bytes = budget_.store_bytes,
                     .index_cache_bytes = budget_.index_bytes,
                     .journal_bytes = options_.journal_bytes,
                     .format1_index = options_.format1_index,
                     .may_stamp_batches = [this] { return static_cast<bool>(incarnation_); }},
                    environment_.wrap_store),
      scope_(environment_.loop) {
  fs::FileSystemOptions file_system_options = options_.file_system;
  file_system_options.memory_budget_bytes = budget_.file_system_bytes;
  file_system_ = fs::CreateFileSystem(file_system_options);
  if (environment_.consensus_store != nullptr) {
    controller_ = cluster::StartController(environment_.loop, *rpc_, *environment_.consensus_store,
                                           options_.controller);
  }
}

Node::~Node() {
  scope_.Close();
  if (incarnation_) EndIncarnation();
}

Task<Error> Node::WaitForFailure() {
  while (!failure_) co_await state_changed_.Wait();
  co_return *failure_;
}

void Node::RecordFailure(Error error) {
  failure_ = std::move(error);
  state_changed_.NotifyAll();
}

void Node::ContinueHistory(fs::HistoryPosition position) {
  CHECK(!disk_controllers_);
  continues_history_ = true;
  previous_position_ = position;
}

fs::HistoryPosition Node::GetHistoryPosition() const {
  if (!incarnation_) return previous_position_;
  const cluster::Membership& membership = *incarnation_->membership;
  return MakeHistoryPosition(membership.GetMap(), membership.GetTick());
}

uint32_t Node::GetHandleGeneration() const {
  if (!incarnation_) return previous_handle_generation_;
  return cluster::GetHandleGeneration(incarnation_->membership->GetMap());
}

Task<Result<>> Node::Synchronize(bool is_final) {
  // Before the root directory has answered, nothing can have been written.
  if (!is_ready_) co_return {};
  co_return co_await file_system_->Synchronize(is_final);
}

Task<Result<>> Node::SynchronizeClosingFiles() {
  const int64_t& drop_count =
      (co_await GetCurrentLoop()).GetMetrics().GetValue("fs_write_drops_total");
  const int64_t initial_drop_count = drop_count;
  Result<> result = co_await Synchronize(/*is_final=*/true);
  // After a fence, Synchronize omits the files that are still being revalidated.
  while (result && drop_count == initial_drop_count && file_system_->HasUnflushedFiles())
    co_await Sleep(10ms);
  if (drop_count == initial_drop_count) co_return result;
  co_return MakeError(ErrorCode::kIo,
                      "the writes to {} files were dropped; the node's log names them",
                      drop_count - initial_drop_count);
}

Task<bool> Node::RequestDeparture(cluster::DepartureKind kind) {
  constexpr Duration kTimeout = 10s;  // Exceeds a controller's failover.
  ++departure_count_;
  // The disks of a node without an incarnation are offline already.
  if (!incarnation_) co_return true;
  const cluster::Membership& membership = *incarnation_->membership;
  const rpc::CallHeader header{.sender_node = membership.GetNodeId(),
                               .sender = membership.GetIncarnation(),
                               .epoch = membership.GetMap().epoch};
  if (!controller_ && !cluster::HasDiskRecord(membership.GetMap(), header.sender_node)) {
    co_return true;
  }
  const Result<bool> is_granted =
      co_await cluster::RequestDeparture(*rpc_, GetControllers(), header, kind, kTimeout);
  if (is_granted.value_or(true)) co_return true;
  CancelDeparture();
  co_return false;
}

Task<> Node::Leave(bool waits_for_replicas) {
  std::ignore = co_await Synchronize();  // A failure has been logged.
  // Peers need a controller right after the fence, to move their logs, so the failover goes first.
  if (controller_ && map_controllers_.size() > 1) co_await controller_->HandOver();
  is_leaving_ = true;
  if (incarnation_) {
    cluster::Membership& membership = *incarnation_->membership;
    membership.GetScope().Spawn(membership.Leave(waits_for_replicas));
  }
  while (incarnation_ || is_sealing_) co_await state_changed_.Wait();
  if (controller_) co_await controller_->Resign();
}

Task<> Node::SealDisks() {
  is_leaving_ = true;
  if (incarnation_) incarnation_->membership->GetFencedEvent().Set();
  while (incarnation_ || is_sealing_) co_await state_changed_.Wait();
}

std::vector<Address> Node::GetControllers() const {
  std::vector<Address> controllers = map_controllers_;
  for (const Address& address : options_.controllers) {
    if (std::ranges::count(controllers, address) == 0) controllers.push_back(address);
  }
  return controllers;
}

Task<> Node::RunAndRecordFailure() {
  const Result<> result = co_await Run();
  if (!result) failure_ = result.error();
  state_changed_.NotifyAll();
}

Task<> Node::DetectReadiness() {
  Result<> root;
  while (!(root = co_await ReadRootDirectory(*file_system_))) {
    Log(LogLevel::kError, "cannot read the root directory: errno={} {}", root.error().posix_errno,
        root.error().message);
    co_await Sleep(5s);
  }
  is_ready_ = true;
  state_changed_.NotifyAll();
}

Task<Result<>> Node::Run() {
  co_await LoadControllers();
  CO_TRY(co_await disk_manager_.OpenDisks(options_.disk_paths, options_.new_disk_bytes));
  co_await LoadPeersFromDisks();
  if (continues_history_ && previous_position_.epoch == 0) co_await LoadPreviousPosition();
  while (!is_leaving_) {
    auto membership = CO_TRY(co_await cluster::JoinCluster(*rpc_, MakeJoinOptions()));
    if (std::exchange(continues_history_, false)) {
      CO_TRY(CheckPositionIsInHistory(previous_position_, *membership));
    }
    BeginIncarnation(std::move(membership));
    const Incarnation incarnation = incarnation_->membership->GetIncarnation();
    co_await incarnation_->membership->GetFencedEvent().Wait();
    previous_map_ = std::make_shared<cluster::ClusterMap>(incarnation_->membership->GetMap());
    previous_position_ = GetHistoryPosition();
    previous_handle_generation_ = GetHandleGeneration();
    is_sealing_ = true;
    EndIncarnation();
    co_await RunWithTimeout(disk_manager_.GetDisks().SaveSeals(environment_.map_storage),
                            kSealTimeout);
    is_sealing_ = false;
    state_changed_.NotifyAll();
    Log(is_leaving_ ? LogLevel::kInfo : LogLevel::kWarning, "node {:?}: incarnation {} {}",
        options_.name, incarnation, is_leaving_ ? "has left" : "was fenced; rejoining");
  }
  co_return {};
}

cluster::JoinOptions Node::MakeJoinOptions() {
  uint64_t known_tick = previous_position_.tick;
  for (const auto& store : disk_manager_.ListStores()) {
    for (const GroupId group : store->ListGroups()) {
      known_tick = std::max(known_tick, store->GetFloor(group) / GetFirstVersion(1));
    }
  }
  std::vector<Address> controllers = GetControllers();
  // After a change of address, this node may still be the only one that can be active.
  if (controller_ && std::ranges::count(controllers, options_.address) == 0) {
    controllers.push_back(options_.address);
  }
  return {.name = options_.name,
          .failure_domain = options_.failure_domain,
          .controllers = std::move(controllers),
          .is_controller = controller_ != nullptr,
          .is_ephemeral = options_.is_ephemeral,
          .is_voting = environment_.is_voting,
          .has_broken_voter_link = environment_.has_broken_voter_link,
          .is_departing = [this] { return departure_count_ > 0; },
          .avoid_leadership =
              [this](bool drops_large_packets) {
                if (controller_) controller_->AvoidLeadership(drops_large_packets);
              },
          .unverified_nodes = environment_.unverified_nodes,
          .connects_in_advance = options_.connects_in_advance,
          .disks = &disk_manager_.GetDisks(),
          .map_storage = environment_.map_storage,
          .keyring = options_.controller.keyring,
          .previous_map = std::move(previous_map_),
          .known_tick = known_tick,
          .process = options_.controller.process,
          .get_paused_time = environment_.get_paused_time,
          .oldest_awaited_incarnation = file_system_->GetAwaitedIncarnation()};
}

void Node::BeginIncarnation(std::unique_ptr<cluster::Membership> joined) {
  incarnation_ = std::make_unique<IncarnationComponents>(std::move(joined));
  IncarnationComponents& components = *incarnation_;
  cluster::Membership& membership = *components.membership;
  Log(LogLevel::kInfo, "node {:?}: joined as node {}, incarnation {}, at epoch {}", options_.name,
      membership.GetNodeId(), membership.GetIncarnation(), membership.GetMap().epoch);
  components.block_client = environment_.create_block_client(membership);

  block::BlockServerOptions server_options = options_.block_server;
  server_options.metadata_cache_bytes = budget_.metadata_cache_bytes;
  components.block_server =
      block::CreateBlockServer(membership, disk_manager_.GetDisks(), server_options);
  components.lock_master = lock::CreateLockMaster(membership, *components.block_server,
                                                  environment_.create_block_client(membership),
                                                  MakeLockMasterOptions(budget_.lock_master_bytes));
  components.check_service = std::make_unique<fsck::CheckService>(
      *rpc_, membership, *components.block_client, *components.block_server);
  usage::ServeUsageScans(membership, *components.block_client);
  components.log = wal::CreateWriteAheadLog(membership, *components.block_client,
                                            {.memory_budget_bytes = budget_.log_bytes});
  file_system_->Attach(membership, *components.block_client, components.block_server.get(),
                       *components.log);
  usage::ServeQuotas(membership, *components.block_client, *components.block_server, *file_system_);
  membership.GetScope().Spawn(TrackControllers(membership));
  ++environment_.loop.GetMetrics().GetValue("node_incarnations_total");
  state_changed_.NotifyAll();
}

void Node::EndIncarnation() {
  incarnation_->membership->GetScope().Close();
  file_system_->Detach();
  incarnation_.reset();
  state_changed_.NotifyAll();
}

Task<> Node::LoadControllers() {
  const std::array<std::pair<cluster::MapStorage*, std::string>, 2> files = {
      {{environment_.map_storage, kControllersFile},
       {environment_.configuration_storage, GetControllersCopyName(options_)}}};
  for (const auto& [storage, name] : files) {
    if (storage == nullptr) continue;
    const Result<Buffer> contents = co_await storage->Load(name);
    if (!contents) continue;
    if (auto stored = DecodeTagged<StoredControllers>(*contents)) {
      map_controllers_ = std::move(stored->addresses);
      co_return;
    }
  }
}

// The system disk may be a backup from before the other controllers joined.
Task<> Node::LoadPeersFromDisks() {
  cluster::ClusterMap map = co_await disk_manager_.GetDisks().LoadLatestMap();
  if (environment_.map_storage != nullptr) {
    const auto saved = co_await cluster::LoadPersistedMap(*environment_.map_storage);
    // After any stop, the background save can lack the last epochs. Each change of a controller
    // changes the keyring.
    if (saved && (saved->epoch >= map.epoch || saved->keyring == map.keyring)) map = {};
  }
  disk_controllers_ = ListControllers(map);
  if (cluster::LocalKeyring* keyring = options_.controller.keyring;
      keyring != nullptr && keyring->GetKeyring().version < map.keyring.version) {
    keyring->RecordCommittedKeyring(map.keyring);
    map_controllers_.clear();
  }
  if (map_controllers_.empty()) map_controllers_ = *disk_controllers_;
  state_changed_.NotifyAll();
}

// For release 0.3.0, which passes no position. The map's tick can be later than the node's fence.
Task<> Node::LoadPreviousPosition() {
  if (environment_.map_storage == nullptr) co_return;
  if (const auto map = co_await cluster::LoadPersistedMap(*environment_.map_storage)) {
    previous_position_ = MakeHistoryPosition(*map, /*tick=*/0);
  }
}

Task<std::vector<Address>> Node::WaitForDiskControllers() {
  while (!disk_controllers_) co_await state_changed_.Wait();
  co_return *disk_controllers_;
}

Task<> Node::SaveControllers(cluster::MapStorage* storage, std::string name) {
  if (storage == nullptr) co_return;
  const Result<> result =
      co_await storage->Save(std::move(name), EncodeTagged(StoredControllers{map_controllers_}));
  if (!result) Log(LogLevel::kWarning, "cannot save the controllers: {}", result.error().message);
}

// Lets the node find the cluster after every configured controller has been replaced, and lets the
// first controller, whose configuration names only itself, find it after losing its data.
Task<> Node::TrackControllers(cluster::Membership& membership) {
  std::vector<Address> saved_controllers;
  for (Epoch epoch = 0;;) {
    while (membership.GetMap().epoch == epoch) co_await membership.GetChangeCondition().Wait();
    epoch = membership.GetMap().epoch;
    map_controllers_ = ListControllers(membership.GetMap());
    if (std::exchange(saved_controllers, map_controllers_) == map_controllers_) continue;
    if (environment_.on_controllers_changed) environment_.on_controllers_changed(map_controllers_);
    co_await SaveControllers(environment_.map_storage, kControllersFile);
    if (GetControllers().size() > options_.controllers.size()) {
      co_await SaveControllers(environment_.configuration_storage,
                               GetControllersCopyName(options_));
    }
  }
}

}  // namespace wutong::node
