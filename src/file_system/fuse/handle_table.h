#pragma once

#include <fcntl.h>

#include <memory>
#include <unordered_map>

#include "fuse/responder.h"
#include "fuse/writer_state.h"

namespace wutong::fuse {

inline bool IsWritable(uint32_t open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

// The handles that the kernel has, and the calls in progress on each.
class HandleTable {
 public:
  struct OpenFile {
    fs::InodeNumber inode = 0;
    bool is_writable = false;
    bool is_mappable = false;  // Permits a writable shared mapping.
    bool is_direct = false;    // Bypasses the page cache.
    bool is_dirty = false;     // Written since the last flush began.
    bool is_closing = false;
    FuseNodeId locked_node = 0;  // Of the latest request for a file lock.
    WriterState writer;
    // Set until the kernel is known to have dropped the pages during the open.
    std::optional<uint64_t> unconfirmed_version;
    // The kernel releases the handle of a killed caller while that caller's calls still run.
    int call_count = 0;
    Condition call_ended;
  };
  struct CallEnder {
    void operator()(OpenFile* file) const {
      --file->call_count;
      file->call_ended.NotifyAll();
    }
  };
  using FileCall = std::unique_ptr<OpenFile, CallEnder>;

  HandleTable(HandlerContext& context, const Device& device) : context_(context), device_(device) {}

  // Returns the reply to the open.
  fuse_open_out RegisterHandle(const fs::OpenedFile& opened, uint32_t open_flags);
  OpenFile& GetFile(fs::HandleId handle) { return files_.at(handle); }
  bool IsOpen(fs::HandleId handle) const {
    return files_.contains(handle) && !files_.at(handle).is_closing;
  }
  // Keeps the handle open until the result is destroyed.
  FileCall HoldHandle(fs::HandleId handle);
  // The same, for a request that names `handle`.
  FileCall BeginCall(fs::HandleId handle);
  // Without `kind`, the handle's WriterState decides.
  Task<> CloseHandle(fs::HandleId handle, std::optional<fs::CloseKind> kind = {});
  void CloseAllHandles(TaskScope& scope);

  void RecordWrite(const Request& request, const OpenFile& file);
  void ReportWriteFailure(std::string_view operation, fs::InodeNumber inode, const Error& error);

 private:
  HandlerContext& context_;
  const Device& device_;
  std::unordered_map<fs::HandleId, OpenFile> files_;
  int64_t& failed_write_count_ = context_.loop.GetMetrics().GetValue("fuse_failed_writes_total");
};

}  // namespace wutong::fuse
