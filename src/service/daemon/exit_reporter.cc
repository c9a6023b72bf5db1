#include "daemon/exit_reporter.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <climits>
#include <csignal>

#include "cluster/controller/exit_reports.h"
#include "cluster/map/map_persister.h"
#include "cluster/member/relay_selector.h"
#include "daemon/file_map_storage.h"
#include "daemon/node_keys.h"
#include "fuse_linux/connection/exit_confirmation.h"
#include "fuse_linux/connection/watchdog.h"
#include "host/child_process.h"
#include "runtime/combinators.h"
#include "security/cluster_client.h"

namespace wutong::daemon {
namespace {

// The descriptors of the child.
constexpr int kSocketDescriptor = STDERR_FILENO + 1;
constexpr int kNodePidDescriptor = kSocketDescriptor + 1;
constexpr int kFileSocketDescriptor = kNodePidDescriptor + 1;

// The first message on the socket. Each later one is kMountByte or a confirmation.
struct ReporterSettings {
  cluster::ProcessToken process{};
  std::string credentials_file;
  std::string data_directory;
};
constexpr char kMountByte = 'm';
// Most reports have ended by then, and need not decode the map.
constexpr Duration kRelayDelay = 50ms;
constexpr Duration kFilePollInterval = 10ms;

// Returns whether the kernel's caches of each of the node's mounts were invalidated.
bool WaitForNodeExit() {
  int mount_count = 0;
  char byte = 0;
  ssize_t size = 0;
  while ((size = TEMP_FAILURE_RETRY(read(kSocketDescriptor, &byte, 1))) > 0) {
    mount_count += byte == kMountByte ? 1 : -1;
  }
  pollfd node_exit{.fd = kNodePidDescriptor, .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&node_exit, 1, /*timeout=*/-1)) == 1 &&
         (node_exit.revents & POLLIN) != 0 && size == 0 && mount_count == 0;
}

// Adds the queued reports to `files`, and returns whether there were any. With `waits`, that is
// false only once the watchdog has exited.
bool ReceiveFiles(cluster::ReportedFiles& files, bool waits) {
  bool has_received = false;
  for (fuse::FileReport report;
       TEMP_FAILURE_RETRY(recv(kFileSocketDescriptor, &report, sizeof(report),
                               waits && !has_received ? 0 : MSG_DONTWAIT)) == sizeof(report);
       has_received = true) {
    (report.has_lost_writes != 0 ? files.lost_inodes : files.unused_mark_inodes)
        .insert(report.inode);
  }
  return has_received;
}

Task<> ProvideSavedRelays(rpc::RpcEndpoint& rpc, cluster::MapStorage& storage) {
  co_await Sleep(kRelayDelay);
  if (const auto map = co_await cluster::LoadPersistedMap(storage))
    cluster::ProvideRelays(rpc, *map);
}

// An unreachable controller must not delay the report of further files to the others.
Task<> WaitForFiles(cluster::ReportedFiles& files) {
  do {
    co_await Sleep(kFilePollInterval);
  } while (!ReceiveFiles(files, /*waits=*/false));
}

// The watchdog holds the failing writes to these files until then.
Task<> ConfirmLosses(rpc::RpcEndpoint& rpc, std::vector<Address> controllers,
                     cluster::AwaitLossesRequest request) {
  std::vector<fuse::FileReport> reports;
  reports.reserve(request.lost_inodes.size());
  for (const BlockNumber inode : request.lost_inodes) {
    reports.push_back({.inode = inode, .has_lost_writes = 1});
  }
  if (!reports.empty() &&
      co_await cluster::AwaitReportedLosses(rpc, std::move(controllers), std::move(request))) {
    send(kFileSocketDescriptor, reports.data(), std::span(reports).size_bytes(),
         MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

}  // namespace

Result<> RunExitReporter() {
  prctl(PR_SET_NAME, "wutong-exit");
  std::string message(3 * PATH_MAX, '\0');
  message.resize(std::max<ssize_t>(0, read(kSocketDescriptor, message.data(), message.size())));
  const auto settings = TRY(Decode<ReporterSettings>(Buffer::CopyFrom(message)));
  const security::KeyFiles files{settings.credentials_file, settings.data_directory};
  TRY(files.LoadKeyStore());  // Initializes OpenSSL while no peer is waiting.
  const bool is_confirmed = WaitForNodeExit();
  if (!is_confirmed) {
    Log(LogLevel::kInfo,
        "the node has exited, but its kernel may have caches; peers wait for its lease");
  }
  cluster::ReportedFiles reported_files;
  if (!ReceiveFiles(reported_files, /*waits=*/!is_confirmed) && !is_confirmed) return {};
  const auto report = is_confirmed ? cluster::ReportProcessExit : cluster::ReportCrashedFiles;
  const std::unique_ptr<security::KeyStore> keys = TRY(files.LoadKeyStore());
  std::vector<Address> controllers;
  for (const cluster::KeyRecord& record : keys->ListControllers()) {
    controllers.push_back(record.address);
  }
  real_runtime::RealEventLoop loop({.max_poll_duration = 0ns});
  const auto map_storage = CreateFileMapStorage(GetMapDirectory(settings.data_directory));
  const auto send_reports = [&](rpc::RpcEndpoint& rpc) -> Task<> {
    const auto send_report = [&] {
      std::vector<Task<>> tasks;
      tasks.push_back(report(rpc, controllers, settings.process, reported_files));
      tasks.push_back(
          ConfirmLosses(rpc, controllers, {settings.process, reported_files.lost_inodes}));
      return WhenAll(std::move(tasks));
    };
    // Only a call that starts after the relays are known searches for one.
    bool is_done =
        (co_await RunUntil(send_report(), ProvideSavedRelays(rpc, *map_storage))).has_value();
    while (!is_done) {
      is_done = (co_await RunUntil(send_report(), WaitForFiles(reported_files))).has_value();
    }
  };
  do {
    // A controller closes an idle connection.
    const security::ClusterClient client(loop, *keys);
    loop.RunTask(send_reports(client.GetEndpoint()));
  } while (ReceiveFiles(reported_files, /*waits=*/true));
  return {};
}

Result<ExitReporter> ExitReporter::Start(const config::NodeConfig& config,
                                         cluster::ProcessToken process) {
  const real_runtime::OwnedDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  std::array<int, 2> sockets{};
  std::array<int, 2> file_sockets{};
  if (!pidfd || socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0 ||
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, file_sockets.data()) != 0) {
    return host::MakeSystemError("start", kExitReporterCommand);
  }
  real_runtime::OwnedDescriptor own_socket(sockets[0]);
  const real_runtime::OwnedDescriptor child_socket(sockets[1]);
  real_runtime::OwnedDescriptor own_file_socket(file_sockets[0]);
  const real_runtime::OwnedDescriptor child_file_socket(file_sockets[1]);
  const Buffer settings =
      Encode(ReporterSettings{process, config.credentials_file, config.data_directory});
  if (write(own_socket.Get(), settings.data(), settings.size()) < 0) {
    return host::MakeSystemError("start", kExitReporterCommand);
  }
  const pid_t child_pid = TRY(host::StartChildProcess(
      {.arguments = {"/proc/self/exe", kExitReporterCommand},
       .descriptors = {child_socket.Get(), pidfd.Get(), child_file_socket.Get()}}));
  fuse::Watchdog::SetExitSocket(own_socket.Get(), own_file_socket.Get());
  return ExitReporter(std::move(own_socket), std::move(own_file_socket), child_pid);
}

void ExitReporter::StopChild() const {
  kill(child_pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(child_pid_, nullptr, 0));
}

// If the child has exited, it reports nothing.
void ExitReporter::RecordMount() const {
  CHECK(TEMP_FAILURE_RETRY(send(socket_.Get(), &kMountByte, 1, MSG_NOSIGNAL)) == 1 ||
        errno == EPIPE || errno == ECONNRESET);
}

void ExitReporter::RecordInvalidation() const { fuse::ConfirmInvalidation(socket_.Get()); }

}  // namespace wutong::daemon
