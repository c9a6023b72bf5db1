#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "config/path_syntax.h"

namespace wutong::cli {
namespace {

using monitor::Json;

// Opening a disk can include writing its first GiB, or converting it from an earlier format.
constexpr Duration kOpenTimeout = 1h;

struct DiskArguments {
  host::Path GetPath() const { return absolute(host::Path(path)).lexically_normal(); }

  std::string path;
  std::string config_path;
  std::string size;
  bool waits = false;
};

// Concurrent commands would undo each other's edits. Any user could lock the file itself.
Result<> UpdateConfigFile(const config::NodeConfig& config, const DiskArguments& arguments,
                          bool is_present) {
  const auto lock = TRY(host::LockPrivateFile(config.runtime_directory / "config.lock"));
  return config::SetDiskInConfigFile(arguments.config_path, arguments.GetPath(), is_present);
}

Result<> AddDisk(const DiskArguments& arguments) {
  TRY(config::ParsePath(arguments.path));
  config::NodeConfig config = TRY(config::LoadConfig(arguments.config_path));
  if (!arguments.size.empty()) config.disk_size = TRY(config::ParseSizeArgument(arguments.size));
  TRY(config::ValidateConfig(config));
  config::NodeConfig stored_config = TRY(config::ReadConfigFile(arguments.config_path));
  stored_config.mount_point.clear();  // The node refuses a disk on any Wutong mount.
  if (std::ranges::count(config::ListDiskPaths(config), arguments.GetPath()) == 0) {
    stored_config.disk_path = arguments.GetPath();
  }
  TRY(config::CheckConfigIsStorable(arguments.config_path, stored_config));
  const Json request{{"path", arguments.GetPath()},
                     {"size", config::FormatByteSize(config.disk_size)}};
  // The disk gets no replica before it is in the configuration file, or a restart would drop it.
  Json preparation = request;
  preparation["is_preparation"] = "true";
  TRY(daemon::CallNode(config.runtime_directory, "open-disk", preparation, kOpenTimeout));
  TRY(UpdateConfigFile(config, arguments, /*is_present=*/true));
  TRY(daemon::CallNode(config.runtime_directory, "open-disk", request, kOpenTimeout));
  TRY(daemon::CallNode(config.runtime_directory, "wait-for-disk", request, kOpenTimeout));
  return {};
}

Result<> RemoveDisk(const DiskArguments& arguments) {
  const config::NodeConfig config = TRY(config::LoadConfig(arguments.config_path));
  const host::Path path = arguments.GetPath();
  // The map keeps the disk's record while the configuration file has its path, or a restart would
  // attach it as a new disk that is not draining.
  const Json result = TRY(daemon::CallNode(config.runtime_directory, "remove-disk",
                                           {{"path", path}, {"is_preparation", "true"}}, 1min));
  const bool was_configured = std::ranges::count(config::ListDiskPaths(config), path) > 0;
  if (!result.at("was_present") && !was_configured) {
    return MakeError(ErrorCode::kNotFound, "node {:?} has no disk {:?}; see 'wutong disk list'",
                     config.name, path.string());
  }
  TRY(UpdateConfigFile(config, arguments, /*is_present=*/false));
  const Result<Json> removal =
      daemon::CallNode(config.runtime_directory, "remove-disk", {{"path", path}}, 1min);
  if (removal) return {};
  // A group has come to need the disk since the preparation.
  if (removal.error().code == ErrorCode::kConflict && was_configured) {
    TRY(UpdateConfigFile(config, arguments, /*is_present=*/true));
  }
  return std::unexpected(removal.error());
}

Result<> SetDraining(const char* command, const DiskArguments& arguments) {
  const std::string name = TRY(config::LoadConfig(arguments.config_path)).name;
  const NodeSelector selector{.config_path = arguments.config_path};
  TRY(selector.Call(command, {{"node", name}, {"path", arguments.GetPath()}}));
  return arguments.waits ? WaitUntilDrained(selector, name, arguments.GetPath()) : Result<>();
}

DiskArguments& AddPathCommand(CLI::App& command,
                              std::function<Result<>(const DiskArguments&)> action) {
  auto& arguments = CreateArguments<DiskArguments>(command);
  command.add_option("PATH", arguments.path, "A block device or a file on this machine")
      ->required();
  AddConfigOption(command, arguments.config_path);
  command.footer(fmt::format("Example:\n  sudo wutong disk {} /dev/nvme2n1", command.get_name()));
  SetAction(command, [&arguments, action = std::move(action)] { return action(arguments); });
  return arguments;
}

void PrintDisks(const Json& disks) {
  constexpr std::string_view kRow = "{:<20} {:<16} {:>8} {:>10} {:>10} {:>10}  {}\n";
  fmt::print(kRow, "NODE", "STATE", "REPLICAS", "INCOMPLETE", "USED", "CAPACITY", "PATH");
  for (const Json& disk : disks) {
    const Json& used_bytes = disk.at("used_bytes");
    const std::string failure = disk.at("failure");
    fmt::print(
        kRow, disk.value("node", ""),
        disk.value("state", "") + (disk.at("is_draining") ? ",draining" : ""),
        disk.value("replica_count", 0), disk.value("incomplete_replica_count", 0),
        used_bytes.is_null() ? "unknown" : config::FormatApproximateBytes(used_bytes),
        config::FormatApproximateBytes(disk.at("capacity_bytes")),
        fmt::format("{:?}{}{}", disk.value("path", ""), failure.empty() ? "" : ": ", failure));
  }
}

const Json* FindEntry(const Json& entries, const char* key, const std::string& value) {
  const auto entry =
      std::ranges::find_if(entries, [&](const Json& entry) { return entry.at(key) == value; });
  return entry == entries.end() ? nullptr : &*entry;
}

}  // namespace

// Status queries that fail, as during a change of controller, are repeated.
Result<> WaitUntilDrained(const NodeSelector& selector, const std::string& node_name,
                          const std::optional<std::string>& disk_path) {
  ProgressBar progress("draining", "replicas");
  for (uint64_t total_count = 0;; std::this_thread::sleep_for(500ms)) {
    const Json status = TRY(selector.Call("status"));
    if (!status.contains("nodes")) continue;
    const Json* subject = FindEntry(status.at("nodes"), "name", node_name);
    if (subject != nullptr && disk_path)
      subject = FindEntry(subject->at("disks"), "path", *disk_path);
    if (subject == nullptr || !subject->at("is_draining")) {
      return MakeError(ErrorCode::kConflict, "{:?} is no longer draining",
                       disk_path.value_or(node_name));
    }
    const uint64_t remaining_count = subject->at("replica_count");
    if (remaining_count == 0 && status.at("degraded_group_count") == 0 &&
        status.at("unavailable_groups").empty()) {
      return {};
    }
    total_count = std::max(total_count, remaining_count);
    progress.Update(total_count - remaining_count, total_count);
  }
}

void AddDiskCommands(CLI::App& app) {
  CLI::App& disk = *app.add_subcommand("disk", "Manage the disks of this machine's running node");
  disk.require_subcommand(1);
  AddQueryCommand(disk, "list", "List the disks of all nodes", "disks", PrintDisks)
      .footer("Example:\n  wutong disk list /farm");
  CLI::App& add = *disk.add_subcommand(
      "add", "Use an empty disk or one of this cluster, also in place of a failed one");
  add.add_option("--size", AddPathCommand(add, AddDisk).size,
                 "The size of a new disk file; by default disk_size")
      ->type_name("SIZE");
  CLI::App& drain = *disk.add_subcommand("drain", "Move a disk's replicas to other disks");
  drain.add_flag("--wait", AddPathCommand(drain, std::bind_front(SetDraining, "drain-disk")).waits,
                 "Return once it has no replicas and no group is degraded");
  AddPathCommand(*disk.add_subcommand("undrain", "Let a drained disk store replicas again"),
                 std::bind_front(SetDraining, "undrain-disk"));
  AddPathCommand(
      *disk.add_subcommand("remove", "Close a drained, failed or stalled disk; erases nothing"),
      RemoveDisk);
}

void AddReplicaCountCommand(CLI::App& app) {
  struct Arguments {
    uint32_t count = 0;
    NodeSelector node;
  };
  CLI::App& command =
      *app.add_subcommand("set-replica-count", "Change the number of copies of all data");
  auto& arguments = CreateArguments<Arguments>(command);
  command.add_option("COUNT", arguments.count, "2 or 3")->required();
  arguments.node.AddOptions(command);
  command.footer("Example:\n  sudo wutong set-replica-count 3 && wutong node wait --timeout 86400");
  SetAction(command, [&arguments]() -> Result<> {
    TRY(arguments.node.Call("set-replica-count", {{"count", std::to_string(arguments.count)}}));
    return {};
  });
}

}  // namespace wutong::cli
