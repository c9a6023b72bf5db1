#include "fuse/mapped_stores.h"

namespace wutong::fuse {

bool MayHaveMappedStores(const HandlerContext& context, const InodeRecord& record) {
  return context.checksums.IsMappable(std::to_underlying(record.GetNode())) &&
         (record.HasPages() || record.writeback_count > 0);
}

Task<> WriteBackMappedStores(HandlerContext& context, InodePointer record) {
  if (!MayHaveMappedStores(context, *record)) co_return;
  co_await context.cache.DropAllPages(record);
  // The drop does not wait for a write-back that the kernel had started from a copy of its page.
  while (record->writeback_count > 0) co_await Sleep(200us);
}

}  // namespace wutong::fuse
