// The quotas of directories, as the cluster map records them. It has no usage, so an epoch is
// needed only when a state changes. See docs/quotas.md.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"

namespace wutong::cluster {

inline constexpr size_t kMaxQuotaCount = 1000;

// Ascending and never reused. 0 stands for no quota.
using QuotaId = uint64_t;

// By the share of a limit that is used.
enum class QuotaState : uint8_t {
  kOk,
  kNearLimit,    // From 90% on.
  kExceeded,     // From 100% on. No inode is created.
  kFarExceeded,  // From 110% of the bytes on. Large files take no write either.
};

// 0 stands for no limit.
struct QuotaLimits {
  uint64_t byte_count = 0;
  uint64_t inode_count = 0;

  friend bool operator==(const QuotaLimits&, const QuotaLimits&) = default;
};

struct QuotaRecord {
  BlockNumber directory = 0;  // Its inode.
  QuotaLimits limits;
  std::string path;  // From the root, for reports. It follows a rename within seconds.
  QuotaState state = QuotaState::kOk;
  QuotaState enforced_state = QuotaState::kOk;  // The highest of it and the enclosing quotas.

  friend bool operator==(const QuotaRecord&, const QuotaRecord&) = default;
};

struct QuotaTable {
  QuotaId last_id = 0;
  std::map<QuotaId, QuotaRecord> records;

  // Returns 0 if `id` has been removed. An id from a later map counts as active.
  QuotaId GetActiveId(QuotaId id) const { return id > last_id || records.contains(id) ? id : 0; }
  // Returns 0 if `directory` has no quota of its own.
  QuotaId FindByDirectory(BlockNumber directory) const {
    const auto entry = std::ranges::find_if(
        records, [=](const auto& item) { return item.second.directory == directory; });
    return entry == records.end() ? 0 : entry->first;
  }
  QuotaState GetEnforcedState(QuotaId id) const {
    const auto entry = records.find(id);
    return entry == records.end() ? QuotaState::kOk : entry->second.enforced_state;
  }
  friend bool operator==(const QuotaTable&, const QuotaTable&) = default;
};

// Adds a quota, or changes those of its limits that are set.
struct SetQuota {
  BlockNumber directory = 0;
  std::string path;
  std::optional<uint64_t> byte_count;
  std::optional<uint64_t> inode_count;
};
struct RemoveQuota {
  QuotaId id = 0;
};
// Replaces paths and states. An entry whose limits differ from the map's is ignored.
struct UpdateQuotas {
  std::map<QuotaId, QuotaRecord> records;
};

using QuotaChange = std::variant<SetQuota, RemoveQuota, UpdateQuotas>;

}  // namespace wutong::cluster
