#include "fuse/handlers/writer_state.h"

#include <algorithm>

namespace wutong::fuse {

WriterState::Writer* WriterState::FindWriter(uint64_t owner) {
  const auto writer = std::ranges::find(writers_, owner, &Writer::owner);
  return writer == writers_.end() ? nullptr : &*writer;
}

void WriterState::RecordWrite(std::optional<uint64_t> owner) {
  has_writer_failed_ = false;
  last_writer_ = owner;
  if (!owner) return;
  if (const auto writer = std::ranges::find(writers_, *owner, &Writer::owner);
      writer != writers_.end()) {
    writers_.erase(writer);
  } else if (writers_.size() == kMaxWriterCount) {
    writers_.erase(writers_.begin());
  }
  writers_.push_back({*owner});
}

void WriterState::RecordClose(const ProcessInspector& processes, uint64_t owner,
                              uint32_t thread_id) {
  is_closed_ = true;
  last_closer_id_ = thread_id;
  Writer* const writer = FindWriter(owner);
  if (writer != nullptr && !writer->process_id && processes.IsMainThread(thread_id)) {
    writer->process_id = thread_id;
  }
}

// The kernel reuses the descriptor table, and so the `owner`, of a process that has exited.
void WriterState::RecordFailedExit(const ProcessInspector& processes, uint64_t owner,
                                   uint32_t thread_id, ExitFailure failure, bool has_mapped) {
  Writer* const writer = FindWriter(owner);
  const bool has_written =
      writer != nullptr &&
      (!writer->process_id || processes.IsThreadOfProcess(thread_id, *writer->process_id));
  const bool is_last_writer = has_written && last_writer_ == owner;
  was_writer_killed_ |= failure == ExitFailure::kSignal && (has_written || has_mapped);
  has_writer_failed_ |= is_last_writer || has_mapped;
  // Without `last_writer_`, it may have been the writer.
  if (is_last_writer || !last_writer_) is_closed_ = false;
  // A later process can get its `owner`.
  if (has_written && !writer->process_id) writer->process_id = thread_id;
}

fs::CloseKind WriterState::GetCloseKind() const {
  return is_closed_ && !has_writer_failed_ && !was_writer_killed_ ? fs::CloseKind::kCompleted
                                                                  : fs::CloseKind::kInterrupted;
}

}  // namespace wutong::fuse
