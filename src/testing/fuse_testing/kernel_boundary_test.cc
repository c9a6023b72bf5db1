// Runs the production request handlers and cache policy on every node of a simulated cluster, below
// a ModelKernel. Each workload must give right answers, and a wrong one without each rule.
#include <fcntl.h>

#include <cstdio>
#include <cstdlib>
#include <source_location>

#include "fuse/dispatcher.h"
#include "fuse/policy/timeouts.h"
#include "fuse_testing/model_lock_holder_store.h"
#include "fuse_testing/model_process.h"
#include "sim/fault_test_fixture.h"

namespace wutong::fuse {
namespace {

using sim::GetErrno;

constexpr size_t kNodeCount = 4;
constexpr size_t kFencedNode = kNodeCount - 1;
constexpr uint32_t kUser = 1000;

class ModelMount {
 public:
  ModelMount(EventLoop& loop, fs::FileSystem& file_system, KernelFeatures features)
      : file_system_(file_system),
        kernel_(loop, features),
        dispatcher_(loop, file_system, kernel_, kernel_, state_, statistics_) {
    dispatcher_.GetLockHolders().StartTracking(
        std::make_unique<ModelLockHolderStore>(lock_holder_records_), /*device=*/1);
    kernel_.SetReceiver(std::bind_front(&RequestDispatcher::DispatchMessage, &dispatcher_));
    file_system.SetKernelCache(&dispatcher_);
  }
  ModelMount(const ModelMount&) = delete;
  ~ModelMount() { file_system_.SetKernelCache(nullptr); }

  ModelKernel& GetKernel() { return kernel_; }

 private:
  fs::FileSystem& file_system_;
  RequestStatistics statistics_;
  ModelKernel kernel_;
  ConnectionState state_;
  ModelLockHolderStore::Records lock_holder_records_;
  RequestDispatcher dispatcher_;
};

// A cluster with a mount on each node, and the directories "shot", "todo" and "running".
class MountedFarm : public sim::FaultTestFarm {
 public:
  using Program = std::function<Task<>(ModelProcess&)>;

  explicit MountedFarm(uint64_t seed) : FaultTestFarm({.seed = seed, .node_count = kNodeCount}) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      mounts_.push_back(&GetMachine(index).Adopt(std::make_unique<ModelMount>(
          GetMachine(index), GetFileSystem(index),
          KernelFeatures{.supports_entry_expiry = index != 1, .supports_direct_mappings = true})));
    }
    RunProgram(0, [this](ModelProcess& process) -> Task<> {
      for (const char* name : {"shot", "todo", "running"}) {
        ExpectErrno(co_await process.MakeInode(name, S_IFDIR | S_ISVTX | ACCESSPERMS), {0});
      }
    });
  }

  void StartProgram(size_t index, Program program, uint32_t uid = 0) {
    ++running_count_;
    GetMachine(index).GetScope().Spawn(RunProcess(index, std::move(program), uid));
  }
  void RunProgram(size_t index, Program program) {
    StartProgram(index, std::move(program));
    WaitForPrograms();
  }
  // Starts two processes on each node, which repeat `step` until WaitForPrograms.
  void RepeatOnAllNodes(const Program& step, uint32_t uid = 0) {
    for (size_t index = 0; index < 2 * kNodeCount; ++index) RepeatStep(index / 2, step, 3ms, uid);
  }
  void RepeatStep(size_t index, Program step, Duration max_pause, uint32_t uid = 0) {
    auto repeat = [=, this](ModelProcess& process) -> Task<> {
      while (!is_stopping_) {
        co_await step(process);
        co_await process.RunUserCode(max_pause);
      }
    };
    StartProgram(index, repeat, uid);
  }
  void RunThroughFence() {
    RunFor(2s);
    SetIsolated(kFencedNode, true);
    RunFor(6s);
    SetIsolated(kFencedNode, false);
    RunFor(3s);
    WaitForPrograms();
  }
  void WaitForPrograms() {
    is_stopping_ = true;
    ExpectTrue(WaitUntil([this] { return running_count_ == 0; }, 10min), "a call never returned");
    is_stopping_ = false;
  }

