#include "fuse/open_permission.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <cstring>

namespace wutong::fuse {

bool IsOpenPermitted(const fs::InodeStatus& status, std::string_view access_acl,
                     const Credentials& credentials, uint32_t open_flags) {
  uint32_t required = (open_flags & O_ACCMODE) != O_WRONLY ? ACL_READ : 0;
  if ((open_flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) required |= ACL_WRITE;
  const auto grants = [required](uint32_t bits) { return (bits & required) == required; };
  const auto is_member = [&](uint32_t gid) {
    return std::ranges::count(credentials.gids, gid) > 0;
  };
  if (credentials.uid == 0) return true;
  if (credentials.uid == status.uid) return grants(status.mode >> 6);
  const uint32_t group_bits = status.mode >> 3;  // With an ACL, these are its mask.
  if (access_acl.empty()) return grants(is_member(status.gid) ? group_bits : status.mode);

  // User entries precede group entries.
  bool has_matching_group = false;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= access_acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, access_acl.data() + offset, sizeof(entry));
    const bool is_granted = grants(entry.e_perm & group_bits);
    if (entry.e_tag == ACL_USER && entry.e_id == credentials.uid) return is_granted;
    if ((entry.e_tag == ACL_GROUP_OBJ && is_member(status.gid)) ||
        (entry.e_tag == ACL_GROUP && is_member(entry.e_id))) {
      if (is_granted) return true;
      has_matching_group = true;
    }
  }
  return !has_matching_group && grants(status.mode);
}

}  // namespace wutong::fuse
