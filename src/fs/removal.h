// The operations that remove or move a name.
#pragma once

#include "fs/session.h"

namespace wutong {

// Implements Unlink, or RemoveDirectory if `expects_directory`. Returns the inode that the name
// referred to.
Task<Result<InodeNumber>> RemoveName(Session& session, InodeNumber parent, const std::string& name,
                                     bool expects_directory, PendingResult<InodeNumber>& pending);

// The unlinks of one batch that may wait for locks at a time. Each costs a master a disk read.
inline constexpr int64_t kUnlinkWindowSize = 16;

// When the unlink with `index` starts, relative to its batch. A batch proceeds at 16,000 names per
// second in small steps, because other calls wait for a step on this node and on the masters.
constexpr Duration GetUnlinkDelay(size_t index) {
  constexpr size_t kStepSize = 8;
  constexpr Duration kStepInterval = 500us;
  return kStepInterval * (index / kStepSize);
}

// Unlinks one name of a batch, and holds a permit of the batch's `window` while it acquires locks.
Task<Result<InodeNumber>> UnlinkInBatch(Session& session, InodeNumber parent,
                                        const std::string& name, Semaphore& window,
                                        PendingResult<InodeNumber>& pending);

Task<Result<RenameOutcome>> RenameEntry(Session& session, const RenameRequest& request,
                                        PendingResult<RenameOutcome>& pending);

}  // namespace wutong
