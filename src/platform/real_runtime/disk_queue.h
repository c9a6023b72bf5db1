// The two ways in which a DirectDisk hands its requests to the kernel.
#pragma once

#include <sys/uio.h>

#include <boost/container/small_vector.hpp>
#include <functional>
#include <memory>

#include "base/result.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::real_runtime {

// A transfer, a flush, or a transfer that is followed by a flush if it succeeds.
struct DiskOperation {
  enum class Transfer { kNone, kRead, kWrite, kDurableWrite };

  Transfer transfer = Transfer::kNone;
  uint64_t offset = 0;
  boost::container::small_vector<iovec, 4> vectors;
  bool has_flush = false;

  int pending_step_count = 0;  // For the use of the queue.

  // The outcome.
  size_t transferred_size = 0;
  int error_number = 0;
};

// Runs operations on one file, in any order. The destructor waits for those that were submitted,
// for up to kCloseTimeout. The others never complete, and keep the file open while the kernel has
// them.
class DiskQueue {
 public:
  static constexpr int kMaxOperationCount = 256;
  static constexpr Duration kCloseTimeout = 250ms;
  // Called on the event loop, once for each operation.
  using CompletionFunction = std::function<void(DiskOperation&)>;

  virtual ~DiskQueue() = default;
  // `operation` and its memory must stay valid until it completes. At most kMaxOperationCount may
  // be incomplete.
  virtual void Submit(DiskOperation& operation) = 0;
};

// Fails where io_uring is denied, as it is by default in Docker and on Enterprise Linux 9.
Result<std::unique_ptr<DiskQueue>> CreateIoUringQueue(RealEventLoop& loop, int file,
                                                      DiskQueue::CompletionFunction complete);

// With kProcess, each thread runs its operations through RunInHelperProcess.
enum class DiskWorkerKind : uint8_t { kThread, kProcess };

// Has its own threads, so that a hung disk blocks no other work. They start on demand, and have
// the priority of `loop`.
std::unique_ptr<DiskQueue> CreateThreadPoolQueue(RealEventLoop& loop, int file, DiskWorkerKind kind,
                                                 DiskQueue::CompletionFunction complete);

}  // namespace wutong::real_runtime
