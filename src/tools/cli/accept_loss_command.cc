#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/command.h"
#include "cluster/edits/write_sets.h"
#include "daemon/remote_check_source.h"
#include "fsck/accept_loss.h"

namespace wutong::cli {
namespace {

constexpr const char* kConfirmationFlag = "--delete-affected-files";

struct AcceptLossArguments {
  NodeSelector node;
  std::vector<Incarnation> logs;
  bool is_dry_run = false;
  bool is_confirmed = false;
  bool trusts_running_nodes = false;
};

// The lines that name paths. Once a loss is declared, no later run can find them, so they stay in a
// file until a run has completed.
class PathListing {
 public:
  explicit PathListing(const host::Path& directory) : path_(directory / "accept-loss-paths") {}

  void PrintAffectedPaths(const std::set<std::string>& paths) {
    for (const std::string& path : paths) PrintLine(fmt::format("affected: {:?}", path));
  }
  void PrintUnverifiedPaths(const fsck::UnverifiedInodes& unverified) {
    const auto print_path = [this](const std::string& path) {
      PrintLine(fmt::format("unverified: {:?}", path));
    };
    for (const fsck::Finding& finding : unverified.findings) {
      print_path(finding.path);
      std::ranges::for_each(finding.other_paths, print_path);
    }
    if (!unverified.is_complete) {
      PrintLine(fmt::format("Any other path may lack changes too: more than {} are unverified.",
                            fsck::kMaxExtraInodeCount));
    }
  }
  Result<> PrintEarlierRuns(const cluster::ClusterMap& map) {
    if (!host::IsPathPresent(path_)) {
      if (map.GetLastLossEpoch() == 0 && map.CountLosses() == 0) return {};
      fmt::print(
          "This list omits the paths of earlier losses. If a run on another machine was "
          "interrupted, repeat it there to list them.\n");
      return {};
    }
    const std::string text = TRY(host::ReadWholeFile(path_, std::numeric_limits<size_t>::max()));
    fmt::print("An interrupted run has also listed:\n");
    for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty()))
      PrintLine(std::string(line));
    return {};
  }

  Result<> SaveLines() const {
    return lines_.empty() ? Result<>()
                          : host::ReplaceFile(path_, fmt::format("{}\n", fmt::join(lines_, "\n")));
  }
  Result<> DeleteSavedLines() const {
    if (std::fflush(stdout) != 0) return host::MakeSystemError("write to", "standard output");
    return host::RemoveRecursively(path_);
  }

 private:
  // Omits a repeated one.
  void PrintLine(const std::string& line) {
    if (lines_.insert(line).second) fmt::print("{}\n", line);
  }

  host::Path path_;
  std::set<std::string> lines_;
};

void PrintOutcome(const cluster::ClusterMap& map, const fsck::LossReport& loss) {
  if (map.CountLosses() == 0 && loss.trusted_groups.empty()) {
    fmt::print("The file system is clean.\n");
    return;
  }
  fmt::print(
      "The file system is consistent. Each remaining path that this or an earlier run has listed "
      "may have older contents, or zeros in place of writes; verify or restore it.\n");
}

void PrintLoss(const fsck::LossReport& loss) {
  fmt::print("lost groups: [{}]\nlost logs, by incarnation: [{}]\n", fmt::join(loss.groups, ", "),
             fmt::join(loss.logs, ", "));
  if (!loss.waiting_logs.empty()) {
    fmt::print("logs that are lost if they have records in those groups: [{}]\n",
               fmt::join(loss.waiting_logs, ", "));
  }
  if (!loss.trusted_groups.empty()) {
    fmt::print("groups that keep their only copy, as with --trust-running-nodes: [{}]\n",
               fmt::join(loss.trusted_groups, ", "));
  }
}

// A group is lost as soon as its disks are offline, even if they are intact.
void PrintAbsentDisks(const cluster::ClusterMap& map, const std::vector<GroupId>& groups) {
  std::set<cluster::DiskId> disks;
  for (const GroupId group : groups) {
    for (const cluster::PastWriteSet& set : map.groups[group].past_write_sets) {
      for (const cluster::PastMember& member : set.members) {
        if (!map.IsOnline(member.disk)) disks.insert(member.disk);
      }
    }
  }
  for (const cluster::DiskId id : disks) {
    const cluster::DiskRecord& disk = map.disks.at(id);
    fmt::print("last copies: on the disk that was {:?} of node {:?}\n", disk.path,
               map.nodes.at(disk.node).name);
  }
  if (disks.empty()) return;
  fmt::print(
      "If one of these disks is readable, start its node, or run 'wutong disk add' for it on any "
      "node, instead of accepting the loss.\n");
}

