#pragma once

#include <string>
#include <vector>

#include "config/node_config.h"

namespace wutong {

enum class CheckOutcome : uint8_t { kOk, kSkipped, kWarning, kFailed };

struct DoctorCheck {
  std::string name;  // Stable.
  CheckOutcome outcome = CheckOutcome::kOk;
  std::string detail;
  std::string remedy;  // Empty only for kOk.
};

// Checks what a node needs from its machine. The node need not be running.
std::vector<DoctorCheck> CheckMachine(const NodeConfig& config);
// Checks the node process, its mount and, through it, the cluster. Never accesses the mount.
std::vector<DoctorCheck> CheckNode(const NodeConfig& config, const Path& config_path);

}  // namespace wutong
