#pragma once

#include "fuse/coherence/queue_barrier.h"
#include "fuse/file_locks/lock_holders.h"
#include "fuse/handlers/handle_table.h"
#include "fuse/pages/page_fills.h"
#include "fuse/pages/write_overlay.h"
#include "runtime/expiring_semaphore.h"

namespace wutong::fuse {

// Handles the requests that use a handle.
class FileHandlers {
 public:
  FileHandlers(HandlerContext& context, HandleTable& handles, WriteOverlay& overlay,
               QueueBarrier& barrier)
      : context_(context), handles_(handles), overlay_(overlay), barrier_(barrier) {}

  Task<Result<>> HandleRead(Request& request);
  Task<Result<>> HandleWrite(Request& request, LockHolders& holders);
  Task<Result<>> HandleAllocate(Request& request);
  Task<Result<>> HandleSeek(Request& request);
  Task<Result<>> HandleReadDirectory(Request& request);
  Task<Result<>> HandleFlush(Request& request, LockHolders& holders);
  // FSYNC and FSYNCDIR.
  Task<Result<>> HandleSync(Request& request);
  Task<Result<>> HandleSyncAll(Request& request);

  // Counts the data of unanswered WRITE requests. Read no request while it is unavailable: those
  // that wait in the kernel take no memory here.
  ExpiringSemaphore& GetWriteMemory() { return write_memory_; }
  int64_t GetRefusedWritebackCount() const { return refused_writeback_count_; }

 private:
  static constexpr size_t kMaxUnansweredWriteBytes = 32 * kMiB;

  // The three kinds of WRITE. Each returns the number of bytes written. Send the reply without
  // suspending.
  Task<Result<size_t>> WriteDirectly(Request& request, HandleTable::OpenFile& file,
                                     fs::WriteRequest write, uint64_t kernel_offset);
  Task<Result<size_t>> WriteThroughCache(Request& request, HandleTable::OpenFile& file,
                                         fs::WriteRequest write, uint64_t kernel_offset);
  Task<Result<size_t>> WriteBackPages(HandleTable::OpenFile& file, fs::WriteRequest write);
  // Returns the offset of the data.
  Task<Result<uint64_t>> WriteForCall(Request& request, HandleTable::OpenFile& file,
                                      fs::WriteRequest write, uint64_t kernel_offset);
  // Returns `offset`, the result of a FileSystem::Write of `size` bytes.
  Result<uint64_t> RecordWriteResult(HandleTable::OpenFile& file, size_t size,
                                     Result<uint64_t> offset);
  // Awaits `flush`, which makes `file` durable for the system call `operation`.
  Task<Result<>> FlushFile(HandleTable::OpenFile& file, std::string_view operation,
                           Task<Result<>> flush);

  HandlerContext& context_;
  HandleTable& handles_;
  WriteOverlay& overlay_;
  QueueBarrier& barrier_;
  PageFills fills_{context_};
  ExpiringSemaphore write_memory_{context_.loop, kMaxUnansweredWriteBytes};
  int64_t& publish_count_ = context_.loop.GetMetrics().GetValue("fuse_publishes_total");
  fs::HandleId last_read_handle_ = 0;
  uint64_t consecutive_read_count_ = 0;
  int64_t& read_bytes_ = context_.loop.GetMetrics().GetValue("fuse_read_bytes_total");
  int64_t& written_bytes_ = context_.loop.GetMetrics().GetValue("fuse_written_bytes_total");
  int64_t refused_writeback_count_ = 0;
};

}  // namespace wutong::fuse
