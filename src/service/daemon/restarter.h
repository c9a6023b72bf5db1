#pragma once

#include "daemon/admin_server.h"
#include "daemon/node_mount.h"
#include "daemon/successor.h"
#include "node/node.h"

namespace wutong::daemon {

// Serves `wutong node restart` up to the point from which the node cannot continue. Until then, a
// failure leaves the node running. See docs/restarts.md.
class Restarter {
 public:
  struct Handover {
    host::Path program;
    host::Path config_path;
    SavedNode saved;
  };

  Restarter(EventLoop& loop, node::Node& node, NodeMount& mount, const config::NodeConfig& config)
      : loop_(loop), node_(node), mount_(mount), config_(config) {}

  AdminCommands MakeCommands();
  // Returns once a restart has saved the node's state. The node must then leave the cluster.
  Task<> WaitForHandover() { co_await handed_over_.Wait(); }
  std::optional<Handover>& GetHandover() { return handover_; }
  // The node is stopping, so no restart saves its state from now on.
  void RecordStop() { is_stopping_ = true; }

 private:
  Task<Result<monitor::Json>> HandleRestart(monitor::Json request);
  Task<Result<>> RunRestart(host::Path program, host::Path config_path);
  // On success, the node counts as leaving until Node::CancelDeparture.
  Task<Result<>> WaitForDeparture();
  Task<> ReserveOpenFiles();
  // Polls AdvanceHandover until it returns nullopt or a timeout passes, and returns its last
  // result.
  Task<std::optional<std::string>> RunAttempt();
  // Returns when `predicate` holds, after `timeout`, or when the node is stopping.
  Task<> PollUntil(std::function<bool()> predicate, Duration timeout);
  // Returns nullopt if the state can be saved now, and otherwise what it waits for.
  std::optional<std::string> AdvanceHandover();
  cluster::Membership* FindMembership();

  EventLoop& loop_;
  node::Node& node_;
  NodeMount& mount_;
  const config::NodeConfig& config_;
  // Tells the command that the next program is answering.
  const std::string run_id_ = std::to_string(loop_.GenerateRandom());
  bool is_restarting_ = false;
  bool is_stopping_ = false;
  std::optional<Handover> handover_;
  Event handed_over_;
};

}  // namespace wutong::daemon
