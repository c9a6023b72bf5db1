#include "security/key_service.h"

#include <fmt/format.h>

#include "cluster/member/operator_client.h"
#include "rpc/refusal.h"
#include "runtime/combinators.h"
#include "security/secret_authenticator.h"

namespace wutong::security {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kCollectionInterval = 3s;
constexpr Duration kSaveRetryInterval = 10s;
constexpr rpc::CallOptions kPollOptions{rpc::Channel::kControl, /*timeout=*/2s};
// A controller that has just started may not have loaded the latest keyring yet.
constexpr int kMaxRefusedPollCount = 3;
// An earlier active controller lets an ephemeral key replace a permanent one, or become one.
constexpr uint32_t kEphemeralTokenFeatureLevel = 4;

bool IsPermanentRefusal(const Result<>& result) {
  if (result) return false;
  const std::optional<rpc::Refusal> refusal = rpc::GetRefusal(result.error());
  return refusal == rpc::Refusal::kUnknownKey || refusal == rpc::Refusal::kNoCommonVersion ||
         refusal == rpc::Refusal::kUnexpectedServerKey;
}

// One controller may be down, or have an old keyring.
bool IsKeyRevoked(const std::vector<Result<>>& results) {
  const auto is_key_unknown = [](const Result<>& result) {
    return !result && rpc::GetRefusal(result.error()) == rpc::Refusal::kUnknownKey;
  };
  return std::ranges::none_of(results, &Result<>::has_value) &&
         2 * std::ranges::count_if(results, is_key_unknown) > std::ssize(results);
}

}  // namespace

KeyService::KeyService(EventLoop& loop, Network& network, rpc::RpcEndpoint& rpc, KeyStore& keys,
                       KeyServiceOptions options)
    : network_(network),
      rpc_(rpc),
      keys_(keys),
      options_(std::move(options)),
      own_record_(keys.GetCredentials().MakeKeyRecord(rpc.GetAddress(), options_.is_controller)),
      scope_(loop) {
  scope_.Spawn(ReportEtcdKeys());
  scope_.Spawn(SaveChanges());
  if (keys.GetCredentials().shared_key) {
    keys.MergeKeyring({.records = {{options_.name, own_record_}}});
  }
  if (options_.is_controller) ServeRequests();
  registrations_.push_back(rpc_.Serve<UpgradeReport>(
      scope_, [this](rpc::CallHeader, UpgradeReport) -> rpc::ResponseTask<UpgradeReport> {
        co_return UpgradeReport{options_.name, UpgradeState::kUpgraded};
      }));
  scope_.Spawn(PollControllers());
  if (options_.is_controller) scope_.Spawn(CollectReportedKeys());
}

void KeyService::ServeRequests() {
  using rpc::CallHeader;
  using rpc::ResponseTask;
  registrations_ = {
      rpc_.Serve<FetchKeyringRequest>(
          scope_,
          [this](CallHeader, FetchKeyringRequest request) -> ResponseTask<FetchKeyringRequest> {
            if (keys_.GetKeyring().version <= request.known_version) co_return std::nullopt;
            co_return keys_.GetKeyring();
          }),
      rpc_.Serve<ExchangeKeysRequest>(
          scope_,
          [this](CallHeader, ExchangeKeysRequest request) -> ResponseTask<ExchangeKeysRequest> {
            // Until the keyring lists the controllers, their keys come only from their addresses.
            if (keys_.GetKeyring().version > 0 || !request.record.is_controller) {
              keys_.MergeKeyring({.records = {{request.name,
                                               {.link_key = request.record.link_key,
                                                .etcd_key = request.record.etcd_key}}}});
            }
            co_return keys_.GetKeyring();
          }),
      rpc_.Serve<TokenStatusRequest>(scope_,
                                     [this](CallHeader, TokenStatusRequest) {
                                       return cluster::QueryClusterStatus(
                                           rpc_, options_.list_controllers(), kForwardingTimeout);
                                     }),
      rpc_.Serve<TokenRegistrationRequest>(scope_,
                                           [this](CallHeader, TokenRegistrationRequest request) {
                                             return ForwardRegistration(
                                                 std::move(request.registration));
                                           }),
      rpc_.Serve<EphemeralRegistrationRequest>(
          scope_, [this](CallHeader, EphemeralRegistrationRequest request) {
            return ForwardEphemeralRegistration(std::move(request.registration));
          })};
}

