#pragma once

#include "fs/session.h"

namespace wutong::fs {

// A program that writes to each of its many open files in turn would wait for one buffer mark per
// write. If the handles before `id` have just been written, this marks as many of the following
// ones in the same record, where their files have been written before.
void PrefetchBufferMarks(Session& session, HandleId id);

}  // namespace wutong::fs
