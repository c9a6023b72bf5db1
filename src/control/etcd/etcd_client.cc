#include "etcd/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <httplib.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/buffer.h"
#include "runtime/network.h"

namespace wutong::etcd {
namespace {

using Json = nlohmann::json;

// Unlike a read, a write must wait for two disks.
constexpr auto kWriteTimeout = 1000ms;
// Encoding megabytes as JSON can take longer than those on a busy machine.
constexpr auto kSlowRequestTimeout = 10s;
constexpr auto kWriteTimeoutPerKiB = 2ms;
constexpr std::string_view kScheme = "https://";

std::string DecodeBytes(const Json& object, const char* field) {
  std::string bytes;
  absl::Base64Unescape(object.value(field, ""), &bytes);
  return bytes;
}

// The gateway writes 64-bit integers as strings, and omits every field that has its default value.
int64_t DecodeInteger(const Json& object, const char* field) {
  int64_t value = 0;
  return absl::SimpleAtoi(object.value(field, ""), &value) ? value : 0;
}

cluster::ConsensusEntry DecodeEntry(const Json& entry) {
  return {DecodeBytes(entry, "key"), DecodeBytes(entry, "value"),
          DecodeInteger(entry, "mod_revision")};
}

Json EncodeGuard(const cluster::ConsensusTransaction& transaction) {
  Json guard = {{"key", absl::Base64Escape(transaction.guard_key)}, {"result", "EQUAL"}};
  // Members with different contents can have equal revisions.
  if (transaction.guard_value) {
    guard["target"] = "VALUE";
    guard["value"] = absl::Base64Escape(*transaction.guard_value);
  } else {
    guard["target"] = "MOD";
    guard["mod_revision"] = std::to_string(transaction.guard_revision);
  }
  return guard;
}

// Returns the first key after all that start with `prefix`; etcd reads "\0" as no limit.
std::string GetPrefixEnd(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

Json EncodeWrite(const std::string& key, const std::optional<std::string>& value) {
  if (!value) return {{"request_delete_range", {{"key", absl::Base64Escape(key)}}}};
  return {
      {"request_put", {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(*value)}}}};
}

Result<std::vector<EtcdMember>> DecodeMembers(const Json& response) {
  std::vector<EtcdMember> members;
  for (const Json& member : response.value("members", Json::array())) {
    const std::string url = member.at("peerURLs").at(0);
    // ParseSocketAddress refuses the two highest ports, which a peer URL may have.
    const HostAndPort peer = TRY(ParseAddress(url.substr(kScheme.size())));
    members.push_back({member.at("ID"),
                       host::SocketAddress{peer.host, peer.port}.AddToPort(-kEtcdPeerPortOffset),
                       member.value("isLearner", false), member.value("name", "")});
  }
  std::ranges::sort(members, {}, &EtcdMember::controller);
  return members;
}

}  // namespace

std::string GetEtcdClientUrl(const host::SocketAddress& controller) {
  return std::string(kScheme) + controller.AddToPort(kEtcdClientPortOffset).ToString();
}

std::string GetEtcdPeerUrl(const host::SocketAddress& controller) {
  return std::string(kScheme) + controller.AddToPort(kEtcdPeerPortOffset).ToString();
}

EtcdClient::EtcdClient(TlsFiles tls_files, std::vector<host::SocketAddress> controllers,
                       Duration read_timeout)
    : tls_files_(std::move(tls_files)),
      read_timeout_(read_timeout),
      controllers_(std::move(controllers)) {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::SetControllers(std::vector<host::SocketAddress> controllers) {
  const std::lock_guard lock(mutex_);
  controllers_ = std::move(controllers);
}

Result<std::vector<cluster::ConsensusEntry>> EtcdClient::ReadPrefix(const std::string& prefix,
                                                                    Consistency consistency) {
  const Json request = {{"key", absl::Base64Escape(prefix.empty() ? std::string{'\0'} : prefix)},
                        {"range_end", absl::Base64Escape(GetPrefixEnd(prefix))},
                        {"serializable", consistency == Consistency::kLocal}};
  Result<Json> result = Post("/v3/kv/range", request, Access::kRead);
  if (!result && consistency == Consistency::kLinearizable) {
    // Other threads reorder the members, and a paused one would take the whole long timeout.
    const host::SocketAddress controller = TRY(FindMemberWithQuorum());
    result = PostTo({controller}, "/v3/kv/range", request, Access::kSlow);
  }
  const Json response = TRY(std::move(result));
  std::vector<cluster::ConsensusEntry> entries;
  for (const Json& entry : response.value("kvs", Json::array())) {
    entries.push_back(DecodeEntry(entry));
  }
  return entries;
}

Result<cluster::ConsensusEntry> EtcdClient::ReadKey(const std::string& key, int64_t revision) {
  const Json request = {{"key", absl::Base64Escape(key)}, {"revision", std::to_string(revision)}};
  const Json entries =
      TRY(Post("/v3/kv/range", request, Access::kRead)).value("kvs", Json::array());
  return entries.empty() ? cluster::ConsensusEntry{key} : DecodeEntry(entries.front());
}

Result<int64_t> EtcdClient::Commit(const cluster::ConsensusTransaction& transaction) {
  const Json guard = EncodeGuard(transaction);
  Json request = {{"compare", Json::array({guard})}, {"success", Json::array()}};
  for (const auto& [key, value] : transaction.writes) {
    request["success"].push_back(EncodeWrite(key, value));
  }
  const Json response = TRY(Post("/v3/kv/txn", request, Access::kWrite));
  if (!response.value("succeeded", false)) {
    return MakeError(ErrorCode::kConflict, "etcd key {:?} does not have revision {}",
                     transaction.guard_key, transaction.guard_revision);
  }
  return DecodeInteger(response.at("header"), "revision");
}

Result<> EtcdClient::WriteKey(const std::string& key, const std::optional<std::string>& value) {
  TRY(Post("/v3/kv/txn", {{"success", Json::array({EncodeWrite(key, value)})}}, Access::kWrite));
  return {};
}

Result<std::vector<EtcdMember>> EtcdClient::ListMembers() {
  // etcd 3.4 lists members from local state, which a linearizable read brings up to date.
  const host::SocketAddress controller = TRY(FindMemberWithQuorum());
  return DecodeMembers(
      TRY(PostTo({controller}, "/v3/cluster/member/list", Json::object(), Access::kRead)));
}

Result<std::vector<EtcdMember>> EtcdClient::AddLearner(const host::SocketAddress& controller) {
  const Json request = {{"peerURLs", Json::array({GetEtcdPeerUrl(controller)})},
                        {"isLearner", true}};
  return DecodeMembers(TRY(Post("/v3/cluster/member/add", request, Access::kWrite)));
}

Result<> EtcdClient::PromoteLearner(const EtcdMember& member) {
  TRY(Post("/v3/cluster/member/promote", {{"ID", member.id}}, Access::kWrite));
  return {};
}

Result<> EtcdClient::RemoveMember(const EtcdMember& member) {
  TRY(Post("/v3/cluster/member/remove", {{"ID", member.id}}, Access::kWrite));
  return {};
}

Result<> EtcdClient::MoveMember(const EtcdMember& member, const host::SocketAddress& controller) {
  TRY(Post("/v3/cluster/member/update",
           {{"ID", member.id}, {"peerURLs", Json::array({GetEtcdPeerUrl(controller)})}},
           Access::kWrite));
  return {};
}

Result<EtcdMemberStatus> EtcdClient::GetMemberStatus() {
  const Json response = TRY(Post("/v3/maintenance/status", Json::object(), Access::kRead));
  const Json header = response.value("header", Json::object());
  const std::string id = header.value("member_id", "");
  return EtcdMemberStatus{
      .id = id,
      .cluster_id = header.value("cluster_id", ""),
      .is_leader = response.value("leader", "") == id,
      .revision = DecodeInteger(header, "revision"),
      .database_bytes = DecodeInteger(response, "dbSize"),
      .has_space_alarm = response.value("errors", Json::array()).dump().contains("NOSPACE")};
}

Result<> EtcdClient::HandOverLeadership() {
  const EtcdMemberStatus status = TRY(GetMemberStatus());
  if (!status.is_leader) return {};
  const Json list = TRY(Post("/v3/cluster/member/list", Json::object(), Access::kRead));
  for (const EtcdMember& member : TRY(DecodeMembers(list))) {
    // The leader accepts no write while it waits for a transferee that is down.
    if (member.id == status.id || member.is_learner ||
        !EtcdClient(tls_files_, {member.controller}).GetMemberStatus()) {
      continue;
    }
    TRY(Post("/v3/maintenance/transfer-leadership", {{"targetID", member.id}}, Access::kRead));
    break;
  }
  return {};
}

Result<> EtcdClient::DefragmentDatabase() {
  TRY(Post("/v3/maintenance/defragment", Json::object(), Access::kSlow));
  return {};
}

Result<> EtcdClient::CompactHistory(int64_t revision) {
  TRY(Post("/v3/kv/compaction", {{"revision", std::to_string(revision)}, {"physical", true}},
           Access::kSlow));
  return {};
}

Result<> EtcdClient::ClearSpaceAlarms() {
  constexpr char kPath[] = "/v3/maintenance/alarm";
  const Json response = TRY(Post(kPath, {{"action", "GET"}, {"alarm", "NOSPACE"}}, Access::kWrite));
  for (Json& alarm : response.value("alarms", Json::array())) {
    alarm["action"] = "DEACTIVATE";
    TRY(Post(kPath, alarm, Access::kWrite));
  }
  return {};
}

Result<host::SocketAddress> EtcdClient::FindMemberWithQuorum() {
  Result<Json> result = MakeError(ErrorCode::kUnavailable, "no etcd member is known");
  for (const host::SocketAddress& controller : GetControllers()) {
    result = PostTo({controller}, "/v3/kv/range", {{"key", absl::Base64Escape("absent")}},
                    Access::kRead);
    if (result) return controller;
  }
  return std::unexpected(result.error());
}

std::vector<host::SocketAddress> EtcdClient::GetControllers() {
  const std::lock_guard lock(mutex_);
  return controllers_;
}

Result<Json> EtcdClient::Post(const std::string& path, const Json& request, Access access) {
  return PostTo(GetControllers(), path, request, access);
}

Result<std::set<std::string>> EtcdClient::ListConnectedPeers() {
  const host::SocketAddress controller = GetControllers().at(0);
  std::unique_ptr<httplib::SSLClient> connection = TakeConnection(controller);
  connection->set_read_timeout(read_timeout_);
  const httplib::Result response = connection->Get("/metrics");
  if (!response || response->status != 200) {
    return MakeError(ErrorCode::kUnavailable, "cannot read the etcd metrics of controller {}",
                     controller.ToString());
  }
  std::set<std::string> ids;
  // Such a line is `etcd_network_active_peers{Local="HEX_ID",Remote="HEX_ID"} 1`.
  for (const absl::string_view line : absl::StrSplit(response->body, '\n')) {
    if (!absl::StartsWith(line, "etcd_network_active_peers{") || absl::EndsWith(line, " 0")) {
      continue;
    }
    const std::vector<absl::string_view> fields = absl::StrSplit(line, '"');
    if (uint64_t id = 0; fields.size() == 5 && absl::SimpleHexAtoi(fields[3], &id)) {
      ids.insert(std::to_string(id));
    }
  }
  const std::lock_guard lock(mutex_);
  idle_connections_.emplace(controller, std::move(connection));
  return ids;
}

Result<Json> EtcdClient::PostTo(const std::vector<host::SocketAddress>& controllers,
                                const std::string& path, const Json& request, Access access) {
  const std::string body = request.dump();
  Duration timeout = kWriteTimeout + kWriteTimeoutPerKiB * (body.size() / kKiB);
  if (access == Access::kRead) timeout = read_timeout_;
  if (access == Access::kSlow) timeout = kSlowRequestTimeout;
  Result<Json> result = MakeError(ErrorCode::kUnavailable, "no etcd member is known");
  for (const host::SocketAddress& controller : controllers) {
    std::unique_ptr<httplib::SSLClient> connection = TakeConnection(controller);
    connection->set_read_timeout(timeout);
    connection->set_write_timeout(timeout);
    const httplib::Result response = connection->Post(path, body, "application/json");
    if (response && response->status == 200) {
      Json parsed = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
      if (parsed.is_object()) {
        const std::lock_guard lock(mutex_);
        idle_connections_.emplace(controller, std::move(connection));
        return parsed;
      }
    }
    DemoteController(controller);
    result = MakeError(ErrorCode::kUnavailable, "etcd request {} to controller {} failed: {}", path,
                       controller.ToString(),
                       response ? response->body : httplib::to_string(response.error()));
    const bool is_unsent = response.error() == httplib::Error::Connection ||
                           response.error() == httplib::Error::ConnectionTimeout ||
                           response.error() == httplib::Error::SSLConnection;
    if (access == Access::kWrite && !is_unsent) break;
  }
  return result;
}

std::unique_ptr<httplib::SSLClient> EtcdClient::TakeConnection(
    const host::SocketAddress& controller) {
  {
    const std::lock_guard lock(mutex_);
    if (auto idle = idle_connections_.extract(controller)) return std::move(idle.mapped());
  }
  auto connection =
      std::make_unique<httplib::SSLClient>(controller.host, controller.port + kEtcdClientPortOffset,
                                           tls_files_.certificate, tls_files_.private_key);
  connection->set_ca_cert_path(tls_files_.authority);
  connection->enable_server_certificate_verification(true);
  connection->set_address_family(AF_INET);
  connection->set_keep_alive(true);
  connection->set_tcp_nodelay(true);
  connection->set_connection_timeout(read_timeout_);
  return connection;
}

void EtcdClient::DemoteController(const host::SocketAddress& controller) {
  const std::lock_guard lock(mutex_);
  if (std::erase(controllers_, controller) > 0) controllers_.push_back(controller);
}

}  // namespace wutong::etcd