  ModelKernel& GetKernel(size_t index) { return mounts_.at(index)->GetKernel(); }
  void ExpectTrue(bool condition, std::string_view violation) {
    if (!condition && violation_.empty()) violation_ = violation;
  }
  template <typename T>
  bool ExpectErrno(const Result<T>& result, std::initializer_list<int> expected,
                   std::source_location location = std::source_location::current()) {
    ExpectTrue(std::ranges::count(expected, GetErrno(result)) > 0,
               fmt::format("unexpected result at line {}: {}", location.line(),
                           std::strerror(GetErrno(result))));
    return result.has_value();
  }
  const std::string& GetViolation() const { return violation_; }

 private:
  Task<> RunProcess(size_t index, Program program, uint32_t uid) {
    ModelProcess process(GetKernel(index), uid);
    co_await Sleep(0ns);
    co_await program(process);
    --running_count_;
  }

  std::vector<ModelMount*> mounts_;
  int running_count_ = 0;
  bool is_stopping_ = false;
  std::string violation_;
};

// One process at a time takes "shot/file" through increasing versions. A reader must see the value
// of a version that is neither older than one that any call had returned, nor unwritten.
struct Register {
  std::function<Task<Result<>>(ModelProcess&, uint64_t version)> write_version;
  std::function<Task<int64_t>(ModelProcess&)> read_value;
  std::function<int64_t(uint64_t version)> compute_value;
  uint32_t reader_uid = 0;
  Duration max_write_interval = 120ms;
};

void CheckRegister(MountedFarm& farm, const Register& value_register) {
  uint64_t started_version = 0;
  uint64_t returned_version = 0;
  bool is_writing = false;
  farm.RunProgram(0, [&](ModelProcess& process) -> Task<> {
    farm.ExpectErrno(co_await process.MakeInode("shot/file", S_IFREG | 0644), {0});
  });
  for (const size_t index : {0, 2}) {
    const auto write_next_version = [&](ModelProcess& process) -> Task<> {
      if (std::exchange(is_writing, true)) co_return;
      farm.ExpectErrno(co_await value_register.write_version(process, ++started_version), {0});
      returned_version = started_version;
      is_writing = false;
    };
    farm.RepeatStep(index, write_next_version, value_register.max_write_interval);
  }
  const auto check_value = [&](ModelProcess& process) -> Task<> {
    uint64_t version = returned_version;
    const int64_t value = co_await value_register.read_value(process);
    while (version <= started_version && value_register.compute_value(version) != value) ++version;
    farm.ExpectTrue(version <= started_version, fmt::format("stale value {}", value));
    returned_version = std::clamp(version, returned_version, started_version);
  };
  farm.RepeatOnAllNodes(check_value, value_register.reader_uid);
  farm.RunThroughFence();
}

Task<int64_t> ReadSize(ModelProcess& process) {
  const Result<fuse_attr> status = co_await process.GetPathStatus("shot/file");
  co_return status ? static_cast<int64_t>(status->size) : -GetErrno(status);
}

void CheckNames(MountedFarm& farm) {
  CheckRegister(farm, {[](ModelProcess& process, uint64_t version) {
                         return version % 2 == 0 ? process.MakeInode("shot/file", S_IFREG)
                                                 : process.RemoveName("shot/file");
                       },
                       ReadSize, [](uint64_t version) { return version % 2 == 0 ? 0 : -ENOENT; }});
}

// Each version is a new file, which stays long enough for the kernels to cache its name.
void CheckReplacedFiles(MountedFarm& farm) {
  const auto replace_file = [](ModelProcess& process, uint64_t version) -> Task<Result<>> {
    CO_TRY(co_await process.MakeInode("shot/part", S_IFREG | 0644));
    CO_TRY(co_await process.SetAttributes("shot/part", {.valid = FATTR_SIZE, .size = version}));
    co_await Sleep(version % 4 * 400ms);
    for (int count = 0; count < 2; ++count) CO_TRY(co_await process.ResolvePath("shot/part"));
    co_return co_await process.RenamePath("shot/part", "shot/file");
  };
  CheckRegister(farm, {replace_file, ReadSize, [](uint64_t version) { return version; }});
}

void CheckSizes(MountedFarm& farm) {
  const auto compute_size = [](uint64_t version) { return version * 997 % 5000; };
  const auto truncate_file = [=](ModelProcess& process, uint64_t version) {
    return process.SetAttributes("shot/file", {.valid = FATTR_SIZE, .size = compute_size(version)});
  };
  // Like lseek(2) with SEEK_END, which returns the size of the kernel's copy.
  const auto seek_to_end = [](ModelProcess& process) -> Task<int64_t> {
    const auto file = co_await process.OpenFile("shot/file", O_RDONLY);
    if (!file || !co_await process.GetStatus(file->inode)) co_return -1;
    const auto size = static_cast<int64_t>(file->inode->attributes.size);
    co_await process.CloseFile(*file);
    co_return size;
  };
  CheckRegister(farm, {truncate_file, seek_to_end, compute_size});
}

