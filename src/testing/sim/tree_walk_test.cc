#include <fcntl.h>

#include <set>
#include <span>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kWalker = 3;
constexpr size_t kFileSize = 20 * kKiB;
constexpr Duration kLatency = 500us;  // One way.
constexpr Duration kCallInterval = 100us;

struct WalkOptions {
  bool looks_up_files = false;
  bool reads_files = false;
  enum class Order : uint8_t { kListing, kName, kInode } order = Order::kListing;
  size_t max_depth = SIZE_MAX;
  std::string skipped_name;
  size_t batch_size = SIZE_MAX;  // Of entries that are read before the first is visited.
  size_t update_count = 0;       // The walk changes the mode of this many entries.
};

// Makes the calls of find(1) or du(1), and counts those that wait for the network.
struct Walker {
  template <typename T>
  Task<T> MakeCall(Task<Result<T>> call) {
    co_await Sleep(kCallInterval);
    const EventLoop& loop = co_await GetCurrentLoop();
    const TimePoint start_time = loop.GetTime();
    T value = (co_await call).value();
    wait_count += loop.GetTime() >= start_time + kLatency ? 1 : 0;
    co_return value;
  }

  Task<> WalkTree(fs::InodeNumber directory, std::string path, size_t depth) {
    const fs::HandleId handle = (co_await MakeCall(file_system.Open(directory, {}))).handle;
    std::vector<fs::DirectoryEntry> entries;
    for (uint64_t offset = 0;;) {
      const auto page = co_await MakeCall(file_system.ReadDirectory(handle, offset, 100));
      for (const fs::DirectoryEntry& entry : page) {
        if (entry.name != "." && entry.name != "..") entries.push_back(entry);
      }
      if (page.empty() || entries.size() >= options.batch_size) {
        co_await VisitEntries(directory, std::exchange(entries, {}), path, depth);
      }
      if (page.empty()) break;
      offset = page.back().next_offset;
    }
    co_await file_system.Close(handle);
  }

  Task<> VisitEntries(fs::InodeNumber directory, std::vector<fs::DirectoryEntry> entries,
                      std::string path, size_t depth) {
    using enum WalkOptions::Order;
    if (options.order == kName) std::ranges::sort(entries, {}, &fs::DirectoryEntry::name);
    if (options.order == kInode) std::ranges::sort(entries, {}, &fs::DirectoryEntry::inode);
    for (const fs::DirectoryEntry& entry : entries) {
      paths.insert(path + "/" + entry.name);
      const bool descends =
          S_ISDIR(entry.type) && depth < options.max_depth && entry.name != options.skipped_name;
      if (descends || options.looks_up_files) {
        EXPECT_EQ((co_await MakeCall(file_system.Lookup(directory, entry.name))).attributes.inode,
                  entry.inode);
      }
      if (options.reads_files && S_ISREG(entry.type)) {
        const fs::HandleId file = (co_await MakeCall(file_system.Open(entry.inode, {}))).handle;
        const std::vector<Buffer> pieces = co_await MakeCall(file_system.Read(file, 0, kMiB));
        EXPECT_EQ(pieces.at(0).GetView(), GenerateBytes(entry.inode, kFileSize));
        co_await file_system.Close(file);
      }
      if (paths.size() <= options.update_count) {
        const TimePoint start_time = (co_await GetCurrentLoop()).GetTime();
        co_await MakeCall(file_system.SetAttributes(entry.inode, {.mode = 0770}));
        update_time += (co_await GetCurrentLoop()).GetTime() - start_time;
      }
      if (descends) co_await WalkTree(entry.inode, path + "/" + entry.name, depth + 1);
    }
  }

  fs::FileSystem& file_system;
  WalkOptions options;
  std::multiset<std::string> paths;
  size_t wait_count = 0;
  Duration update_time{};
};

class TreeWalkTest : public testing::Test {
 protected:
  explicit TreeWalkTest(node::NodeOptions node = {})
      : farm_({.diskless_node_count = 1, .node = std::move(node)}) {}

