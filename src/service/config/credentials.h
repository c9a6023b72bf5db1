#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "host/socket_address.h"

namespace wutong::config {

// The one secret of a cluster. Every other key is derived from it.
struct Credentials {
  static constexpr uint8_t kFormatTag = 0xe1;

  // Marks the cluster's disks. Not secret.
  uint64_t GetClusterId() const;
  // Authenticates the connections between nodes.
  std::string GetRpcKey() const;

  std::string cluster_key;
};

Credentials GenerateCredentials();
// Creates a file that only its owner can read.
Result<> WriteCredentials(const host::Path& path, const Credentials& credentials);
// Refuses a file that other users can access.
Result<Credentials> ReadCredentials(const host::Path& path);

// All that a new machine needs. It is as secret as the credentials.
struct JoinToken {
  static constexpr uint8_t kFormatTag = 0xe2;

  Credentials credentials;
  bool uses_tls = false;
  std::vector<host::SocketAddress> controllers;
};

std::string FormatJoinToken(const JoinToken& token);
// Detects a truncated or altered token. The error does not repeat the text.
Result<JoinToken> ParseJoinToken(std::string_view text);

}  // namespace wutong::config
