#include "monitor/node_observer.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include "cluster/member/operator_client.h"
#include "runtime/combinators.h"

namespace wutong::monitor {
namespace {

constexpr Duration kStatusTimeout = 3s;
constexpr Duration kReportTimeout = 1s;
constexpr Duration kCollectorTimeout = 4s;
constexpr Duration kMinInterval = 1s;
constexpr Duration kMaxInterval = 10s;
constexpr size_t kReportedDirectoryCount = 10;
constexpr size_t kMaxReportedPathLength = 512;

// The first live node that is not a controller, or else the first live one.
const cluster::NodeRecord* ChooseCollector(const cluster::ClusterMap& map) {
  const cluster::NodeRecord* collector = nullptr;
  for (const auto& [id, record] : map.nodes) {
    if (record.incarnation == 0) continue;
    if (!record.is_controller) return &record;
    if (collector == nullptr) collector = &record;
  }
  return collector;
}

int64_t CountMicroseconds(timeval time) { return time.tv_sec * 1'000'000 + time.tv_usec; }

}  // namespace

NodeObserver::NodeObserver(EventLoop& loop, node::Node& node,
                           std::shared_ptr<fuse::RequestStatistics> statistics)
    : loop_(loop), node_(node), statistics_(std::move(statistics)), scope_(loop) {
  rpc::RpcEndpoint& rpc = node.GetRpcEndpoint();
  report_registration_ = rpc.Serve<ActivityReportRequest>(
      scope_, [this](rpc::CallHeader, ActivityReportRequest) { return TakeReport(); });
  collector_registration_ =
      rpc.Serve<ClusterActivityRequest>(scope_, [this](rpc::CallHeader, ClusterActivityRequest) {
        return collected_activity_.Get([this] { return CollectActivity(); });
      });
}

const cluster::ClusterMap* NodeObserver::GetMap() {
  const node::IncarnationComponents* incarnation = node_.GetIncarnation();
  return incarnation == nullptr ? nullptr : &incarnation->membership->GetMap();
}

const Metrics& NodeObserver::SampleMetrics() {
  Metrics& metrics = loop_.GetMetrics();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  metrics.GetValue("node_cpu_microseconds_total") =
      CountMicroseconds(usage.ru_utime) + CountMicroseconds(usage.ru_stime);
  metrics.GetValue("node_peak_memory_bytes") = usage.ru_maxrss * kKiB;
  const node::IncarnationComponents* incarnation = node_.GetIncarnation();
  metrics.GetValue("node_has_lease") =
      incarnation != nullptr && incarnation->membership->HasLease();
  int64_t& capacity_bytes = metrics.GetValue("node_disk_capacity_bytes") = 0;
  int64_t& used_bytes = metrics.GetValue("node_disk_used_bytes") = 0;
  for (const auto& store : node_.GetDiskManager().ListStores()) {
    capacity_bytes += store->GetUsage().capacity_bytes;
    used_bytes += store->GetUsage().used_bytes;
  }
  return metrics;
}

Task<Result<cluster::ClusterStatus>> NodeObserver::QueryStatus() {
  return cluster::QueryClusterStatus(node_.GetRpcEndpoint(), node_.GetControllers(),
                                     kStatusTimeout);
}

Task<HealthWarning> NodeObserver::DiagnoseControllers(Error error) {
  // The configuration may name controllers that have been removed.
  std::vector<Address> controllers = node_.GetControllers();
  if (const cluster::ClusterMap* map = GetMap()) {
    std::erase_if(controllers, [map](const Address& address) {
      return std::ranges::none_of(
          map->nodes, [&](const auto& entry) { return entry.second.address == address; });
    });
  }
  std::vector<Address> refusing_addresses;
  const auto reports = co_await cluster::CollectVoterReports(node_.GetRpcEndpoint(), controllers,
                                                             {}, &refusing_addresses);
  HealthWarning warning = MakeNoControllerWarning(error, std::move(controllers), reports);
  if (const cluster::ClusterMap* map = GetMap()) {
    std::vector<std::string_view> silent_names;
    for (const auto& [id, record] : map->nodes) {
      if (record.is_controller &&
          std::ranges::count(reports, record.address, &cluster::VoterReport::address) == 0) {
        silent_names.emplace_back(record.name);
      }
    }
    if (!silent_names.empty()) {
      warning.detail += fmt::format("; no answer from {}", fmt::join(silent_names, ", "));
    }
  }
  if (reports.empty() && !refusing_addresses.empty()) {
    warning.detail = fmt::format(
        "the controller at {} refuses this node's key, so the cluster may have removed this node",
        refusing_addresses.front());
    warning.remedy = "stop this node; to add it again, run 'wutong node rekey'";
  }
  co_return warning;
}

Task<Result<cluster::ClusterStatus>> NodeObserver::GetRecentStatus() {
  return recent_status_.Get([this] { return QueryStatus(); });
}

Task<Result<ClusterActivity>> NodeObserver::GetRecentActivity() {
  return recent_activity_.Get([this] { return QueryCollector(); });
}

ActivityReport NodeObserver::SampleTotals() {
  return {loop_.GetTime().time_since_epoch(), ReadActivityCounters(SampleMetrics()),
          static_cast<uint64_t>(loop_.GetMetrics().GetValue("fuse_stalled_requests")),
          statistics_->latencies};
}

Task<Result<ActivityReport>> NodeObserver::TakeReport() {
  const ActivityReport totals = SampleTotals();
  ActivityReport report = SubtractTotals(totals, std::exchange(reported_totals_, totals));
  statistics_->sampling_end = loop_.GetTime() + kMaxInterval;
  for (const auto [inode, count] : TakeBusiestDirectories()) {
    std::string path = node_.GetFileSystem().DescribePath(inode);
    if (path.size() > kMaxReportedPathLength) {
      // A name has at most 255 bytes, so a separator follows, and no character is split.
      path.replace(0, path.find('/', path.size() - kMaxReportedPathLength), "...");
    }
    report.directories.push_back({inode, std::move(path), count});
  }
  report.callers = co_await RunBlocking(
      [threads = std::exchange(statistics_->callers, {})] { return SummarizeCallers(threads); });
  co_return report;
}

// A read or write counts for the directory of its file.
std::vector<fuse::TopInodeSketch::Item> NodeObserver::TakeBusiestDirectories() {
  std::map<fs::InodeNumber, uint64_t> counts;
  for (const auto [inode, count] : statistics_->directories.TakeTopItems(kReportedDirectoryCount)) {
    counts[inode] = count;
  }
  for (const auto& [file, count] : std::exchange(statistics_->file_io_counts, {})) {
    if (const fs::InodeNumber parent = node_.GetFileSystem().FindCachedParent(file)) {
      counts[parent] += count;
    }
  }
  std::vector<fuse::TopInodeSketch::Item> items;
  items.reserve(counts.size());
  for (const auto& [inode, count] : counts) items.push_back({inode, count});
  std::ranges::sort(items, std::greater(), &fuse::TopInodeSketch::Item::count);
  items.resize(std::min(items.size(), kReportedDirectoryCount));
  return items;
}

Task<Result<ClusterActivity>> NodeObserver::QueryCollector() {
  const cluster::NodeRecord* collector = GetMap() == nullptr ? nullptr : ChooseCollector(*GetMap());
  if (collector == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "the node is not a member");
  }
  const Address address = collector->address;
  co_return co_await node_.GetRpcEndpoint().Call(address, {}, ClusterActivityRequest{},
                                                 {rpc::Channel::kControl, kCollectorTimeout});
}

