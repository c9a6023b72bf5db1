#include "fs/files/map_verification.h"

#include "fs/files/file_map.h"
#include "fs/path_description.h"

namespace wutong::fs {
namespace {

uint64_t CountMappedBytes(const MapPage& page) {
  uint64_t byte_count = 0;
  for (const auto& [block, size] : GetBlockSizes(page.extents)) byte_count += size;
  return byte_count;
}

bool NeedsVerification(const CachedInode& file) {
  return file.inode.HasMapPages() && !file.has_verified_map && IsRuleEnabled("verify_holes");
}

}  // namespace

Task<Result<>> VerifyMapPages(Session& session, CachedInode& file) {
  CHECK(!file.content_mutex.IsIdle());
  if (!NeedsVerification(file)) co_return {};
  uint64_t mapped_bytes = CountMappedBytes(file.inode.first_page);
  for (BlockRange range : file.inode.GetRanges()) {
    while (range.count > 0) {
      const ScanPage scan = CO_TRY(co_await session.metadata.Scan({range}));
      for (const Block& block : scan.blocks) {
        mapped_bytes += CountMappedBytes(CO_TRY(DecodeBlock<MapPage>(block)));
        co_await YieldToOtherTasks();
      }
      range = scan.remainder;
    }
  }
  if (mapped_bytes < file.inode.status.allocated_bytes) {
    co_return MakeError(ErrorCode::kCorrupt,
                        "{:?} has lost a map page: mapped_bytes={} allocated_bytes={}",
                        ConvertToDisplayPath(session.DescribePath(file.number)), mapped_bytes,
                        file.inode.status.allocated_bytes);
  }
  file.has_verified_map = true;
  co_return {};
}

Task<Result<>> VerifyHoles(Session& session, CachedInode& file) {
  if (!NeedsVerification(file)) co_return {};
  const Semaphore::Permit permit = co_await file.content_mutex.Acquire();
  co_return co_await VerifyMapPages(session, file);
}

}  // namespace wutong::fs
