#pragma once

#include "cluster/process_token.h"
#include "config/node_config.h"

namespace wutong::daemon {

// The command of this executable that calls RunExitReporter.
inline constexpr char kExitReporterCommand[] = "report-exit";

// Runs as the child of an ExitReporter, and returns after the node and its watchdog have exited.
Result<> RunExitReporter();

// A child process that tells the controllers when this process has exited, so that they fence it
// without waiting for its lease. It outlives this object. See docs/failover.md.
class ExitReporter {
 public:
  static Result<ExitReporter> Start(const config::NodeConfig& config,
                                    cluster::ProcessToken process);

  // The report waits until every process has closed its copy of this descriptor.
  int GetDescriptor() const { return socket_.Get(); }
  // No report is sent unless each RecordMount has a RecordInvalidation, or a
  // fuse::ConfirmInvalidation of GetDescriptor() by another process.
  void RecordMount() const;
  void RecordInvalidation() const;
  // Ends the child without a report, because this process continues with another program.
  void StopChild() const;

 private:
  ExitReporter(real_runtime::OwnedDescriptor socket, real_runtime::OwnedDescriptor file_socket,
               pid_t child_pid)
      : socket_(std::move(socket)), file_socket_(std::move(file_socket)), child_pid_(child_pid) {}

  real_runtime::OwnedDescriptor socket_;
  real_runtime::OwnedDescriptor file_socket_;  // For the watchdog's fuse::FileReports.
  pid_t child_pid_;
};

}  // namespace wutong::daemon
