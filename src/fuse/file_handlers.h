#pragma once

#include <memory>
#include <unordered_map>

#include "fuse/responder.h"
#include "fuse/write_overlay.h"

namespace wutong {

// Handles the requests that open, use and close handles, with the conventions of
// metadata_handlers.h.
class FileHandlers {
 public:
  FileHandlers(HandlerContext& context, Device& device) : context_(context), device_(device) {}

  Task<Result<>> HandleCreate(Request& request);
  // OPEN and OPENDIR.
  Task<Result<>> HandleOpen(Request& request);
  Task<Result<>> HandleRead(Request& request);
  Task<Result<>> HandleWrite(Request& request);
  Task<Result<>> HandleAllocate(Request& request);
  Task<Result<>> HandleSeek(Request& request);
  Task<Result<>> HandleReadDirectory(Request& request);
  // FLUSH and FSYNC.
  Task<Result<>> HandleFlush(Request& request);
  // RELEASE and RELEASEDIR.
  Task<Result<>> HandleRelease(Request& request);
  void CloseAllHandles(TaskScope& scope);

 private:
  friend class FileLockHandlers;

  struct OpenFile {
    InodeNumber inode = 0;
    bool is_writable = false;
    bool is_mappable = false;  // Permits a writable shared mapping.
    bool is_direct = false;    // Bypasses the page cache.
    bool is_dirty = false;     // Written since the last flush began.
    bool is_closing = false;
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

  Task<Result<OpenedFile>> OpenInode(InodeNumber inode, OpenOptions options,
                                     const CallStatus* call);
  Task<Result<OpenedFile>> OpenAndTruncate(InodeNumber inode, OpenOptions options,
                                           const CallStatus* call);
  fuse_open_out RegisterHandle(const OpenedFile& opened, uint32_t open_flags);
  void RecordWrite(const Request& request, const OpenFile& file);
  FileCall BeginCall(HandleId handle);
  FileCall HoldHandle(HandleId handle);
  Task<> CloseHandle(HandleId handle);
  // Opens the file that a peer created after the kernel found `key` absent. Returns nullopt if the
  // name is absent again.
  Task<Result<std::optional<OpenedFile>>> OpenExistingFile(const Request& request,
                                                           const EntryKey& key,
                                                           fuse_create_in arguments);
  void ReportWriteFailure(std::string_view operation, InodeNumber inode, const Error& error);

  HandlerContext& context_;
  Device& device_;
  std::unordered_map<HandleId, OpenFile> files_;
  WriteOverlay overlay_;
  int64_t& publish_count_ = context_.loop.GetMetrics().GetValue("fuse_publishes_total");
  int64_t& read_bytes_ = context_.loop.GetMetrics().GetValue("fuse_read_bytes_total");
  int64_t& written_bytes_ = context_.loop.GetMetrics().GetValue("fuse_written_bytes_total");
  int64_t& failed_write_count_ = context_.loop.GetMetrics().GetValue("fuse_failed_writes_total");
};

}  // namespace wutong