Task<Result<cluster::Keyring>> KeyService::ForwardEphemeralRegistration(
    cluster::KeyRegistration registration) {
  if (!registration.record.is_ephemeral || registration.record.is_controller ||
      registration.has_default_role) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the token adds only ephemeral nodes, and node {:?} is not one; join with "
                        "--ephemeral, or run 'wutong token' without it",
                        registration.name);
  }
  co_return co_await ForwardRegistration(std::move(registration), kEphemeralTokenFeatureLevel);
}

Task<Result<cluster::Keyring>> KeyService::ForwardRegistration(
    cluster::KeyRegistration registration, uint32_t min_feature_level) {
  // A handler starts without a suspension, so this is the keyring that has authorized the token.
  registration.issuer_keys.clear();
  for (const cluster::KeyRecord& controller : keys_.ListControllers()) {
    if (controller.HasKey()) registration.issuer_keys.push_back(controller.link_key);
  }
  if (queried_feature_level_ < min_feature_level) {
    const uint32_t level = CO_TRY(co_await cluster::QueryClusterStatus(
                                      rpc_, options_.list_controllers(), kForwardingTimeout))
                               .feature_level;
    if (level < min_feature_level) {
      co_return MakeError(ErrorCode::kConflict,
                          "this token needs feature level {}, and the cluster has {}; upgrade the "
                          "nodes that 'wutong status' names",
                          min_feature_level, level);
    }
    queried_feature_level_ = level;
  }
  cluster::Keyring keyring = CO_TRY(co_await cluster::RequestKeyRegistration(
      rpc_, options_.list_controllers(), std::move(registration), kForwardingTimeout));
  keys_.RecordCommittedKeyring(keyring);
  co_return keyring;
}

Task<> KeyService::ReportEtcdKeys() {
  while (true) {
    options_.on_etcd_keys(keys_.ListEtcdKeys());
    co_await keys_.GetChangeCondition().Wait();
  }
}

Task<> KeyService::SaveChanges() {
  bool is_shared_key_stored = keys_.GetCredentials().shared_key.has_value();
  for (uint64_t saved_change_count = keys_.GetChangeCount();;) {
    while (keys_.GetChangeCount() == saved_change_count) co_await keys_.GetChangeCondition().Wait();
    const uint64_t change_count = keys_.GetChangeCount();
    const Credentials credentials = keys_.GetCredentials();
    const Result<> result = co_await RunBlocking(
        [files = options_.files, credentials, keyring = keys_.GetKeyring(), is_shared_key_stored] {
          return is_shared_key_stored ? files.WriteKeys(credentials, keyring)
                                      : files.WriteKeyring(credentials.cluster_id, keyring);
        });
    if (result) {
      saved_change_count = change_count;
      is_shared_key_stored = credentials.shared_key.has_value();
    } else {
      Log(LogLevel::kWarning, "cannot save the keys: {}", result.error().message);
      co_await Sleep(kSaveRetryInterval);
    }
  }
}