std::string FindLostAndFoundName(const NodeSelector& node) {
  for (int index = 0;; ++index) {
    std::string name = fs::GetLostAndFoundName(index);
    const Result<monitor::Json> info = node.Call("info", {{"path", name}});
    if (!info || info->value("type", "directory") == "directory") return name;
  }
}

// `directory_name` caches the result of FindLostAndFoundName.
void PrintRepair(const NodeSelector& node, std::string& directory_name,
                 const fsck::Finding& finding) {
  const auto* reattach = std::get_if<fs::ReattachInode>(&finding.repairs.back());
  if (finding.DeletesPath()) {
    const char* label = reattach == nullptr ? "deleted" : "moved";
    fmt::print("{}: {:?}\n", label, finding.path);
    for (const std::string& path : finding.other_paths) fmt::print("{}: {:?}\n", label, path);
  }
  if (reattach != nullptr) {
    if (directory_name.empty()) directory_name = FindLostAndFoundName(node);
    fmt::print("reattached: {:?}\n", fmt::format("/{}/{}", directory_name, reattach->name));
  }
  std::fflush(stdout);
}

Result<> TrustRunningNodes(const NodeSelector& node) {
  real_runtime::RealEventLoop loop;
  const std::unique_ptr<fsck::CheckSource> source =
      TRY(daemon::ConnectCheckSource(loop, TRY(node.FindRuntimeDirectory())));
  TRY(loop.RunTask(source->ChangeMap(cluster::TrustLiveDisks{})));
  fmt::print("Groups with a copy on the running nodes merge within {} s; see 'wutong status'.\n",
             cluster::kMergeDelay / 1s);
  return {};
}

Result<> RunAcceptLoss(const AcceptLossArguments& arguments) {
  if (arguments.trusts_running_nodes) return TrustRunningNodes(arguments.node);
  if (!arguments.is_dry_run && !arguments.is_confirmed) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this deletes files permanently, even if their disks return later; list them "
                     "with --dry-run, and confirm with {}",
                     kConfirmationFlag);
  }
  real_runtime::RealEventLoop loop;
  const host::Path runtime_directory = TRY(arguments.node.FindRuntimeDirectory());
  const std::unique_ptr<fsck::CheckSource> source =
      TRY(daemon::ConnectCheckSource(loop, runtime_directory));
  const fsck::LossReport loss = TRY(loop.RunTask(fsck::AssessLoss(*source, arguments.logs)));
  PrintLoss(loss);
  // A reboot deletes the runtime directory, but a node of release 0.3 names no other.
  PathListing listing(TRY(arguments.node.Call("check_network"))
                          .value("data_directory", runtime_directory.string()));
  listing.PrintAffectedPaths(loss.paths);
  listing.PrintUnverifiedPaths(loss.unverified);
  TRY(listing.PrintEarlierRuns(TRY(loop.RunTask(source->GetMap()))));
  std::fflush(stdout);
  if (arguments.is_dry_run) {
    PrintAbsentDisks(TRY(loop.RunTask(source->GetMap())), loss.groups);
    return {};
  }
  TRY(listing.SaveLines());
  std::string directory_name;
  const fsck::UnverifiedInodes unverified =
      TRY(loop.RunTask(fsck::AcceptLoss(*source, loss, [&](const fsck::Finding& finding) {
        PrintRepair(arguments.node, directory_name, finding);
      })));
  listing.PrintUnverifiedPaths(unverified);
  PrintOutcome(TRY(loop.RunTask(source->GetMap())), loss);
  return listing.DeleteSavedLines();
}

}  // namespace

void AddAcceptLossCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "accept-loss", "Give up the data whose replicas are all gone, and repair the file system");
  auto& arguments = CreateArguments<AcceptLossArguments>(command);
  arguments.node.AddOptions(command);
  command.add_flag("--dry-run", arguments.is_dry_run, "List the affected paths; change nothing");
  command.add_flag(kConfirmationFlag, arguments.is_confirmed,
                   "Confirms that the affected files are deleted permanently");
  command
      .add_option("--log", arguments.logs, "Also give up this log, whose recovery keeps failing")
      ->type_name("INCARNATION");
  command
      .add_flag("--trust-running-nodes", arguments.trusts_running_nodes,
                "Only stop waiting for a second copy after a crash. This loses writes if a running "
                "node's disk was restored from a copy")
      ->excludes("--dry-run", kConfirmationFlag, "--log");
  command.footer(
      "With --delete-affected-files, every mount stalls for a few seconds and loses its file "
      "locks.\n\n"
      "Example:\n  wutong accept-loss /farm --dry-run");
  SetAction(command, [&arguments] { return RunAcceptLoss(arguments); });
}

}  // namespace wutong::cli
