// What an operator would do with the keys of a local cluster's nodes.
#pragma once

#include "cli/node_process.h"
#include "cluster/map/keyring.h"

namespace wutong::cli {

class LocalKeyRegistrar {
 public:
  // Reads the controllers' keyrings. `nodes` must outlive this object.
  explicit LocalKeyRegistrar(const std::vector<NodeProcess>& nodes);

  // Whether `node` stands for a new machine, because it was removed and has no data, or is to
  // become a controller.
  bool NeedsNewKey(const NodeProcess& node) const;
  Result<> RegisterKeyIfNeeded(const NodeProcess& node) const;

 private:
  cluster::Keyring keyring_;                 // The latest.
  const NodeProcess* controller_ = nullptr;  // Has `keyring_`. Null before the upgrade from 0.1.
};

// Gives a node its own copy of the one credentials file that a local cluster of release 0.1 has.
Result<> SeparateSharedCredentials(const host::Path& config_path);

}  // namespace wutong::cli
