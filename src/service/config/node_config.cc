#include "config/node_config.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <bit>
#include <sstream>
#include <variant>

#include "base/ids.h"
#include "config/path_syntax.h"

namespace wutong::config {
namespace {

constexpr size_t kMaxConfigSize = 64 * kKiB;
constexpr size_t kMaxLabelLength = 64;
constexpr size_t kMaxQuotedLineLength = 40;

template <typename... Types>
using FieldOf = std::variant<Types NodeConfig::*...>;

struct Key {
  std::string_view name;
  FieldOf<bool, uint32_t, std::string, host::Path, ByteSize, host::SocketAddress,
          std::vector<host::SocketAddress>, std::vector<host::Path>>
      field;
};

constexpr auto kKeys = std::to_array<Key>({
    {"name", &NodeConfig::name},
    {"address", &NodeConfig::address},
    {"controllers", &NodeConfig::controllers},
    {"is_controller", &NodeConfig::is_controller},
    {"is_ephemeral", &NodeConfig::is_ephemeral},
    {"failure_domain", &NodeConfig::failure_domain},
    {"uses_tls", &NodeConfig::uses_tls},
    {"credentials_file", &NodeConfig::credentials_file},
    {"data_directory", &NodeConfig::data_directory},
    {"runtime_directory", &NodeConfig::runtime_directory},
    {"has_disk", &NodeConfig::has_disk},
    {"disk_path", &NodeConfig::disk_path},
    {"additional_disk_paths", &NodeConfig::additional_disk_paths},
    {"disk_size", &NodeConfig::disk_size},
    {"disk_prewrite_size", &NodeConfig::disk_prewrite_size},
    {"mount_point", &NodeConfig::mount_point},
    {"allows_other_users", &NodeConfig::allows_other_users},
    {"memory_budget", &NodeConfig::memory_budget},
    {"uses_busy_polling", &NodeConfig::uses_busy_polling},
    {"uses_realtime_priority", &NodeConfig::uses_realtime_priority},
    {"connects_in_advance", &NodeConfig::connects_in_advance},
    {"uses_name_locks", &NodeConfig::uses_name_locks},
    {"uses_cooperative_cache", &NodeConfig::uses_cooperative_cache},
    {"stripe_count", &NodeConfig::stripe_count},
    {"is_background_throttled", &NodeConfig::is_background_throttled},
    {"scrub_rate", &NodeConfig::scrub_rate},
    {"replica_count", &NodeConfig::replica_count},
    {"initial_storage_node_count", &NodeConfig::initial_storage_node_count},
    {"backfill_delay_seconds", &NodeConfig::backfill_delay_seconds},
    {"ephemeral_retention_seconds", &NodeConfig::ephemeral_retention_seconds},
    {"web_address", &NodeConfig::web_address},
    {"web_domain", &NodeConfig::web_domain},
    {"stop_timeout_seconds", &NodeConfig::stop_timeout_seconds},
    {"crash_timeout_seconds", &NodeConfig::crash_timeout_seconds},
    {"log_level", &NodeConfig::log_level},
});

template <typename T>
constexpr bool kIsText =
    !std::is_integral_v<T> && !std::is_same_v<T, std::vector<host::SocketAddress>> &&
    !std::is_same_v<T, std::vector<host::Path>>;

template <typename T>
Result<T> DecodeValue(const toml::node& node) {
  const auto refuse = [](std::string_view expected) {
    return MakeError(ErrorCode::kInvalidArgument, "the value must be {}", expected);
  };
  if constexpr (std::is_same_v<T, bool>) {
    if (!node.is_boolean()) return refuse("true or false");
    return node.as_boolean()->get();
  } else if constexpr (std::is_same_v<T, uint32_t>) {
    if (!node.is_integer() || !node.value<T>()) return refuse("an integer from 0 to 4294967295");
    return *node.value<T>();
  } else if constexpr (kIsText<T>) {
    if (!node.is_string()) return refuse("a string in quotes");
    const std::string& text = node.as_string()->get();
    if (text.contains('\0')) return refuse("free of NUL characters");
    if constexpr (std::is_same_v<T, ByteSize>) {
      return ParseByteSize(text);
    } else if constexpr (std::is_same_v<T, host::SocketAddress>) {
      return host::ParseSocketAddress(text);
    } else if constexpr (std::is_same_v<T, host::Path>) {
      return ParsePath(text);
    } else {
      return text;
    }
  } else {
    using Element = typename T::value_type;
    if (!node.is_array()) {
      return refuse(std::is_same_v<Element, host::Path> ? R"(a list such as ["/dev/nvme2n1"])"
                                                        : R"(a list such as ["10.0.0.1:7400"])");
    }
    T elements;
    for (const toml::node& element : *node.as_array()) {
      elements.push_back(TRY(DecodeValue<Element>(element)));
    }
    return elements;
  }
}

bool EncodeValue(bool value) { return value; }
int64_t EncodeValue(uint32_t value) { return value; }
std::string EncodeValue(const std::string& value) { return value; }
std::string EncodeValue(const host::Path& value) { return value; }
std::string EncodeValue(ByteSize value) { return FormatByteSize(value); }
std::string EncodeValue(const host::SocketAddress& value) { return value.ToString(); }
template <typename T>
toml::array EncodeValue(const std::vector<T>& elements) {
  toml::array array;
  for (const T& element : elements) array.push_back(EncodeValue(element));
  return array;
}

Result<> AssignKey(NodeConfig& config, std::string_view name, const toml::node& value) {
  const auto* key = std::ranges::find(kKeys, name, &Key::name);
  if (key == kKeys.end()) return MakeError(ErrorCode::kInvalidArgument, "unknown key {:?}", name);
  return std::visit(
      [&]<typename T>(T NodeConfig::* field) -> Result<> {
        Result<T> decoded = DecodeValue<T>(value);
        if (!decoded) {
          return MakeError(ErrorCode::kInvalidArgument, "key {:?}: {}", name,
                           decoded.error().message);
        }
        config.*field = *std::move(decoded);
        return {};
      },
      key->field);
}

// Returns an empty string for a line of a credentials file or a token, which are secret.
std::string QuoteLine(std::string_view text, size_t line_number) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  if (line_number == 0 || line_number > lines.size()) return "";
  const std::string& line = lines[line_number - 1];
  if (line.starts_with("wutong-")) return "";
  return fmt::format(" ({:?}{})", line.substr(0, kMaxQuotedLineLength),
                     line.size() > kMaxQuotedLineLength ? "..." : "");
}

Result<toml::table> ParseToml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const size_t line_number = error.source().begin.line;
    return MakeError(
        ErrorCode::kInvalidArgument, "line {}{}: {}", line_number, QuoteLine(text, line_number),
        absl::StrReplaceAll(std::string(error.description()), {{"\r", "\\r"}, {"\n", "\\n"}}));
  }
}

