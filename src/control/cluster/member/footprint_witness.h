// Keeps a slow controller out of the path of a change. Each declaration of a footprint names a few
// other incarnations as its *witnesses*. If the controller does not answer, the owner invalidates
// its declarations at all of them instead. A lock master uses a footprint only after one witness
// has confirmed it. A witness keeps that in memory, so only the named incarnation can answer.
#pragma once

#include "cluster/footprint.h"
#include "cluster/membership.h"

namespace wutong::cluster {

// Serves InvalidateFootprintRequest and CheckFootprintRequest in the scope of `membership`.
void ServeFootprintWitness(Membership& membership);

// Returns `witnesses` with a replacement for each that is fenced. It keeps every live one, which an
// earlier declaration may name, and is empty only if `witnesses` is.
std::vector<Incarnation> ReplaceFencedWitnesses(Membership& membership,
                                                std::vector<Incarnation> witnesses);

// Makes one attempt at each live witness.
Task<Result<>> InvalidateFootprint(Membership& membership, std::vector<Incarnation> witnesses,
                                   uint64_t min_valid_sequence);

// Whether `fenced` is known to cover its owner's log.
Task<bool> ConfirmFootprint(Membership& membership, const FencedFootprint& fenced);

}  // namespace wutong::cluster