void CheckModes(MountedFarm& farm) {
  const auto compute_mode = [](uint64_t version) -> uint32_t { return (0644 + version) % 01000; };
  const auto change_mode = [=](ModelProcess& process, uint64_t version) {
    return process.SetAttributes("shot/file", {.valid = FATTR_MODE, .mode = compute_mode(version)});
  };
  // Returns the mode against which the kernel checks a permission.
  const auto read_checked_mode = [](ModelProcess& process) -> Task<int64_t> {
    const auto inode = (co_await process.ResolvePath("shot/file")).value()->inode;
    co_return co_await process.GetStatus(inode) ? inode->attributes.mode& ACCESSPERMS : -1;
  };
  CheckRegister(farm, {change_mode, read_checked_mode, compute_mode, kUser, 3ms});
}

void CheckOwners(MountedFarm& farm) {
  const auto change_owner = [](ModelProcess& process, uint64_t version) {
    return process.SetAttributes("shot", {.valid = FATTR_UID, .uid = version % 2 == 0 ? 0 : kUser});
  };
  const auto set_time = [](ModelProcess& process) -> Task<int64_t> {
    co_await process.RunUserCode(100ms);
    co_return GetErrno(co_await process.SetAttributes("shot", {.valid = FATTR_ATIME}));
  };
  CheckRegister(farm, {change_owner, set_time,
                       [](uint64_t version) { return version % 2 == 0 ? EPERM : 0; }, kUser});
}

// In a sticky directory, a user's rename must not replace a file that root has created meanwhile.
void CheckStickyDirectory(MountedFarm& farm) {
  const auto replace_file = [&](ModelProcess& process) -> Task<> {
    farm.ExpectErrno(co_await process.MakeInode("shot/part", S_IFREG), {0, EEXIST});
    if (!farm.ExpectErrno(co_await process.RenamePath("shot/part", "shot/file"), {0, EPERM}))
      co_return;
    farm.ExpectErrno(co_await process.RemoveName("shot/file"), {0});
  };
  const auto create_file = [&](ModelProcess& process) -> Task<> {
    if (!farm.ExpectErrno(co_await process.MakeInode("shot/file", S_IFREG), {0, EEXIST})) co_return;
    farm.ExpectErrno(co_await process.RemoveName("shot/file"), {0});
  };
  farm.RepeatStep(0, replace_file, 3ms, kUser);
  farm.RepeatStep(2, create_file, 20ms);
  farm.RunThroughFence();
}

// The user owns the sticky directory or its file at every moment, so no rename may fail.
void CheckStickyOwners(MountedFarm& farm) {
  farm.RunProgram(2, [&](ModelProcess& process) -> Task<> {
    farm.ExpectErrno(co_await process.MakeInode("todo/file", S_IFREG), {0});
    farm.ExpectErrno(co_await process.SetAttributes("shot", {.valid = FATTR_UID, .uid = kUser}),
                     {0});
  });
  farm.Call(2, &sim::PathClient::Link, "/todo/file", "/shot/a");
  const auto change_owners = [&](ModelProcess& process) -> Task<> {
    for (const auto& [gained, lost] :
         {std::pair("todo/file", "shot"), std::pair("shot", "todo/file")}) {
      farm.ExpectErrno(co_await process.SetAttributes(gained, {.valid = FATTR_UID, .uid = kUser}),
                       {0});
      farm.ExpectErrno(co_await process.SetAttributes(lost, {.valid = FATTR_UID}), {0});
      co_await Sleep(5s);
    }
  };
  std::string source = "shot/a";
  std::string target = "shot/b";
  const auto rename_file = [&](ModelProcess& process) -> Task<> {
    if (farm.ExpectErrno(co_await process.RenamePath(source, target), {0})) source.swap(target);
  };
  farm.RepeatStep(0, rename_file, 3ms, kUser);
  farm.RepeatStep(2, change_owners, 20ms);
  farm.RunFor(1min);
  farm.WaitForPrograms();
}

