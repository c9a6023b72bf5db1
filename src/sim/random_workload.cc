#include "sim/random_workload.h"

#include <sys/stat.h>

#include <array>

#include "runtime/combinators.h"

namespace wutong {
namespace {

constexpr size_t kDirectoryNameCount = 2;
constexpr size_t kMaxDirectoryDepth = 3;
constexpr size_t kMaxOpenHandleCount = 2;
// Writes go to this many slots at the start of a file, and to as many in its second map page.
constexpr size_t kSlotRangeSize = 6;

uint64_t GetDistantSlot(size_t slot_size) { return (kPageSpan / slot_size) - 1; }

// A slot of a large file never crosses a window, because a crash may keep a part of its write.
std::vector<size_t> SelectSlotSizes(Random& random) {
  std::vector<size_t> sizes{16, 16, 200, 200, 1400, 1400, 5000, 5000};
  if (random.GenerateBool(0.3)) sizes.push_back(40'000);
  if (random.GenerateBool(0.06)) sizes.push_back(random.SelectValue({128 * kKiB, 512 * kKiB}));
  return sizes;
}

}  // namespace

// One thread of an application.
class RandomWorkload::Client {
 public:
  Client(RandomWorkload& workload, RecordingClient& client, size_t node)
      : workload_(workload), client_(client), random_(workload.random_), node_(node) {}

  static constexpr size_t kActionCount = 20;

  Task<> RunAction(size_t index) {
    static constexpr std::array<Task<> (Client::*)(), kActionCount> kActions{
        &Client::WriteFile,       &Client::PublishFile,
        &Client::ReadFile,        &Client::UseOpenFile,
        &Client::CreateFile,      &Client::AppendToFile,
        &Client::RenameFile,      &Client::LinkFile,
        &Client::UnlinkFile,      &Client::TruncateFile,
        &Client::SetMode,         &Client::GetAttributes,
        &Client::ListDirectory,   &Client::MakeDirectory,
        &Client::RemoveDirectory, &Client::RenameDirectory,
        &Client::UseSymbolicLink, &Client::UseExtendedAttribute,
        &Client::AllocateRange,   &Client::ObserveAbandonedChange};
    return (this->*kActions.at(index))();
  }

  Task<> CloseFiles() {
    for (const OpenHandle& open : std::exchange(handles_, {})) co_await client_.Close(open.handle);
  }

 private:
  struct OpenHandle {
    RecordedHandle handle;
    bool is_writable = false;
  };

  Name MakeDirectoryName(InodeNumber parent) {
    return {parent, fmt::format("d{}", random_.GenerateIndex(kDirectoryNameCount))};
  }
  Name MakeFileName(InodeNumber parent) {
    return {parent, fmt::format("f{}", random_.GenerateIndex(workload_.file_name_count_))};
  }

  Task<InodeNumber> SelectDirectory() {
    const std::vector<InodeNumber>& shared = workload_.shared_directories_;
    const std::vector<InodeNumber>& owned = workload_.private_directories_;
    InodeNumber directory = shared[random_.GenerateIndex(shared.size())];
    if (random_.GenerateBool(workload_.private_directory_probability_)) {
      directory = owned[random_.GenerateBool(0.9) ? node_ : random_.GenerateIndex(owned.size())];
    }
    for (size_t depth = 0; depth < kMaxDirectoryDepth && random_.GenerateBool(0.35); ++depth) {
      const InodeNumber child = (co_await client_.Lookup(MakeDirectoryName(directory))).inode;
      if (child != 0) directory = child;
    }
    co_return directory;
  }
  Task<Name> SelectFileName() { co_return MakeFileName(co_await SelectDirectory()); }
  Task<Name> SelectDirectoryName() { co_return MakeDirectoryName(co_await SelectDirectory()); }
  Task<InodeReference> SelectFile() {
    co_return co_await client_.Lookup(co_await SelectFileName());
  }
  Task<InodeReference> SelectInode() {
    if (random_.GenerateBool(0.7)) co_return co_await SelectFile();
    co_return InodeReference{co_await SelectDirectory()};
  }

  RenameMode SelectRenameMode() {
    using enum RenameMode;
    return random_.SelectValue({kReplace, kReplace, kReplace, kNoReplace, kExchange});
  }
  uint64_t SelectRangeStart(InodeNumber inode) {
    return random_.GenerateBool(0.1) ? GetDistantSlot(client_.GetSlotSize(inode)) : 0;
  }
  uint32_t SelectMode() { return 1 + random_.GenerateIndex(ACCESSPERMS); }
  size_t SelectWriteSize() { return 1 + random_.GenerateIndex(2); }

