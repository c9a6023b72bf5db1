#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

// Answers `message` and returns true if it concerns the descriptor of
// KernelConnection::WriteBackPages, which has no handle in the file system.
bool AnswerWriteBackRequest(HandlerContext& context, const DeviceMessage& message);

}  // namespace wutong::fuse
