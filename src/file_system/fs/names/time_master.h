// The part of a directory's lock master in keeping its time; see directory_times.h.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Serves QueryTimeRequest and SettleTimeRequest.
void ServeTimeMaster(Session& session);

}  // namespace wutong::fs