  Task<std::optional<RecordedHandle>> OpenOrCreate(Name name, bool truncates) {
    const InodeReference found = co_await client_.Lookup(name);
    if (found.inode == 0) co_return co_await client_.Create(name);
    co_return co_await client_.Open(found, {.is_writable = true, .truncates = truncates});
  }

  Task<> WriteSequentially(RecordedHandle handle) {
    for (size_t slot = 0; slot < kSlotRangeSize && random_.GenerateBool(0.8);) {
      const size_t slot_count = SelectWriteSize();
      co_await client_.Write(handle, std::exchange(slot, slot + slot_count), slot_count);
    }
  }

  Task<> CloseOrKeep(RecordedHandle handle, bool is_writable) {
    if (handles_.size() < kMaxOpenHandleCount && random_.GenerateBool(0.25)) {
      handles_.push_back({handle, is_writable});
    } else {
      co_await client_.Close(handle);
    }
  }

  Task<> WriteFile() {
    const auto handle = co_await OpenOrCreate(co_await SelectFileName(), random_.GenerateBool(0.7));
    if (!handle) co_return;
    co_await WriteSequentially(*handle);
    co_await CloseOrKeep(*handle, true);
  }

  Task<> CreateFile() {
    const auto handle = co_await client_.Create(co_await SelectFileName());
    if (!handle) co_return;
    co_await WriteSequentially(*handle);
    if (random_.GenerateBool(0.3)) co_await client_.SetMode({handle->inode}, SelectMode());
    if (random_.GenerateBool(0.3)) co_await client_.SetExtendedAttribute({handle->inode});
    co_await CloseOrKeep(*handle, true);
  }

  Task<> PublishFile() {
    const Name target = co_await SelectFileName();
    const Name temporary{target.parent, fmt::format("t{}", workload_.history_.last_order)};
    const auto handle = co_await OpenOrCreate(temporary, true);
    if (!handle) co_return;
    co_await WriteSequentially(*handle);
    co_await CloseOrKeep(*handle, true);
    co_await client_.Rename(temporary, target, RenameMode::kReplace);
  }

  Task<> AppendToFile() {
    const auto handle = co_await OpenOrCreate(co_await SelectFileName(), false);
    if (!handle) co_return;
    co_await client_.Write(*handle, std::nullopt, SelectWriteSize());
    co_await CloseOrKeep(*handle, true);
  }

  Task<> ReadFile() {
    const InodeReference file = co_await SelectFile();
    if (file.inode == 0) co_return;
    const auto handle = co_await client_.Open(file, {});
    if (!handle) co_return;
    co_await client_.Read(*handle, SelectRangeStart(file.inode), kSlotRangeSize);
    co_await CloseOrKeep(*handle, false);
  }

  Task<> UseOpenFile() {
    if (handles_.empty()) co_return;
    const size_t index = random_.GenerateIndex(handles_.size());
    const auto [handle, is_writable] = handles_[index];
    const uint64_t range_start = SelectRangeStart(handle.inode);
    if (is_writable && random_.GenerateBool(0.6)) {
      co_await client_.Write(handle, range_start + random_.GenerateIndex(kSlotRangeSize),
                             SelectWriteSize());
      if (random_.GenerateBool(0.3)) co_await client_.Flush(handle);
    } else {
      co_await client_.Read(handle, range_start, kSlotRangeSize);
    }
    if (random_.GenerateBool(0.6)) co_return;
    handles_.erase(handles_.begin() + static_cast<ptrdiff_t>(index));
    co_await client_.Close(handle);
  }

  Task<> RenameFile() {
    const Name source = co_await SelectFileName();
    const Name target =
        MakeFileName(random_.GenerateBool() ? source.parent : co_await SelectDirectory());
    if (source != target) co_await client_.Rename(source, target, SelectRenameMode());
  }

  Task<> LinkFile() {
    const InodeReference file = co_await SelectFile();
    if (file.inode != 0) co_await client_.Link(file.inode, co_await SelectFileName());
  }

  Task<> UnlinkFile() {
    const Name name = co_await SelectFileName();
    if (random_.GenerateBool(0.75)) co_return co_await client_.Unlink(name);
    std::set<std::string> names{name.name};
    for (int i = 0; i < 3; ++i) names.insert(MakeFileName(name.parent).name);
    co_await client_.UnlinkNames(name.parent, {names.begin(), names.end()});
  }

