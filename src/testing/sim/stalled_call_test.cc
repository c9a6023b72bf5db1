// A task that waits for an unavailable group keeps no lock that another call needs.
#include <gtest/gtest.h>

#include "sim/stall_farm.h"
#include "usage/quota_service.h"

namespace wutong::sim {
namespace {

constexpr size_t kWaiter = 1;
constexpr size_t kPeer = 2;
constexpr std::string_view kRule = "stall_holds_no_pin";
// For scenarios that some placements of the stripes do not reach.
constexpr std::array<uint64_t, 5> kSeeds{1, 2, 3, 4, 5};

// The directory "/shot" has lost a stripe.
class PartlyLostShot : public StallFarm {
 public:
  std::string ChoosePath(bool is_lost) { return "/shot/" + ChooseName(directory_, is_lost); }
  std::string MakeFile(bool is_lost) {
    const std::string path = ChoosePath(is_lost);
    Call(0, &PathClient::WriteFile, path, "frame");
    return path;
  }
  bool IsNameLost(const std::string& name) const {
    return IsLost(fs::GetBucketNumber(directory_, name));
  }
  fs::InodeNumber GetShot() const { return number_; }

  bool CanLockInode(fs::InodeNumber inode) {
    RunFor(1s);
    return SucceedsInTime(StartModeChange(kPeer, inode));
  }
  bool CanLockShot() { return CanLockInode(number_); }
  // Also expects that `call` stalls, and succeeds once the victims have returned.
  template <typename T>
  bool CanLockShotDuring(const PendingCall<T>& call) {
    const bool can_lock = CanLockShot();
    ExpectStallUntilRestart(call);
    return can_lock;
  }
  template <typename T>
  void ExpectStallUntilRestart(const PendingCall<T>& call) {
    EXPECT_FALSE(call->has_value());
    StartVictims();
    EXPECT_TRUE(WaitForCall(call));
    ExpectClean();
  }

 private:
  const fs::Inode directory_ = MakePartlyLostDirectory("/shot");
  const fs::InodeNumber number_ = GetInodeNumber("/shot");
};

TEST(StalledCallTest, PrefetchOfBucketsKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    std::vector<std::string> paths(12);
    for (std::string& path : paths) path = farm.MakeFile(/*is_lost=*/false);
    farm.StopVictims();
    for (const std::string& path : paths) farm.Call(kWaiter, &PathClient::ReadFile, path);
    return farm.CanLockShot();
  });
}

TEST(StalledCallTest, PrefetchForCreateKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    farm.StopVictims();
    for (const size_t index : {size_t{0}, kWaiter}) {
      farm.Call(index, &PathClient::WriteFile, farm.ChoosePath(/*is_lost=*/false), "");
    }
    farm.GetFileSystem(kWaiter).PrefetchCreate(farm.GetShot(), farm.ChoosePath(/*is_lost=*/true));
    EXPECT_EQ(farm.GetMetric(kWaiter, "fs_create_prefetches_total"), 1);
    return farm.CanLockShot();
  });
}

// Returns the paths of `count` consecutive frames, of which only the last has a lost name.
std::vector<std::string> MakeFrames(PartlyLostShot& farm, int count, size_t size) {
  const auto format_name = [](int number) { return fmt::format("frame.{}.exr", number); };
  int number = 1000;
  for (int available_count = 0;
       available_count < count - 1 || !farm.IsNameLost(format_name(number));) {
    available_count = farm.IsNameLost(format_name(number++)) ? 0 : available_count + 1;
  }
  std::vector<std::string> paths;
  for (int offset = 1 - count; offset <= 0; ++offset) {
    paths.push_back("/shot/" + format_name(number + offset));
    farm.Call(0, &PathClient::WriteFile, paths.back(), std::string(size, 'x'));
  }
  return paths;
}

TEST(StalledCallTest, PrefetchOfFramesKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    const std::vector<std::string> paths = MakeFrames(farm, /*count=*/5, kMiB + kKiB);
    farm.StopVictims();
    for (size_t i = 0; i < 2; ++i) farm.Call(kWaiter, &PathClient::ReadFile, paths[i]);
    return farm.CanLockShot();
  });
}

TEST(StalledCallTest, PrefetchForUnlinksKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    const std::vector<std::string> paths = MakeFrames(farm, /*count=*/10, /*size=*/1);
    farm.StopVictims();
    for (size_t i = 0; i + 1 < paths.size(); ++i) farm.Call(kWaiter, &PathClient::Unlink, paths[i]);
    return farm.CanLockShot();
  });
}

