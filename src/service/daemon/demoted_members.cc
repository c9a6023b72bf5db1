#include "daemon/demoted_members.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <thread>

#include "daemon/daemon.h"
#include "runtime/combinators.h"

namespace wutong::daemon {
namespace {

constexpr Duration kCheckInterval = 1s;
// Exceeds the restart of every member after a change of the controllers' keys.
constexpr Duration kQuorumTimeout = 8s;
constexpr Duration kQuorumPollInterval = 100ms;

// Returns the live node of `member_name` if the map says that it is no controller.
std::optional<cluster::NodeRecord> FindDemotedNode(node::Node& node,
                                                   const std::string& member_name) {
  if (node.GetIncarnation() == nullptr) return std::nullopt;
  for (const auto& record :
       node.GetIncarnation()->membership->GetMap().nodes | std::views::values) {
    if (!record.is_controller && record.incarnation != 0 &&
        etcd::MakeMemberName(record.name) == member_name) {
      return record;
    }
  }
  return std::nullopt;
}

}  // namespace

bool IsVoteRequired(const config::NodeConfig& config, const security::KeyStore& keys) {
  const cluster::KeyRecord* record = keys.FindByKey(keys.GetOwnLinkKey());
  const host::Path path = GetEtcdDirectory(config);
  const etcd::EtcdDirectory directory(path);
  if (record == nullptr || !record->is_controller || !directory.HasData() ||
      directory.IsRejoining()) {
    return false;
  }
  std::vector<host::SocketAddress> voters = directory.ReadMembers();
  if (voters.size() <= 2) return voters.size() == 2;
  // The recorded list may include a member that has been removed since.
  std::erase(voters, config.address);
  etcd::EtcdClient peers(etcd::GetTlsFiles(path / etcd::kTlsDirectory), voters);
  const TimePoint deadline = std::chrono::steady_clock::now() + kQuorumTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    if (peers.ListMembers()) return false;
    std::this_thread::sleep_for(kQuorumPollInterval);
  }
  return true;
}

Task<> RemoveDemotedMembers(node::Node& node, const etcd::EtcdSupervisor& etcd) {
  std::map<std::string, std::string> requested_removals;  // Node names by member id.
  for (;; co_await Sleep(kCheckInterval)) {
    const std::vector<etcd::EtcdMember> members = etcd.GetMembers();
    std::erase_if(requested_removals, [&](const auto& removal) {
      if (std::ranges::count(members, removal.first, &etcd::EtcdMember::id) > 0) return false;
      Log(LogLevel::kInfo, "removed the etcd member of node {:?}, which is no longer a controller",
          removal.second);
      return true;
    });
    for (const etcd::EtcdMember& member : members) {
      const std::optional<cluster::NodeRecord> record = FindDemotedNode(node, member.name);
      if (!record) continue;
      // The map may be old, and the removal of a running member can end the quorum.
      const std::vector<Address> addresses = {record->address};
      const auto reports = co_await cluster::CollectVoterReports(node.GetRpcEndpoint(), addresses);
      if (reports.empty() || reports.front().name != record->name ||
          reports.front().state != cluster::VoterState::kNotController) {
        continue;
      }
      // The reply can be lost, because the demotion also restarts every member with fewer keys.
      requested_removals[member.id] = record->name;
      std::ignore = co_await RunBlocking(
          [client = etcd.GetClient(), member] { return client->RemoveMember(member); });
    }
  }
}

Task<bool> HasStaleVoterRecord(node::Node& node) {
  if (node.GetIncarnation() == nullptr) co_return true;
  std::vector<Address> addresses;
  for (const auto& record :
       node.GetIncarnation()->membership->GetMap().nodes | std::views::values) {
    if (record.is_controller && record.incarnation != 0) addresses.push_back(record.address);
  }
  auto reports = co_await cluster::CollectVoterReports(node.GetRpcEndpoint(), addresses);
  std::erase_if(reports, [](const cluster::VoterReport& report) {
    return report.state != cluster::VoterState::kVoting;
  });
  const auto is_demoted = [&](const std::string& member_name) {
    return FindDemotedNode(node, member_name).has_value();
  };
  co_return std::ranges::any_of(reports, [&](const cluster::VoterReport& report) {
    return report.member_count <
               std::ranges::count(reports, report.store_id, &cluster::VoterReport::store_id) ||
           std::ranges::any_of(report.member_names, is_demoted);
  });
}

}  // namespace wutong::daemon