  Task<> TruncateFile() {
    const InodeReference file = co_await SelectFile();
    if (file.inode == 0) co_return;
    const uint64_t range_start = SelectRangeStart(file.inode);
    co_await client_.Truncate(file, range_start + random_.GenerateIndex(kSlotRangeSize));
  }

  Task<> SetMode() {
    const InodeReference found = co_await SelectInode();
    if (found.inode != 0) co_await client_.SetMode(found, SelectMode());
  }

  Task<> GetAttributes() {
    const InodeReference found = co_await SelectInode();
    if (found.inode != 0) co_await client_.GetAttributes(found);
  }

  Task<> ListDirectory() {
    const InodeNumber directory = co_await SelectDirectory();
    co_await client_.ListDirectory(directory, random_.SelectValue<size_t>({4, 100}));
  }

  Task<> MakeDirectory() { co_await client_.MakeDirectory(co_await SelectDirectoryName()); }

  Task<> RemoveDirectory() { co_await client_.RemoveDirectory(co_await SelectDirectoryName()); }

  Task<> RenameDirectory() {
    const Name source = co_await SelectDirectoryName();
    const Name target = co_await SelectDirectoryName();
    if (source != target) co_await client_.Rename(source, target, SelectRenameMode());
  }

  Task<> UseSymbolicLink() {
    const Name name{co_await SelectDirectory(), "symlink"};
    const InodeReference link = co_await client_.Lookup(name);
    if (link.inode == 0) co_return co_await client_.MakeSymbolicLink(name);
    co_await client_.ReadLink(link);
    if (random_.GenerateBool()) co_await client_.Unlink(name);
  }

  Task<> UseExtendedAttribute() {
    const InodeReference found = co_await SelectInode();
    if (found.inode == 0) co_return;
    co_await (random_.GenerateBool() ? client_.SetExtendedAttribute(found)
                                     : client_.GetExtendedAttribute(found));
  }

  Task<> AllocateRange() {
    const auto handle = co_await OpenOrCreate(co_await SelectFileName(), false);
    if (!handle) co_return;
    const uint64_t start =
        random_.GenerateBool() ? 0 : GetDistantSlot(client_.GetSlotSize(handle->inode));
    const auto select_slot = [&] { return start + random_.GenerateIndex(kSlotRangeSize); };
    if (random_.GenerateBool()) co_await client_.Write(*handle, select_slot(), 2);
    const uint64_t slot = select_slot();
    if (random_.GenerateBool(0.7)) {
      co_await client_.PunchHole(*handle, slot, SelectWriteSize());
    } else {
      co_await client_.Extend(*handle, slot + 1);
    }
    co_await CloseOrKeep(*handle, true);
  }

  // A second thread uses the file while a change to it is running, whose caller has been killed.
  Task<> ObserveAbandonedChange() {
    const Name name = co_await SelectFileName();
    const auto handle = co_await OpenOrCreate(name, false);
    if (!handle) co_return;
    co_await client_.Write(*handle, 0, 1);
    co_await client_.Flush(*handle);
    // The locks stay cached, so a node that is cut off meanwhile still starts the change.
    co_await Sleep(random_.GenerateDuration(0ms, 400ms));
    std::vector<Task<>> tasks;
    tasks.push_back(ChangeFile(name, {handle->inode}));
    tasks.push_back(AbandonAndObserve(workload_.history_.operations.size(), name, *handle));
    co_await WhenAll(std::move(tasks));
    co_await client_.Close(*handle);
  }

  Task<> ChangeFile(Name name, InodeReference file) {
    switch (random_.GenerateIndex(5)) {
      case 0:
        return client_.SetMode(file, SelectMode());
      case 1:
        return client_.Truncate(file, 0);
      case 2:
        return client_.SetExtendedAttribute(file);
      case 3:
        return client_.Unlink(name);
      default:
        return client_.Rename(name, {name.parent, "renamed"}, RenameMode::kReplace);
    }
  }

  Task<> AbandonAndObserve(size_t operation_index, Name name, RecordedHandle handle) {
    co_await Sleep(random_.GenerateDuration(1us, 300us));
    workload_.history_.operations[operation_index].status.is_abandoned = true;
    co_await client_.GetAttributes({handle.inode});
    co_await client_.GetExtendedAttribute({handle.inode});
    co_await client_.Lookup(name);
    co_await client_.Read(handle, 0, kSlotRangeSize);
  }