Result<std::string> RemoveKeys(const std::string& text, const std::vector<std::string>& keys) {
  const toml::table table = TRY(ParseToml(text));
  std::istringstream input(text);
  std::string output;
  std::string line;
  for (size_t line_number = 1; std::getline(input, line); ++line_number) {
    const auto is_on_line = [&](const std::string& key) {
      const toml::node* value = table.get(key);
      return value != nullptr && value->source().begin.line <= line_number &&
             line_number <= value->source().end.line;
    };
    if (std::ranges::none_of(keys, is_on_line)) output += line + '\n';
  }
  return output;
}

bool IsLabel(std::string_view text) {
  return text.size() <= kMaxLabelLength && std::ranges::all_of(text, [](unsigned char character) {
           return std::isalnum(character) || std::string_view("._-").contains(character);
         });
}

// The node would wait for itself when it accesses such a path.
Result<> CheckPathsOutsideMount(const NodeConfig& config, const host::Path& config_path) {
  if (config.mount_point.empty()) return {};
  const NodeConfig resolved = ResolvePaths(config, config_path);
  for (const host::Path& path : ListOwnPaths(resolved)) {
    if (!host::IsPathWithin(path, resolved.mount_point)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     R"(key "mount_point": {:?} must not contain the node's own {:?})",
                     resolved.mount_point.string(), path.string());
  }
  return {};
}

Result<> ReplaceConfigFile(const host::Path& path, std::string_view text) {
  std::error_code error;
  const host::Path target = canonical(path, error);
  return host::ReplaceFile(error ? path : target, text, 0644);
}

}  // namespace

Result<NodeConfig> ParseConfig(std::string_view text) {
  NodeConfig config;
  const toml::table table = TRY(ParseToml(text));
  for (const auto& [name, value] : table) TRY(AssignKey(config, name.str(), value));
  return config;
}

