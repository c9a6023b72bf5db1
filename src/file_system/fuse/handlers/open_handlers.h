#pragma once

#include "fuse/handlers/copy_guard.h"
#include "fuse/handlers/file_lock_handlers.h"
#include "fuse/handlers/handle_table.h"
#include "fuse/pages/write_overlay.h"

namespace wutong::fuse {

// Handles the requests that open and close handles.
class OpenHandlers {
 public:
  OpenHandlers(HandlerContext& context, HandleTable& handles, WriteOverlay& overlay,
               FileLockHandlers& file_locks, CopyGuard& copy_guard)
      : context_(context),
        handles_(handles),
        overlay_(overlay),
        file_locks_(file_locks),
        copy_guard_(copy_guard) {}

  Task<Result<>> HandleCreate(Request& request);
  // OPEN and OPENDIR.
  Task<Result<>> HandleOpen(Request& request);
  // RELEASE and RELEASEDIR.
  Task<Result<>> HandleRelease(Request& request);

 private:
  struct PreparedOpen {
    fuse_open_out reply;
    fs::Attributes attributes;
    bool has_lost_writes = false;
  };

  // Opens an existing inode. Send the reply without suspending.
  Task<Result<PreparedOpen>> OpenInode(Request& request, fs::InodeNumber inode, uint32_t flags,
                                       uint32_t fuse_flags);
  // Makes a handle that can be mapped exclude other nodes. Closes it after a failure.
  Task<Result<>> LockSharedMemory(Request& request, fs::HandleId handle);
  // Returns nullopt if the name is absent after a create has found it present.
  Task<Result<std::optional<PreparedOpen>>> CreateOrOpenFile(Request& request, const EntryKey& key,
                                                             fuse_create_in arguments);

  HandlerContext& context_;
  HandleTable& handles_;
  WriteOverlay& overlay_;
  FileLockHandlers& file_locks_;
  CopyGuard& copy_guard_;
};

}  // namespace wutong::fuse
