#pragma once

#include <map>

#include "fuse/handler_context.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// The reply to a SETATTR or LINK sets the kernel's size of a file however late it is applied, and
// /proc does not show when an invisible thread has done so. That thread holds the inode's kernel
// lock until then, so the next request under that lock is the proof. It is also that of a visible
// thread's call with a `locked_node`.
class InvisibleCalls {
 public:
  explicit InvisibleCalls(HandlerContext& context) : context_(context), probes_(context.loop) {}

  // Call before the handler. Returns the node to pass to EndRequest after the reply, if any.
  std::optional<FuseNodeId> BeginRequest(const Request& request);
  void EndRequest(FuseNodeId node, CallPointer call);

 private:
  Task<> ProbeInodeLock(FuseNodeId node, CallPointer call);
  void MarkApplied(FuseNodeId node);

  HandlerContext& context_;
  std::map<FuseNodeId, CallPointer> calls_;
  TaskScope probes_;
};

}  // namespace wutong::fuse
