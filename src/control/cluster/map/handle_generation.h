// A restored cluster issues inode numbers again, so its mounts must refuse earlier file handles.
// It merges every group before it serves it, and two starts from one backup have different terms,
// whose ids are random.
#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// A program of a lower level drops GroupRecord::handle_generation, and cannot continue a mount
// whose generation is not 0.
inline constexpr uint32_t kHandleGenerationFeatureLevel = 4;

// Returns the generation of the file handles of a new mount. After a merge below
// kHandleGenerationFeatureLevel, it changes with the controller's term until that level is reached.
uint32_t GetHandleGeneration(const ClusterMap& map);
// Call it after each merge of group 0.
void RenewHandleGeneration(ClusterMap& map);
// Call it after each raise of the feature level.
void StoreHandleGeneration(ClusterMap& map);

}  // namespace wutong::cluster
