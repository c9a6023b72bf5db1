#include "cli/node_stop.h"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "cli/command.h"
#include "cli/progress_bar.h"
#include "daemon/crashed_mount.h"

namespace wutong::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kCallTimeout = 15s;
constexpr Duration kPollInterval = 500ms;
// Exceeds the fence of a failed peer and the retry of a failed resync together.
constexpr Duration kProgressTimeout = 15s;

// Of the cluster's running resyncs. Those of other groups may be making room for the last replicas.
uint64_t QueryCopiedBytes(const NodeProcess& node) {
  const monitor::Json status = node.Call("status", kCallTimeout).value_or(monitor::Json::object());
  return status.value(monitor::Json::json_pointer("/resync/copied_bytes"), uint64_t{0});
}

// For a node without a last replica.
std::unexpected<Error> DescribeRefusal(const NodeProcess& node) {
  const monitor::Json reasons = node.Call("describe-refused-stop", kCallTimeout)
                                    .value_or("other nodes are leaving or not answering");
  return MakeError(ErrorCode::kConflict,
                   "node {:?} keeps running: {}. Start the nodes that are down; see 'wutong "
                   "status'. With --force it stops, and calls stall until it returns",
                   node.GetConfig().name, reasons.get<std::string>());
}

Result<> SignalAfterCopyOfLastReplicas(const NodeProcess& node) {
  ProgressBar progress("copying", "replicas");
  uint64_t total_count = 0;
  uint64_t previous_count = 0;
  uint64_t previous_bytes = 0;
  for (auto deadline = Clock::now() + kProgressTimeout;;
       std::this_thread::sleep_for(kPollInterval)) {
    const Result<monitor::Json> state = node.Call("stop", kCallTimeout);
    // The process is starting, exiting or hung, or runs a release that lacks the command.
    if (!state) return node.SendSignal(SIGTERM);
    if (state->at("is_stopping")) return {};  // The process has signalled itself.
    const uint64_t count = state->at("last_replica_count");
    if (count > total_count) {
      progress.Erase();
      fmt::print(stderr, "Node {} has the last replica of {} groups; copying them first.\n",
                 node.GetConfig().name, count);
      total_count = count;
    }
    progress.Update(total_count - count, total_count);

    bool has_progress = std::exchange(previous_count, count) != count;
    if (!has_progress && Clock::now() < deadline) continue;
    if (!has_progress) {
      const uint64_t copied_bytes = QueryCopiedBytes(node);
      has_progress = std::exchange(previous_bytes, copied_bytes) != copied_bytes;
    }
    if (!has_progress && count == 0) return DescribeRefusal(node);
    if (!has_progress) {
      return MakeError(
          ErrorCode::kConflict,
          "node {:?} keeps running: it has the last replica of {} groups, and nothing was copied "
          "for {} s. Start the nodes that are down or add a disk; see 'wutong status'. With "
          "--force it stops, and calls that need those groups stall until it returns",
          node.GetConfig().name, count, kProgressTimeout / 1s);
    }
    deadline = Clock::now() + kProgressTimeout;
  }
}

}  // namespace

Result<> StopNode(const NodeProcess& node, bool is_forced) {
  const bool was_running = node.GetProcessId() != 0;
  TRY(node.IsRunning() && !is_forced ? SignalAfterCopyOfLastReplicas(node)
                                     : node.SendSignal(SIGTERM));
  TRY(node.WaitForExit(std::chrono::seconds(node.GetConfig().stop_timeout_seconds) + 30s));
  daemon::EndCrashedMount(node.GetConfig().runtime_directory);
  if (!was_running ||
      !host::IsPathPresent(node.GetConfig().runtime_directory / daemon::kUnsavedWritesFile))
    return {};
  return MakeError(ErrorCode::kIo, "{}", DescribeUnsavedWrites(node.GetConfig().name));
}

}  // namespace wutong::cli
