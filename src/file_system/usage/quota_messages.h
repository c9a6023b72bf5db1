// The requests with which quotas are counted, listed and changed.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/map/quota_table.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::usage {

using cluster::QuotaId;

struct QuotaSum {
  uint64_t byte_count = 0;
  uint64_t inode_count = 0;
  uint64_t pending_directory_count = 0;  // Their entries may not be counted yet.

  QuotaSum& operator+=(const QuotaSum& other) {
    byte_count += other.byte_count;
    inode_count += other.inode_count;
    pending_directory_count += other.pending_directory_count;
    return *this;
  }
};
using QuotaSums = std::map<QuotaId, QuotaSum>;

// Of the groups whose primary the sender is, and that it has counted since it became that.
struct QuotaReport {
  std::vector<GroupId> groups;
  QuotaSums sums;
  Duration age{};  // Since the start of the earliest of those counts.
};
struct QuotaReportRequest {
  static constexpr rpc::MethodId kMethod = 107;
  using Response = QuotaReport;
  static constexpr size_t kBaseFieldCount = 0;

  std::set<QuotaId> removed_quotas;  // The report includes the inodes that still have their tags.
};

// It includes nested quotas.
struct QuotaUsage {
  uint64_t byte_count = 0;
  uint64_t inode_count = 0;
  Duration age{};
  bool is_counting = true;  // Some inodes may not be included yet.
};
// For the collector. It omits the quotas that it has not seen yet.
struct QuotaUsageRequest {
  static constexpr rpc::MethodId kMethod = 108;
  using Response = std::map<QuotaId, QuotaUsage>;
};

// The receiver passes it to the controller, and answers when its map has the change.
struct ChangeQuotaRequest {
  static constexpr rpc::MethodId kMethod = 109;
  using Response = rpc::EmptyResponse;
  cluster::QuotaChange change;
};

}  // namespace wutong::usage
