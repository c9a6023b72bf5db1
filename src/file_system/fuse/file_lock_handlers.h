#pragma once

#include <unordered_map>

#include "fuse/handle_table.h"

namespace wutong::fuse {

// Handles flock(2) and fcntl(2) locks, with the conventions of metadata_handlers.h. FLUSH and
// RELEASE end them.
class FileLockHandlers {
 public:
  FileLockHandlers(HandlerContext& context, HandleTable& handles)
      : context_(context), handles_(handles) {}

  Task<Result<>> HandleGetLock(Request& request);
  // SETLK and SETLKW.
  Task<Result<>> HandleSetLock(Request& request);
  // Ends the wait of request `unique` with EINTR, if it is a SETLKW.
  void InterruptWait(uint64_t unique);

 private:
  HandlerContext& context_;
  HandleTable& handles_;
  std::unordered_map<uint64_t, Event> interrupts_;  // By Request::header.unique.
};

}  // namespace wutong::fuse
