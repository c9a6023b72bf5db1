#include "lock/shared_scans.h"

namespace wutong::lock {

SharedScans::Request::Request(SharedScans& scans, Epoch primary_epoch, const ScanRequest& request)
    : scans_(scans),
      position_(scans.entries_
                    .try_emplace({primary_epoch, request.range, request.max_block_count,
                                  request.includes_data})
                    .first),
      earlier_scan_count_(position_->second.started_count) {
  ++position_->second.request_count;
}

SharedScans::Request::~Request() {
  if (--position_->second.request_count > 0) return;
  DropPage();
  scans_.entries_.erase(position_);
}

Task<Result<ScanPage>> SharedScans::Request::GetPage(Task<Result<ScanPage>> scan) {
  Entry& entry = position_->second;
  Semaphore::Permit permit = co_await entry.mutex.Acquire();
  if (!entry.page || entry.started_count == earlier_scan_count_) {
    DropPage();
    ++entry.started_count;
    ++(co_await GetCurrentLoop()).GetMetrics().GetValue("lock_master_scans_total");
    entry.page.emplace(co_await scan);
    ++scans_.page_count_;
  }
  permit.reset();
  if (!entry.mutex.IsIdle() ||
      (entry.request_count > 1 && scans_.page_count_ <= scans_.max_page_count_)) {
    co_return *entry.page;
  }
  Result<ScanPage> page = *std::move(entry.page);
  DropPage();
  co_return page;
}

void SharedScans::Request::DropPage() {
  scans_.page_count_ -= position_->second.page.has_value();
  position_->second.page.reset();
}

}  // namespace wutong::lock
