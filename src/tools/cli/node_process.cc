#include "cli/node_process.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "etcd/etcd_client.h"
#include "fuse_linux/mounts/mount_point.h"
#include "host/child_process.h"

namespace wutong::cli {
namespace {

// A killed process holds its files and ports for a moment.
constexpr Duration kExitTimeout = 5s;
// The mount of a process that exits by itself may continue with the next one.
constexpr Duration kAbortDelay = 3s;
constexpr Duration kChildExitTimeout = 20s;
constexpr Duration kStartTimeout = 120s;
constexpr Duration kRejoinTimeout = 30s;

std::string ReadLastLine(const host::Path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

}  // namespace

bool WaitUntil(const std::function<bool()>& predicate, Duration timeout, Duration interval) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

Result<NodeProcess> NodeProcess::Load(const host::Path& config_path) {
  return NodeProcess(std::filesystem::absolute(config_path), TRY(config::LoadConfig(config_path)));
}

bool NodeProcess::IsRunning() const {
  const pid_t pid = GetProcessId();
  if (pid == 0) return false;
  const Result<std::string> status = host::ReadWholeFile(fmt::format("/proc/{}/status", pid));
  return !status || !status->contains("State:\tZ");
}

int NodeProcess::GetPortCount() const {
  return config_.is_controller ? etcd::kControllerPortCount : 1;
}

Result<> NodeProcess::Launch() {
  TRY(WaitForExit(kExitTimeout));
  TRY(host::CreateDirectories(config_.runtime_directory));
  std::vector<std::string> arguments = {std::filesystem::read_symlink("/proc/self/exe"), "node",
                                        "run", "--config", config_path_};
  // Huge pages save page faults and disk request segments, at a few MiB per process. glibc reads
  // the setting only at exec.
  if (config_.memory_budget.bytes >= 256 * kMiB) {
    arguments.insert(arguments.begin(), {"env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"});
  }
  child_pid_ =
      TRY(host::StartChildProcess({.arguments = std::move(arguments),
                                   .log_path = config_.runtime_directory / daemon::kLogFile}));
  return {};
}

Result<> NodeProcess::Start() {
  TRY(Launch());
  Result<> child;
  if (WaitUntil([&] { return !(child = CheckChild()) || Call("ping", 1s); }, kStartTimeout)) {
    return child;
  }
  return MakeError(ErrorCode::kTimeout, "node {:?} did not answer within {} s", config_.name,
                   kStartTimeout / 1s);
}

Result<> NodeProcess::Restart() const {
  const host::Path program = std::filesystem::read_symlink("/proc/self/exe");
  const monitor::Json previous_id = TRY(daemon::CallNode(
      config_.runtime_directory, "restart",
      {{"program", program.native()}, {"config", config_path_.native()}}, kStartTimeout));
  const auto is_replaced = [&] { return Call("run-id", 1s).value_or(previous_id) != previous_id; };
  const bool has_ended = WaitUntil([&] { return !IsRunning() || is_replaced(); }, kStartTimeout);
  if (has_ended) WaitUntil([&] { return !IsRunning() || IsReady(); }, kRejoinTimeout);
  if (!IsRunning()) {
    return MakeError(ErrorCode::kIo, "node {:?} has exited during its restart; read its log",
                     config_.name);
  }
  if (IsReady() && has_ended) {
    const std::vector<std::string> paths = TRY(Call("lost-locks", kStartTimeout));
    if (paths.empty()) return {};
    return MakeError(ErrorCode::kTimeout,
                     "node {:?} has restarted too slowly, and has lost the file locks on {:?}; "
                     "their holders get EIO",
                     config_.name, fmt::join(paths, ", "));
  }
  return MakeError(ErrorCode::kTimeout, "node {:?} is restarting, and has not joined yet",
                   config_.name);
}

Result<> NodeProcess::CheckChild() const {
  if (child_pid_ == 0 || waitpid(child_pid_, nullptr, WNOHANG) == 0) return {};
  const host::Path log_path = config_.runtime_directory / daemon::kLogFile;
  return MakeError(ErrorCode::kIo, "node {:?} has exited; its log {:?} ends with:\n{}",
                   config_.name, log_path.string(), ReadLastLine(log_path));
}

Result<> NodeProcess::CheckStartedChild() const {
  if (!IsRunning()) WaitUntil([this] { return !CheckChild(); }, kChildExitTimeout);
  return CheckChild();
}

bool NodeProcess::IsReady() const {
  const Result<monitor::Json> state = Call("ping", 1s);
  return state && state->value("is_ready", false);
}

Result<monitor::Json> NodeProcess::Call(std::string_view command, Duration timeout) const {
  return daemon::CallNode(config_.runtime_directory, command, monitor::Json::object(), timeout);
}

Result<> NodeProcess::SendSignal(int signal_number) const {
  const pid_t pid = GetProcessId();
  if (pid <= 0 || kill(pid, signal_number) == 0 || errno == ESRCH) return {};
  return host::MakeSystemError("signal the process of node", config_.name);
}

Result<> NodeProcess::WaitForExit(Duration timeout) const {
  const TimePoint abort_time = std::chrono::steady_clock::now() + kAbortDelay;
  const auto has_exited = [&] {
    if (GetProcessId() == 0) return true;
    // A thread that is blocked in a FUSE notification keeps a killed process alive.
    if (std::chrono::steady_clock::now() >= abort_time && !IsRunning() &&
        !config_.mount_point.empty()) {
      std::ignore = fuse::AbortConnection(config_.mount_point);
    }
    return false;
  };
  if (!WaitUntil(has_exited, timeout)) {
    return MakeError(ErrorCode::kConflict, "node {:?} is still running, as process {}",
                     config_.name, GetProcessId());
  }
  Result<> ports;
  WaitUntil(
      [&] {
        return (ports = host::CheckPortsAreFree(config_.address, GetPortCount())).has_value();
      },
      kExitTimeout);
  return ports;
}

}  // namespace wutong::cli
