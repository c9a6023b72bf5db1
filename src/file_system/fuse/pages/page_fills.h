#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

// Reads for the kernel's page cache. The kernel pads a short reply with zeros, which a reader takes
// for data up to the kernel's size. So that size is lowered first, while the pages are locked.
class PageFills {
 public:
  explicit PageFills(HandlerContext& context) : context_(context), refreshes_(context.loop) {}

  // Send the reply without suspending.
  Task<Result<std::vector<Buffer>>> ReadPages(const Request& request, InodePointer record,
                                              fuse_read_in arguments);

 private:
  // Returns the kernel's size once it does not exceed the record's, or 0 if it cannot be read.
  Task<Result<uint64_t>> LowerKernelSize(InodePointer record);

  HandlerContext& context_;
  TaskScope refreshes_;
};

}  // namespace wutong::fuse
