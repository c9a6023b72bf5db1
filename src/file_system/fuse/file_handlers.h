#pragma once

#include "fuse/handle_table.h"
#include "fuse/write_overlay.h"
#include "runtime/expiring_semaphore.h"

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
  Task<Result<>> HandleFlush(Request& request);
  // FSYNC and FSYNCDIR.
  Task<Result<>> HandleSync(Request& request);
  Task<Result<>> HandleSyncAll(Request& request);

  // Counts the data of unanswered WRITE requests. Read no request while it is unavailable: those
  // that wait in the kernel take no memory here.
  ExpiringSemaphore& GetWriteMemory() { return write_memory_; }

 private:
  static constexpr size_t kMaxUnansweredWriteBytes = 32 * kMiB;

  // Awaits `flush`, which makes `file` durable for the system call `operation`.
  Task<Result<>> FlushFile(HandleTable::OpenFile& file, std::string_view operation,
                           Task<Result<>> flush);

  HandlerContext& context_;
  Device& device_;
  HandleTable& handles_;
  WriteOverlay& overlay_;
  ExpiringSemaphore write_memory_{context_.loop, kMaxUnansweredWriteBytes};
  int64_t& publish_count_ = context_.loop.GetMetrics().GetValue("fuse_publishes_total");
  int64_t& read_bytes_ = context_.loop.GetMetrics().GetValue("fuse_read_bytes_total");
  int64_t& written_bytes_ = context_.loop.GetMetrics().GetValue("fuse_written_bytes_total");
};

}  // namespace wutong::fuse
