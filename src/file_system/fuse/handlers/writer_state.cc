#include "fuse/handlers/writer_state.h"

namespace wutong::fuse {

void WriterState::RecordWrite(std::optional<uint64_t> owner) {
  has_writer_failed_ = false;
  last_writer_ = owner;
  writer_process_id_.reset();
}

void WriterState::RecordClose(const ProcessInspector& processes, uint64_t owner,
                              uint32_t thread_id) {
  is_closed_ = true;
  last_closer_id_ = thread_id;
  if (owner == last_writer_ && !writer_process_id_ && processes.IsMainThread(thread_id)) {
    writer_process_id_ = thread_id;
  }
}

// The kernel reuses the descriptor table, and so the `owner`, of a process that has exited.
void WriterState::RecordFailedExit(const ProcessInspector& processes, uint64_t owner,
                                   uint32_t thread_id, bool has_mapped) {
  has_writer_failed_ |= has_mapped;
  if (!last_writer_) {
    is_closed_ = false;  // It may have been the writer.
  } else if (*last_writer_ == owner &&
             (!writer_process_id_ || processes.IsThreadOfProcess(thread_id, *writer_process_id_))) {
    has_writer_failed_ = true;
    is_closed_ = false;
  }
}

fs::CloseKind WriterState::GetCloseKind() const {
  return is_closed_ && !has_writer_failed_ ? fs::CloseKind::kCompleted
                                           : fs::CloseKind::kInterrupted;
}

}  // namespace wutong::fuse
