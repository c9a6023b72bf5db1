#pragma once

#include <boost/circular_buffer.hpp>

#include "fuse/file_locks/lock_holders.h"
#include "fuse/handler_context.h"

namespace wutong::fuse {

// Serves UNLINK, and the ioctl of fuse/unlink_batch.h. The kernel checks nothing for an ioctl, so
// its check of the preceding UNLINK (mode, ACL, read-only mount, security modules) authorizes it.
class UnlinkBatchHandler {
 public:
  explicit UnlinkBatchHandler(HandlerContext& context) : context_(context) {}

  Task<Result<>> HandleUnlink(Request& request, LockHolders& holders);
  Task<Result<>> HandleIoctl(Request& request, LockHolders& holders);

 private:
  struct Authorization {
    fs::InodeNumber directory = 0;
    uint32_t thread_id = 0;
    uint32_t uid = 0;
    uint32_t gid = 0;
    TimePoint deadline;
  };
  static constexpr size_t kMaxAuthorizationCount = 256;

  bool ConsumeAuthorization(const fuse_in_header& caller);

  HandlerContext& context_;
  boost::circular_buffer<Authorization> authorizations_{kMaxAuthorizationCount};
};

}  // namespace wutong::fuse