TEST(StalledCallTest, LookupKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    const std::string path = farm.MakeFile(/*is_lost=*/true);
    farm.StopVictims();
    return farm.CanLockShotDuring(farm.StartCall(kWaiter, &PathClient::ReadFile, path));
  });
}

TEST(StalledCallTest, ListingKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    farm.MakeFile(/*is_lost=*/true);
    farm.StopVictims();
    const auto listing = farm.StartCall(kWaiter, &PathClient::ListDirectory, "/shot");
    const bool can_lock = farm.CanLockShotDuring(listing);
    EXPECT_EQ(farm.WaitForCall(listing).value().size(), 1);
    return can_lock;
  });
}

TEST(StalledCallTest, InsertionKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    farm.StopVictims();
    return farm.CanLockShotDuring(
        farm.StartCall(kWaiter, &PathClient::MakeDirectory, farm.ChoosePath(/*is_lost=*/true)));
  });
}

// The group fails after the insertion has returned, and before its bucket is home.
bool CanLockShotAfterLoggedInsertion(bool crashes_writer) {
  PartlyLostShot farm;
  const std::string path = farm.ChoosePath(/*is_lost=*/true);
  farm.StopVictims([&] { farm.Call(kWaiter, &PathClient::WriteFile, path, "frame"); });
  const bool can_lock = farm.CanLockShot();
  const auto read = farm.StartCall(kPeer, &PathClient::ReadFile, path);
  if (crashes_writer) {
    farm.KillNode(kWaiter, /*is_power_loss=*/true);
    farm.StartNode(kWaiter);
  }
  farm.RunFor(10s);
  farm.ExpectStallUntilRestart(read);
  EXPECT_EQ(farm.WaitForCall(read), "frame");
  return can_lock;
}

TEST(StalledCallTest, ReleaseDoesNotWaitForBucketThatIsNotHome) {
  ExpectRuleIsNeeded(kRule,
                     [] { return CanLockShotAfterLoggedInsertion(/*crashes_writer=*/false); });
  EXPECT_TRUE(CanLockShotAfterLoggedInsertion(/*crashes_writer=*/true));
}

// Such changes would fill the log's memory.
TEST(StalledCallTest, InsertionIntoCachedBucketWaits) {
  ExpectRuleIsNeeded(kRule, [] {
    StallFarm farm;
    // The node that stripes a directory has X on it, and all its buckets.
    std::string path;
    fs::Inode directory;
    for (int count = 0; !farm.IsPartlyLost(directory); ++count) {
      path = fmt::format("/{}", count);
      farm.Call(0, &PathClient::MakeDirectory, path);
      for (int i = 0; i < 70; ++i)
        farm.Call(0, &PathClient::WriteFile, fmt::format("{}/{}", path, i), "");
      directory = farm.ReadInode(path);
    }
    farm.StopVictims();
    path += "/" + farm.ChooseName(directory, /*is_lost=*/true);
    return !farm.SucceedsInTime(farm.StartCall(0, &PathClient::MakeDirectory, path));
  });
}

TEST(StalledCallTest, UnlinkOfUnavailableFileKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    farm.MakeLostInode("/lost");  // The root precedes it in the lock order.
    farm.StopVictims();
    const auto unlink =
        farm.StartTask(kWaiter, farm.GetFileSystem(kWaiter).Unlink(fs::kRootInode, "lost"));
    const bool can_lock = farm.CanLockInode(fs::kRootInode);
    farm.ExpectStallUntilRestart(unlink);
    return can_lock;
  });
}

TEST(StalledCallTest, RemovalOfDirectoryKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    farm.StopVictims();
    return farm.CanLockShotDuring(farm.StartCall(kWaiter, &PathClient::RemoveDirectory, "/shot"));
  });
}

// Whether a directory can be moved while the move of another to `target_parent` stalls.
bool CanMoveDirectoryDuringMove(PartlyLostShot& farm, fs::InodeNumber target_parent,
                                const std::string& target_name) {
  for (const char* path : {"/a", "/a/stalled", "/b", "/b/moved", "/c"}) {
    farm.Call(0, &PathClient::MakeDirectory, path);
  }
  const fs::RenameRequest request{farm.GetInodeNumber("/a"), "stalled", target_parent, target_name};
  farm.StopVictims();
  const auto call = farm.StartTask(kWaiter, farm.GetFileSystem(kWaiter).Rename(request));
  farm.RunFor(1s);
  const bool can_move = farm.SucceedsInTime(
      farm.StartCall(kPeer, &PathClient::Rename, "/b/moved", "/c/moved", fs::RenameMode::kReplace));
  farm.ExpectStallUntilRestart(call);
  return can_move;
}

