// The operations that remove or move a name.
#pragma once

#include "fs/session.h"

namespace wutong {

// Implements Unlink, or RemoveDirectory if `expects_directory`.
Task<Result<>> RemoveName(Session& session, InodeNumber parent, const std::string& name,
                          bool expects_directory, PendingResult<void>& pending);

Task<Result<RenameOutcome>> RenameEntry(Session& session, const RenameRequest& request,
                                        PendingResult<RenameOutcome>& pending);

}  // namespace wutong
