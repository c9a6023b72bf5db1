#include "sim/random_workload.h"

#include <sys/stat.h>

namespace wutong::sim {
namespace {

// A slot of a large file never crosses a window, because a crash may keep a part of its write.
std::vector<size_t> SelectSlotSizes(Random& random) {
  std::vector<size_t> sizes{16, 16, 200, 200, 1400, 1400, 5000, 5000};
  if (random.GenerateBool(0.3)) sizes.push_back(40'000);
  if (random.GenerateBool(0.06)) sizes.push_back(random.SelectValue({128 * kKiB, 512 * kKiB}));
  return sizes;
}

}  // namespace

RandomWorkload::RandomWorkload(SimulatedFarm& farm, bool publishes_frames)
    : farm_(farm),
      random_(farm.GetSimulator().GetRandom()()),
      processes_(farm.GetNodeCount()),
      slot_sizes_(SelectSlotSizes(random_)),
      clients_per_node_(random_.SelectValue<size_t>({1, 1, 2, 3})),
      profile_{.file_name_count = random_.SelectValue<size_t>({1, 2, 3, 6, 20})},
      burst_continuation_probability_(random_.SelectValue({0.5, 0.7, 0.7, 0.9})) {
  profile_.private_directory_probability = random_.SelectValue({0.0, 0.0, 0.3, 0.9});
  for (size_t action = 0; action < RandomClient::kActionCount; ++action) {
    const size_t weight = random_.SelectValue<size_t>({0, 1, 1, 2, 5}) +
                          (action < RandomClient::kMandatoryActionCount ? 1 : 0);
    action_indexes_.insert(action_indexes_.end(), weight, action);
  }
  profile_.publishes_frames = publishes_frames;
  if (publishes_frames) {
    action_indexes_.insert(action_indexes_.end(), action_indexes_.size() / 3,
                           RandomClient::kPublishActionIndex);
  }
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) CreateProcess(node);
  farm_.RunTask(0, CreateTopDirectories(processes_[0]->client));
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) StartClients(node);
}

RandomWorkload::~RandomWorkload() {
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) farm_.KillNode(node);
}

void RandomWorkload::CreateProcess(size_t node) {
  // NOLINTNEXTLINE(modernize-make-unique): the client cannot be moved.
  std::unique_ptr<Process> process(new Process{{farm_, node, history_, slot_sizes_}});
  processes_[node] = &farm_.GetMachine(node).Adopt(std::move(process));
}

Task<> RandomWorkload::CreateTopDirectories(RecordingClient& client) {
  // The index 0 in the history stands for no handle, so the first operation must open none.
  co_await client.GetAttributes({fs::kRootInode});
  filler_directory_ = co_await client.MakeDirectory({fs::kRootInode, "filler"});
  profile_.shared_directories.push_back(
      random_.GenerateBool(0.2) ? fs::kRootInode
                                : co_await client.MakeDirectory({fs::kRootInode, "s0"}));
  if (random_.GenerateBool()) {
    profile_.shared_directories.push_back(co_await client.MakeDirectory({fs::kRootInode, "s1"}));
  }
  for (size_t node = 0; profile_.private_directory_probability > 0 && node < farm_.GetNodeCount();
       ++node) {
    profile_.private_directories.push_back(
        co_await client.MakeDirectory({fs::kRootInode, fmt::format("p{}", node)}));
  }
  if (!random_.GenerateBool(0.1)) co_return;

  // This directory is about to overflow its inode.
  const fs::InodeNumber directory =
      (profile_.private_directories.empty() ? profile_.shared_directories
                                            : profile_.private_directories)
          .back();
  const RecordedHandle file = (co_await client.Create({directory, "link"})).value();
  co_await client.Close(file);
  for (size_t i = 0; i < fs::kMaxInlineEntryCount - 3; ++i) {
    co_await client.Link(file.inode, {directory, fmt::format("link{}", i)});
  }
}

fs::InodeNumber RandomWorkload::BeginFillingDisks() {
  history_.first_full_order = history_.first_full_order.value_or(history_.last_order);
  return filler_directory_;
}

void RandomWorkload::BeginUnreadablePeriod() {
  history_.first_unreadable_order = history_.first_unreadable_order.value_or(history_.last_order);
}

