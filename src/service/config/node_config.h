// The configuration file of a node. docs/configuration.md describes each key.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "config/byte_size.h"
#include "host/socket_address.h"

namespace wutong::config {

inline constexpr const char* kDefaultConfigPath = "/etc/wutong/wutong.toml";
inline constexpr ByteSize kMinMemoryBudget{64 * kMiB};

// Each field has the name of its key.
struct NodeConfig {
  std::string name;
  host::SocketAddress address;
  std::vector<host::SocketAddress> controllers;
  bool is_controller = false;
  bool is_ephemeral = false;
  std::string failure_domain;  // Empty means `name`.

  // Turning it off on both ends of a link saves the cost in journal/261-link-encryption.md.
  bool uses_tls = true;

  host::Path credentials_file = "credentials";
  host::Path data_directory = "/var/lib/wutong";
  host::Path runtime_directory = "/run/wutong";

  bool has_disk = true;
  host::Path disk_path;  // Empty means a file in `data_directory`.
  std::vector<host::Path> additional_disk_paths;
  ByteSize disk_size{16 * kGiB};
  ByteSize disk_prewrite_size{kGiB};

  host::Path mount_point;  // Empty means no mount.
  bool allows_other_users = true;

  ByteSize memory_budget{kGiB};
  bool uses_busy_polling = true;
  bool uses_realtime_priority = true;
  bool connects_in_advance = true;
  bool uses_name_locks = true;
  bool uses_cooperative_cache = true;
  uint32_t stripe_count = 16;

  bool is_background_throttled = true;
  ByteSize scrub_rate{4 * kMiB};  // Per second.

  uint32_t replica_count = 2;
  uint32_t initial_storage_node_count = 3;
  uint32_t backfill_delay_seconds = 600;
  uint32_t ephemeral_retention_seconds = 120;

  std::string web_address = "127.0.0.1:7480";  // Empty means no metrics and no web page.
  std::string web_domain;

  uint32_t stop_timeout_seconds = 30;
  uint32_t crash_timeout_seconds = 5;
  std::string log_level = "info";

  friend bool operator==(const NodeConfig&, const NodeConfig&) = default;
};

// Every error below is kInvalidArgument, and names the key.
Result<NodeConfig> ParseConfig(std::string_view text);
// Applies "key=value". The value is TOML, but a string needs no quotes.
Result<> ApplySetting(NodeConfig& config, std::string_view setting);
Result<> ValidateConfig(const NodeConfig& config);
// Omits the keys that have their default values.
std::string FormatConfig(const NodeConfig& config);

// Parses and validates the file at `path`.
Result<NodeConfig> ReadConfigFile(const host::Path& path);
// Fails unless `config` is valid, and a file at `path` can hold its values unchanged.
Result<> CheckConfigIsStorable(const host::Path& path, const NodeConfig& config);
// Calls CheckConfigIsStorable first. This and SetDiskInConfigFile follow a symbolic link.
Result<> WriteConfigFile(const host::Path& path, const NodeConfig& config);
// Returns `config` with each relative path made absolute, from the directory of `config_path`.
NodeConfig ResolvePaths(NodeConfig config, const host::Path& config_path);
// In the data directory: the credentials of a node that shared those of release 0.1 with another.
inline constexpr std::string_view kSeparateCredentialsFile = "separate-credentials";
// ReadConfigFile, then ResolvePaths. kSeparateCredentialsFile, if present, replaces
// `credentials_file`.
Result<NodeConfig> LoadConfig(const host::Path& config_path);
// Like LoadConfig, but if the file is invalid, it takes the lines that are valid by themselves.
Result<NodeConfig> LoadValidKeys(const host::Path& config_path);

// The disks of a configuration whose paths are resolved.
std::vector<host::Path> ListDiskPaths(const NodeConfig& config);
// Returns the node's disks, directories and credentials.
std::vector<host::Path> ListOwnPaths(const NodeConfig& config);
// Adds the absolute `disk_path` to the file's disks, or removes it. Keeps the lines of other keys.
Result<> SetDiskInConfigFile(const host::Path& config_path, const host::Path& disk_path,
                             bool is_present);

// Fails with kNotFound if the absolute `disk_path` is under /dev but not a block device. A disk
// file would be created there, in memory.
Result<> CheckDiskDevice(const host::Path& disk_path);

}  // namespace wutong::config
