#pragma once

#include "base/result.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// Returns a descriptor of a loop device of size 0, which the kernel detaches at the last close.
// Needs no entry in /dev, where a container lacks the devices that are added after its start.
Result<real_runtime::OwnedDescriptor> AttachEmptyLoopDevice();

}  // namespace wutong::fuse
