// The active controller's changes to the keyring of its draft map.
#pragma once

#include "cluster/protocol.h"

namespace wutong::cluster {

// Gives each record of `target` that has no key the keys of the same name in `source`. Returns
// whether there was one.
bool FillMissingKeys(Keyring& target, const Keyring& source);

// Brings in what only the controller's own copy has: the keys of a new cluster, those that nodes
// have reported during the upgrade from 0.1, and changes that a restored map lacks.
void MergeLocalKeyring(ClusterMap& map, const Keyring& local);

// Fails unless the node's key is registered for its name and role. Records its address.
Result<> AdmitNodeKey(Keyring& keyring, const NodeIdentity& identity);
// Replaces the key of a node that is down. Fails with kConflict if a node that is running, or is
// permanent and has not run yet, has the name or the address. An ephemeral key takes neither the
// name of a permanent node nor the address of a controller.
Result<> RegisterNodeKey(ClusterMap& map, KeyRegistration registration);
// Returns whether the node had a record.
bool RevokeNodeKey(Keyring& keyring, const std::string& name);

}  // namespace wutong::cluster
