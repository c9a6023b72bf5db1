// Accesses the buffer of a read or write while its thread waits for the reply. This can block, and
// send requests. See CopyToMappedBuffers.
#pragma once

#include "fuse/process_inspector.h"
#include "fuse_linux/procfs/thread_files.h"

namespace wutong::fuse {

// Returns where the thread's call puts the `size` bytes at `offset` of `file`, as far as that is a
// mapping of the same mount. Returns none for an unknown call, and nullopt while the thread is
// runnable.
std::optional<std::vector<MappedBuffer>> FindMappedBuffers(ThreadId thread_id,
                                                           const MountedFile& file, uint64_t offset,
                                                           size_t size);
// Returns false if a page cannot be filled, or was dropped during each attempt.
bool WriteMappedBuffers(ThreadId thread_id, const std::vector<MappedBuffer>& buffers,
                        const Buffer& data);
// Returns the `size` bytes that the thread's call, which must not append, writes at `offset` of
// `file`. Returns none if they cannot be read, and nullopt while the thread is runnable.
std::optional<Buffer> ReadWrittenBytes(ThreadId thread_id, const MountedFile& file, uint64_t offset,
                                       size_t size);

}  // namespace wutong::fuse