TEST(StalledCallTest, MoveBelowUnavailableAncestorKeepsNoRenameLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    farm.MakeLostInode("/lost", /*is_directory=*/true);
    farm.Call(0, &PathClient::MakeDirectory, "/lost/parent");
    return CanMoveDirectoryDuringMove(farm, farm.GetInodeNumber("/lost/parent"), "target");
  });
}

TEST(StalledCallTest, MoveOverUnavailableDirectoryKeepsNoRenameLock) {
  ExpectRuleIsNeeded(kRule, [] {
    PartlyLostShot farm;
    return CanMoveDirectoryDuringMove(farm, fs::kRootInode, "shot");
  });
}

// The first MiB of "/file" is available. The second is lost, and consists of 'b'.
void MakePartlyLostFile(StallFarm& farm) {
  farm.WriteAt(0, "/file", 0, std::string(kMiB, 'a'));
  const auto is_end_lost = [&farm] {
    return farm.IsLost(farm.ReadInode("/file").first_page.extents.back().block);
  };
  for (size_t count = 0; !is_end_lost(); ++count) {
    // Otherwise the victim would continue in the group of the last block.
    farm.WriteAt(0, "/file", kMiB, std::string(kMiB, 'a'));
    farm.WriteAt(farm.GetVictims()[count % 2], "/file", kMiB, std::string(kMiB, 'b'));
    farm.RunFor(2s);
  }
}

// The overwrite leaves so little of the lost block that the commit prefers to copy the rest.
TEST(StalledCallTest, CommitSkipsCompactionOfUnavailableBlock) {
  ExpectRuleIsNeeded(kRule, [] {
    StallFarm farm;
    MakePartlyLostFile(farm);
    farm.StopVictims();
    bool has_closed = true;
    for (int round = 0; round < 3 && has_closed; ++round) {
      const fs::HandleId handle = farm.Call(kWaiter, &PathClient::Open, "/file", O_WRONLY);
      farm.Call(kWaiter, &PathClient::Write, handle, kMiB, std::string(kMiB - kKiB - round, 'c'));
      has_closed = farm.SucceedsInTime(farm.StartCall(kWaiter, &PathClient::Close, handle));
    }
    farm.StartVictims();
    EXPECT_TRUE(farm.Call(kPeer, &PathClient::ReadFile, "/file") ==
                std::string(kMiB, 'a') + std::string(kMiB - kKiB, 'c') + std::string(kKiB, 'b'));
    return has_closed;
  });
}

// An expected failure: a window with this many extents must be compacted.
TEST(StalledCallTest, RequiredCompactionKeepsNoLock) {
  StallFarm farm;
  MakePartlyLostFile(farm);
  farm.StopVictims();
  const fs::HandleId handle = farm.Call(kWaiter, &PathClient::Open, "/file", O_WRONLY);
  for (uint64_t offset = kMiB; offset < 2 * kMiB; offset += 2 * kKiB) {
    farm.Call(kWaiter, &PathClient::Write, handle, offset, "c");
  }
  const auto close = farm.StartCall(kWaiter, &PathClient::Close, handle);
  const bool can_stat =
      farm.SucceedsInTime(farm.StartCall(kPeer, &PathClient::GetAttributes, "/file"));
  farm.StartVictims();
  EXPECT_TRUE(farm.WaitForCall(close));
  if (!can_stat) GTEST_SKIP() << "a peer's stat waits for the commit, which reads a lost block";
}

TEST(StalledCallTest, ReadKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    StallFarm farm;
    MakePartlyLostFile(farm);
    farm.StopVictims();
    const auto read = farm.StartCall(kWaiter, &PathClient::ReadFile, "/file");
    farm.RunFor(1s);
    const fs::HandleId handle = farm.Call(kPeer, &PathClient::Open, "/file", O_WRONLY);
    const bool can_write = farm.SucceedsInTime(
        farm.StartCall(kPeer, &PathClient::Write, handle, 0, std::string(kMiB, 'c')));
    EXPECT_FALSE(read->has_value());
    farm.StartVictims();
    EXPECT_TRUE(farm.WaitForCall(read).value().ends_with(std::string(kMiB, 'b')));
    return can_write;
  });
}

TEST(StalledCallTest, RetaggingKeepsNoLock) {
  ExpectRuleIsNeeded(kRule, [] {
    StallFarm farm;
    farm.MakeLostInode("/lost");
    farm.StopVictims();
    EXPECT_TRUE(farm.RunTask(0, usage::ChangeQuota(farm.GetMembership(0),
                                                   cluster::SetQuota{fs::kRootInode, "/", kGiB})));
    farm.RunFor(20s);
    return farm.SucceedsInTime(farm.StartModeChange(/*index=*/8, fs::kRootInode));
  });
}

