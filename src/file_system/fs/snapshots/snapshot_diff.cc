#include "fs/snapshots/snapshot_diff.h"

#include <sys/stat.h>

#include <deque>
#include <set>

#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr size_t kConcurrentLookupCount = 8;

// What one name refers to in the two snapshots. An `inode` of 0 is an absent name.
struct EntryPair {
  StoredEntry old_entry;
  StoredEntry new_entry;
};

std::string AppendName(const std::string& directory_path, const StoredEntry& entry) {
  return directory_path + entry.name + (S_ISDIR(entry.type) ? "/" : "");
}

class SnapshotDiff {
 public:
  SnapshotDiff(const SnapshotClient& client, SnapshotId old_snapshot, SnapshotId new_snapshot)
      : client_(client), old_snapshot_(old_snapshot), new_snapshot_(new_snapshot) {}

  Task<Result<std::vector<PathChange>>> Run() {
    CO_TRY(co_await client_.ScanAllGroups(SnapshotChangesRequest{old_snapshot_, new_snapshot_},
                                          std::bind_front(&SnapshotDiff::AddChanges, this)));
    for (const auto& [location, pair] : entries_) {
      if (pair.old_entry.inode == pair.new_entry.inode) continue;
      // In any other directory, the comparison of one of its ancestors covers it.
      if (const auto path = CO_TRY(co_await FindCommonPath(location.first))) {
        pending_pairs_.emplace_back(*path, pair);
      }
    }
    CO_TRY(co_await ComparePendingPairs());

    auto next = modified_inodes_.begin();
    const auto report_inodes = [&]() -> Task<Result<>> {
      while (next != modified_inodes_.end()) CO_TRY(co_await ReportModifiedInode(*next++));
      co_return {};
    };
    std::vector<Task<Result<>>> workers;
    while (workers.size() < kConcurrentLookupCount) workers.push_back(report_inodes());
    CO_TRY(co_await WhenAllSucceed(std::move(workers)));
    if (!unnamed_inodes_.empty()) CO_TRY(co_await FindUnnamedInodes());

    std::vector<PathChange> changes;
    changes.reserve(changes_.size());
    for (const auto& [path, kind] : changes_) changes.push_back({path.empty() ? "./" : path, kind});
    std::ranges::sort(changes);
    co_return changes;
  }

 private:
  void AddChanges(SnapshotChangePage& page) {
    for (ChangedEntry& changed : page.entries) {
      EntryPair& pair = entries_[{changed.directory, changed.entry.name}];
      (changed.is_added ? pair.new_entry : pair.old_entry) = std::move(changed.entry);
    }
    modified_inodes_.insert(page.modified_inodes.begin(), page.modified_inodes.end());
  }

  // Returns the path of `directory`, if the same directories lead to it in both snapshots.
  Task<Result<std::optional<std::string>>> FindCommonPath(InodeNumber directory) {
    std::vector<std::pair<InodeNumber, std::string>> descendants;
    while (!common_paths_.contains(directory)) {
      const auto old_inode =
          CO_TRY(co_await client_.Call(SnapshotLookupRequest{old_snapshot_, directory}));
      const auto new_inode =
          CO_TRY(co_await client_.Call(SnapshotLookupRequest{new_snapshot_, directory}));
      if (!old_inode || !new_inode || old_inode->parent != new_inode->parent ||
          old_inode->name != new_inode->name) {
        common_paths_[directory] = std::nullopt;
      } else {
        descendants.emplace_back(std::exchange(directory, new_inode->parent), new_inode->name);
      }
    }
    std::optional<std::string> path = common_paths_.at(directory);
    for (; !descendants.empty(); descendants.pop_back()) {
      if (path) *path += descendants.back().second + "/";
      common_paths_[descendants.back().first] = path;
    }
    co_return path;
  }

