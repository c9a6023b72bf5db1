#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

// Reads for the kernel's page cache. The kernel pads a short reply with zeros, and a write-back
// zeroes its page beyond the kernel's size. A reader takes those zeros for data if that size is, or
// becomes, larger. So the kernel gets the right size before the pages, which are locked until then.
class PageFills {
 public:
  explicit PageFills(HandlerContext& context) : context_(context), refreshes_(context.loop) {}

  // Send the reply without suspending.
  Task<Result<std::vector<Buffer>>> ReadPages(const Request& request, InodePointer record,
                                              fuse_read_in arguments);

 private:
  // Returns the kernel's size, if that can be read, once pages that end at `end_offset` may be
  // filled under the record's present size.
  Task<std::optional<uint64_t>> CorrectKernelSize(const Request& request, InodePointer record,
                                                  uint64_t end_offset);

  HandlerContext& context_;
  TaskScope refreshes_;
};

}  // namespace wutong::fuse
