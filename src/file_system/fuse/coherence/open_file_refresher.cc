#include "fuse/coherence/open_file_refresher.h"

namespace wutong::fuse {
namespace {

constexpr Duration kProgressTimeout = 5s;

}  // namespace

void OpenFileRefresher::StartRefreshes() {
  for (const InodePointer& record : context_.policy.inodes.ListRecords()) {
    if (record->HasReadableHandle() && waiting_nodes_.insert(record->GetNode()).second) {
      tasks_.Spawn(RefreshFile(record));
    }
  }
}

Task<> OpenFileRefresher::WaitForRefreshes() {
  if (running_count_ == 0) co_return;
  std::ignore = co_await context_.file_system.GetAttributes(fs::kRootInode);
  for (size_t previous_count = 0; running_count_ > 0 && running_count_ != previous_count;) {
    previous_count = running_count_;
    co_await refresh_ended_.WaitUntil(context_.loop.ComputeDeadline(kProgressTimeout));
  }
}

// After an error, the next request for the file's attributes fails too.
Task<> OpenFileRefresher::RefreshFile(InodePointer record) {
  ++running_count_;
  const Result<fs::Attributes> attributes =
      co_await context_.file_system.GetAttributes(std::to_underlying(record->GetNode()));
  waiting_nodes_.erase(record->GetNode());
  if (attributes && record->HasReadableHandle()) {
    std::ignore =
        co_await context_.cache.PrepareAttributes(record, *attributes, ReplyKind::kChange, Call());
  }
  --running_count_;
  refresh_ended_.NotifyAll();
}

}  // namespace wutong::fuse