  Task<Result<>> ComparePendingPairs() {
    for (; !pending_pairs_.empty(); pending_pairs_.pop_front()) {
      const auto& [directory_path, pair] = pending_pairs_.front();
      const auto& [old_entry, new_entry] = pair;
      const bool is_replaced = old_entry.inode != 0 && new_entry.inode != 0 &&
                               S_ISDIR(old_entry.type) == S_ISDIR(new_entry.type);
      if (old_entry.inode != 0 && !is_replaced) {
        changes_[AppendName(directory_path, old_entry)] = PathChangeKind::kDeleted;
      }
      if (new_entry.inode == 0) continue;
      const std::string path = AppendName(directory_path, new_entry);
      if (old_entry.inode != new_entry.inode || modified_inodes_.contains(new_entry.inode)) {
        changes_[path] = is_replaced ? PathChangeKind::kModified : PathChangeKind::kAdded;
      }
      if (!S_ISDIR(new_entry.type)) continue;
      std::map<std::string, EntryPair> children;
      for (StoredEntry& entry :
           CO_TRY(co_await client_.ListDirectory(new_snapshot_, new_entry.inode))) {
        children[entry.name].new_entry = entry;
      }
      if (is_replaced) {
        for (StoredEntry& entry :
             CO_TRY(co_await client_.ListDirectory(old_snapshot_, old_entry.inode))) {
          children[entry.name].old_entry = entry;
        }
      }
      for (auto& [name, child] : children) pending_pairs_.emplace_back(path, std::move(child));
    }
    co_return {};
  }

  Task<Result<>> ReportModifiedInode(InodeNumber number) {
    const auto inode = CO_TRY(co_await client_.Call(SnapshotLookupRequest{new_snapshot_, number}));
    if (!inode) co_return {};
    if (S_ISDIR(inode->status.mode)) {
      if (const auto path = CO_TRY(co_await FindCommonPath(number))) {
        changes_.try_emplace(*path, PathChangeKind::kModified);
      }
      co_return {};
    }
    std::optional<SnapshotInode> named;
    if (inode->status.link_count == 1 && inode->parent != 0) {
      named = CO_TRY(
          co_await client_.Call(SnapshotLookupRequest{new_snapshot_, inode->parent, inode->name}));
    }
    if (!named || named->number != number) {
      unnamed_inodes_.insert(number);
    } else if (const auto path = CO_TRY(co_await FindCommonPath(inode->parent))) {
      changes_.try_emplace(*path + inode->name, PathChangeKind::kModified);
    }
    co_return {};
  }

  // Lists every directory of the new snapshot.
  Task<Result<>> FindUnnamedInodes() {
    std::vector<std::pair<InodeNumber, std::string>> directories{{kRootInode, ""}};
    while (!directories.empty()) {
      const auto [directory, path] = std::move(directories.back());
      directories.pop_back();
      for (const StoredEntry& entry :
           CO_TRY(co_await client_.ListDirectory(new_snapshot_, directory))) {
        if (S_ISDIR(entry.type)) {
          directories.emplace_back(entry.inode, AppendName(path, entry));
        } else if (unnamed_inodes_.contains(entry.inode)) {
          changes_.try_emplace(AppendName(path, entry), PathChangeKind::kModified);
        }
      }
    }
    co_return {};
  }

  const SnapshotClient& client_;
  const SnapshotId old_snapshot_;
  const SnapshotId new_snapshot_;
  std::map<std::pair<InodeNumber, std::string>, EntryPair> entries_;  // By directory and name.
  std::set<InodeNumber> modified_inodes_;
  std::set<InodeNumber> unnamed_inodes_;
  std::map<InodeNumber, std::optional<std::string>> common_paths_{{kRootInode, ""}};
  std::deque<std::pair<std::string, EntryPair>> pending_pairs_;  // With their directory's path.
  std::map<std::string, PathChangeKind> changes_;
};

}  // namespace

Task<Result<std::vector<PathChange>>> CompareSnapshots(const SnapshotClient& client,
                                                       SnapshotId old_snapshot,
                                                       SnapshotId new_snapshot) {
  co_return co_await SnapshotDiff(client, old_snapshot, new_snapshot).Run();
}

}  // namespace wutong::fs