  // Each directory at depth I has `fanouts[I]` subdirectories.
  void CreateTree(const std::string& path, std::span<const size_t> fanouts, size_t file_count) {
    fs::FileSystem& file_system = farm_.GetFileSystem(0);
    const fs::InodeNumber directory =
        farm_.Call(0, &PathClient::GetAttributes, path.empty() ? "/" : path).inode;
    std::vector<PendingCall<fs::Entry>> creates;
    for (size_t i = 0; i < file_count; ++i) {
      const std::string name = fmt::format("file{}", i);
      creates.push_back(farm_.StartTask(0, file_system.MakeInode(directory, name, {S_IFIFO})));
      paths_.insert(fmt::format("{}/{}", path, name));
    }
    for (const auto& create : creates) ASSERT_TRUE(farm_.WaitForCall(create));
    for (size_t i = 0; !fanouts.empty() && i < fanouts.front(); ++i) {
      const std::string child = fmt::format("{}/directory{}", path, i);
      farm_.Call(0, &PathClient::MakeDirectory, child);
      paths_.insert(child);
      CreateTree(child, fanouts.subspan(1), file_count);
    }
  }

  Walker RunWalk(WalkOptions options) {
    sim_runtime::SimulatedNetworkOptions& network = farm_.GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kLatency;
    Walker walker{farm_.GetFileSystem(kWalker), std::move(options)};
    farm_.RunTask(kWalker, walker.WalkTree(fs::kRootInode, "", 0));
    return walker;
  }

  int64_t GetDirectoryPrefetchCount() { return farm_.SumMetric("fs_prefetched_directories_total"); }

  FaultTestFarm farm_;
  std::multiset<std::string> paths_;
};

// Without prefetching, each of the 511 directories needs 4 round trips.
TEST_F(TreeWalkTest, DeepWalkPrefetchesDirectoriesAndFiles) {
  CreateTree("", std::vector<size_t>(8, 2), 4);
  const Walker walker = RunWalk({.looks_up_files = true});
  EXPECT_EQ(walker.paths, paths_);
  EXPECT_LT(walker.wait_count, 100);
}

// Without prefetching, each of the 100 directories needs 2 calls that wait.
class SiblingOrderTest : public TreeWalkTest,
                         public testing::WithParamInterface<WalkOptions::Order> {};
TEST_P(SiblingOrderTest, PrefetchesStripedDirectoriesButNoFile) {
  CreateTree("", std::array<size_t, 1>{100}, 70);
  const int64_t request_count = farm_.SumMetric("lock_requests_total");
  const Walker walker = RunWalk({.order = GetParam()});
  EXPECT_EQ(walker.paths, paths_);
  EXPECT_LT(walker.wait_count, 50);
  EXPECT_LT(farm_.SumMetric("lock_requests_total") - request_count, 120);
}

// Without prefetching, each of the 200 files needs 2 calls that wait.
TEST_P(SiblingOrderTest, PrefetchesLocksAndDataOfFilesThatAreRead) {
  for (size_t i = 0; i < 200; ++i) {
    // The order of the names differs from that of the inode numbers.
    const std::string path = fmt::format("/frame{}", i * 77 % 200);
    farm_.Call(0, &PathClient::WriteFile, path, "");
    const fs::InodeNumber inode = farm_.Call(0, &PathClient::GetAttributes, path).inode;
    farm_.Call(0, &PathClient::WriteFile, path, GenerateBytes(inode, kFileSize));
  }
  EXPECT_LT(RunWalk({.looks_up_files = true, .reads_files = true, .order = GetParam()}).wait_count,
            50);
}

// Without prefetching, each update waits for the revocation of a peer's lock.
TEST_P(SiblingOrderTest, PrefetchesExclusiveLocksOfFilesThatAreUpdated) {
  CreateTree("", {}, 200);
  const WalkOptions options{.looks_up_files = true, .order = GetParam(), .update_count = 200};
  const Duration shared_time = RunWalk(options).update_time;
  const Duration exclusive_time = RunWalk(options).update_time;
  EXPECT_LT(shared_time, exclusive_time + 40 * 2 * kLatency);
}

INSTANTIATE_TEST_SUITE_P(, SiblingOrderTest,
                         testing::Values(WalkOptions::Order::kListing, WalkOptions::Order::kName,
                                         WalkOptions::Order::kInode));

TEST_F(TreeWalkTest, LookupsOfListedSubdirectoriesArePrefetched) {
  CreateTree("", std::array<size_t, 1>{200}, 0);
  EXPECT_LT(RunWalk({.looks_up_files = true, .max_depth = 0}).wait_count, 20);
  EXPECT_EQ(GetDirectoryPrefetchCount(), 0);
}

