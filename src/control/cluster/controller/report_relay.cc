#include "cluster/controller/report_relay.h"

#include "base/safety_rules.h"

namespace wutong::cluster {
namespace {

constexpr Duration kMaxCollectionTime = 500ms;
constexpr Duration kMaxReportInterval = 100ms;
constexpr Duration kReportLifetime = kMaxRelayTimeout + 10s;

}  // namespace

Result<> ReportRelay::AddReport(Incarnation client, EmptyReport report) {
  if (!map_.IsLive(client) || report.last_epoch > map_.epoch) {
    return MakeError(ErrorCode::kStaleEpoch,
                     "cannot relay a report of incarnation {} on epoch {} in epoch {}", client,
                     report.last_epoch, map_.epoch);
  }
  Client& entry = clients_[client];
  entry.last_epoch = std::max(entry.last_epoch, report.last_epoch);
  entry.reports.emplace_back(loop_.GetTime() + kReportLifetime, std::move(report));
  entry.changed.NotifyAll();
  last_report_time_ = loop_.GetTime();
  return {};
}

Task<CollectedEmptyReports> ReportRelay::CollectReports(CollectEmptyReportsRequest request) {
  const Epoch epoch = request.primary_epoch;
  std::vector<Incarnation> awaited;
  for (const auto& [incarnation, record] : map_.incarnations) {
    if (record.join_epoch < epoch) awaited.push_back(incarnation);
  }
  const TimePoint start_time = loop_.GetTime();
  const auto get_deadline = [&] {
    // A repeated request, which follows the last report by that interval, waits the whole time.
    const TimePoint early_deadline = last_report_time_ + kMaxReportInterval;
    return std::min(start_time + kMaxCollectionTime,
                    early_deadline > start_time ? early_deadline : TimePoint::max());
  };
  for (const Incarnation client : awaited) {
    while (map_.IsLive(client) && clients_[client].last_epoch < epoch &&
           loop_.GetTime() < get_deadline()) {
      co_await clients_[client].changed.WaitUntil(
          std::min(get_deadline(), loop_.GetTime() + kMaxReportInterval));
    }
  }

  // A client that has seen a later master of a group reports nothing about the earlier one.
  CollectedEmptyReports collected{std::move(request.groups)};
  std::erase_if(collected.groups, [&](GroupId group) {
    return group >= map_.groups.size() ||
           (map_.groups[group].primary_epoch != epoch && IsRuleEnabled("relay_checks_mastership"));
  });
  for (const auto& [client, entry] : clients_) {
    for (const auto& [expiry_time, report] : entry.reports) {
      if (epoch < report.first_epoch || epoch > report.last_epoch) continue;
      collected.highest_version = std::max(collected.highest_version, report.highest_version);
      std::vector<GroupId>& excluded = collected.excluded_groups_by_client[client];
      for (const GroupId group : collected.groups) {
        if (std::ranges::binary_search(report.excluded_groups, group)) excluded.push_back(group);
      }
    }
  }
  co_return collected;
}

void ReportRelay::RemoveExpiredReports() {
  for (auto& [client, entry] : clients_) {
    while (!entry.reports.empty() && entry.reports.front().first <= loop_.GetTime()) {
      entry.reports.pop_front();
    }
  }
  std::erase_if(clients_, [this](const auto& entry) {
    return !map_.incarnations.contains(entry.first) && !entry.second.changed.HasWaiters();
  });
}

}  // namespace wutong::cluster
