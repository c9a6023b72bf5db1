#pragma once

#include <fcntl.h>

#include <map>
#include <memory>

#include "fuse/file_locks/file_writers.h"
#include "fuse/handler_context.h"

namespace wutong::fuse {

struct SavedOpenFile;

// The kernel's __FMODE_EXEC, which marks the open of execve(2).
inline constexpr uint32_t kExecuteFlag = 0x20;

inline bool IsWritable(uint32_t open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

// The handles that the kernel has, and the calls in progress on each.
class HandleTable {
 public:
  static constexpr size_t kMaxFillerCount = 256;

  using OpenFile = fuse::OpenFile;
  struct CallEnder {
    void operator()(OpenFile* file) const {
      --file->call_count;
      file->call_ended.NotifyAll();
    }
  };
  using FileCall = std::unique_ptr<OpenFile, CallEnder>;

  explicit HandleTable(HandlerContext& context) : context_(context) {}

  // Returns the reply to the open.
  fuse_open_out RegisterHandle(const Request& request, const fs::OpenedFile& opened,
                               uint32_t open_flags, bool is_created);
  const OpenFile& GetFile(fs::HandleId handle) const { return files_.at(handle); }
  bool IsOpen(fs::HandleId handle) const {
    return files_.contains(handle) && !files_.at(handle).is_closing;
  }
  // Returns the opener's own id if that thread has exited before the first call.
  ThreadId FindOpenerProcess(fs::HandleId handle);
  // Sets CallStatus::is_gateway.
  void IdentifyGateway(Request& request) const;
  FileWriters& GetWriters() { return writers_; }
  const FileWriters& GetWriters() const { return writers_; }
  bool HasWriters() const {
    return std::ranges::any_of(files_, [](const auto& entry) { return entry.second.needs_flush; });
  }
  // Keeps the handle open until the result is destroyed.
  FileCall BeginCall(fs::HandleId handle);
  // Without `kind`, the handle's WriterState decides.
  Task<> CloseHandle(fs::HandleId handle, std::optional<fs::CloseKind> kind = {});
  void CloseAllHandles(TaskScope& scope);
  std::vector<SavedOpenFile> SaveHandles() const;
  void RestoreHandle(const SavedOpenFile& saved);

  // These keep the handle's HandleRecord current. Call the first four before the reply.
  void RecordDiagnosticLog(fs::HandleId handle);
  void RecordVolatileState(fs::HandleId handle);
  void RecordLock(fs::HandleId handle);
  void RecordRelease(fs::HandleId handle) { records_.EraseRecord(handle); }
  // Call after each request that may have released a lock on `inode`.
  void RecordUnlock(fs::InodeNumber inode);

  // Keeps the file's FlushedFileRecord current. Call it before the reply to each change or flush.
  void MirrorFlushState(fs::InodeNumber inode);
  // Call it before a flush through `handle`, whose writer may then outlive a crash.
  void MirrorWriterState(fs::HandleId handle);

  // Whether a writer has found the open file empty or has emptied it, and no fsync or synchronous
  // write has followed. If the mount ends under that writer, the file has lost writes.
  bool IsNewFile(fs::InodeNumber inode) const { return new_inodes_.contains(inode); }
  // Call these before the reply.
  void RecordEmptyFile(fs::InodeNumber inode);
  void RecordConfirmedContents(fs::InodeNumber inode);
  // A peer that gets X may rewrite a new file, so no end without a lease marks that file until
  // the next call of MirrorNewFile, which follows each write.
  void RecordRequestOfPeer(fs::InodeNumber inode);
  void MirrorNewFile(fs::InodeNumber inode);
  // The new files to which CloseAllHandles has yet to give lost writes.
  const std::set<fs::InodeNumber>& GetUnmarkedFiles() const { return unmarked_inodes_; }

  void ReportWriteFailure(std::string_view operation, fs::InodeNumber inode, const Error& error);

 private:
  void MirrorHandle(fs::HandleId handle, bool is_directory, const Request* open_request = nullptr);

  HandlerContext& context_;
  SharedTable<HandleRecord>& records_ = context_.state.crash_state.handles;
  std::set<std::pair<fs::InodeNumber, fs::HandleId>> lockers_;  // Of RecordLock.
  std::set<fs::InodeNumber> new_inodes_;
  std::set<fs::InodeNumber> requested_inodes_;  // Those of `new_inodes_` that a peer has requested.
  std::set<fs::InodeNumber> unmarked_inodes_;
  std::map<fs::HandleId, OpenFile>& files_ = context_.state.open_files;
  FileWriters writers_{context_.loop, context_.file_system, context_.processes};
  int64_t& failed_write_count_ = context_.loop.GetMetrics().GetValue("fuse_failed_writes_total");
};

}  // namespace wutong::fuse
