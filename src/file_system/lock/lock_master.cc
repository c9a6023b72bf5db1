#include "lock/lock_master.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "block/write_relay.h"
#include "lock/group_master.h"
#include "lock/report_collection.h"
#include "lock/table_handover.h"
#include "runtime/combinators.h"

namespace wutong::lock {
namespace {

constexpr Duration kEvictionInterval = 200ms;
constexpr Duration kStatusQueryTimeout = 3s;
// The groups of a leaving node have no master meanwhile.
constexpr Duration kLeaveHandoverTimeout = 300ms;

class MultiGroupLockMaster final : public LockMaster, private ClientSessions::Handler {
 public:
  MultiGroupLockMaster(cluster::Membership& membership, block::BlockServer& block_server,
                       std::unique_ptr<block::BlockClient> block_client, LockMasterOptions options)
      : membership_(membership),
        block_server_(block_server),
        options_(options),
        lock_count_(membership.GetLoop().GetMetrics().GetValue("lock_master_locks")),
        block_client_(std::move(block_client)),
        scans_(options.max_page_count),
        sessions_(membership, *this, options.max_page_count),
        table_receiver_(membership, groups_) {
    membership_.SetLeaveHook([this] { return HandOverAllTables(); });
    membership_.Serve<LockStatusRequest>(
        [this](rpc::CallHeader /*header*/, LockStatusRequest request) {
          return GetStatus(request.name, request.refresh_size);
        });
    membership_.AddMapObserver([this](const auto& groups) { HandleMapChange(groups); });
    std::vector<GroupId> all_groups(membership_.GetMap().groups.size());
    std::iota(all_groups.begin(), all_groups.end(), 0);
    HandleMapChange(all_groups);
  }

 private:
  std::optional<Task<>> HandleMessage(Incarnation client, ClientMessage& message) override {
    const auto group = groups_.find(message.group);
    if (group == groups_.end() ||
        group->second->GetMastership().primary_epoch != message.primary_epoch) {
      return std::nullopt;
    }
    if (auto* relay = std::get_if<RelayMessage>(&message.body)) {
      membership_.GetScope().Spawn(
          RelayBlocks(client, message.group, message.primary_epoch, std::move(relay->blocks)));
      return std::nullopt;
    }
    if (!std::exchange(has_table_size_check_, true)) {
      membership_.GetScope().Spawn(EnforceTableSize());
    }
    return group->second->HandleMessage(client, message.body);
  }

  Task<> RelayBlocks(Incarnation client, GroupId group, Epoch primary_epoch,
                     std::vector<Block> blocks) {
    RelayResultMessage result;
    for (const Block& block : blocks) result.blocks.emplace_back(block.range.first, block.version);
    result.is_home = (co_await write_relay_.WritePiggybackedBlocks(std::move(blocks))).has_value();
    const Urgency urgency = result.is_home ? Urgency::kPiggybacked : Urgency::kDeferred;
    sessions_.Send(client, {group, primary_epoch, std::move(result)}, urgency);
  }

  bool IsAwaiting(Incarnation client) const override {
    return std::ranges::any_of(groups_, [client](const auto& group) {
      return group.second->GetMastership().IsAwaiting(client);
    });
  }

  rpc::ResponseTask<LockStatusRequest> GetStatus(BlockNumber name,
                                                 std::optional<uint64_t> refresh_size) {
    const auto group = groups_.find(GetGroupId(name));
    if (group == groups_.end()) {
      co_return MakeError(ErrorCode::kUnavailable, "node {} is not the lock master of group {}",
                          membership_.GetNodeId(), GetGroupId(name));
    }
    co_return group->second->GetStatus(name, refresh_size);
  }

  void HandleMapChange(const std::vector<GroupId>& changed_groups) {
    const cluster::ClusterMap& map = membership_.GetMap();
    sessions_.CloseFencedSessions();
    std::vector<GroupId> new_groups;
    for (const GroupId group : changed_groups) {
      const cluster::GroupRecord& record = map.groups[group];
      const bool is_primary = record.GetPrimary() == membership_.GetNodeId() &&
                              map.IsLive(membership_.GetIncarnation());
      if (const auto old = groups_.find(group); old != groups_.end()) {
        if (is_primary && old->second->GetMastership().primary_epoch == record.primary_epoch) {
          continue;
        }
        old->second->Stop();
        if (const std::optional<NodeId> primary = record.GetPrimary()) {
          membership_.GetScope().Spawn(SendTable(old->second, {*primary}));
        }
        groups_.erase(old);
      }
      if (is_primary) new_groups.push_back(group);
    }
    if (UpdateIncarnationStates()) {
      for (const auto& [group, master] : groups_) master->HandleDepartures();
    }
    std::map<Epoch, GroupMasters> rebuilding;  // By primary epoch.
    for (const GroupId group : new_groups) {
      groups_[group] = std::make_shared<GroupMaster>(
          std::make_shared<Mastership>(membership_, block_server_, sessions_, scans_, group),
          *block_client_, options_.stalled_recovery_timeout);
      groups_[group]->Start();
      if (!groups_[group]->IsRebuilt()) {
        rebuilding[map.groups[group].primary_epoch][group] = groups_[group];
      }
    }
    for (auto& [epoch, masters] : rebuilding) {
      membership_.GetScope().Spawn(CollectReports(membership_, epoch, std::move(masters)));
    }
    table_receiver_.HandleMapChange(changed_groups);
  }

