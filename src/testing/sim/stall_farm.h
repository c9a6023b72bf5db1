#pragma once

#include "fs/caching/metadata_reader.h"
#include "sim/snapshot_farm.h"

namespace wutong::sim {

// Six storage nodes and three without a disk. Two storage nodes, the victims, share a few groups,
// which a test makes unavailable. Those are *lost* here, also while the victims run.
class StallFarm : public SnapshotFarm {
 public:
  static constexpr size_t kStorageNodeCount = 6;
  static constexpr Duration kMaxCallTime = 6s;

  explicit StallFarm(uint64_t seed = 1)
      : SnapshotFarm({.seed = seed,
                      .node_count = 9,
                      .diskless_node_count = 3,
                      .footprint_min_disk_count = 0}) {
    const std::vector<size_t> root_replicas = ListReplicaIndexes(GetGroupId(fs::kRootInode));
    if (std::ranges::count(root_replicas, victims_[0]) > 0) victims_[0] = 3;
    for (size_t group = 0; group < GetLatestMap().groups.size(); ++group) {
      if (std::ranges::is_permutation(ListReplicaIndexes(group), victims_)) {
        lost_groups_.insert(group);
      }
    }
    CHECK(!lost_groups_.empty() && !IsLost(fs::kRootInode));
  }

  const std::array<size_t, 2>& GetVictims() const { return victims_; }
  bool IsLost(BlockNumber number) const { return lost_groups_.contains(GetGroupId(number)); }
  bool IsPartlyLost(const fs::Inode& directory) const {
    return !IsLost(directory.time_range) &&
           std::ranges::any_of(directory.stripes, std::bind_front(&StallFarm::IsLost, this));
  }

  fs::InodeNumber GetInodeNumber(const std::string& path) {
    return Call(0, &PathClient::GetAttributes, path).inode;
  }
  fs::Inode ReadInode(const std::string& path) {
    const Block block =
        RunTask(0, GetFileSystem(0).ReadMetadataBlock(GetInodeNumber(path))).value();
    return fs::DecodeBlock<fs::Inode>(block).value();
  }

  // Makes an empty striped directory of which only some stripes are lost, and returns its inode.
  fs::Inode MakePartlyLostDirectory(const std::string& path) {
    for (;; Call(0, &PathClient::RemoveDirectory, path)) {
      Call(0, &PathClient::MakeDirectory, path);
      ShareDirectory(path, 0, 1);
      const fs::Inode inode = ReadInode(path);
      if (IsPartlyLost(inode)) return inode;
    }
  }

  // Returns `prefix`, a number that no other call has used, and "x", so that the name is no frame.
  std::string ChooseName(const fs::Inode& directory, bool is_lost, std::string_view prefix = "n") {
    for (;;) {
      const std::string name = fmt::format("{}{}x", prefix, name_count_++);
      if (IsLost(fs::GetBucketNumber(directory, name)) == is_lost) return name;
    }
  }

  // Makes a file or a directory whose inode is lost.
  void MakeLostInode(const std::string& path, bool is_directory = false) {
    for (size_t count = 0;; ++count) {
      const size_t index = victims_[count % 2];
      const std::string scratch_path = fmt::format("{}/{}", GetScratchDirectory(index), count);
      is_directory ? Call(index, &PathClient::MakeDirectory, scratch_path)
                   : Call(index, &PathClient::WriteFile, scratch_path, "lost");
      if (IsLost(Call(index, &PathClient::GetAttributes, scratch_path).inode)) {
        Call(0, &PathClient::Rename, scratch_path, path, fs::RenameMode::kReplace);
        // No other node then has its lock cached.
        EXPECT_TRUE(WaitForCall(StartModeChange(index, GetInodeNumber(path))));
        return;
      }
      Call(index, is_directory ? &PathClient::RemoveDirectory : &PathClient::Unlink, scratch_path);
    }
  }

  // One after the other, so that both logs are replayed. `before_loss` runs between them.
  void StopVictims(const std::function<void()>& before_loss = {}) {
    RunFor(10s);
    for (const size_t index : victims_) {
      if (index == victims_.back() && before_loss) before_loss();
      KillAndRecover(index, /*observer=*/0);
      RunFor(5s);
    }
    for (const GroupId group : lost_groups_) CHECK(!GetLatestMap().groups[group].GetPrimary());
  }
  // The first victim's log stays unavailable. Its footprint has expired, so it blocks nothing more.
  void StopVictimsTogether() {
    wal::WriteAheadLog& log = *GetNode(victims_[0])->GetIncarnation()->log;
    const GroupId group = *lost_groups_.begin();
    GetMachine(victims_[0]).GetScope().Spawn(log.SwitchGroup(group));
    GetMachine(victims_[0]).GetScope().Spawn(log.WaitUntilDurable(log.Append({}).sequence));
    RunFor(11min);
    CHECK(log.GetGroup() == group);
    const Incarnation incarnation = GetMembership(victims_[0]).GetIncarnation();
    for (const size_t index : victims_) KillNode(index, /*is_power_loss=*/true);
    RunFor(10s);
    CHECK(GetLatestMap().MayHoldLocks(incarnation));
  }
  void StartVictims() {
    for (const size_t index : victims_) StartNode(index);
    CHECK(WaitUntilHealthy());
  }

  template <typename T>
  bool SucceedsInTime(const PendingCall<T>& call) {
    return GetSimulator().RunUntil([&] { return call->has_value(); }, kMaxCallTime) &&
           (*call)->has_value();
  }
  // Needs X on the inode, and so every other node's release.
  PendingCall<fs::Attributes> StartModeChange(size_t index, fs::InodeNumber inode) {
    return StartTask(index, GetFileSystem(index).SetAttributes(inode, {.mode = 0700}));
  }

 private:
  std::string GetScratchDirectory(size_t index) {
    const std::string path = fmt::format("/scratch{}", index);
    if (!TryCall(0, &PathClient::GetAttributes, path)) Call(0, &PathClient::MakeDirectory, path);
    return path;
  }

  std::array<size_t, 2> victims_{4, 5};
  std::set<GroupId> lost_groups_;
  size_t name_count_ = 0;
};

}  // namespace wutong::sim
