// fallocate(2) stores zeros in the holes of its range, and an overwrite of stored bytes needs no
// free space. See docs/space.md#preallocation.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Stores zeros in the holes of `range`, also beyond the file's size, and flushes the file. This
// changes neither the size nor the contents, so peers may use the file meanwhile, and it can be
// repeated after a fence. The caller must hold no lock.
Task<Result<>> PreallocateRange(Session& session, OpenFile& file, ByteRange range,
                                const CallStatus* call);
// The same below the size. Call it after raising the size: holes remain if a peer has truncated the
// file meanwhile, or if the feature level allows no zeros beyond the size.
Task<Result<>> StoreZerosInHoles(Session& session, OpenFile& file, ByteRange range,
                                 const CallStatus* call);

// Returns null for an overwrite on a full cluster: the caller must then add ListWindowOffsets to
// `file.unreserved_windows`. The caller must hold no lock.
Task<Result<SpaceReservation>> ReserveWriteSpace(Session& session, const OpenFile& file,
                                                 const WriteRequest& request);

// Returns the offsets of the windows that intersect `range`.
std::vector<uint64_t> ListWindowOffsets(ByteRange range);

}  // namespace wutong::fs