void CheckGrowingFile(MountedFarm& farm) {
  uint64_t closed_size = 0;
  farm.RunProgram(0, [&](ModelProcess& process) -> Task<> {
    farm.ExpectErrno(co_await process.MakeInode("shot/log", S_IFREG | 0644), {0});
  });
  const auto append_line = [&](ModelProcess& process) -> Task<> {
    const auto file = co_await process.OpenFile("shot/log", O_WRONLY);
    farm.ExpectErrno(co_await process.AppendBytes(file.value(), std::string(100, 'x')), {0});
    co_await process.CloseFile(*file);
    closed_size += 100;
  };
  const auto read_tail = [&](ModelProcess& process) -> Task<> {
    uint64_t size = closed_size;
    const auto file = co_await process.OpenFile("shot/log", O_RDONLY);
    for (int count = 0; count < 4 && size > 0; ++count) {
      const std::string bytes = (co_await process.ReadPage(file.value(), size - 1)).value();
      farm.ExpectTrue(!bytes.empty(), "a read ended before a size that a call had returned");
      farm.ExpectTrue(!bytes.contains('\0'), "a read returned padding");
      size = (co_await process.GetStatus(file->inode)).value().size;
    }
    co_await process.CloseFile(*file);
  };
  for (const size_t index : {0, 2}) farm.RepeatStep(index, append_line, 30ms);
  farm.RepeatOnAllNodes(read_tail);
  farm.RunThroughFence();
}

// Threads share a descriptor, so most of them read its last page without ever sending a request.
void CheckQuietFile(MountedFarm& farm) {
  farm.Call(0, &sim::PathClient::WriteFile, "/shot/log", std::string(100, 'x'));
  farm.RunFor(kQuietFileAge);
  ModelProcess::Descriptor file;
  farm.RunProgram(2, [&](ModelProcess& process) -> Task<> {
    file = (co_await process.OpenFile("shot/log", O_RDONLY)).value();
    std::ignore = co_await process.ReadPage(file, 0);
  });
  for (uint64_t closed_size = 100; closed_size < 400; closed_size += 100) {
    const auto read_tail = [&, offset = closed_size - 1](ModelProcess& process) -> Task<> {
      const std::string bytes = (co_await process.ReadPage(file, offset)).value();
      farm.ExpectTrue(!bytes.empty(), "a read ended before the size of a closed file");
      farm.ExpectTrue(!bytes.contains('\0'), "a read returned padding");
    };
    for (int count = 0; count < 16; ++count) farm.RepeatStep(2, read_tail, 1ms);
    farm.RunFor(100ms);
    bool is_appended = false;
    farm.StartProgram(0, [&](ModelProcess& process) -> Task<> {
      const auto log = co_await process.OpenFile("shot/log", O_WRONLY);
      farm.ExpectErrno(co_await process.AppendBytes(log.value(), std::string(100, 'x')), {0});
      co_await process.CloseFile(*log);
      is_appended = true;
    });
    farm.ExpectTrue(farm.WaitUntil([&] { return is_appended; }, 1min), "an append never returned");
    farm.RunFor(50ms);
    farm.WaitForPrograms();
    farm.RunFor(kQuietFileAge + 2s);
    farm.RunProgram(2, read_tail);
  }
}

// A file is emptied and written again while every node reads it.
void CheckRewrittenFile(MountedFarm& farm) {
  farm.Call(0, &sim::PathClient::WriteFile, "/shot/frame", "");
  const auto rewrite_file = [&](ModelProcess& process) -> Task<> {
    const auto file = co_await process.OpenFile("shot/frame", O_WRONLY);
    farm.ExpectErrno(co_await process.SetAttributes("shot/frame", {.valid = FATTR_SIZE}), {0});
    farm.ExpectErrno(co_await process.AppendBytes(file.value(), std::string(100, 'x')), {0});
    co_await process.CloseFile(*file);
  };
  const auto read_file = [&](ModelProcess& process) -> Task<> {
    const auto file = co_await process.OpenFile("shot/frame", O_RDONLY);
    const std::string bytes = (co_await process.ReadPage(file.value(), 0)).value();
    farm.ExpectTrue(!bytes.contains('\0'), "a read returned padding");
    co_await process.CloseFile(*file);
  };
  farm.RepeatStep(0, rewrite_file, 10ms);
  farm.RepeatOnAllNodes(read_file);
  farm.RunThroughFence();
}

