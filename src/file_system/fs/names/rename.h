#pragma once

#include "fs/session.h"

namespace wutong::fs {

Task<Result<RenameOutcome>> RenameEntry(Session& session, const RenameRequest& request,
                                        PendingResult<RenameOutcome>& pending);

}  // namespace wutong::fs