// The grant of a bucket is in flight while its requester unpins the directory, and a peer adds the
// name under X on the directory.
bool IgnoresBlockOfDelayedGrant(uint64_t seed) {
  const ScopedRuleRemoval forced_stalls("stall_needs_blocked_block");
  const ScopedRuleRemoval no_relays("calls_are_relayed");
  StallFarm farm(seed);
  const fs::Inode directory = farm.MakePartlyLostDirectory("/shot");
  const fs::InodeNumber shot = farm.GetInodeNumber("/shot");
  const auto get_master = [&farm](BlockNumber number) {
    return farm.ListReplicaIndexes(GetGroupId(number)).front();
  };
  const auto make_fifo = [&](size_t index, const std::string& name) {
    return farm.StartTask(index, farm.GetFileSystem(index).MakeInode(shot, name, {S_IFIFO}));
  };
  bool keeps_names = true;
  for (int round = 0; round < 16; ++round) {
    const std::string name = farm.ChooseName(directory, /*is_lost=*/false);
    const size_t master = get_master(fs::GetBucketNumber(directory, name));
    if (master <= kPeer || master == get_master(directory.time_range)) continue;
    for (const size_t index : {kPeer, kWaiter}) {
      EXPECT_TRUE(
          farm.WaitForCall(make_fifo(index, farm.ChooseName(directory, /*is_lost=*/false))));
    }
    farm.RunFor(1s);
    const auto set_blocked = [&](bool is_blocked) {
      farm.GetSimulator().GetNetwork().SetBlocked(
          farm.GetMachine(master).GetNetwork(), farm.GetMachine(kWaiter).GetNetwork(), is_blocked);
    };
    set_blocked(true);
    const auto delayed_call = make_fifo(kWaiter, name);
    farm.RunFor(50ms);
    farm.StartModeChange(kPeer, shot);
    farm.RunFor(50ms);
    // A read of the bucket would wait for the holder of its lock.
    farm.StartCall(kPeer, &PathClient::ListDirectory, "/shot");
    farm.RunFor(50ms);
    const auto peer_call = make_fifo(kPeer, name);
    farm.RunFor(50ms);
    farm.StartTask(kWaiter, farm.GetFileSystem(kWaiter).GetAttributes(shot));
    farm.RunFor(50ms);
    set_blocked(false);
    keeps_names &= !farm.WaitForCall(delayed_call) || !farm.WaitForCall(peer_call);
  }
  return keeps_names;
}

TEST(StalledCallTest, DelayedGrantOfBucketOverwritesNoEntry) {
  ExpectRuleIsNeeded("stalled_bucket_grants",
                     [] { return std::ranges::all_of(kSeeds, IgnoresBlockOfDelayedGrant); });
}

// A node crashes with the other replica of its log, just after it has locked the headers of many
// healthy groups for the stripes of a directory.
bool CanStripeDirectories(uint64_t seed) {
  FaultTestFarm farm({.seed = seed, .node_count = 12, .footprint_min_disk_count = 0});
  farm.RunFor(2s);
  size_t victim = 2;
  std::vector<size_t> replicas;
  do {
    const Incarnation incarnation = farm.GetMembership(++victim).GetIncarnation();
    replicas = farm.ListReplicaIndexes(*farm.GetLatestMap().incarnations.at(incarnation).log_group);
  } while (std::ranges::min(replicas) < 3);
  const auto fill_directory = [](PathClient client, std::string path) -> Task<Result<>> {
    for (int i = 0; i < 70; ++i)
      CO_TRY(co_await client.WriteFile(fmt::format("{}/{}", path, i), ""));
    co_return {};
  };
  constexpr int kDirectoryCount = 6;
  for (int i = 0; i <= kDirectoryCount; ++i) {
    farm.Call(0, &PathClient::MakeDirectory, fmt::format("/{}", i));
  }
  EXPECT_TRUE(farm.RunTask(victim, fill_directory(PathClient(farm.GetFileSystem(victim)), "/0")));
  for (const size_t index : replicas) farm.KillNode(index, /*is_power_loss=*/true);
  farm.RunFor(10s);
  for (int i = 1; i <= kDirectoryCount; ++i) {
    const auto call =
        farm.StartTask(0, fill_directory(PathClient(farm.GetFileSystem(0)), fmt::format("/{}", i)));
    if (!farm.GetSimulator().RunUntil([&] { return call->has_value(); }, 6s)) return false;
    EXPECT_TRUE(**call);
  }
  return true;
}

TEST(StalledCallTest, StripesAvoidBlockedGroups) {
  ExpectRuleIsNeeded(kRule, [] { return std::ranges::all_of(kSeeds, CanStripeDirectories); });
}

}  // namespace
}  // namespace wutong::sim
