#include "cluster/edits/quota_edits.h"

namespace wutong::cluster {
namespace {

bool IsLimitRaised(uint64_t old_limit, uint64_t new_limit) {
  return old_limit != 0 && (new_limit == 0 || new_limit > old_limit);
}

struct QuotaEditor {
  Result<> operator()(const SetQuota& change) const {
    if (sequence <= last_sequence) return {};
    QuotaId id = table.FindByDirectory(change.directory);
    QuotaRecord record = id == 0 ? QuotaRecord{change.directory} : table.records.at(id);
    const QuotaLimits limits{change.byte_count.value_or(record.limits.byte_count),
                             change.inode_count.value_or(record.limits.inode_count)};
    if (id == 0) {
      if (table.records.size() >= kMaxQuotaCount) {
        return MakeError(ErrorCode::kConflict, "the cluster has {} quotas, which is the maximum",
                         kMaxQuotaCount);
      }
      // A restored map can lack the ids of stored inodes, but its tick exceeds them.
      id = table.last_id = std::max(table.last_id + 1, tick);
    }
    // A state falls only after a complete count, which an unavailable group prevents.
    if (IsLimitRaised(record.limits.byte_count, limits.byte_count) ||
        IsLimitRaised(record.limits.inode_count, limits.inode_count)) {
      record.state = record.enforced_state = QuotaState::kOk;
    }
    record.limits = limits;
    record.path = change.path;
    table.records[id] = std::move(record);
    last_sequence = sequence;
    return {};
  }

  Result<> operator()(const RemoveQuota& change) const {
    table.records.erase(change.id);
    return {};
  }

  Result<> operator()(const UpdateQuotas& change) const {
    for (const auto& [id, record] : change.records) {
      const auto entry = table.records.find(id);
      if (entry != table.records.end() && entry->second.limits == record.limits) {
        entry->second = record;
      }
    }
    return {};
  }

  QuotaTable& table;
  uint64_t tick;
  uint64_t sequence;
  uint64_t& last_sequence;
};

}  // namespace

Result<> ApplyQuotaChange(ClusterMap& map, Incarnation sender, uint64_t sequence,
                          const QuotaChange& change) {
  return std::visit(QuotaEditor{map.quotas, map.tick, sequence,
                                map.incarnations.at(sender).quota_change_sequence},
                    change);
}

}  // namespace wutong::cluster
