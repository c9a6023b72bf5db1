#include "fs/files/crash_reports.h"

namespace wutong::fs {

Version GetFenceVersion(const cluster::NodeRecord& node) {
  return node.fence_tick == 0 ? UINT64_MAX : GetFirstVersion(node.fence_tick + 1) - 1;
}

const std::map<InodeNumber, CrashReports::Loss>& CrashReports::GetLosses() const {
  UpdateIndex();
  return losses_;
}

const CrashReports::Loss* CrashReports::FindLoss(InodeNumber inode) const {
  UpdateIndex();
  const auto loss = losses_.find(inode);
  return loss == losses_.end() ? nullptr : &loss->second;
}

const std::set<CrashReports::Mark>& CrashReports::GetUnusedMarks() const {
  UpdateIndex();
  return unused_marks_;
}

void CrashReports::UpdateIndex() const {
  if (std::exchange(epoch_, map_.epoch) == map_.epoch) return;
  losses_.clear();
  unused_marks_.clear();
  const auto is_valid = [this](InodeNumber inode) {
    return GetGroupId(inode) < map_.groups.size();
  };
  for (const auto& [id, node] : map_.nodes) {
    for (const InodeNumber inode : node.fence.files.lost_inodes) {
      if (is_valid(inode) && losses_[inode].fence_version < GetFenceVersion(node)) {
        losses_[inode] = {GetFenceVersion(node), id};
      }
    }
    for (const InodeNumber inode : node.fence.files.unused_mark_inodes) {
      if (is_valid(inode)) unused_marks_.emplace(inode, node.fence.incarnation);
    }
  }
}

}  // namespace wutong::fs
