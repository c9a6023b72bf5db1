// Keeps the controller out of the path of a change. Each incarnation stores its FootprintImage in
// the memory of a few others, its *witnesses*; see FootprintReplicator. A master that misses a
// report asks the controller who they are, and then any one of them.
#pragma once

#include <map>

#include "cluster/footprint.h"
#include "cluster/membership.h"

namespace wutong::cluster {

// Serves StoreFootprintRequest and ReadFootprintRequest in the scope of `membership`.
void ServeFootprintWitness(Membership& membership);

// Returns a further witness, or 0 if no node is suitable. `witnesses` are live.
Incarnation SelectWitness(Membership& membership, const std::vector<Incarnation>& witnesses);

// Returns the part of the footprint of `fenced` that is in `group`, if it is known.
Task<std::optional<Footprint>> ReadFencedFootprint(Membership& membership, FencedFootprint fenced,
                                                   GroupId group);

// Returns, for some of `clients`, those of `groups` that it has never used. It installs this node's
// current map before its first use, like a client that joins later. Gives up if there are many.
Task<std::map<Incarnation, std::vector<GroupId>>> ListUnusedGroups(Membership& membership,
                                                                   std::vector<Incarnation> clients,
                                                                   std::vector<GroupId> groups);

}  // namespace wutong::cluster
