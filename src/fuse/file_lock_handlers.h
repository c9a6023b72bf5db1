#pragma once

#include <unordered_map>

#include "fuse/file_handlers.h"

namespace wutong {

// Handles flock(2) and fcntl(2) locks, with the conventions of metadata_handlers.h. FileHandlers
// releases them at close.
class FileLockHandlers {
 public:
  FileLockHandlers(HandlerContext& context, FileHandlers& files)
      : context_(context), files_(files) {}

  Task<Result<>> HandleGetLock(Request& request);
  // SETLK and SETLKW.
  Task<Result<>> HandleSetLock(Request& request);
  // Ends the wait of request `unique` with EINTR, if it is a SETLKW.
  void InterruptWait(uint64_t unique);

 private:
  HandlerContext& context_;
  FileHandlers& files_;
  std::unordered_map<uint64_t, Event> interrupts_;  // By Request::header.unique.
};

}  // namespace wutong
