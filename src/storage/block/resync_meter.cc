#include "block/resync_meter.h"

namespace wutong::block {

void ResyncMeter::AddSync(SyncProgress& progress) {
  syncs_.push_back(progress);
  sync_added_.NotifyAll();
}

Task<> ResyncMeter::ReportProgress(cluster::Membership& membership) {
  constexpr auto kInterval = 1s;
  Metrics& metrics = membership.GetLoop().GetMetrics();
  int64_t& pending_group_count = metrics.GetValue("resync_pending_groups");
  const int64_t& copied_bytes = metrics.GetValue("resync_copied_bytes_total");
  const int64_t& recent_bytes = metrics.GetValue("resync_recent_bytes_total");
  while (true) {
    const int64_t earlier_bytes = copied_bytes + recent_bytes;
    pending_group_count = 0;
    membership.SetResyncProgress({});
    while (syncs_.empty()) co_await sync_added_.Wait();
    for (cluster::ResyncProgress previous; !syncs_.empty(); co_await Sleep(kInterval)) {
      cluster::ResyncProgress total;
      total.copied_bytes = copied_bytes + recent_bytes - earlier_bytes;
      pending_group_count = 0;
      for (const SyncProgress& sync : syncs_) {
        total.remaining_bytes += sync.remaining_bytes;
        ++pending_group_count;
      }
      const uint64_t rate = (total.copied_bytes - previous.copied_bytes) / kInterval.count();
      total.bytes_per_second =
          previous.bytes_per_second == 0 ? rate : (previous.bytes_per_second + rate) / 2;
      membership.SetResyncProgress(total);
      previous = total;
    }
  }
}

}  // namespace wutong::block
