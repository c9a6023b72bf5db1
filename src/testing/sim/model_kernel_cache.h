#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/sync.h"
#include "sim/history.h"

namespace wutong::sim {

// Caches everything that the KernelCache contract allows, for as long as it allows. Its hits enter
// the history, so a missing invalidation shows as a stale read.
class ModelKernelCache final : public fs::KernelCache {
 public:
  static constexpr Duration kTimeout = 1s;

  ModelKernelCache(EventLoop& loop, fs::FileSystem& file_system)
      : loop_(loop), file_system_(file_system) {}

  void InvalidateInode(fs::InodeNumber inode) override { attributes_.erase(inode); }
  void InvalidateAbsences(fs::InodeNumber directory) override;
  void InvalidateName(fs::InodeNumber inode) override;
  Task<> WaitForInodeInvalidation(fs::InodeNumber inode) override;

  // These must be called at the instant of the reply.
  void InsertEntry(const Operation& operation, const fs::Entry& entry);
  void InsertAttributes(const fs::Attributes& attributes);
  std::optional<fs::InodeNumber> FindEntry(const Name& name) const;
  std::optional<fs::Attributes> FindAttributes(fs::InodeNumber inode) const;

  // What `operation` of this node may change is not cached between these calls.
  void BeginChange(const Operation& operation);
  void EndChange(const Operation& operation);
  // Like an unmount: caches nothing from now on.
  void Disable();
  // No later notification takes kTimeout, during which every node's entries would expire.
  void DisableBlockedNotifications() { may_block_notifications_ = false; }

 private:
  struct CachedEntry {
    fs::InodeNumber inode = 0;
    TimePoint deadline;
  };

  TimePoint ComputeDeadline() const;

  EventLoop& loop_;
  fs::FileSystem& file_system_;
  bool is_enabled_ = true;
  bool may_block_notifications_ = true;
  bool has_notification_ = false;  // Since the last WaitForInodeInvalidation.
  std::map<Name, CachedEntry> entries_;
  std::map<fs::InodeNumber, std::pair<fs::Attributes, TimePoint>> attributes_;
  std::vector<const Operation*> changes_;
  // Changes that overlapped another one of their name. The kernel would have serialized them, so
  // their replies are not cached.
  std::set<const Operation*> overlapped_;
};

}  // namespace wutong::sim