// Every node tries to take each job by a rename. One must succeed, and the others get ENOENT.
void CheckJobClaims(MountedFarm& farm) {
  for (int job = 0; job < 48; ++job) {
    const std::string source = fmt::format("todo/{}", job);
    const std::string target = fmt::format("{}/{}.taken", job % 2 == 0 ? "running" : "todo", job);
    farm.RunProgram(0, [&](ModelProcess& process) -> Task<> {
      farm.ExpectErrno(co_await process.MakeInode(source, job / 2 % 2 == 0 ? S_IFREG : S_IFDIR),
                       {0});
    });
    const int stat_count = job / 8 % 2 == 0 ? 0 : 2;  // With two, the kernel caches the source.
    farm.RunFor(stat_count * 100ms);
    int success_count = 0;
    for (size_t index = 0; index < kNodeCount; ++index) {
      farm.StartProgram(index, [&](ModelProcess& process) -> Task<> {
        Result<ModelProcess::EntryPointer> source_entry;
        for (int count = 0; count < stat_count; ++count) {
          source_entry = co_await process.ResolvePath(source);
        }
        const uint32_t flags = job / 4 % 2 == 0 ? 0 : RENAME_NOREPLACE;
        const Result<> result = co_await process.RenamePath(source, target, flags);
        success_count += farm.ExpectErrno(result, {0, ENOENT}) ? 1 : 0;
        farm.ExpectErrno(co_await process.MakeInode(target, S_IFDIR), {EEXIST});
      });
      // Holds the rename lock, which the kernel needs in order to move the entry of a directory.
      const auto rename_absent_file = [&](ModelProcess& process) -> Task<> {
        farm.ExpectErrno(co_await process.RenamePath("todo/absent", "shot/absent"), {ENOENT});
      };
      farm.RepeatStep(index, rename_absent_file, 3ms);
    }
    farm.RunFor(50ms);
    farm.WaitForPrograms();
    farm.ExpectTrue(success_count == 1, fmt::format("{} renames succeeded", success_count));
  }
}

// A peer keeps exchanging a file and a directory, so no rename of one over the other can succeed.
void CheckExchangedNames(MountedFarm& farm) {
  farm.Call(0, &sim::PathClient::WriteFile, "/shot/a", "");
  farm.Call(0, &sim::PathClient::MakeDirectory, "/shot/b");
  const auto exchange_names = [&](ModelProcess& /*process*/) -> Task<> {
    const sim::PathClient client(farm.GetFileSystem(2));
    farm.ExpectErrno(co_await client.Rename("/shot/a", "/shot/b", fs::RenameMode::kExchange), {0});
  };
  const auto rename_name = [&](ModelProcess& process) -> Task<> {
    farm.ExpectErrno(co_await process.RenamePath("shot/b", "shot/a"), {EISDIR, ENOTDIR});
  };
  farm.RepeatStep(2, exchange_names, 30ms);
  farm.RepeatStep(0, rename_name, 1ms);
  for (const char* path : {"shot/a", "shot/a", "shot/b"}) {
    const auto look_up_path = [&farm, path](ModelProcess& process) -> Task<> {
      farm.ExpectErrno(co_await process.GetPathStatus(path), {0});
    };
    farm.RepeatStep(0, look_up_path, 1ms);
  }
  farm.RunThroughFence();
}

// A peer moves a directory and creates another while an rmdir of its name is in progress.
void CheckReplacedDirectory(MountedFarm& farm) {
  for (int trial = 0; trial < 60; ++trial) {
    const std::string published = fmt::format("shot/{}", trial);
    ModelProcess::EntryPointer open_directory;
    farm.RunProgram(0, [&](ModelProcess& process) -> Task<> {
      farm.ExpectErrno(co_await process.MakeInode("shot/out", S_IFDIR), {0});
      farm.ExpectErrno(co_await process.MakeInode("shot/out/frame", S_IFREG), {0});
      open_directory = (co_await process.ResolvePath("shot/out")).value();
    });
    farm.StartProgram(0, [&](ModelProcess& process) -> Task<> {
      while (!farm.ExpectErrno(co_await process.RemoveName("shot/out", /*is_directory=*/true),
                               {0, ENOENT, ENOTEMPTY})) {
      }
      farm.ExpectErrno(co_await process.GetPathStatus(published + "/frame"), {0});
    });
    farm.RunFor(5ms);
    farm.Call(2, &sim::PathClient::Rename, "/shot/out", "/" + published, fs::RenameMode::kReplace);
    farm.Call(2, &sim::PathClient::MakeDirectory, "/shot/out");
    farm.WaitForPrograms();
  }
}