void RandomWorkload::RestartNode(size_t node) {
  farm_.StartNode(node);
  CreateProcess(node);
  StartClients(node);
  if (start_other_tasks_) start_other_tasks_(node);
}

void RandomWorkload::AddProcessTasks(std::function<void(size_t)> start_tasks) {
  start_other_tasks_ = std::move(start_tasks);
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) start_other_tasks_(node);
}

size_t RandomWorkload::GetClientNodeStride() const {
  // The time of the linearizability check is exponential in the number of concurrent calls.
  constexpr size_t kMaxClientNodeCount = 7;
  return (farm_.GetNodeCount() + kMaxClientNodeCount - 1) / kMaxClientNodeCount;
}

void RandomWorkload::StartClients(size_t node) {
  if (node % GetClientNodeStride() != 0) return;
  for (size_t i = 0; i < clients_per_node_; ++i) {
    farm_.GetMachine(node).GetScope().Spawn(RunClient(*processes_[node], node));
  }
}

Task<> RandomWorkload::RunClient(Process& process, size_t node) {
  ++process.running_client_count;
  const EventLoop& loop = co_await GetCurrentLoop();
  const std::unique_ptr<RandomClient> client =
      CreateRandomClient(process.client, node, profile_, history_, random_);
  while (!process.is_stopping) {
    co_await burst_requested_.WaitUntil(loop.GetTime() + random_.GenerateDuration(0s, 10s));
    do {
      co_await Sleep(random_.GenerateDuration(0us, 500us));
      if (process.is_stopping) break;
      co_await client->RunAction(action_indexes_[random_.GenerateIndex(action_indexes_.size())]);
    } while (random_.GenerateBool(burst_continuation_probability_));
  }
  co_await client->CloseFiles();
  --process.running_client_count;
}

void RandomWorkload::RunBursts(Duration duration) {
  sim_runtime::Simulator& simulator = farm_.GetSimulator();
  for (; duration > 0s; duration -= 250ms) {
    simulator.RunFor(std::min<Duration>(duration, 248ms));
    StartBursts();
    simulator.RunFor(2ms);
  }
}

void RandomWorkload::Unmount(size_t node) {
  processes_[node]->is_stopping = true;
  processes_[node]->client.GetKernelCache().Disable();
}

bool RandomWorkload::StopClients(Duration timeout) {
  std::vector<Process*> running;
  for (size_t node = 0; node < processes_.size(); ++node) {
    if (farm_.GetNode(node) != nullptr) running.push_back(processes_[node]);
  }
  for (Process* process : running) process->is_stopping = true;
  StartBursts();
  const auto is_stopped = [](const Process* process) { return process->running_client_count == 0; };
  return farm_.GetSimulator().RunUntil([&] { return std::ranges::all_of(running, is_stopped); },
                                       timeout);
}

Task<> RandomWorkload::ReadFile(RecordingClient& client, fs::InodeNumber inode) {
  const uint64_t slot_count = co_await client.GetAttributes({inode});
  const std::optional<RecordedHandle> handle = co_await client.Open({inode}, {});
  if (!handle) co_return;
  for (const uint64_t start : {uint64_t{0}, GetDistantSlot(client.GetSlotSize(inode))}) {
    if (start >= slot_count) break;
    co_await client.Read(*handle, start, std::min(slot_count - start, 4 * kSlotRangeSize));
  }
  co_await client.Close(*handle);
}

Task<std::set<fs::InodeNumber>> RandomWorkload::ReadTree(size_t node) {
  RecordingClient& client = processes_[node]->client;
  std::set<fs::InodeNumber> inodes{fs::kRootInode};
  for (std::vector<fs::InodeNumber> directories{fs::kRootInode}; !directories.empty();) {
    const fs::InodeNumber directory = directories.back();
    directories.pop_back();
    if (directory == filler_directory_) continue;
    co_await client.GetAttributes({directory});
    for (const fs::DirectoryEntry& entry : co_await client.ListDirectory(directory, 100)) {
      if (!inodes.insert(entry.inode).second) continue;
      co_await client.GetExtendedAttribute({entry.inode});
      if (S_ISDIR(entry.type)) {
        directories.push_back(entry.inode);
      } else if (S_ISLNK(entry.type)) {
        co_await client.ReadLink({entry.inode});
      } else {
        co_await ReadFile(client, entry.inode);
      }
    }
  }
  co_return inodes;
}

}  // namespace wutong::sim
