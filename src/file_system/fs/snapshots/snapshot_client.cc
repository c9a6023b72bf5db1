#include "fs/snapshots/snapshot_client.h"

namespace wutong::fs {

Task<Result<std::vector<StoredEntry>>> SnapshotClient::ListDirectory(SnapshotId snapshot,
                                                                     InodeNumber directory) const {
  std::vector<StoredEntry> entries;
  SnapshotListingRequest request{snapshot, directory};
  do {
    SnapshotListingPage page = CO_TRY(co_await Call(request));
    std::ranges::move(page.entries, std::back_inserter(entries));
    request.remainders = std::move(page.remainders);
  } while (!request.remainders.empty());
  std::ranges::sort(entries, {}, &StoredEntry::name);
  co_return entries;
}

}  // namespace wutong::fs