Result<> ApplySetting(NodeConfig& config, std::string_view setting) {
  const size_t separator = setting.find('=');
  if (separator == std::string_view::npos) {
    return MakeError(ErrorCode::kInvalidArgument, "setting {:?} is not of the form key=value",
                     setting);
  }
  const std::string_view name = setting.substr(0, separator);
  const std::string text(setting.substr(separator + 1));
  const toml::value<std::string> unquoted(text);
  const Result<toml::table> table = ParseToml("value = " + text);
  if (!table) return AssignKey(config, name, unquoted);
  const toml::node& value = *table->get("value");
  const Result<> result = AssignKey(config, name, value);
  // For a string key, `name=17` means "17".
  if (!result && !value.is_string() && AssignKey(config, name, unquoted)) return {};
  return result;
}

Result<> ValidateConfig(const NodeConfig& config) {
  struct Rule {
    std::string_view key;
    bool is_satisfied;
    std::string_view requirement;
  };
  constexpr std::string_view kLabelRequirement = "1 to 64 ASCII letters, digits, '.', '_' or '-'";
  const auto rules = std::to_array<Rule>({
      {"name", !config.name.empty(), "set"},
      {"name", IsLabel(config.name), kLabelRequirement},
      {"failure_domain", IsLabel(config.failure_domain), kLabelRequirement},
      {"address", config.address.port != 0, "set"},
      {"controllers", !config.controllers.empty(), "a list of at least one address"},
      {"is_ephemeral", !config.is_ephemeral || (!config.has_disk && !config.is_controller),
       "false if has_disk or is_controller is true"},
      {"credentials_file", !config.credentials_file.empty(), "a path"},
      {"data_directory", !config.data_directory.empty(), "a path"},
      {"runtime_directory", !config.runtime_directory.empty(), "a path"},
      {"additional_disk_paths", config.has_disk || config.additional_disk_paths.empty(),
       "empty if has_disk is false"},
      {"additional_disk_paths",
       std::ranges::none_of(config.additional_disk_paths, &host::Path::empty), "a list of paths"},
      {"disk_size", config.disk_size.bytes >= 64 * kMiB && config.disk_size.bytes % kMiB == 0,
       "a multiple of 1M, and at least 64M"},
      {"memory_budget", config.memory_budget >= kMinMemoryBudget, "at least 64M"},
      {"stripe_count", std::has_single_bit(config.stripe_count) && config.stripe_count <= 256,
       "a power of two from 1 to 256"},
      {"replica_count", config.replica_count == 2 || config.replica_count == 3, "2 or 3"},
      {"initial_storage_node_count",
       config.initial_storage_node_count >= 2 && config.initial_storage_node_count <= kMaxNodeCount,
       "from 2 to 4096"},
      {"web_address",
       config.web_address.empty() ||
           host::ParseSocketAddress(config.web_address, /*allows_wildcard=*/true).has_value(),
       R"(an IPv4 address with a port, such as "0.0.0.0:7480", or empty)"},
      {"web_domain", IsLabel(config.web_domain), kLabelRequirement},
      {"log_level", ParseLogLevel(config.log_level).value_or(LogLevel::kOff) != LogLevel::kOff,
       "debug, info, warning or error"},
  });
  for (const Rule& rule : rules) {
    if (rule.is_satisfied) continue;
    return MakeError(ErrorCode::kInvalidArgument, "key {:?}: the value must be {}", rule.key,
                     rule.requirement);
  }
  return {};
}

std::string FormatConfig(const NodeConfig& config) {
  const NodeConfig defaults;
  std::ostringstream text;
  for (const Key& key : kKeys) {
    std::visit(
        [&](auto field) {
          if (config.*field == defaults.*field) return;
          text << toml::table{{key.name, EncodeValue(config.*field)}} << '\n';
        },
        key.field);
  }
  return text.str();
}

Result<NodeConfig> ReadConfigFile(const host::Path& path) {
  Result<NodeConfig> config = ParseConfig(TRY(host::ReadWholeFile(path, kMaxConfigSize)));
  Result<> check = config ? ValidateConfig(*config) : std::unexpected(config.error());
  if (check) check = CheckPathsOutsideMount(*config, path);
  if (!check) {
    return MakeError(check.error().code, "{:?}: {}", path.string(), check.error().message);
  }
  return config;
}

