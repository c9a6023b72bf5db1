#include "fuse/pages/page_fills.h"

#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

constexpr Duration kSizePollInterval = 50us;
constexpr Duration kMaxRetryDelay = 4ms;
constexpr Duration kRefreshTimeout = 10s;
constexpr int kMaxRefreshCount = 200;

using Sizes = std::pair<uint64_t, uint64_t>;  // The kernel's and the record's.

// The references to `token` show whether `task` is still running.
Task<> RunWithToken(Task<> task, std::shared_ptr<Sizes> /*token*/) { co_await task; }

}  // namespace

Task<Result<std::vector<Buffer>>> PageFills::ReadPages(const Request& request, InodePointer record,
                                                       fuse_read_in arguments) {
  const ThreadId thread_id = request.call->thread_id;
  record->RecordCachedPages();  // A change during the read must drop its pages.
  context_.cache.RecordReader(record, thread_id);
  // After a crash of the node, an open file's record has no size until its first synchronization.
  if (record->GetAttributes().inode == 0) {
    const auto attributes = CO_TRY(co_await context_.file_system.GetAttributes(request.inode));
    if (record->GetAttributes().inode == 0) record->LowerSize(attributes);
  }
  // A writer may have yet to raise the kernel's size.
  if (context_.checksums.IsMappable(request.inode)) {
    CallList calls = record->ListCalls(KernelInode::Effect::kChangesSize);
    std::erase_if(calls, [&](const auto& call) { return call->thread_id == thread_id; });
    co_await context_.cache.WaitForCalls(std::move(calls));
  }
  const uint64_t end_offset = arguments.offset + arguments.size;
  while (true) {
    PageDrops::Fill fill(context_.cache.GetPageDrops(), request, arguments.offset, arguments.size);
    if (context_.state.open_files.at(arguments.fh).IsMappable()) {
      co_await context_.file_system.MarkMappedFile(arguments.fh);
    }
    std::vector<Buffer> pieces =
        CO_TRY(co_await context_.file_system.Read(arguments.fh, arguments.offset, arguments.size));
    fill.unlink();
    if (fill.was_skipped) record->RecordCachedPages();
    uint64_t data_end = arguments.offset;
    for (const Buffer& piece : pieces) data_end += piece.size();
    // A short read lowers the kernel's size only if nothing has invalidated the inode meanwhile.
    const auto is_padding_visible = [&] {
      return data_end < std::min(end_offset, record->GetAttributes().status.size) &&
             IsRuleEnabled("size_before_fill");
    };
    uint64_t file_size = data_end;
    if (is_padding_visible() && data_end == arguments.offset && data_end > 0) {
      file_size = CO_TRY(co_await context_.file_system.GetAttributes(request.inode)).status.size;
    }
    if (file_size > data_end) {
      // The file has grown again. A peer that alternates two sizes must not stay in step with this.
      co_await Sleep(Duration(context_.loop.GenerateRandom() % kMaxRetryDelay.count()));
      continue;
    }
    if (is_padding_visible()) {
      fs::Attributes attributes = record->GetAttributes();
      attributes.status.size = file_size;
      record->LowerSize(attributes);
    }
    context_.checksums.RecordPages(request.inode, arguments.offset, arguments.size, pieces,
                                   record->GetMinimumSize());
    if (!record->IsSizeKnown() && end_offset > record->GetMinimumSize()) {
      const uint64_t kernel_size = CO_TRY(co_await LowerKernelSize(record));
      context_.checksums.RaiseKernelSize(request.inode, arguments.offset, arguments.size,
                                         kernel_size);
      // VerifyWrittenPages does not see a page before its reply.
      if (!context_.checksums.HasFillFlags(request.inode, arguments.offset, arguments.size))
        continue;
    }
    if (!is_padding_visible()) co_return pieces;
  }
}

// This must not wait for a larger size: Linux 7.3 needs the last page before it raises its own.
Task<Result<uint64_t>> PageFills::LowerKernelSize(InodePointer record) {
  const fs::InodeNumber inode = std::to_underlying(record->GetNode());
  std::weak_ptr<Sizes> refreshed_sizes;  // Of the latest refresh, while it runs.
  const TimePoint deadline = context_.loop.GetTime() + kRefreshTimeout;
  for (int refresh_count = 0;; co_await Sleep(kSizePollInterval)) {
    co_await context_.cache.WaitForCalls(record->ListCalls(KernelInode::Effect::kRestoresCopy));
    const std::optional<uint64_t> kernel_size =
        co_await context_.kernel.ReadCachedSize(RefreshTarget(*record));
    const uint64_t size = record->GetAttributes().status.size;
    if (!kernel_size || *kernel_size <= size) co_return kernel_size.value_or(0);
    // The kernel discards each refresh during a local call that changes the size. A truncation
    // that has lost the file's lock, or a write-through WRITE, may be waiting for these pages. The
    // kernel repeats a read-ahead that has failed.
    const bool may_be_deadlocked =
        context_.appends.MayApplyUnlockedTruncation(inode) ||
        (!context_.kernel.GetFeatures().supports_direct_mappings &&
         context_.checksums.IsMappable(inode) && !context_.appends.MayBeTruncating(inode));
    if (!may_be_deadlocked) refresh_count = 0;
    if (refresh_count == kMaxRefreshCount || context_.loop.GetTime() > deadline)
      co_return MakePosixError(EINTR);
    const auto sizes = std::make_shared<Sizes>(*kernel_size, size);
    if (const auto latest = refreshed_sizes.lock(); latest && *latest == *sizes) continue;
    refreshed_sizes = sizes;
    ++refresh_count;
    refreshes_.Spawn(RunWithToken(context_.cache.RefreshSize(record), sizes));
  }
}

}  // namespace wutong::fuse
