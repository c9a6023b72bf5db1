// The operations that remove or move a name.
#pragma once

#include "fs/session.h"

namespace wutong {

// Implements Unlink, or RemoveDirectory if `expects_directory`. Returns the inode that the name
// referred to.
Task<Result<InodeNumber>> RemoveName(Session& session, InodeNumber parent, const std::string& name,
                                     bool expects_directory, PendingResult<InodeNumber>& pending);

Task<Result<RenameOutcome>> RenameEntry(Session& session, const RenameRequest& request,
                                        PendingResult<RenameOutcome>& pending);

}  // namespace wutong
