#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_status.h"
#include "cluster/controller/voter_admission.h"

namespace wutong::monitor {

inline constexpr double kNearlyFullUtilization = 0.85;

struct HealthWarning {
  std::string_view code;     // Stable; docs/monitoring.md lists them.
  bool is_critical = false;  // Some file operations stall or fail.
  std::string detail;
  std::string remedy;
};

// Whether a node of an earlier release disables the fixes of the others' feature level.
bool IsFeatureLevelHeldBack(const cluster::ClusterStatus& status);

// Returns the critical warnings first. `map` is the caller's own, which may be older than `status`
// or null; it only adds the names of the nodes that unavailable groups need, and overdue snapshots.
std::vector<HealthWarning> ListHealthWarnings(const cluster::ClusterStatus& status,
                                              const cluster::ClusterMap* map);
// For a status query that failed with `error`.
HealthWarning MakeNoControllerWarning(const Error& error);
// The same, with the cause. `reports` has the answers of those of `controllers` that gave one.
HealthWarning MakeNoControllerWarning(const Error& error, std::vector<Address> controllers,
                                      const std::vector<cluster::VoterReport>& reports);

}  // namespace wutong::monitor
