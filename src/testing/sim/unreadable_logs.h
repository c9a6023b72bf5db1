// Recognizes the one stall after a fault that no protocol can avoid. See
// docs/repair.md#unreadable-logs.
#pragma once

#include <vector>

#include "sim/simulated_farm.h"

namespace wutong::sim {

// Lists the fenced incarnations whose logs await an operator because of a record or checkpoint that
// was never acknowledged. No disk has a valid copy of it or of its file data, every replica has a
// trace of it, and it was sent to two replicas that have both restarted since. The nodes cannot
// tell this from an acknowledged write and a restored disk.
std::vector<Incarnation> ListUnreadableLogs(SimulatedFarm& farm);

// As `wutong accept-loss --log` for each of `logs`. Fails if that deletes or moves a file.
Result<> AcceptLossOfLogs(SimulatedFarm& farm, const std::vector<Incarnation>& logs);

}  // namespace wutong::sim
