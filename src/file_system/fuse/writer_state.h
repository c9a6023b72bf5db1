#pragma once

#include <optional>

#include "fs/file_system.h"

namespace wutong::fuse {

// Whether the thread that has sent a FLUSH is exiting with a signal or a nonzero status. Await it
// before the reply. For a thread that is not exiting, it takes 1 µs and does not suspend.
Task<bool> IsThreadFailing(uint32_t thread_id);

// Decides from the requests on one writable handle whether its writer has completed the file. A
// FLUSH alone does not show that: the kernel sends one for each inherited or duplicated descriptor,
// and for those of a process that has been killed.
class WriterState {
 public:
  // An `owner` is the `lock_owner` of the request, which identifies a descriptor table. A write
  // through the page cache has none.
  void RecordWrite(std::optional<uint64_t> owner);
  void RecordClose();
  // A failing process has dropped its descriptor.
  void RecordFailedExit(uint64_t owner);

  // For the RELEASE.
  fs::CloseKind GetCloseKind() const;

 private:
  enum class State : uint8_t {
    kOpen,
    kClosed,
    kWriterFailed,  // A close by another process, such as the parent, completes nothing.
  };

  State state_ = State::kOpen;
  std::optional<uint64_t> last_writer_;
};

}  // namespace wutong::fuse
