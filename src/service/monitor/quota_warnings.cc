#include "monitor/quota_warnings.h"

#include <fmt/format.h>

namespace wutong::monitor {
namespace {

using cluster::QuotaState;

// Returns the directories whose states are from `first` to `last`, or "" if there are none.
std::string DescribeDirectories(const cluster::QuotaTable& table, QuotaState first,
                                QuotaState last) {
  constexpr size_t kMaxListedCount = 3;
  std::vector<std::string> paths;
  for (const auto& [id, record] : table.records) {
    if (record.state >= first && record.state <= last)
      paths.push_back(fmt::format("{:?}", record.path));
  }
  if (paths.size() > kMaxListedCount) {
    paths[kMaxListedCount] = fmt::format("and {} more", paths.size() - kMaxListedCount);
    paths.resize(kMaxListedCount + 1);
  }
  return fmt::format("{}", fmt::join(paths, ", "));
}

}  // namespace

std::string_view GetQuotaStateName(QuotaState state) {
  switch (state) {
    case QuotaState::kOk:
      return "ok";
    case QuotaState::kNearLimit:
      return "near_limit";
    case QuotaState::kExceeded:
      return "exceeded";
    default:
      return "far_exceeded";
  }
}

std::vector<HealthWarning> ListQuotaWarnings(const cluster::QuotaTable& table) {
  std::vector<HealthWarning> warnings;
  const auto add_warning = [&](std::string_view code, std::string_view condition, QuotaState first,
                               QuotaState last) {
    if (const std::string paths = DescribeDirectories(table, first, last); !paths.empty()) {
      warnings.push_back({code, false, fmt::format("{}: {}", condition, paths),
                          "'wutong quota list' has the usage; delete files, or raise the limit "
                          "with 'wutong quota set'"});
    }
  };
  add_warning("QUOTA_EXCEEDED", "quota exceeded, so new files fail with EDQUOT",
              QuotaState::kExceeded, QuotaState::kFarExceeded);
  add_warning("QUOTA_NEAR_LIMIT", "over 90% of the quota is used", QuotaState::kNearLimit,
              QuotaState::kNearLimit);
  return warnings;
}

}  // namespace wutong::monitor