TEST_F(TreeWalkTest, FewUpdatesPrefetchFewExclusiveLocks) {
  CreateTree("", {}, 200);
  RunWalk({.looks_up_files = true});
  const int64_t prefetch_count = farm_.SumMetric("fs_prefetched_inodes_total");
  RunWalk({.looks_up_files = true, .update_count = 3});
  EXPECT_LE(farm_.SumMetric("fs_prefetched_inodes_total") - prefetch_count, 5);
}

TEST_F(TreeWalkTest, PrefetchesNoDeeperThanTheWalk) {
  CreateTree("", std::array<size_t, 2>{40, 3}, 1);
  RunWalk({.max_depth = 1});
  EXPECT_GT(GetDirectoryPrefetchCount(), 20);
  EXPECT_LT(GetDirectoryPrefetchCount(), 40);
}

TEST_F(TreeWalkTest, PollingPrefetchesNothing) {
  CreateTree("", std::array<size_t, 1>{10}, 1);
  for (int i = 0; i < 20; ++i) {
    if (i % 10 == 0) farm_.Call(kWalker, &PathClient::ListDirectory, "/");
    farm_.Call(kWalker, &PathClient::ListDirectory, "/directory0");
  }
  EXPECT_EQ(GetDirectoryPrefetchCount(), 0);
}

TEST_F(TreeWalkTest, ChangesToPrefetchedDirectoriesAreListed) {
  CreateTree("", std::array<size_t, 2>{10, 2}, 70);
  RunWalk({.skipped_name = "directory1"});
  EXPECT_GT(GetDirectoryPrefetchCount(), 18);  // The walk has listed 18 below the root.
  for (int i = 0; i < 10; ++i) {
    const std::string path = fmt::format("/directory{}/directory1/", i);
    farm_.Call(1, &PathClient::Rename, path + "file0", path + "renamed", fs::RenameMode::kReplace);
    paths_.erase(path + "file0");
    paths_.insert(path + "renamed");
  }
  EXPECT_EQ(RunWalk({}).paths, paths_);
}

TEST_F(TreeWalkTest, LookupsWithoutOpensPrefetchNoData) {
  for (size_t i = 0; i < 20; ++i) {
    farm_.Call(0, &PathClient::WriteFile, fmt::format("/{}", i), GenerateBytes(i, kFileSize));
  }
  RunWalk({.looks_up_files = true});
  EXPECT_GT(farm_.SumMetric("fs_prefetched_inodes_total"), 10);
  EXPECT_EQ(farm_.SumMetric("cache_prefetched_bytes_total"), 0);
}

TEST_F(TreeWalkTest, OnlyListingsOfSharedDirectoriesDelayTheNextOpen) {
  CreateTree("", std::array<size_t, 1>{2}, 70);
  farm_.ShareDirectory("/directory1", 0, 1);
  for (const bool is_shared : {false, true}) {
    const std::string path = is_shared ? "/directory1" : "/directory0";
    farm_.Call(kWalker, &PathClient::ListDirectory, path);
    const TimePoint start_time = farm_.GetMachine(kWalker).GetTime();
    farm_.Call(kWalker, &PathClient::Open, path, O_RDONLY);
    EXPECT_EQ(farm_.GetMachine(kWalker).GetTime() > start_time + 100us, is_shared);
  }
}

// Fetching one page at a time, the listing would wait about 40 times.
TEST_F(TreeWalkTest, LargeListingFetchesPagesInParallel) {
  CreateTree("", {}, 12'000);
  const Walker walker = RunWalk({});
  EXPECT_EQ(walker.paths, paths_);
  EXPECT_LT(walker.wait_count, 12);
}

// The walker caches 3,584 buckets, and its prefetcher records 4,778 entries.
class SmallCacheWalkTest : public TreeWalkTest {
 protected:
  SmallCacheWalkTest() : TreeWalkTest(MakeOptions()) {}

  static node::NodeOptions MakeOptions() {
    node::MemoryBudget budget = node::DivideMemoryBudget(64 * kMiB, /*has_disk=*/true);
    budget.file_system_bytes = 7 * kMiB;
    return {.memory_division = budget, .file_system = {.stripe_count = 1}};
  }
};

TEST_F(SmallCacheWalkTest, SortedBatchesArePrefetchedBeyondTheCacheSize) {
  CreateTree("", {}, 7000);
  const Walker walker =
      RunWalk({.looks_up_files = true, .order = WalkOptions::Order::kInode, .batch_size = 1000});
  EXPECT_EQ(walker.paths, paths_);
  EXPECT_LT(walker.wait_count, 100);
}

}  // namespace
}  // namespace wutong::sim
