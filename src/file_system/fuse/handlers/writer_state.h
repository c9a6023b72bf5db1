#pragma once

#include <optional>

#include "fuse/process_inspector.h"

namespace wutong::fuse {

// Decides from the requests on one writable handle whether its writer has completed the file. A
// FLUSH alone does not show that: the kernel sends one for each inherited or duplicated descriptor,
// and for those of a process that has been killed.
class WriterState {
 public:
  // An `owner` is the `lock_owner` of the request, which identifies a descriptor table. A write
  // through the page cache has none.
  void RecordWrite(std::optional<uint64_t> owner);
  void RecordClose(const ProcessInspector& processes, uint64_t owner, uint32_t thread_id);
  // A failing process has dropped its descriptor.
  // `has_mapped`: its thread has read pages through the handle, so it may have stored into them.
  void RecordFailedExit(const ProcessInspector& processes, uint64_t owner, uint32_t thread_id,
                        bool has_mapped);
  // The thread that has last closed a descriptor. Its process may still have a mapping.
  std::optional<uint32_t> GetLastCloser() const { return last_closer_id_; }
  // That thread is being killed during a write-back, which its exit waits for.
  void RecordKilledMapper() { has_writer_failed_ = true; }

  // For the RELEASE.
  fs::CloseKind GetCloseKind() const;

 private:
  // A write does not clear this: a process flushes after its last write, but a loop device does
  // not.
  bool is_closed_ = false;
  // A close by another process, such as the parent, then completes nothing.
  bool has_writer_failed_ = false;
  std::optional<uint64_t> last_writer_;
  std::optional<uint32_t> last_closer_id_;
  // The process of `last_writer_`, once its main thread has closed a descriptor after the write.
  std::optional<uint32_t> writer_process_id_;
};

}  // namespace wutong::fuse