  RandomWorkload& workload_;
  RecordingClient& client_;
  Random& random_;
  size_t node_;
  std::vector<OpenHandle> handles_;
};

RandomWorkload::RandomWorkload(SimulatedFarm& farm)
    : farm_(farm),
      random_(farm.GetSimulator().GetRandom()()),
      processes_(farm.GetNodeCount()),
      slot_sizes_(SelectSlotSizes(random_)),
      clients_per_node_(random_.SelectValue<size_t>({1, 1, 2, 3})),
      file_name_count_(random_.SelectValue<size_t>({1, 2, 3, 6, 20})),
      burst_continuation_probability_(random_.SelectValue({0.5, 0.7, 0.7, 0.9})),
      private_directory_probability_(random_.SelectValue({0.0, 0.0, 0.3, 0.9})) {
  constexpr size_t kMandatoryActionCount = 4;
  for (size_t action = 0; action < Client::kActionCount; ++action) {
    const size_t weight =
        random_.SelectValue<size_t>({0, 1, 1, 2, 5}) + (action < kMandatoryActionCount ? 1 : 0);
    action_indexes_.insert(action_indexes_.end(), weight, action);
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
  co_await client.GetAttributes({kRootInode});
  filler_directory_ = co_await client.MakeDirectory({kRootInode, "filler"});
  shared_directories_.push_back(
      random_.GenerateBool(0.2) ? kRootInode : co_await client.MakeDirectory({kRootInode, "s0"}));
  if (random_.GenerateBool()) {
    shared_directories_.push_back(co_await client.MakeDirectory({kRootInode, "s1"}));
  }
  for (size_t node = 0; private_directory_probability_ > 0 && node < farm_.GetNodeCount(); ++node) {
    private_directories_.push_back(
        co_await client.MakeDirectory({kRootInode, fmt::format("p{}", node)}));
  }
  if (!random_.GenerateBool(0.1)) co_return;

  // This directory is about to overflow its inode.
  const InodeNumber directory =
      (private_directories_.empty() ? shared_directories_ : private_directories_).back();
  const RecordedHandle file = (co_await client.Create({directory, "link"})).value();
  co_await client.Close(file);
  for (size_t i = 0; i < kMaxInlineEntryCount - 3; ++i) {
    co_await client.Link(file.inode, {directory, fmt::format("link{}", i)});
  }
}

InodeNumber RandomWorkload::BeginFillingDisks() {
  history_.first_full_order = history_.first_full_order.value_or(history_.last_order);
  return filler_directory_;
}

void RandomWorkload::RestartNode(size_t node) {
  farm_.StartNode(node);
  CreateProcess(node);
  StartClients(node);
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
  Client client(*this, process.client, node);
  while (!process.is_stopping) {
    co_await burst_requested_.WaitUntil(loop.GetTime() + random_.GenerateDuration(0s, 10s));
    do {
      co_await Sleep(random_.GenerateDuration(0us, 500us));
      if (process.is_stopping) break;
      co_await client.RunAction(action_indexes_[random_.GenerateIndex(action_indexes_.size())]);
    } while (random_.GenerateBool(burst_continuation_probability_));
  }
  co_await client.CloseFiles();
  --process.running_client_count;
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

Task<> RandomWorkload::ReadFile(RecordingClient& client, InodeNumber inode) {
  const uint64_t slot_count = co_await client.GetAttributes({inode});
  const std::optional<RecordedHandle> handle = co_await client.Open({inode}, {});
  if (!handle) co_return;
  for (const uint64_t start : {uint64_t{0}, GetDistantSlot(client.GetSlotSize(inode))}) {
    if (start >= slot_count) break;
    co_await client.Read(*handle, start, std::min(slot_count - start, 4 * kSlotRangeSize));
  }
  co_await client.Close(*handle);
}

Task<std::set<InodeNumber>> RandomWorkload::ReadTree(size_t node) {
  RecordingClient& client = processes_[node]->client;
  std::set<InodeNumber> inodes{kRootInode};
  for (std::vector<InodeNumber> directories{kRootInode}; !directories.empty();) {
    const InodeNumber directory = directories.back();
    directories.pop_back();
    if (directory == filler_directory_) continue;
    co_await client.GetAttributes({directory});
    for (const DirectoryEntry& entry : co_await client.ListDirectory(directory, 100)) {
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

}  // namespace wutong
