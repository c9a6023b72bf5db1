#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/sync.h"
#include "sim/history.h"

namespace wutong {

// Caches everything that the KernelCache contract allows, for as long as it allows. Its hits enter
// the history, so a missing invalidation shows as a stale read.
class ModelKernelCache final : public KernelCache {
 public:
  static constexpr Duration kTimeout = 1s;

  ModelKernelCache(EventLoop& loop, FileSystem& file_system)
      : loop_(loop), file_system_(file_system) {}

  void InvalidateInode(InodeNumber inode) override { attributes_.erase(inode); }
  Task<> InvalidateEntries(InodeNumber directory) override;
  Task<> InvalidateName(InodeNumber directory) override;

  // These must be called at the instant of the reply.
  void InsertEntry(const Operation& operation, const Entry& entry);
  void InsertAttributes(const Attributes& attributes);
  std::optional<InodeNumber> FindEntry(const Name& name) const;
  std::optional<Attributes> FindAttributes(InodeNumber inode) const;

  // What `operation` of this node may change is not cached between these calls.
  void BeginChange(const Operation& operation);
  void EndChange(const Operation& operation);
  // Like an unmount: caches nothing from now on.
  void Disable();
  // No later notification takes kTimeout, during which every node's entries would expire.
  void DisableBlockedNotifications() { may_block_notifications_ = false; }

 private:
  struct CachedEntry {
    InodeNumber inode = 0;
    bool is_directory = false;
    TimePoint deadline;
  };

  TimePoint ComputeDeadline() const;
  Task<> SimulateNotificationDelay();

  EventLoop& loop_;
  FileSystem& file_system_;
  bool is_enabled_ = true;
  bool may_block_notifications_ = true;
  std::map<Name, CachedEntry> entries_;
  std::map<InodeNumber, std::pair<Attributes, TimePoint>> attributes_;
  std::vector<const Operation*> changes_;
  // Changes that overlapped another one of their name. The kernel would have serialized them, so
  // their replies are not cached.
  std::set<const Operation*> overlapped_;
};

}  // namespace wutong
