#pragma once

#include <string>

#include "usage/usage_tree.h"

namespace wutong::cli {

struct UsageQuery {
  std::string path;
  size_t max_depth = 1;
  int64_t min_change_seconds = INT64_MIN;
};

// Returns the directories at and below `query.path`, as usage::Subtree::TakeTotals. The storage
// nodes send only numbers. Names come from listings through the mount, so a directory has one only
// if it is within `max_depth` and this process may list it.
Result<std::vector<usage::Subtree::Directory>> CollectUsage(const UsageQuery& query);

}  // namespace wutong::cli