Result<> CheckConfigIsStorable(const host::Path& path, const NodeConfig& config) {
  TRY(ValidateConfig(config));
  const NodeConfig stored = TRY(ParseConfig(FormatConfig(config)));
  for (const Key& key : kKeys) {
    if (std::visit([&](auto field) { return stored.*field == config.*field; }, key.field)) continue;
    return MakeError(ErrorCode::kInvalidArgument, "key {:?}: the value must be valid UTF-8",
                     key.name);
  }
  return CheckPathsOutsideMount(config, path);
}

Result<> WriteConfigFile(const host::Path& path, const NodeConfig& config) {
  TRY(CheckConfigIsStorable(path, config));
  return ReplaceConfigFile(path, FormatConfig(config));
}

NodeConfig ResolvePaths(NodeConfig config, const host::Path& config_path) {
  std::error_code error;
  const host::Path directory = weakly_canonical(absolute(config_path).parent_path(), error);
  const auto resolve = [&](host::Path& path) {
    if (path.empty()) return;
    path = (directory / path).lexically_normal();
    if (!path.has_filename()) path = path.parent_path();
  };
  for (const Key& key : kKeys) {
    if (const auto* field = std::get_if<host::Path NodeConfig::*>(&key.field))
      resolve(config.**field);
  }
  std::ranges::for_each(config.additional_disk_paths, resolve);
  return config;
}

std::vector<host::Path> ListDiskPaths(const NodeConfig& config) {
  if (!config.has_disk) return {};
  std::vector<host::Path> paths = config.additional_disk_paths;
  paths.insert(paths.begin(),
               config.disk_path.empty() ? config.data_directory / "disk" : config.disk_path);
  return paths;
}

Result<> SetDiskInConfigFile(const host::Path& config_path, const host::Path& disk_path,
                             bool is_present) {
  const std::string text = TRY(host::ReadWholeFile(config_path, kMaxConfigSize));
  const NodeConfig config = TRY(ParseConfig(text));
  const std::vector<host::Path> resolved_paths = ListDiskPaths(ResolvePaths(config, config_path));
  const auto position = std::ranges::find(resolved_paths, disk_path);
  if ((position != resolved_paths.end()) == is_present) return {};
  std::vector<host::Path> paths = ListDiskPaths(config);
  if (is_present) {
    paths.push_back(disk_path);
  } else {
    paths.erase(paths.begin() + (position - resolved_paths.begin()));
  }
  NodeConfig disk_config{.has_disk = !paths.empty()};
  if (!paths.empty()) {
    disk_config.disk_path = paths.front();
    disk_config.additional_disk_paths.assign(paths.begin() + 1, paths.end());
  }
  return ReplaceConfigFile(
      config_path, TRY(RemoveKeys(text, {"has_disk", "disk_path", "additional_disk_paths"})) +
                       FormatConfig(disk_config));
}

Result<> CheckDiskDevice(const host::Path& disk_path) {
  const std::string& path = disk_path.native();
  if (!path.starts_with("/dev/") || path.starts_with("/dev/shm/")) return {};
  if (std::error_code error; is_block_file(disk_path, error)) return {};
  return MakeError(ErrorCode::kNotFound, "disk_path {:?} is not an existing block device", path);
}

Result<NodeConfig> LoadConfig(const host::Path& config_path) {
  NodeConfig config = ResolvePaths(TRY(ReadConfigFile(config_path)), config_path);
  if (const host::Path path = config.data_directory / kSeparateCredentialsFile;
      host::IsPathPresent(path)) {
    config.credentials_file = path;
  }
  return config;
}

std::vector<host::Path> ListOwnPaths(const NodeConfig& config) {
  std::vector<host::Path> paths = ListDiskPaths(config);
  paths.insert(paths.end(),
               {config.data_directory, config.runtime_directory, config.credentials_file});
  return paths;
}

Result<NodeConfig> LoadValidKeys(const host::Path& config_path) {
  if (Result<NodeConfig> config = LoadConfig(config_path)) return config;
  std::istringstream input(TRY(host::ReadWholeFile(config_path, kMaxConfigSize)));
  NodeConfig config;
  for (std::string line; std::getline(input, line);) {
    const toml::table table = ParseToml(line + '\n').value_or(toml::table());
    for (const auto& [name, value] : table) std::ignore = AssignKey(config, name.str(), value);
  }
  return ResolvePaths(config, config_path);
}

}  // namespace wutong::config
