#pragma once

#include <memory>
#include <set>

#include "fuse/handlers/listing_offsets.h"
#include "fuse/handlers/writer_state.h"
#include "fuse/policy/inode_table.h"

namespace wutong::fuse {

// A handle that the kernel has. HandleTable opens and closes it.
struct OpenFile {
  // Whether it permits a writable shared mapping.
  bool IsMappable() const { return mode.is_readable && mode.is_writable; }

  fs::InodeNumber inode = 0;
  uint64_t serial_number = 0;
  ThreadId opener_id = ThreadId::kInvisible;
  ThreadId opener_process_id = ThreadId::kInvisible;  // See HandleTable::FindOpenerProcess.
  // The threads for which pages were filled through a mappable handle, up to kMaxFillerCount.
  std::set<ThreadId> filler_ids;
  InodePointer record;  // Null for a directory.
  KernelInode::HandleMode mode;
  std::optional<GrantSlot> watchdog_slot;  // Of KernelConnection::AddOpenFile.
  bool needs_flush = false;  // It is writable, or its open has created or truncated the file.
  bool is_direct = false;    // Bypasses the page cache.
  bool is_dirty = false;     // Written since the last flush began.
  bool is_program = false;   // Opened by execve(2).
  // RocksDB does not start unless it can rename its text file LOG, which must therefore get no lost
  // writes. So each write through this handle is synchronous, and its failure is no loss.
  bool is_diagnostic_log = false;
  bool is_closing = false;
  bool was_listed = false;
  std::unique_ptr<ListingOffsets> listing_offsets;  // Set if a 32-bit program listed it first.
  WriterState writer;
  // The kernel releases the handle of a killed caller while that caller's calls still run.
  int call_count = 0;
  Condition call_ended;
  // The READ replies given to KernelConnection::SendLargeReply, and those that it has written.
  uint64_t started_reply_count = 0;
  uint64_t written_reply_count = 0;
};

}  // namespace wutong::fuse
