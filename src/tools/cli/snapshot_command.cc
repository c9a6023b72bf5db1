#include "cli/snapshot_command.h"

#include <fmt/chrono.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <thread>

#include "cli/command.h"
#include "daemon/async_admin_client.h"
#include "daemon/json_codec.h"
#include "daemon/mount_lookup.h"
#include "fs/snapshots/exclusion.h"
#include "fs/snapshots/snapshot_diff.h"
#include "fuse_linux/snapshots/snapshot_mount.h"
#include "runtime/combinators.h"

namespace wutong::cli {
namespace {

using cluster::SnapshotPhase;
using cluster::SnapshotRecord;

struct SnapshotArguments {
  std::string mount_point;
  std::string name;
  std::string new_name;
  std::string directory;
  std::optional<uint32_t> hourly_count;
  std::optional<uint32_t> daily_count;
  bool prints_json = false;
  bool prints_names = false;
  bool ends_with_null = false;
  bool waits = false;
  bool stays_in_foreground = false;
};

Task<Result<Buffer>> CallSnapshotService(std::shared_ptr<daemon::AsyncAdminClient> client,
                                         Buffer request) {
  const monitor::Json response =
      CO_TRY(co_await client->CallCommand("snapshot", daemon::EncodeAsJson(request)));
  if (!response.is_binary()) {
    co_return MakeError(ErrorCode::kConflict, "the node runs another version of wutong");
  }
  // The encoding shows whether the node has exited before its end.
  const std::vector<uint8_t>& bytes = response.get_binary();
  co_return Buffer::CopyFrom({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Result<fs::SnapshotClient> ConnectClient(const SnapshotArguments& arguments) {
  host::Path runtime_directory = TRY(daemon::FindServingNode(arguments.mount_point));
  return fs::SnapshotClient(
      std::bind_front(CallSnapshotService,
                      std::make_shared<daemon::AsyncAdminClient>(std::move(runtime_directory))));
}

Result<SnapshotRecord> FindSnapshot(const fs::SnapshotList& list, const std::string& name) {
  for (const SnapshotRecord& record : list.table.records) {
    if (record.name == name && record.phase <= SnapshotPhase::kReady) return record;
  }
  return MakeError(ErrorCode::kNotFound, "the cluster has no snapshot named {:?}", name);
}

std::string_view DescribeState(const fs::SnapshotList& list, const SnapshotRecord& record) {
  if (record.phase < SnapshotPhase::kReady) return "creating";
  if (record.phase > SnapshotPhase::kReady) return "deleting";
  return std::ranges::count(list.damaged_ids, record.id) > 0 ? "damaged" : "ready";
}

Task<Result<>> CreateSnapshot(const fs::SnapshotClient& client,
                              const SnapshotArguments& arguments) {
  EventLoop& loop = co_await GetCurrentLoop();
  const cluster::CreateSnapshot change{
      .id = loop.GenerateRandom(), .name = arguments.name, .time_seconds = loop.GetWallTime() / 1s};
  CO_TRY(co_await client.ChangeSnapshots(change));
  co_return {};
}

Task<Result<>> DeleteSnapshot(const fs::SnapshotClient& client,
                              const SnapshotArguments& arguments) {
  fs::SnapshotList list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
  const cluster::DeleteSnapshot change{CO_TRY(FindSnapshot(list, arguments.name)).id};
  CO_TRY(co_await client.ChangeSnapshots(change));
  while (arguments.waits && list.table.FindById(change.id) != nullptr) {
    co_await Sleep(200ms);
    list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
  }
  co_return {};
}

Task<Result<>> ListSnapshots(const fs::SnapshotClient& client, const SnapshotArguments& arguments) {
  const fs::SnapshotList list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
  monitor::Json snapshots = monitor::Json::array();
  for (const SnapshotRecord& record : list.table.records) {
    snapshots.push_back({{"name", record.name},
                         {"time", record.time_seconds},
                         {"state", DescribeState(list, record)}});
  }
  PrintResult(snapshots, arguments.prints_json, [](const monitor::Json& rows) {
    for (const monitor::Json& row : rows) {
      fmt::print("{:<24} {:%F %T}  {}\n", row.value("name", ""),
                 fmt::localtime(row.at("time").get<time_t>()), row.value("state", ""));
    }
  });
  co_return {};
}

Task<Result<>> PrintUsage(const fs::SnapshotClient& client, const SnapshotArguments& arguments) {
  fs::SnapshotUsage usage = CO_TRY(co_await client.MeasureUsage());
  const fs::SnapshotList list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
  monitor::Json snapshots = monitor::Json::array();
  for (const SnapshotRecord& record : list.table.records) {
    if (record.phase > SnapshotPhase::kReady) continue;
    snapshots.push_back(
        {{"name", record.name}, {"exclusive_bytes", usage.exclusive_bytes[record.id]}});
  }
  const auto print_text = [](const monitor::Json& result) {
    constexpr std::string_view kRow = "{:<24} {:>10}\n";
    fmt::print(kRow, "", "HELD ALONE");
    for (const monitor::Json& row : result.at("snapshots")) {
      fmt::print(kRow, row.value("name", ""), FormatReportedBytes(row.at("exclusive_bytes")));
    }
    fmt::print(kRow, "all snapshots together", FormatReportedBytes(result.at("total_bytes")));
  };
  PrintResult({{"snapshots", std::move(snapshots)}, {"total_bytes", usage.total_bytes}},
              arguments.prints_json, print_text);
  co_return {};
}

Task<Result<>> SetSchedule(const fs::SnapshotClient& client, const SnapshotArguments& arguments) {
  cluster::SnapshotSchedule schedule =
      CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{})).table.schedule;
  if (arguments.hourly_count || arguments.daily_count) {
    schedule = {arguments.hourly_count.value_or(schedule.hourly_count),
                arguments.daily_count.value_or(schedule.daily_count)};
    CO_TRY(co_await client.ChangeSnapshots(schedule));
  }
  fmt::print("hourly: {}\ndaily: {}\n", schedule.hourly_count, schedule.daily_count);
  co_return {};
}

// Returns "." if the root has no subdirectory. It then has all links of its files.
Task<Result<std::string>> FindSubdirectoryOfRoot(const fs::SnapshotClient& client,
                                                 fs::SnapshotId id) {
  const std::vector<fs::StoredEntry> entries =
      CO_TRY(co_await client.ListDirectory(id, fs::kRootInode));
  const auto directory = std::ranges::find(entries, S_IFDIR, &fs::StoredEntry::type);
  co_return directory == entries.end() ? "." : directory->name;
}

Task<Result<>> PrintDifferences(const fs::SnapshotClient& client,
                                const SnapshotArguments& arguments) {
  const fs::SnapshotList list = CO_TRY(co_await client.Call(fs::ListSnapshotsRequest{}));
  const SnapshotRecord old_record = CO_TRY(FindSnapshot(list, arguments.name));
  const SnapshotRecord new_record = CO_TRY(FindSnapshot(list, arguments.new_name));
  for (const SnapshotRecord* record : {&old_record, &new_record}) {
    if (const std::string_view state = DescribeState(list, *record); state != "ready") {
      co_return MakeError(ErrorCode::kConflict, "snapshot {:?} is {}, so it cannot be compared",
                          record->name, state == "damaged" ? state : "not ready yet");
    }
  }
  const auto print_line = [&arguments](std::string_view prefix, const std::string& path) {
    fmt::print("{}{}{}", prefix, arguments.ends_with_null ? path : monitor::EscapeName(path),
               arguments.ends_with_null ? '\0' : '\n');
  };
  std::set<std::string> names;
  for (auto& [path, kind] :
       CO_TRY(co_await fs::CompareSnapshots(client, old_record.id, new_record.id))) {
    if (!arguments.prints_names) {
      print_line(std::array{"A ", "M ", "D "}.at(std::to_underlying(kind)), path);
      continue;
    }
    // rsync would copy all entries of a name with a slash, and takes one that starts with '#' or
    // ';' for a comment.
    if (path.ends_with('/')) path.pop_back();
    names.insert(path.starts_with('#') || path.starts_with(';') ? "./" + path : path);
  }
  // rsync would also copy all entries of ".". It sets the root's attributes for any "./NAME".
  if (names.erase(".") > 0) {
    std::string name = names.empty()
                           ? CO_TRY(co_await FindSubdirectoryOfRoot(client, new_record.id))
                           : names.extract(names.begin()).value();
    print_line("", name.starts_with("./") || name == "." ? name : "./" + name);
  }
  for (const std::string& name : names) print_line("", name);
  co_return {};
}

// Reports a caller without permission, and a node of an earlier release. Waits for a restart.
Result<> CheckSnapshotService(const host::Path& runtime_directory) {
  const auto deadline = std::chrono::steady_clock::now() + fuse::kSnapshotRetryTimeout;
  for (;; std::this_thread::sleep_for(50ms)) {
    const Result<monitor::Json> result = daemon::CallNode(
        runtime_directory, "snapshot", daemon::EncodeAsJson(Encode(fs::SnapshotRequest())));
    if (result) return {};
    const ErrorCode code = result.error().code;
    if ((code != ErrorCode::kIo && code != ErrorCode::kTimeout) ||
        std::chrono::steady_clock::now() >= deadline) {
      return std::unexpected(result.error());
    }
  }
}

Result<> MountSnapshots(const SnapshotArguments& arguments) {
  const fs::SnapshotClient client = TRY(ConnectClient(arguments));
  const daemon::MountEntry mount = TRY(daemon::FindServingMount(arguments.mount_point));
  TRY(CheckSnapshotService(mount.runtime_directory));
  const real_runtime::OwnedDescriptor device =
      TRY(fuse::MountSnapshots(arguments.directory, mount.allows_other_users));
  if (!arguments.stays_in_foreground && ::daemon(/*nochdir=*/0, /*noclose=*/0) != 0) {
    return host::MakeSystemError("start a process for", arguments.directory);
  }
  real_runtime::RealEventLoop loop;
  loop.RunTask(fuse::ServeSnapshotMount(loop, device.Get(), client));
  return {};
}

Result<> MakeExcludedDirectory(const std::string& path) {
  const host::Path parent = host::Path(path).parent_path();
  const daemon::MountEntry mount = TRY(daemon::FindMount(parent.empty() ? "." : parent));
  // A node of an earlier release would store the attribute as an ordinary one.
  TRY(CheckSnapshotService(mount.runtime_directory));
  if (mkdir(path.c_str(), 0777) != 0) return host::MakeSystemError("create", path);
  if (setxattr(path.c_str(), std::string(fs::kExclusionAttribute).c_str(), "", 0, 0) == 0)
    return {};
  auto error = host::MakeSystemError("exclude", path);
  rmdir(path.c_str());
  return error;
}

// Returns the command's arguments, of which MOUNT_POINT is the first.
SnapshotArguments& AddMountPoint(CLI::App& command) {
  auto& arguments = CreateArguments<SnapshotArguments>(command);
  command.add_option("MOUNT_POINT", arguments.mount_point, "A mount of the cluster")
      ->required()
      ->check(CheckNotEmpty);
  return arguments;
}

SnapshotArguments& SetClientAction(CLI::App& command, auto run) {
  SnapshotArguments& arguments = AddMountPoint(command);
  SetAction(command, [&arguments, run]() -> Result<> {
    const fs::SnapshotClient client = TRY(ConnectClient(arguments));
    real_runtime::RealEventLoop loop;
    return loop.RunTask(run(client, arguments));
  });
  return arguments;
}

}  // namespace

void AddSnapshotCommands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("snapshot", "Keep, read and compare states of the tree");
  parent.require_subcommand(1);
  parent.footer("Example:\n  wutong snapshot create /farm monday");
  const auto add_command = [&parent](const char* name, const char* description,
                                     const char* example) -> CLI::App& {
    return *parent.add_subcommand(name, description)
                ->footer(fmt::format("Example:\n  wutong snapshot {} {}", name, example));
  };

