// The requests that every controller serves, active or not.
#pragma once

#include "cluster/protocol.h"

namespace wutong::security {

// From a node without a lease. Answered with the controller's keyring, if that is later.
struct FetchKeyringRequest {
  static constexpr rpc::MethodId kMethod = 130;
  using Response = std::optional<cluster::Keyring>;

  uint64_t known_version = 0;
};

// Needs the shared key of release 0.1.
struct ExchangeKeysRequest {
  static constexpr rpc::MethodId kMethod = 131;
  using Response = cluster::Keyring;

  std::string name;
  cluster::KeyRecord record;
};

enum class UpgradeState : uint8_t { kChecking, kReady, kRefused, kUpgraded };

// Needs the shared key. Unlike the others, it is also served by a node that has not yet converted
// its files of release 0.1, and answered with that node's own report.
struct UpgradeReport {
  static constexpr rpc::MethodId kMethod = 134;
  using Response = UpgradeReport;

  std::string name;
  UpgradeState state = UpgradeState::kChecking;
  std::string refusal;
};

// These three need a join token, and are forwarded to the active controller, for which the token
// may have no secret.
struct TokenStatusRequest {
  static constexpr rpc::MethodId kMethod = 132;
  using Response = cluster::ClusterStatus;
};

struct TokenRegistrationRequest {
  static constexpr rpc::MethodId kMethod = 133;
  using Response = cluster::Keyring;

  cluster::KeyRegistration registration;
};

// The only registration that a token with `is_ephemeral` may send.
struct EphemeralRegistrationRequest {
  static constexpr rpc::MethodId kMethod = 135;
  using Response = cluster::Keyring;

  cluster::KeyRegistration registration;
};

inline constexpr Duration kForwardingTimeout = 15s;

}  // namespace wutong::security
