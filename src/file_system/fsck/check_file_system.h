#pragma once

#include <functional>

#include "fsck/check_source.h"
#include "fsck/finding.h"

namespace wutong::fsck {

struct CheckOptions {
  // Also reads every copy of the file data, verifies its checksums and compares it.
  bool compares_data = false;
  // If false, the check also runs while a log cannot be written home or recovered. The changes in
  // the logs can then cause false findings.
  bool writes_logs_home = true;
  // Also follows the references in the copies that ClusterMap::FindUnverifiedCopy names. Their
  // groups still count as unavailable.
  bool scans_unverified_copies = false;
  // Receives the number of groups that the current scan has covered, and their total.
  std::function<void(size_t, size_t)> report_progress;
  // The first scan sums references in 2^`min_cell_bit_count` cells. Further scans narrow the
  // targets down until about `max_listed_count` targets and references remain.
  uint8_t min_cell_bit_count = 16;
  uint64_t max_listed_count = 1 << 19;
};

struct CheckReport {
  std::vector<Finding> findings;  // Empty if the file system is clean.
  uint64_t inode_count = 0;
  uint64_t data_block_count = 0;
  uint64_t pending_free_count = 0;  // Unlinked inodes that are still open or being freed.
  uint64_t scan_count = 0;
};

// Checks the whole file system, which may be in use. Takes no lock and changes nothing. The storage
// nodes scan their own blocks; the caller's memory grows only with the number of directories, of
// files that have map pages, and of findings. Fails if a scan cannot complete, because nodes keep
// failing or a recovery is stalled.
Task<Result<CheckReport>> CheckFileSystem(CheckSource& source, CheckOptions options = {});

}  // namespace wutong::fsck