Task<Result<ClusterActivity>> NodeObserver::CollectActivity() {
  if (loop_.GetTime() - poll_time_ > kMaxInterval) {
    co_await PollNodes();  // These reports cover the time without a viewer.
    co_await Sleep(poll_time_ + kMinInterval - loop_.GetTime());
  }
  co_return co_await PollNodes();
}

Task<ClusterActivity> NodeObserver::PollNodes() {
  const TimePoint now = loop_.GetTime();
  const Duration interval = now - std::exchange(poll_time_, now);
  std::vector<NodeId> ids;
  std::vector<Task<Result<ActivityReport>>> calls;
  if (const cluster::ClusterMap* map = GetMap()) {
    for (const auto& [id, record] : map->nodes) {
      if (record.incarnation == 0) continue;
      ids.push_back(id);
      calls.push_back(PollNode(record.address));
    }
  }
  std::vector<Result<ActivityReport>> results = co_await WhenAll(std::move(calls));
  std::vector<std::pair<NodeId, ActivityReport>> reports;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) reports.emplace_back(ids[index], *std::move(results[index]));
  }
  ClusterActivity activity = MergeReports(reports, interval);
  activity.wall_time = loop_.GetWallTime();
  co_return activity;
}

Task<Result<ActivityReport>> NodeObserver::PollNode(Address address) {
  co_return co_await node_.GetRpcEndpoint().Call(address, {}, ActivityReportRequest{},
                                                 {rpc::Channel::kControl, kReportTimeout});
}

}  // namespace wutong::monitor
