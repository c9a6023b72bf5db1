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

Task<Result<>> SnapshotClient::ChangeSnapshots(cluster::SnapshotChange change) const {
  const Incarnation incarnation = CO_TRY(co_await Call(ListSnapshotsRequest{})).incarnation;
  std::ignore = CO_TRY(co_await Call(ChangeSnapshotsRequest{std::move(change), incarnation}));
  co_return {};
}

Task<Result<SnapshotUsage>> SnapshotClient::MeasureUsage() const {
  SnapshotUsage usage;
  const auto add_page = [&usage](const SnapshotUsagePage& page) { usage.Add(page.usage); };
  CO_TRY(co_await ScanAllGroups(SnapshotUsageRequest(), add_page));
  co_return usage;
}

}  // namespace wutong::fs
