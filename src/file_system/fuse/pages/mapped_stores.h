// The kernel does not report a store through a shared mapping until it writes the page back.
#pragma once

#include "fuse/coherence/queue_barrier.h"
#include "fuse/handler_context.h"

namespace wutong::fuse {

// Whether a database on this node uses `inode` as shared memory, which excludes its use by peers.
bool IsSharedMemoryInUse(const HandlerContext& context, fs::InodeNumber inode);
bool MayHaveMappedStores(const HandlerContext& context, const InodeRecord& record);
// Returns when the file system has the earlier stores. Call it before a file's contents are
// described or published, but not for a truncation, during which the kernel holds write-backs.
Task<> WriteBackMappedStores(HandlerContext& context, InodePointer record);
// A direct read pins the pages of its buffer until the reply. A drop detaches even pinned pages
// from their file, so the reply's bytes would be lost. This stores them through the mapping first.
Task<Result<>> CopyToMappedBuffers(HandlerContext& context, Request& request,
                                   uint64_t serial_number, uint64_t offset,
                                   const std::vector<Buffer>& pieces);
// Call before a write of the bytes from `begin` up to `end`, or when they are locked. See
// PageChecksums::KeepOriginal.
Task<> KeepBoundaryPages(HandlerContext& context, fs::InodeNumber inode, fs::HandleId handle,
                         uint64_t begin, uint64_t end, OriginalPages::Purpose purpose);
// For a write-through WRITE: clears the fill flag of each page that has `data` or is not cached.
Task<> VerifyWrittenPages(HandlerContext& context, QueueBarrier& barrier, fs::InodeNumber inode,
                          uint64_t offset, Buffer data);

}  // namespace wutong::fuse
