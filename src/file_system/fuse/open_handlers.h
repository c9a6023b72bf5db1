#pragma once

#include "fuse/handle_table.h"
#include "fuse/write_overlay.h"

namespace wutong::fuse {

// Handles the requests that open and close handles, with the conventions of metadata_handlers.h.
class OpenHandlers {
 public:
  OpenHandlers(HandlerContext& context, HandleTable& handles, WriteOverlay& overlay)
      : context_(context), handles_(handles), overlay_(overlay) {}

  Task<Result<>> HandleCreate(Request& request);
  // OPEN and OPENDIR.
  Task<Result<>> HandleOpen(Request& request);
  // RELEASE and RELEASEDIR.
  Task<Result<>> HandleRelease(Request& request);

 private:
  Task<Result<fs::OpenedFile>> OpenInode(fs::InodeNumber inode, fs::OpenOptions options,
                                         const fs::CallStatus* call);
  Task<Result<fs::OpenedFile>> OpenAndTruncate(fs::InodeNumber inode, fs::OpenOptions options,
                                               const fs::CallStatus* call);
  // Opens the file that a peer created after the kernel found `key` absent. Returns nullopt if the
  // name is absent again.
  Task<Result<std::optional<fs::OpenedFile>>> OpenExistingFile(const Request& request,
                                                               const EntryKey& key,
                                                               fuse_create_in arguments);

  HandlerContext& context_;
  HandleTable& handles_;
  WriteOverlay& overlay_;
};

}  // namespace wutong::fuse
