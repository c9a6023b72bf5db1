#pragma once

#include <string>
#include <vector>

#include "config/node_config.h"

namespace wutong::cli {

enum class CheckOutcome : uint8_t { kOk, kSkipped, kWarning, kFailed };

struct DoctorCheck {
  std::string name;  // Stable.
  CheckOutcome outcome = CheckOutcome::kOk;
  std::string detail;
  std::string remedy;  // Empty only for kOk.
};

// Checks what a node needs from its machine. The node need not be running.
std::vector<DoctorCheck> CheckMachine(const config::NodeConfig& config);
// Checks the node process, its mount and, through it, the cluster. Never accesses the mount.
std::vector<DoctorCheck> CheckNode(const config::NodeConfig& config, const host::Path& config_path);

}  // namespace wutong::cli
