#include "monitor/prometheus_text.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "cluster/controller/slow_node_detector.h"
#include "monitor/health_warnings.h"
#include "monitor/metric_catalog.h"
#include "monitor/quota_warnings.h"
#include "monitor/storage_warnings.h"

namespace wutong::monitor {
namespace {

// The metrics named PREFIX_X_requests_total become one family, with X as a label.
struct LabelledFamily {
  std::string_view prefix;
  std::string_view name;
  std::string_view label;
  std::string_view help;
};

constexpr LabelledFamily kLabelledFamilies[] = {
    {"fuse_", "fuse_requests_total", "opcode", "Requests from the kernel."},
    {"rpc_method_", "rpc_requests_total", "method", "Calls that this node served."}};

std::string FormatLabel(std::string_view name, std::string_view value) {
  return fmt::format(
      "{}=\"{}\"", name,
      absl::StrReplaceAll(std::string(value), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

class TextWriter {
 public:
  // The type is that of a counter or a gauge, according to the name, unless it is given.
  void BeginFamily(std::string_view name, std::string_view help, std::string_view type = {}) {
    if (type.empty()) type = name.ends_with("_total") ? "counter" : "gauge";
    name_ = name;
    Append("# HELP wutong_{0} {1}\n# TYPE wutong_{0} {2}\n", name, help, type);
  }
  void AddSample(std::string_view labels, auto value, std::string_view suffix = {}) {
    Append("wutong_{}{}{{{}}} {}\n", name_, suffix, labels, value);
  }
  void AddScalar(std::string_view name, std::string_view help, auto value) {
    BeginFamily(name, help);
    Append("wutong_{} {}\n", name, value);
  }
  std::string TakeText() { return std::move(text_); }

 private:
  template <typename... Arguments>
  void Append(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  std::string_view name_;
  std::string text_;
};

void WriteLatencies(TextWriter& writer, const fuse::OperationLatencies& latencies) {
  writer.BeginFamily("operation_duration_seconds",
                     "Time from a request of the kernel to its reply.", "histogram");
  for (size_t operation = 0; operation < latencies.size(); ++operation) {
    const fuse::LatencyHistogram& histogram = latencies[operation];
    const std::string label = FormatLabel("operation", fuse::kTimedOperationNames[operation]);
    uint64_t count = 0;
    for (size_t bucket = 0; bucket + 1 < fuse::LatencyHistogram::kBucketCount; ++bucket) {
      const double bound = fuse::LatencyHistogram::GetUpperBound(bucket).count() / 1e9;
      count += histogram.counts[bucket];
      writer.AddSample(fmt::format("{},le=\"{}\"", label, bound), count, "_bucket");
    }
    writer.AddSample(label + ",le=\"+Inf\"", histogram.GetCount(), "_bucket");
    writer.AddSample(label, histogram.sum.count() / 1e9, "_sum");
    writer.AddSample(label, histogram.GetCount(), "_count");
  }
}

}  // namespace

std::string FormatNodeMetrics(std::string_view node_name, const Metrics& metrics,
                              const fuse::OperationLatencies& latencies) {
  TextWriter writer;
  writer.BeginFamily("node_info", "The name of this node.");
  writer.AddSample(FormatLabel("node", node_name), 1);
  std::map<std::string, int64_t> remaining = metrics.GetValues();
  const auto take_value = [&](std::string_view name) {
    const auto entry = remaining.extract(std::string(name));
    return entry ? entry.mapped() : 0;
  };
  for (const auto& [name, help] : GetMetricCatalog()) {
    if (const size_t index = name.find("microseconds"); index != std::string_view::npos) {
      writer.AddScalar(std::string(name).erase(index, std::string_view("micro").size()), help,
                       take_value(name) / 1e6);
    } else {
      writer.AddScalar(name, help, take_value(name));
    }
  }
  constexpr std::string_view kSuffix = "_requests_total";
  for (const LabelledFamily& family : kLabelledFamilies) {
    writer.BeginFamily(family.name, family.help);
    std::erase_if(remaining, [&](const auto& entry) {
      std::string_view name = entry.first;
      if (!name.starts_with(family.prefix) || !name.ends_with(kSuffix)) return false;
      name.remove_suffix(kSuffix.size());
      writer.AddSample(FormatLabel(family.label, name.substr(family.prefix.size())), entry.second);
      return true;
    });
  }
  for (const auto& [name, value] : remaining) writer.AddScalar(name, "An internal value.", value);
  WriteLatencies(writer, latencies);
  return writer.TakeText();
}

std::string FormatClusterMetrics(const Result<cluster::ClusterStatus>& status,
                                 const cluster::ClusterMap* map) {
  TextWriter writer;
  writer.AddScalar("cluster_health", "0 if ok, 1 if degraded, 2 if unavailable.",
                   std::to_underlying(status ? ComputeOverallHealth(*status)
                                             : cluster::ClusterHealth::kUnavailable));
  writer.BeginFamily("cluster_warning", "1 for each warning of 'wutong status'.");
  for (const HealthWarning& warning : status
                                          ? ListHealthWarnings(*status, map)
                                          : std::vector{MakeNoControllerWarning(status.error())}) {
    writer.AddSample(FormatLabel("code", warning.code), 1);
  }
  if (!status) return writer.TakeText();
  writer.AddScalar("cluster_capacity_bytes", "Capacity for file data, after replication.",
                   status->space.capacity_bytes);
  if (status->has_all_group_sizes) {
    writer.AddScalar("cluster_used_bytes", "Stored bytes, counting each replicated byte once.",
                     status->space.used_bytes);
  }
  writer.AddScalar("cluster_groups", "Placement groups.", status->group_count);
  writer.AddScalar("cluster_degraded_groups", "Available groups with too few complete replicas.",
                   status->degraded_group_count);
  writer.AddScalar("cluster_unavailable_groups", "Groups that cannot be written.",
                   status->unavailable_groups.size());
  writer.AddScalar("cluster_pending_recoveries", "Logs of fenced nodes that await replay.",
                   status->pending_recoveries.size());
  writer.AddScalar("cluster_resync_remaining_bytes", "Estimated bytes that resync must still copy.",
                   status->resync.remaining_bytes);
  writer.BeginFamily("cluster_quotas", "Quotas of directories, by state.");
  using enum cluster::QuotaState;
  for (const cluster::QuotaState state : {kOk, kNearLimit, kExceeded, kFarExceeded}) {
    writer.AddSample(FormatLabel("state", GetQuotaStateName(state)),
                     std::ranges::count(status->quotas.records, state,
                                        [](const auto& entry) { return entry.second.state; }));
  }
  writer.BeginFamily("cluster_node_slow", "1 for each node that is demoted, with the cause.");
  for (const cluster::NodeStatus& node : status->nodes) {
    if (!node.record.slowness.IsSlow()) continue;
    writer.AddSample(
        FormatLabel("node", node.record.name) + "," +
            FormatLabel("cause", cluster::GetSlowCauseName(node.record.slowness.cause)),
        1);
  }
  writer.BeginFamily("cluster_node_release", "1 for each node whose release is known, with it.");
  for (const cluster::NodeStatus& node : status->nodes) {
    if (node.record.release.empty()) continue;
    writer.AddSample(
        FormatLabel("node", node.record.name) + "," + FormatLabel("release", node.record.release),
        1);
  }
  writer.BeginFamily("cluster_node_up", "1 if the node is a member and its heartbeats arrive.");
  for (const cluster::NodeStatus& node : status->nodes) {
    if (!node.has_reported || node.record.IsTransient()) continue;
    writer.AddSample(FormatLabel("node", node.record.name), node.is_responsive ? 1 : 0);
  }
  return writer.TakeText();
}

}  // namespace wutong::monitor