// A peer changes a file or a directory during the first lookup of it, whose caller keeps the inode.
void CheckFirstLookups(MountedFarm& farm) {
  for (int trial = 0; trial < 120; ++trial) {
    const std::string path = fmt::format("shot/{}", trial);
    const bool is_directory = trial >= 60;
    bool is_changed = false;
    if (is_directory) {
      farm.Call(0, &sim::PathClient::MakeDirectory, "/" + path);
    } else {
      farm.Call(0, &sim::PathClient::WriteFile, "/" + path, "");
      if (trial % 2 == 0) farm.RunFor(kMinFirstLookupAge);
    }
    farm.StartProgram(2, [&](ModelProcess& process) -> Task<> {
      const auto inode = (co_await process.ResolvePath(path)).value()->inode;
      while (!is_changed) co_await process.RunUserCode(1ms);
      const fuse_attr status = (co_await process.GetStatus(inode)).value();
      farm.ExpectTrue(is_directory ? status.nlink == 3 : status.size == 1, "stale attributes");
    });
    farm.RunFor(trial % 60 * 50us);
    if (is_directory) {
      farm.Call(0, &sim::PathClient::MakeDirectory, "/" + path + "/frames");
    } else {
      farm.Call(0, &sim::PathClient::WriteFile, "/" + path, "x");
    }
    is_changed = true;
    farm.WaitForPrograms();
  }
}

// Returns the first violation in `seed_count` runs, or an empty string.
std::string FindViolation(void (*workload)(MountedFarm&), uint64_t seed_count) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    MountedFarm farm(seed);
    // The kernel detaches a nested mount when it drops the entry of its mount point.
    std::vector<ModelProcess::EntryPointer> mount_points;
    for (size_t index = 0; index < kNodeCount; ++index) {
      farm.RunProgram(index, [&](ModelProcess& process) -> Task<> {
        mount_points.push_back((co_await process.ResolvePath("shot")).value());
      });
    }
    workload(farm);
    for (size_t index = 0; index < kNodeCount; ++index) {
      farm.ExpectTrue(farm.GetKernel(index).GetRoot()->children["shot"] == mount_points[index],
                      "a nested mount was detached");
    }
    if (!farm.GetViolation().empty()) return fmt::format("seed={}: {}", seed, farm.GetViolation());
  }
  return "";
}

struct Workload {
  std::string_view name;
  void (*function)(MountedFarm&);
  std::vector<std::string_view> needed_rules;
};

void PrintTo(const Workload& workload, std::ostream* stream) { *stream << workload.name; }

class KernelBoundaryTest : public testing::TestWithParam<Workload> {};

TEST_P(KernelBoundaryTest, GivesRightAnswers) {
  const char* const seed_count = std::getenv("WUTONG_SEED_COUNT");
  EXPECT_EQ(FindViolation(GetParam().function, seed_count == nullptr ? 4 : std::stoi(seed_count)),
            "");
}

TEST_P(KernelBoundaryTest, GivesWrongAnswerWithoutEachRule) {
  for (const std::string_view rule : GetParam().needed_rules) {
    const ScopedRuleRemoval removal(rule);
    EXPECT_NE(FindViolation(GetParam().function, 100), "") << "rule=" << rule;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Workloads, KernelBoundaryTest,
    testing::Values(
        Workload{"Names", CheckNames, {"blocked_directories", "late_callers", "unapplied_changes"}},
        Workload{"ReplacedFiles", CheckReplacedFiles, {"blocked_directories"}},
        Workload{"Sizes", CheckSizes, {"synchronization"}},
        Workload{"Modes", CheckModes, {"synchronization"}},
        Workload{"Owners", CheckOwners, {"blocked_directories"}},
        Workload{"FirstLookups", CheckFirstLookups, {"retry_overtaking_invalidation"}},
        Workload{"StickyDirectory", CheckStickyDirectory, {"access_checks"}},
        Workload{"StickyOwners", CheckStickyOwners, {}},
        Workload{"GrowingFile", CheckGrowingFile, {"synchronization", "stale_padding"}},
        Workload{"QuietFile", CheckQuietFile, {"unknown_readers"}},
        Workload{"RewrittenFile", CheckRewrittenFile, {"size_before_fill"}},
        Workload{"JobClaims", CheckJobClaims, {"rename_guard", "directory_aliases"}},
        Workload{"ExchangedNames", CheckExchangedNames, {"rename_guard"}},
        Workload{"ReplacedDirectory", CheckReplacedDirectory, {"removed_directories"}}),
    [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace wutong::fuse
