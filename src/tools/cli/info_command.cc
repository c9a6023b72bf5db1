#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "cli/command.h"
#include "daemon/mount_lookup.h"

namespace wutong::cli {
namespace {

constexpr size_t kMaxListedCount = 8;

struct InfoArguments {
  std::string path;
  bool prints_json = false;
};

Result<monitor::Json> QueryPath(host::Path path) {
  constexpr int kMaxRedirectCount = 40;
  for (int redirect_count = 0; redirect_count < kMaxRedirectCount; ++redirect_count) {
    const daemon::MountEntry mount = TRY(daemon::FindMount(path));
    Result<monitor::Json> info = daemon::CallNode(
        mount.runtime_directory, "info",
        {{"path", absl::CEscape((mount.root.relative_path() / mount.relative_path).string())},
         {"mount_root", absl::CEscape(mount.root.string())}},
        60s);
    if (!info) return MakeError(info.error().code, "{:?}: {}", path.string(), info.error().message);
    if (!info->contains("redirect")) return info;
    std::string target;
    absl::CUnescape(info->value("redirect", ""), &target);
    path = target.starts_with("..") ? mount.mount_point.parent_path() / ("." + target.substr(2))
                                    : mount.mount_point / target;
  }
  return MakeError(ErrorCode::kInvalidArgument, "{:?}: too many symbolic links", path.string());
}

std::string JoinItems(const monitor::Json& items, const auto& format_item) {
  std::string text;
  for (size_t index = 0; index < std::min(items.size(), kMaxListedCount); ++index) {
    text += (index == 0 ? "" : ", ") + format_item(items[index]);
  }
  if (items.size() > kMaxListedCount) {
    text += fmt::format(", and {} more", items.size() - kMaxListedCount);
  }
  return text.empty() ? "none" : text;
}

std::string FormatGroup(const monitor::Json& group) {
  const std::string replicas = JoinItems(group.at("replicas"), [](const monitor::Json& replica) {
    const std::string state = replica.at("state");
    return replica.value("node", "") +
           (state == "complete" ? "" : Colorize(" (" + state + ")", Color::kYellow));
  });
  return fmt::format("group {} on {}", group.value("group", 0), replicas);
}

std::string FormatParticipant(const monitor::Json& participant) {
  const std::string text =
      fmt::format("{} ({}{})", participant.value("node", ""),
                  fmt::join(participant.at("modes").get<std::vector<std::string>>(), ", "),
                  participant.at("is_fenced") ? "; fenced, held until its log is replayed" : "");
  return participant.value("is_blocking", false) ? Colorize(text + " BLOCKING", Color::kRed) : text;
}

void PrintLock(const monitor::Json& lock) {
  const monitor::Json& master = lock.at("master");
  fmt::print("lock      {}, master {}\n", lock.value("subject", ""),
             master.is_null() ? "none" : master.get<std::string>());
  if (lock.contains("error")) {
    fmt::print("  {}\n",
               Colorize("the master did not answer: " + lock.value("error", ""), Color::kRed));
    return;
  }
  monitor::Json holders = lock.at("holders");
  std::partition(holders.begin(), holders.end(),
                 [](const monitor::Json& holder) { return holder.value("is_blocking", false); });
  fmt::print("  holders {}\n  waiters {}\n", JoinItems(holders, FormatParticipant),
             JoinItems(lock.at("waiters"), FormatParticipant));
  if (const monitor::Json& nodes = lock.at("unreported_nodes"); !nodes.empty()) {
    fmt::print("  the master grants nothing until these report or their logs are replayed: {}\n",
               JoinItems(nodes, [](const monitor::Json& name) { return name.get<std::string>(); }));
  }
}

void PrintData(const monitor::Json& info) {
  const monitor::Json& groups = info.at("data_groups");
  if (groups.empty()) fmt::print("data      no blocks besides the inode\n");
  for (size_t index = 0; index < std::min(groups.size(), kMaxListedCount); ++index) {
    const uint64_t byte_count = groups[index].at("bytes");
    fmt::print("{:<9} {} in {}\n", index == 0 ? "data" : "",
               byte_count == 0 ? "entries" : config::FormatApproximateBytes(byte_count),
               FormatGroup(groups[index]));
  }
  if (groups.size() > kMaxListedCount) {
    fmt::print("          and {} more groups; see --json\n", groups.size() - kMaxListedCount);
  }
  if (!info.at("is_data_list_complete")) fmt::print("          (only the start of the file)\n");
}

void PrintInfo(const monitor::Json& info) {
  fmt::print("path      {}\n", info.value("path", ""));
  if (info.contains("error")) fmt::print("error     {}\n", info.value("error", ""));
  if (info.at("is_possibly_outdated")) {
    fmt::print("note      a lock holder or master is not answering; this is the stored state\n");
  }
  if (info.contains("inode")) {
    fmt::print("type      {}, {}, mode {:04o}, owner {}:{}\ninode     {} in {}\n",
               info.value("type", ""), config::FormatApproximateBytes(info.at("size")),
               info.value("mode", 0), info.value("uid", 0U), info.value("gid", 0U),
               info.at("inode").get<uint64_t>(), FormatGroup(info.at("inode_group")));
  } else {
    fmt::print("last read {}\n", FormatGroup(info.at("inode_group")));
  }
  if (info.contains("data_groups")) PrintData(info);
  // The locks on the way to the file are of interest only if they may delay it.
  const monitor::Json& locks = info.at("locks");
  for (const monitor::Json& lock : locks) {
    if (&lock == &locks.back() || info.at("is_possibly_outdated") || lock.contains("error") ||
        !lock.at("waiters").empty() || !lock.at("unreported_nodes").empty()) {
      PrintLock(lock);
    }
  }
}

}  // namespace

void AddInfoCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "info", "Show a file's replicas, and which nodes hold or await its locks");
  auto& arguments = CreateArguments<InfoArguments>(command);
  command.add_option("PATH", arguments.path, "A file or directory on a Wutong mount")->required();
  AddJsonFlag(command, arguments.prints_json);
  command.footer(
      "It does not access the mount, so it also answers while the file is blocked.\n\n"
      "Example:\n  wutong info /farm/shots/010/frame.0042.exr");
  SetAction(command, [&arguments]() -> Result<> {
    PrintResult(TRY(QueryPath(arguments.path)), arguments.prints_json, PrintInfo);
    return {};
  });
}

}  // namespace wutong::cli
