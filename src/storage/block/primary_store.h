#pragma once

#include "block/block_server.h"
#include "cluster/membership.h"

namespace wutong::block {

// Returns the store of the primary replica of `group`, or null unless `server` serves that. The
// store may drop the group later, so the caller must check that `primary_epoch` has not changed.
inline std::shared_ptr<store::BlockStore> FindPrimaryStore(const cluster::ClusterMap& map,
                                                           const BlockServer& server,
                                                           GroupId group) {
  const cluster::Replica* primary = map.groups[group].FindPrimaryReplica();
  if (primary == nullptr) return nullptr;
  const auto stores = server.ListStores();
  const auto entry = stores.find(primary->disk);
  return entry == stores.end() ? nullptr : entry->second;
}

}  // namespace wutong::block