  // Without a lease, this node grants and stages nothing, so its tables are final.
  Task<> HandOverAllTables() {
    CHECK(!membership_.HasLease());
    std::vector<Task<>> tasks;
    for (const auto& [group, master] : groups_) {
      cluster::NodeList successors;
      for (const cluster::Replica& replica : membership_.GetMap().groups[group].write_set) {
        if (replica.is_complete && replica.node != membership_.GetNodeId()) {
          successors.push_back(replica.node);
        }
      }
      tasks.push_back(SendTable(master, std::move(successors)));
    }
    co_await RunWithTimeout(WhenAll(std::move(tasks)), kLeaveHandoverTimeout);
  }

  // Returns whether an incarnation has been fenced or replayed since the last call.
  bool UpdateIncarnationStates() {
    std::vector<std::pair<Incarnation, cluster::IncarnationState>> states;
    bool has_new_fence = false;
    for (const auto& [incarnation, record] : membership_.GetMap().incarnations) {
      if (record.IsReplayed()) continue;
      states.emplace_back(incarnation, record.state);
      has_new_fence |= record.state == cluster::IncarnationState::kFenced &&
                       !std::ranges::binary_search(incarnation_states_, states.back());
    }
    std::swap(states, incarnation_states_);
    return has_new_fence || !std::ranges::includes(incarnation_states_, states);
  }

  // Runs only after messages, so that an idle master has no timer.
  Task<> EnforceTableSize() {
    co_await Sleep(kEvictionInterval);
    has_table_size_check_ = false;
    size_t total_count = 0;
    for (const auto& [group, master] : groups_) total_count += master->GetTable().GetLockCount();
    lock_count_ = total_count;
    if (total_count <= options_.max_lock_count) co_return;
    const size_t excess_count = total_count - options_.max_lock_count;
    for (const auto& [group, master] : groups_) {
      LockTable& table = master->GetTable();
      table.EvictLocks((excess_count * table.GetLockCount() + total_count - 1) / total_count);
    }
  }

  cluster::Membership& membership_;
  block::BlockServer& block_server_;
  const LockMasterOptions options_;
  int64_t& lock_count_;
  std::unique_ptr<block::BlockClient> block_client_;
  block::WriteRelay write_relay_{membership_, *block_client_};
  SharedScans scans_;
  ClientSessions sessions_;
  GroupMasters groups_;
  TableReceiver table_receiver_;
  std::vector<std::pair<Incarnation, cluster::IncarnationState>> incarnation_states_;  // Sorted.
  bool has_table_size_check_ = false;
};

}  // namespace

std::unique_ptr<LockMaster> CreateLockMaster(cluster::Membership& membership,
                                             block::BlockServer& block_server,
                                             LockMasterOptions options) {
  return CreateLockMaster(membership, block_server, block::CreateBlockClient(membership), options);
}

std::unique_ptr<LockMaster> CreateLockMaster(cluster::Membership& membership,
                                             block::BlockServer& block_server,
                                             std::unique_ptr<block::BlockClient> block_client,
                                             LockMasterOptions options) {
  return std::make_unique<MultiGroupLockMaster>(membership, block_server, std::move(block_client),
                                                options);
}

Task<Result<LockStatus>> QueryLockStatus(cluster::Membership& membership, BlockNumber name,
                                         std::optional<uint64_t> refresh_size) {
  const auto& groups = membership.GetMap().groups;
  const GroupId group = GetGroupId(name);
  const std::optional<NodeId> master =
      group < groups.size() ? groups[group].GetPrimary() : std::nullopt;
  if (!master) co_return MakeError(ErrorCode::kUnavailable, "group {} has no lock master", group);
  co_return co_await membership.Call(*master, LockStatusRequest{name, refresh_size},
                                     {.timeout = kStatusQueryTimeout});
}

}  // namespace wutong::lock
