#pragma once

#include "cluster/map/map_delta.h"

namespace wutong::cluster {

// Whether `encoded` is a map delta of format 1, in which a node had at most one disk.
bool IsFormat1Delta(const Buffer& encoded);
// Converts it. Each disk gets the number of its node.
Result<MapDelta> DecodeFormat1Delta(Buffer encoded);

}  // namespace wutong::cluster
