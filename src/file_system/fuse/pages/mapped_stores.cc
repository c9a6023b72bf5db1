#include "fuse/pages/mapped_stores.h"

#include "base/concatenate_buffers.h"

namespace wutong::fuse {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;

}  // namespace

bool IsSharedMemoryInUse(const HandlerContext& context, fs::InodeNumber inode) {
  return context.shared_memory_files.IsSharedMemory(inode) &&
         context.file_system.HasSharedMemoryLock(inode);
}

bool MayHaveMappedStores(const HandlerContext& context, const InodeRecord& record) {
  return context.checksums.IsMappable(std::to_underlying(record.GetNode())) &&
         (record.HasPages() || record.writeback_count > 0);
}

Task<> WriteBackMappedStores(HandlerContext& context, InodePointer record) {
  if (!MayHaveMappedStores(context, *record)) co_return;
  co_await context.cache.DropAllPages(record);
  co_await context.WaitForWritebacks(std::to_underlying(record->GetNode()));
}

Task<Result<>> CopyToMappedBuffers(HandlerContext& context, Request& request,
                                   uint64_t serial_number, uint64_t offset,
                                   const std::vector<Buffer>& pieces) {
  const ThreadId thread_id = request.call->thread_id;
  size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  if (size == 0 || thread_id == ThreadId::kInvisible || !context.checksums.HasMappablePages())
    co_return {};
  std::optional<std::vector<MappedBuffer>> buffers;
  for (Duration delay = 20us; request.is_linked(); delay = std::min<Duration>(2 * delay, 2ms)) {
    buffers = co_await context.processes.FindMappedBuffers(thread_id, serial_number, offset, size);
    if (buffers) break;
    co_await Sleep(delay);
  }
  if (!request.is_linked() || !buffers || buffers->empty()) co_return {};
  request.is_abortable = false;  // The caller must not return during the copy.
  if (!co_await context.processes.WriteMappedBuffers(thread_id, *buffers,
                                                     ConcatenateBuffers(pieces))) {
    co_return MakePosixError(EFAULT);
  }
  co_return {};
}

// After a failed read, a write-back of the page is refused wherever it would need the bytes.
Task<> KeepBoundaryPages(HandlerContext& context, fs::InodeNumber inode, fs::HandleId handle,
                         uint64_t begin, uint64_t end, OriginalPages::Purpose purpose) {
  for (const uint64_t boundary : {begin, end}) {
    const uint64_t offset = boundary - (boundary % kPageSize);
    if (offset == boundary || !context.checksums.KeepOriginal(inode, offset, purpose)) continue;
    if (const auto pieces = co_await context.file_system.Read(handle, offset, kPageSize)) {
      context.checksums.OfferOriginal(inode, offset, ConcatenateBuffers(*pieces).GetView());
    }
  }
}

Task<> VerifyWrittenPages(HandlerContext& context, QueueBarrier& barrier, fs::InodeNumber inode,
                          uint64_t offset, Buffer data) {
  const uint64_t end = offset + data.size();
  std::vector<uint64_t> filled_offsets;
  for (uint64_t begin = offset - (offset % kPageSize); begin < end; begin += kPageSize) {
    if (context.checksums.ExchangeFillFlag(inode, begin, false)) filled_offsets.push_back(begin);
  }
  std::string cached_bytes;
  uint64_t cached_offset = 0;
  for (const uint64_t begin : filled_offsets) {
    if (begin >= cached_offset + cached_bytes.size()) {
      cached_offset = begin;
      cached_bytes = co_await barrier.ReadCachedBytes(FuseNodeId{inode}, begin, end - begin);
    }
    const std::string_view page =
        std::string_view(cached_bytes).substr(begin - cached_offset, kPageSize);
    const size_t start = std::max(begin, offset) - begin;
    // Data beyond the kernel's size cannot be compared, and so counts as missing.
    if (!page.empty() && page.substr(std::min(start, page.size())) !=
                             data.GetView().substr(begin + start - offset, kPageSize - start)) {
      context.checksums.ExchangeFillFlag(inode, begin, true);
    }
  }
}

}  // namespace wutong::fuse
