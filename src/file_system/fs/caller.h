// The process on whose behalf a call runs. The kernel checks it against a copy of the inode that a
// peer can outdate, so the file system verifies that check under the inode's lock.
#pragma once

#include <boost/container/small_vector.hpp>

#include "fs/file_system.h"

namespace wutong::fs {

// All of an inode that a permission check depends on.
struct Permissions {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t acl_checksum = 0;
  friend bool operator==(const Permissions&, const Permissions&) = default;
};

inline Permissions GetPermissions(const Attributes& attributes) {
  const InodeStatus& status = attributes.status;
  return {status.mode, status.uid, status.gid, attributes.acl_checksum};
}

struct IdRange {
  uint32_t first = 0;
  uint32_t count = UINT32_MAX;
};

struct Privileges {
  std::vector<uint32_t> gids;  // The supplementary groups.
  uint64_t capabilities = 0;   // The effective set.
  // The ids that the thread's user namespace maps. Its capabilities apply only to their inodes.
  std::vector<IdRange> mapped_uids{IdRange()};
  std::vector<IdRange> mapped_gids{IdRange()};
  std::optional<uint32_t> uid;  // The thread's own file system uid.
};

struct Caller {
  uint32_t uid = 0;
  uint32_t gid = 0;
  // While this is unset, a check whose result could depend on it fails.
  std::optional<Privileges> privileges;
  // The kernel has permitted the call for these. An inode that still has them needs no check.
  boost::container::small_vector<std::pair<InodeNumber, Permissions>, 4> checked_inodes;
  // A rename or removal fails with ESTALE unless the inode that it would remove is each of these.
  boost::container::small_vector<InodeNumber, 2> expected_removals;
  // The same for the inode that a rename would move.
  std::optional<InodeNumber> expected_source;
};

}  // namespace wutong::fs
