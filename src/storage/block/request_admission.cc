#include "block/request_admission.h"

#include <algorithm>

namespace wutong::block {

void RequestAdmission::Releaser::operator()(Account* account) const {
  CHECK(account->byte_count >= byte_count);
  account->byte_count -= byte_count;
  if (--account->request_counts.at(sender) == 0) account->request_counts.erase(sender);
}

RequestAdmission::RequestAdmission(cluster::Membership& membership, size_t max_bytes)
    : membership_(membership),
      max_bytes_(max_bytes),
      refusal_count_(membership.GetLoop().GetMetrics().GetValue("block_busy_refusals_total")) {}

Result<RequestAdmission::Permit> RequestAdmission::Admit(NodeId sender, RequestClass request_class,
                                                         size_t data_size) {
  if (sender == membership_.GetNodeId() || membership_.GetMap().feature_level < kFeatureLevel) {
    return Permit();
  }
  Account& account = accounts_[request_class];
  if (account.byte_count >= max_bytes_ &&
      (account.byte_count >= 2 * max_bytes_ || account.request_counts.contains(sender)) &&
      IsRuleEnabled("block_requests_are_bounded")) {
    ++refusal_count_;
    return MakeError(ErrorCode::kBusy, "disk {} has {} bytes of requests in progress",
                     request_class.disk, account.byte_count);
  }
  const size_t byte_count = data_size + kOverheadBytes;
  account.byte_count += byte_count;
  ++account.request_counts[sender];
  return Permit(&account, {sender, byte_count});
}

void WriteWindow::Releaser::operator()(WriteWindow* window) const {
  --window->write_count_;
  window->write_ended_.NotifyAll();
}

Task<WriteWindow::Permit> WriteWindow::Acquire() {
  const Semaphore::Permit turn = co_await turn_.Acquire();
  while (write_count_ >= static_cast<size_t>(max_write_count_) &&
         IsRuleEnabled("refused_writes_are_paced")) {
    co_await write_ended_.Wait();
  }
  ++write_count_;
  co_return Permit(this);
}

void WriteWindow::RecordResponse(bool is_refused) {
  // For each window of accepted writes. A faster growth would have more of them sent twice.
  constexpr double kGrowth = 0.125;
  if (is_refused) {
    max_write_count_ = std::max(1.0, max_write_count_ / 2);
  } else if (write_count_ >= static_cast<size_t>(max_write_count_)) {
    max_write_count_ += kGrowth / max_write_count_;
  }
}

}  // namespace wutong::block
