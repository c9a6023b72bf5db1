#include "cli/machine_setup.h"

#include <fmt/format.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <csignal>

#include "config/path_syntax.h"
#include "daemon/node_keys.h"
#include "etcd/etcd_client.h"

namespace wutong::cli {
namespace {

std::string GetHostName() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

Result<> CheckPathsAreUnused(const host::Path& config_path, const config::NodeConfig& config) {
  std::error_code error;
  const bool has_data = !std::filesystem::is_empty(config.data_directory, error) && !error;
  for (const host::Path& path :
       {config_path, config.credentials_file, has_data ? config.data_directory : host::Path()}) {
    if (!host::IsPathPresent(path)) continue;
    return MakeError(ErrorCode::kConflict,
                     "{:?} exists, so this machine may belong to a cluster; nothing was changed{}",
                     path.string(),
                     path == config.credentials_file && !has_data
                         ? "; if a killed 'wutong join' has left that file, delete it"
                         : "");
  }
  return {};
}

Result<> CheckFileCanBeCreated(const host::Path& path) {
  host::Path directory = path.parent_path();
  while (!host::IsPathPresent(directory)) directory = directory.parent_path();
  if (access((directory / "").c_str(), W_OK | X_OK) == 0) return {};
  return host::MakeSystemError("create", path);
}

}  // namespace

void MachineArguments::AddOptions(CLI::App& command) {
  command.add_option("--address", address, "Where the other machines reach this one")
      ->type_name("HOST[:PORT]");
  command.add_option("--name", name, "The node's name; by default the host name");
  command.add_option("--disk", disk_path, "An empty block device, or a file to create")
      ->type_name("PATH");
  command.add_option("--disk-size", disk_size, "The size of a new disk file")->type_name("SIZE");
  command.add_option("--mount", mount_point, "Mount here whenever the node runs")
      ->type_name("DIRECTORY");
  AddSettingsOption(command, settings);
  AddConfigOption(command, config_path);
}

Result<config::NodeConfig> ApplyMachineArguments(config::NodeConfig config,
                                                 const MachineArguments& arguments) {
  config.name = arguments.name.empty() ? GetHostName() : arguments.name;
  if (!arguments.address.empty()) {
    config.address = TRY(host::ParseSocketAddress(
        arguments.address.contains(':') ? arguments.address
                                        : fmt::format("{}:{}", arguments.address, kDefaultPort)));
  }
  if (!arguments.disk_size.empty())
    config.disk_size = TRY(config::ParseSizeArgument(arguments.disk_size));
  if (!arguments.disk_path.empty())
    config.disk_path = absolute(TRY(config::ParsePath(arguments.disk_path)));
  if (!arguments.mount_point.empty())
    config.mount_point = absolute(TRY(config::ParsePath(arguments.mount_point)));
  for (const std::string& setting : arguments.settings) TRY(config::ApplySetting(config, setting));
  const config::NodeConfig resolved_config = config::ResolvePaths(config, arguments.config_path);
  TRY(CheckPathsAreUnused(arguments.config_path, resolved_config));
  for (const host::Path& path : config::ListDiskPaths(resolved_config))
    TRY(config::CheckDiskDevice(path));
  return config;
}

std::string FormatStartCommand(const host::Path& config_path) {
  if (config_path != config::kDefaultConfigPath) {
    return fmt::format("'wutong node start --config {}'", config_path.string());
  }
  return "'systemctl start wutong' (without systemd, 'wutong node start')";
}

Result<> CheckMachineConfig(const host::Path& config_path, const config::NodeConfig& config) {
  TRY(config::CheckConfigIsStorable(config_path, config));
  TRY(CheckFileCanBeCreated(absolute(config_path)));
  TRY(CheckFileCanBeCreated(config::ResolvePaths(config, config_path).credentials_file));
  return host::CheckPortsAreFree(config.address,
                                 config.is_controller ? etcd::kControllerPortCount : 1);
}

void IgnoreTerminationSignals() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    std::signal(signal_number, SIG_IGN);
  }
}

Result<> WriteMachineFiles(const host::Path& config_path, const config::NodeConfig& config,
                           const security::Credentials& credentials,
                           const cluster::Keyring& keyring) {
  TRY(host::CreateDirectories(absolute(config_path).parent_path()));
  TRY(daemon::GetKeyFiles(config::ResolvePaths(config, config_path))
          .WriteKeys(credentials, keyring));
  return config::WriteConfigFile(config_path, config);
}

}  // namespace wutong::cli
