#include "fuse/page_fills.h"

#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

constexpr Duration kSizePollInterval = 50us;

// The references to `token` show whether `task` is still running.
Task<> RunWithToken(Task<> task, std::shared_ptr<uint64_t> /*token*/) { co_await task; }

}  // namespace

Task<Result<std::vector<Buffer>>> PageFills::ReadPages(const Request& request, InodePointer record,
                                                       fuse_read_in arguments) {
  const ThreadId thread_id = request.call->thread_id;
  record->RecordCachedPages();  // A change during the read must drop its pages.
  context_.cache.RecordReader(record, thread_id);
  // A writer may have yet to raise the kernel's size.
  if (context_.checksums.IsMappable(request.inode)) {
    CallList calls = record->ListCalls(KernelInode::Effect::kChangesSize);
    std::erase_if(calls, [&](const auto& call) { return call->thread_id == thread_id; });
    co_await context_.cache.WaitForCalls(std::move(calls));
  }
  const uint64_t end_offset = arguments.offset + arguments.size;
  std::optional<uint64_t> corrected_size;
  std::optional<uint64_t> kernel_size;
  while (true) {
    std::vector<Buffer> pieces =
        CO_TRY(co_await context_.file_system.Read(arguments.fh, arguments.offset, arguments.size));
    uint64_t data_end = arguments.offset;
    for (const Buffer& piece : pieces) data_end += piece.size();
    const uint64_t size = record->GetAttributes().status.size;
    // A short read lowers the kernel's size only if nothing has invalidated the inode meanwhile.
    if (data_end < std::min(end_offset, size) && IsRuleEnabled("size_before_fill")) {
      const auto attributes = CO_TRY(co_await context_.file_system.GetAttributes(request.inode));
      if (attributes.status.size < record->GetAttributes().status.size) {
        record->LowerSize(attributes);
      }
    } else if (record->IsSizeKnown() || end_offset <= record->GetMinimumSize() ||
               corrected_size == size) {
      if (corrected_size != size) kernel_size.reset();
      context_.checksums.RecordPages(request.inode, arguments.offset, arguments.size, pieces,
                                     kernel_size.value_or(record->GetMinimumSize()));
      co_return pieces;
    }
    kernel_size = co_await CorrectKernelSize(request, record, end_offset);
    corrected_size = record->GetAttributes().status.size;
  }
}

Task<std::optional<uint64_t>> PageFills::CorrectKernelSize(const Request& request,
                                                           InodePointer record,
                                                           uint64_t end_offset) {
  std::weak_ptr<uint64_t> refreshed_size;  // Of the latest refresh, while it runs.
  for (;; co_await Sleep(kSizePollInterval)) {
    co_await context_.cache.WaitForCalls(record->ListCalls(KernelInode::Effect::kRestoresCopy));
    const std::optional<uint64_t> kernel_size =
        co_await context_.kernel.ReadCachedSize(request.node);
    const uint64_t size = record->GetAttributes().status.size;
    if (!kernel_size || *kernel_size == size) co_return kernel_size;
    if (const auto latest_size = refreshed_size.lock(); latest_size && *latest_size == size)
      continue;
    if (*kernel_size < size) {
      // Only a fill of the kernel's last page shows that its padded predecessor is not cached.
      if (end_offset <= *kernel_size || !context_.checksums.IsMappable(request.inode) ||
          !IsRuleEnabled("growth_before_fill")) {
        co_return kernel_size;
      }
      co_await context_.cache.WaitForReaders(record, record->ListReaders(),
                                             request.call->thread_id);
    }
    const auto token = std::make_shared<uint64_t>(size);
    refreshed_size = token;
    refreshes_.Spawn(RunWithToken(context_.cache.RefreshSize(record), token));
  }
}

}  // namespace wutong::fuse
