#pragma once

#include <functional>

#include "base/codec.h"
#include "fs/snapshots/messages.h"

namespace wutong::fs {

// Sends the requests of snapshots/messages.h to a node, which may be in another process.
class SnapshotClient {
 public:
  // Leads to NodeFileSystem::CallSnapshotService.
  using Transport = std::function<Task<Result<Buffer>>(Buffer request)>;

  explicit SnapshotClient(Transport transport) : transport_(std::move(transport)) {}

  template <typename Request>
  Task<Result<typename Request::Response>> Call(Request request) const {
    co_return Decode<typename Request::Response>(
        CO_TRY(co_await transport_(Encode(SnapshotRequest(std::move(request))))));
  }

  // Sends `request` with `ranges` until all groups are covered, and calls `add_page(response)`.
  template <typename Request>
  Task<Result<>> ScanAllGroups(Request request, auto add_page) const {
    constexpr size_t kRangeCountPerRequest = 128;
    const SnapshotList list = CO_TRY(co_await Call(ListSnapshotsRequest{}));
    std::vector<BlockRange> ranges;
    ranges.reserve(list.group_count);
    for (uint32_t id = 0; id < list.group_count; ++id) ranges.push_back(GetHistoryRange(id));
    while (!ranges.empty()) {
      const size_t kept_count = ranges.size() - std::min(ranges.size(), kRangeCountPerRequest);
      request.ranges.assign(ranges.begin() + static_cast<ptrdiff_t>(kept_count), ranges.end());
      ranges.resize(kept_count);
      auto page = CO_TRY(co_await Call(request));
      ranges.insert(ranges.end(), page.remainders.begin(), page.remainders.end());
      add_page(page);
    }
    co_return {};
  }

  // See ChangeSnapshotsRequest.
  Task<Result<>> ChangeSnapshots(cluster::SnapshotChange change) const;
  Task<Result<SnapshotUsage>> MeasureUsage() const;
  // Returns all entries of `directory`, sorted by name.
  Task<Result<std::vector<StoredEntry>>> ListDirectory(SnapshotId snapshot,
                                                       InodeNumber directory) const;

 private:
  Transport transport_;
};

}  // namespace wutong::fs
