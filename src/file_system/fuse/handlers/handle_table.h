#pragma once

#include <fcntl.h>

#include <map>
#include <memory>
#include <set>

#include "fuse/handler_context.h"
#include "fuse/handlers/listing_offsets.h"
#include "fuse/handlers/writer_state.h"

namespace wutong::fuse {

inline bool IsWritable(uint32_t open_flags) { return (open_flags & O_ACCMODE) != O_RDONLY; }

// The handles that the kernel has, and the calls in progress on each.
class HandleTable {
 public:
  static constexpr size_t kMaxFillerCount = 256;

  struct OpenFile {
    // Whether it permits a writable shared mapping.
    bool IsMappable() const { return mode.is_readable && mode.is_writable; }

    fs::InodeNumber inode = 0;
    uint64_t serial_number = 0;
    ThreadId opener_id = ThreadId::kInvisible;
    ThreadId opener_process_id = ThreadId::kInvisible;  // Set only if IsMappable.
    std::optional<ThreadId> last_writer_id;
    TimePoint last_write_time;
    // The threads for which pages were filled through a mappable handle, up to kMaxFillerCount.
    std::set<ThreadId> filler_ids;
    // Those that are main threads. Any other can return while its process keeps the mapping.
    std::vector<ThreadId> filler_process_ids;
    InodePointer record;  // Null for a directory.
    KernelInode::HandleMode mode;
    std::optional<GrantSlot> watchdog_slot;  // Of KernelConnection::AddOpenFile.
    bool needs_flush = false;  // It is writable, or its open has created or truncated the file.
    bool is_direct = false;    // Bypasses the page cache.
    bool is_dirty = false;     // Written since the last flush began.
    bool is_closing = false;
    bool was_listed = false;
    std::unique_ptr<ListingOffsets> listing_offsets;  // Set if a 32-bit program listed it first.
    WriterState writer;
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
  struct Writer {
    fs::InodeNumber inode = 0;
    ThreadId thread_id = ThreadId::kInvisible;
  };

  explicit HandleTable(HandlerContext& context) : context_(context) {}

  // Returns the reply to the open.
  fuse_open_out RegisterHandle(const Request& request, const fs::OpenedFile& opened,
                               uint32_t open_flags, bool is_created);
  const OpenFile& GetFile(fs::HandleId handle) const { return files_.at(handle); }
  bool IsOpen(fs::HandleId handle) const {
    return files_.contains(handle) && !files_.at(handle).is_closing;
  }
  // Returns the opener and the last writer of each writable handle.
  std::vector<Writer> ListWriters() const;
  // The same for the handles that have been written since `time`.
  std::vector<Writer> ListWritersSince(TimePoint time) const;
  // The pointers are valid until the caller suspends.
  std::vector<const OpenFile*> ListMappableFiles() const;
  // Returns the openers and `filler_process_ids` of the file's mappable handles.
  std::vector<ThreadId> ListPossibleMappers(fs::InodeNumber inode) const;
  bool HasWriters() const {
    return std::ranges::any_of(files_, [](const auto& entry) { return entry.second.needs_flush; });
  }
  // Keeps the handle open until the result is destroyed.
  FileCall BeginCall(fs::HandleId handle);
  // Without `kind`, the handle's WriterState decides.
  Task<> CloseHandle(fs::HandleId handle, std::optional<fs::CloseKind> kind = {});
  void CloseAllHandles(TaskScope& scope);

  void ReportWriteFailure(std::string_view operation, fs::InodeNumber inode, const Error& error);

 private:
  HandlerContext& context_;
  std::map<fs::HandleId, OpenFile> files_;
  int64_t& failed_write_count_ = context_.loop.GetMetrics().GetValue("fuse_failed_writes_total");
};

}  // namespace wutong::fuse
