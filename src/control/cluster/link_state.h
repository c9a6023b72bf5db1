// What the map says about nodes with broken links. See docs/relays.md.
#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Earlier releases can neither relay nor answer a search.
inline constexpr uint32_t kRelayFeatureLevel = 4;

// Whether `node` is demoted because it needs relays for many peers. The mark outlasts a fence.
inline bool HasFailingLinks(const NodeRecord& node) {
  return node.slowness.cause == SlowCause::kLinks;
}

// Whether `node` gains no role until a sample of its links has worked in both directions.
inline bool IsImpaired(const NodeRecord& node) {
  return HasFailingLinks(node) || node.stability.standing == NodeStanding::kLinksUnverified;
}

}  // namespace wutong::cluster
