#pragma once

#include <functional>

#include "config/node_config.h"
#include "daemon/admin_client.h"

namespace wutong::cli {

// Polls `predicate`, and returns false if it still does not hold after `timeout`.
bool WaitUntil(const std::function<bool()>& predicate, Duration timeout, Duration interval = 25ms);

// A node of this machine that runs in the background, seen from the command line.
class NodeProcess {
 public:
  static Result<NodeProcess> Load(const host::Path& config_path);
  NodeProcess(host::Path config_path, config::NodeConfig config)
      : config_path_(std::move(config_path)), config_(std::move(config)) {}

  const config::NodeConfig& GetConfig() const { return config_; }
  const host::Path& GetConfigPath() const { return config_path_; }
  // 0 if no process holds the pid file.
  pid_t GetProcessId() const {
    return host::GetPidFileOwner(config_.runtime_directory / daemon::kPidFile);
  }
  // False once the main thread has exited.
  bool IsRunning() const;
  bool WasLaunched() const { return child_pid_ != 0; }
  int GetPortCount() const;

  // Starts `wutong node run` in its own session, and returns at once.
  Result<> Launch();
  // Launches it and waits until it answers. Fails with kConflict if it is running.
  Result<> Start();
  // Has the running node execute this program, which keeps its mount. Waits until that answers, and
  // for a bounded time until it has joined.
  Result<> Restart() const;
  // Fails, with the end of the log, if the process that Launch started has exited.
  Result<> CheckChild() const;
  // CheckChild after Start. If the node is exiting, first waits until it has.
  Result<> CheckStartedChild() const;
  // Whether the node has joined and the root directory answers.
  bool IsReady() const;
  Result<monitor::Json> Call(std::string_view command, Duration timeout) const;

  // Signals the holder of the pid file, if there is one.
  Result<> SendSignal(int signal_number) const;
  // Waits until the node and its etcd member have released their files and ports.
  Result<> WaitForExit(Duration timeout) const;

 private:
  host::Path config_path_;
  config::NodeConfig config_;
  pid_t child_pid_ = 0;
};

}  // namespace wutong::cli
