#pragma once

#include "config/node_config.h"
#include "etcd/etcd_supervisor.h"
#include "node/node.h"
#include "security/key_store.h"

namespace wutong::daemon {

// Whether the node is a controller according to its keyring, and the other voters of etcd have no
// quorum with which to remove its member. That member must not run. Blocks for several seconds.
bool IsVoteRequired(const config::NodeConfig& config, const security::KeyStore& keys);

// Removes the etcd members of nodes that now run with `is_controller = false`. Such a member counts
// as down, and keeps a successor from voting. Runs until it is cancelled.
Task<> RemoveDemotedMembers(node::Node& node, const etcd::EtcdSupervisor& etcd);

// Whether a voting controller has yet to record a new voter, or the removal of a demoted one. That
// record decides at its next start whether it may stop being a controller.
Task<bool> HasStaleVoterRecord(node::Node& node);

}  // namespace wutong::daemon