  CLI::App& create = add_command("create", "Take a snapshot of the whole tree", "/farm monday");
  create.add_option("NAME", SetClientAction(create, CreateSnapshot).name, "Its name")->required();

  CLI::App& list = add_command("list", "List the snapshots", "/farm");
  AddJsonFlag(list, SetClientAction(list, ListSnapshots).prints_json);

  CLI::App& usage =
      add_command("df", "Show what the deletion of each snapshot would free", "/farm");
  AddJsonFlag(usage, SetClientAction(usage, PrintUsage).prints_json);

  CLI::App& remove = add_command("delete", "Delete a snapshot", "/farm monday --wait");
  SnapshotArguments& deletion = SetClientAction(remove, DeleteSnapshot);
  remove.add_option("NAME", deletion.name, "Its name")->required();
  remove.add_flag("--wait", deletion.waits, "Return only when its space has been freed");

  CLI::App& schedule = add_command("schedule", "Show or set how many snapshots are kept",
                                   "/farm --hourly 24 --daily 7");
  SnapshotArguments& counts = SetClientAction(schedule, SetSchedule);
  schedule.add_option("--hourly", counts.hourly_count, "Keep this many hourly ones; 0 takes none");
  schedule.add_option("--daily", counts.daily_count, "Keep this many daily ones; 0 takes none");

