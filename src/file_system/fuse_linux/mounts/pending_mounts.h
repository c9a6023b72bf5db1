#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <vector>

#include "fuse/pending_mount_tracker.h"

namespace wutong::fuse {

// The nested mounts of the previous mount whose paths were absent or unavailable when the new one
// was attached. Calls on such a path fail from its first lookup until it has its placeholder. Paths
// are relative to the mount point. Thread-safe.
class PendingMounts final : public PendingMountTracker {
 public:
  using Path = std::filesystem::path;

  // The file `record_path`, unless it is empty, keeps the paths for the node's next mount.
  explicit PendingMounts(Path record_path = {}) : record_path_(std::move(record_path)) {}

  void LoadPaths();
  void SavePaths();

  // Call this before the first lookup of any part of `path`.
  void TrackPath(const Path& path);
  void MarkPending(const Path& path);
  void RemovePath(const Path& path);
  bool HasPaths();
  // Whether `path` or an ancestor is pending.
  bool IsPathPending(const Path& path);
  // Returns the pending paths that lookups have found since the previous call, which may be none.
  // Returns nullopt if no path is left, or after Close.
  std::optional<std::vector<Path>> WaitForLookups();
  void Close();

  void RecordEntry(fs::InodeNumber parent, std::string_view name, fs::InodeNumber inode,
                   bool is_new_name) override;
  bool IsInodeTracked(fs::InodeNumber inode) override;
  bool IsInodePending(fs::InodeNumber inode) override;

 private:
  struct State {
    bool is_pending = false;
    bool was_found = false;
  };

  const State* FindState(fs::InodeNumber inode) const;

  const Path record_path_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool has_changed_ = false;
  bool is_closed_ = false;
  std::map<Path, State> states_;
  std::map<fs::InodeNumber, Path> inode_paths_;  // Those of `states_`, and their ancestors.
};

}  // namespace wutong::fuse
