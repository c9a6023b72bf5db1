#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "fuse/process_inspector.h"

namespace wutong::fuse {

struct SavedWriterState;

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
                        ExitFailure failure, bool has_mapped);
  // The thread that has last closed a descriptor. Its process may still have a mapping.
  std::optional<uint32_t> GetLastCloser() const { return last_closer_id_; }
  // That thread is being killed during a write-back, which its exit waits for.
  void RecordKilledMapper() { was_writer_killed_ = true; }

  // For the RELEASE.
  fs::CloseKind GetCloseKind() const;

  SavedWriterState SaveState() const;
  void RestoreState(const SavedWriterState& saved);

 private:
  struct Writer {
    uint64_t owner = 0;
    // Set once its main thread has closed a descriptor after its last write.
    std::optional<uint32_t> process_id;
  };
  static constexpr size_t kMaxWriterCount = 256;

  Writer* FindWriter(uint64_t owner);

  // A write does not clear this: a process flushes after its last write, but a loop device does
  // not.
  bool is_closed_ = false;
  // A close by another process, such as the parent, then completes nothing. A later write clears
  // it, because a script continues its log after a command has failed.
  bool has_writer_failed_ = false;
  bool was_writer_killed_ = false;  // The same, but nothing clears it.
  std::optional<uint64_t> last_writer_;
  std::optional<uint32_t> last_closer_id_;
  boost::container::small_vector<Writer, 1> writers_;  // The most recent is last.
};

}  // namespace wutong::fuse