  CLI::App& diff =
      add_command("diff", "List what differs between two snapshots", "/farm monday tuesday");
  SnapshotArguments& comparison = SetClientAction(diff, PrintDifferences);
  diff.add_option("OLD", comparison.name, "The first snapshot")->required();
  diff.add_option("NEW", comparison.new_name, "The second snapshot")->required();
  diff.add_flag("--names", comparison.prints_names, "Print only the paths, for rsync");
  diff.add_flag("-0,--null", comparison.ends_with_null,
                "End each line with a null byte, and escape nothing");

  CLI::App& mount = add_command("mount", "Show each snapshot at DIRECTORY/NAME, until umount",
                                "/farm /snapshots");
  SnapshotArguments& mounting = AddMountPoint(mount);
  mount.add_option("DIRECTORY", mounting.directory, "Where to mount them")
      ->required()
      ->check(CheckNotEmpty);
  mount.add_flag("--foreground", mounting.stays_in_foreground, "Serve the mount in this process");
  SetAction(mount, [&mounting] { return MountSnapshots(mounting); });

  CLI::App& exclude = add_command(
      "mkdir-excluded", "Make a directory whose contents no snapshot keeps", "/farm/cache");
  auto& path = CreateArguments<std::string>(exclude);
  exclude.add_option("DIRECTORY", path, "The new directory")->required()->check(CheckNotEmpty);
  SetAction(exclude, [&path] { return MakeExcludedDirectory(path); });
}

}  // namespace wutong::cli