Task<> KeyService::PollControllers() {
  bool has_joined = false;
  for (int refused_poll_count = 0;; co_await Sleep(kPollInterval)) {
    keys_.ExpireSharedKey();
    const bool is_member = options_.is_member();
    has_joined |= is_member;
    if (is_member && !keys_.HasRevocationProof()) {
      refused_poll_count = 0;
      continue;
    }
    const std::optional<SharedKey> shared_key = keys_.GetCredentials().shared_key;
    std::vector<Task<Result<>>> polls;
    for (const Address& controller : options_.list_controllers()) {
      if (controller == rpc_.GetAddress()) continue;
      polls.push_back(shared_key && !shared_key->expiry_time
                          ? ExchangeKeys(controller, *shared_key)
                          : FetchKeyring(controller, keys_.GetKeyring().version));
    }
    const std::vector<Result<>> results = co_await WhenAll(std::move(polls));
    if (std::ranges::any_of(results, &Result<>::has_value)) keys_.SetRevocationProof(false);
    // Without a proof, refusals may be forged, and must not end a permanent node whose mount is in
    // use. Whoever can forge those of an ephemeral node can also cut it off until it is deleted.
    const bool is_refused =
        has_joined ? (options_.is_ephemeral || keys_.HasRevocationProof()) && IsKeyRevoked(results)
                   : !results.empty() && std::ranges::all_of(results, IsPermanentRefusal);
    refused_poll_count = is_refused ? refused_poll_count + 1 : 0;
    if (refused_poll_count < kMaxRefusedPollCount) continue;
    Error refusal = results.front().error();
    if (has_joined) {
      refusal.message = fmt::format(
          "the controllers have {} node {:?} while it was paused or cut off; to add "
          "it again, run 'wutong node rekey'",
          options_.is_ephemeral ? "deleted ephemeral" : "removed", options_.name);
    } else if (rpc::GetRefusal(refusal) == rpc::Refusal::kUnknownKey) {
      refusal.message = fmt::format(
          "the controllers refuse the key of node {:?}, which was revoked or never registered; to "
          "add the node again, run 'wutong node rekey'",
          options_.name);
    } else if (rpc::GetRefusal(refusal) == rpc::Refusal::kUnexpectedServerKey) {
      refusal.message = fmt::format(
          "the keyring of node {:?} has none of the controllers' current keys; run 'wutong node "
          "rekey'",
          options_.name);
    }
    options_.on_refusal(std::move(refusal));
  }
}

// A node of release 0.1 can report its key only to the controllers that have the shared key.
Task<> KeyService::CollectReportedKeys() {
  while (true) {
    co_await Sleep(kCollectionInterval);
    if (keys_.GetCredentials().shared_key ||
        std::ranges::all_of(keys_.GetKeyring().records,
                            [](const auto& entry) { return entry.second.HasKey(); })) {
      continue;
    }
    for (const Address& controller : options_.list_controllers()) {
      if (controller == rpc_.GetAddress()) continue;
      std::ignore = co_await FetchKeyring(controller, /*known_version=*/0);
    }
  }
}

Task<Result<>> KeyService::FetchKeyring(Address controller, uint64_t known_version) {
  std::optional<cluster::Keyring> keyring =
      CO_TRY(co_await rpc_.Call(controller, {}, FetchKeyringRequest{known_version}, kPollOptions));
  if (keyring) keys_.MergeKeyring(*std::move(keyring));
  co_return {};
}

Task<Result<>> KeyService::ExchangeKeys(Address controller, SharedKey shared_key) {
  const auto authenticator = CreateSharedKeyAuthenticator(shared_key);
  const auto client = rpc::CreateRpcClient(scope_.GetLoop(), network_, authenticator.get());
  Result<cluster::Keyring> keyring = co_await client->Call(
      controller, {}, ExchangeKeysRequest{options_.name, own_record_}, kPollOptions);
  if (keyring) {
    keys_.MergeKeyring(*std::move(keyring));
    co_return {};
  }
  // A controller deletes the shared key once it has every node's key, which may include this one.
  if (IsPermanentRefusal(std::unexpected(keyring.error())) &&
      co_await FetchKeyring(controller, keys_.GetKeyring().version)) {
    co_return {};
  }
  co_return std::unexpected(std::move(keyring).error());
}

}  // namespace wutong::security
