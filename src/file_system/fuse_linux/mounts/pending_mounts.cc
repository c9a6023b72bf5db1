#include "fuse_linux/mounts/pending_mounts.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/log.h"
#include "host/files.h"

namespace wutong::fuse {

void PendingMounts::LoadPaths() {
  const std::string record = host::ReadWholeFile(record_path_).value_or("");
  const std::vector<std::string> paths = absl::StrSplit(record, '\0', absl::SkipEmpty());
  for (const std::string& path : paths) MarkPending(path);
}

void PendingMounts::SavePaths() {
  std::string record;
  {
    const std::scoped_lock lock(mutex_);
    if (is_closed_ || record_path_.empty()) return;
    for (const auto& [path, state] : states_) record += path.native() + '\0';
  }
  if (host::ReadWholeFile(record_path_).value_or("") == record) return;
  const Result<> result = record.empty() ? host::RemoveRecursively(record_path_)
                                         : host::ReplaceFile(record_path_, record);
  if (!result) {
    Log(LogLevel::kWarning, "cannot record the lost nested mounts for the next start: {}",
        result.error().message);
  }
}

void PendingMounts::TrackPath(const Path& path) {
  const std::scoped_lock lock(mutex_);
  states_[path] = {};
}

void PendingMounts::MarkPending(const Path& path) {
  const std::scoped_lock lock(mutex_);
  states_[path].is_pending = has_changed_ = true;
}

void PendingMounts::RemovePath(const Path& path) {
  const std::scoped_lock lock(mutex_);
  states_.erase(path);
}

bool PendingMounts::HasPaths() {
  const std::scoped_lock lock(mutex_);
  return !states_.empty();
}

bool PendingMounts::IsPathPending(const Path& path) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(states_, [&path](const auto& item) {
    return item.second.is_pending && host::IsPathWithin(path, item.first);
  });
}

std::optional<std::vector<PendingMounts::Path>> PendingMounts::WaitForLookups() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return has_changed_ || states_.empty() || is_closed_; });
  if (!std::exchange(has_changed_, false) || is_closed_) return std::nullopt;
  std::vector<Path> paths;
  for (auto& [path, state] : states_) {
    if (std::exchange(state.was_found, false)) paths.push_back(path);
  }
  return paths;
}

void PendingMounts::Close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  changed_.notify_all();
}

void PendingMounts::RecordEntry(fs::InodeNumber parent, std::string_view name,
                                fs::InodeNumber inode, bool is_new_name) {
  const std::scoped_lock lock(mutex_);
  if (states_.empty()) return;
  const bool has_parent = parent == fs::kRootInode || inode_paths_.contains(parent);
  const Path path = has_parent ? inode_paths_[parent] / name : Path();
  if (const auto previous = inode_paths_.extract(inode); previous && previous.mapped() != path) {
    std::erase_if(inode_paths_, [&previous](const auto& item) {
      return host::IsPathWithin(item.second, previous.mapped());
    });
  }
  if (!has_parent) return;
  const auto state = states_.lower_bound(path);
  if (state == states_.end() || !host::IsPathWithin(state->first, path)) return;
  inode_paths_[inode] = path;
  if (state->first != path) return;
  state->second.was_found = has_changed_ = true;
  if (is_new_name) states_.erase(state);
  changed_.notify_all();
}

bool PendingMounts::IsInodeTracked(fs::InodeNumber inode) {
  const std::scoped_lock lock(mutex_);
  return FindState(inode) != nullptr;
}

bool PendingMounts::IsInodePending(fs::InodeNumber inode) {
  const std::scoped_lock lock(mutex_);
  const State* const state = FindState(inode);
  return state != nullptr && state->is_pending;
}

const PendingMounts::State* PendingMounts::FindState(fs::InodeNumber inode) const {
  const auto path = inode_paths_.find(inode);
  const auto state = path == inode_paths_.end() ? states_.end() : states_.find(path->second);
  return state == states_.end() ? nullptr : &state->second;
}

}  // namespace wutong::fuse
