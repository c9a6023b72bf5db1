// What a mount needs from its host to give right answers. See journal/1220-host-requirements.md.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace wutong::fuse {

struct HostCheck {
  std::string_view name;        // Stable.
  Result<std::string> outcome;  // Describes what the host has, or lacks.
  std::string_view remedy;
};

// Tests each requirement with this process's privileges. The first is those privileges; without
// them, the requirements whose tests need them are omitted. Blocks for a few milliseconds.
std::vector<HostCheck> RunHostChecks();
// Fails with one line that names every unmet requirement and its remedy.
Result<> CheckHostRequirements();
// Whether this process may at least create a dead mount.
bool MayCreateMounts();

}  // namespace wutong::fuse
