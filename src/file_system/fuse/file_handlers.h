#pragma once

#include "fuse/handle_table.h"
#include "fuse/write_overlay.h"

namespace wutong::fuse {

// Handles the requests that use a handle, with the conventions of metadata_handlers.h.
class FileHandlers {
 public:
  FileHandlers(HandlerContext& context, Device& device, HandleTable& handles, WriteOverlay& overlay)
      : context_(context), device_(device), handles_(handles), overlay_(overlay) {}

  Task<Result<>> HandleRead(Request& request);
  Task<Result<>> HandleWrite(Request& request);
  Task<Result<>> HandleAllocate(Request& request);
  Task<Result<>> HandleSeek(Request& request);
  Task<Result<>> HandleReadDirectory(Request& request);
  // FLUSH and FSYNC.
  Task<Result<>> HandleFlush(Request& request);

 private:
  HandlerContext& context_;
  Device& device_;
  HandleTable& handles_;
  WriteOverlay& overlay_;
  int64_t& publish_count_ = context_.loop.GetMetrics().GetValue("fuse_publishes_total");
  int64_t& read_bytes_ = context_.loop.GetMetrics().GetValue("fuse_read_bytes_total");
  int64_t& written_bytes_ = context_.loop.GetMetrics().GetValue("fuse_written_bytes_total");
};

}  // namespace wutong::fuse
