#include "sim/random_client.h"

#include <sys/stat.h>

#include <array>
#include <ranges>
#include <set>

#include "runtime/combinators.h"

namespace wutong::sim {
namespace {

constexpr size_t kDirectoryNameCount = 2;
constexpr size_t kMaxDirectoryDepth = 3;
constexpr size_t kMaxOpenHandleCount = 2;
constexpr std::string_view kFramePrefix = "frame";

class RandomClientImpl final : public RandomClient {
 public:
  RandomClientImpl(RecordingClient& client, size_t node, const NameProfile& profile,
                   History& history, Random& random)
      : client_(client), node_(node), profile_(profile), history_(history), random_(random) {}

  Task<> RunAction(size_t index) override {
    using Self = RandomClientImpl;
    static constexpr std::array<Task<> (Self::*)(), kActionCount> kActions{
        &Self::WriteFile,       &Self::PublishFile,
        &Self::ReadFile,        &Self::UseOpenFile,
        &Self::CreateFile,      &Self::AppendToFile,
        &Self::RenameFile,      &Self::LinkFile,
        &Self::UnlinkFile,      &Self::TruncateFile,
        &Self::SetMode,         &Self::GetAttributes,
        &Self::ListDirectory,   &Self::MakeDirectory,
        &Self::RemoveDirectory, &Self::RenameDirectory,
        &Self::UseSymbolicLink, &Self::UseExtendedAttribute,
        &Self::AllocateRange,   &Self::ObserveAbandonedChange};
    return (this->*kActions.at(index))();
  }

  Task<> CloseFiles() override {
    for (const OpenHandle& open : std::exchange(handles_, {})) co_await client_.Close(open.handle);
  }

 private:
  struct OpenHandle {
    RecordedHandle handle;
    bool is_writable = false;
  };

  Name MakeDirectoryName(fs::InodeNumber parent) {
    return {parent, fmt::format("d{}", random_.GenerateIndex(kDirectoryNameCount))};
  }
  Name MakeFileName(fs::InodeNumber parent) {
    return {parent, fmt::format("f{}", random_.GenerateIndex(profile_.file_name_count))};
  }

  Task<fs::InodeNumber> SelectDirectory() {
    const std::vector<fs::InodeNumber>& shared = profile_.shared_directories;
    const std::vector<fs::InodeNumber>& by_node = profile_.private_directories;
    fs::InodeNumber directory = shared[random_.GenerateIndex(shared.size())];
    if (random_.GenerateBool(profile_.private_directory_probability)) {
      directory =
          by_node[random_.GenerateBool(0.9) ? node_ : random_.GenerateIndex(by_node.size())];
    }
    for (size_t depth = 0; depth < kMaxDirectoryDepth && random_.GenerateBool(0.35); ++depth) {
      const fs::InodeNumber child = (co_await client_.Lookup(MakeDirectoryName(directory))).inode;
      if (child != 0) directory = child;
    }
    co_return directory;
  }
  Task<Name> SelectFileName() {
    if (profile_.publishes_frames && random_.GenerateBool(0.4)) {
      if (std::optional<Name> frame = SelectRecentFrame()) co_return *std::move(frame);
    }
    co_return MakeFileName(co_await SelectDirectory());
  }
  // Its publish may be in progress. The result is sometimes its temporary name.
  std::optional<Name> SelectRecentFrame() {
    constexpr size_t kMaxOperationCount = 200;
    for (const Operation& operation :
         history_.operations | std::views::reverse | std::views::take(kMaxOperationCount)) {
      const auto& [parent, name] = operation.name;
      if (operation.type != OperationType::kCreate || !name.starts_with(kFramePrefix) ||
          random_.GenerateBool(0.3)) {
        continue;
      }
      return Name{parent, random_.GenerateBool(0.1) ? name : name.substr(0, name.find('.'))};
    }
    return std::nullopt;
  }
  Task<Name> SelectDirectoryName() { co_return MakeDirectoryName(co_await SelectDirectory()); }
  Task<InodeReference> SelectFile() {
    co_return co_await client_.Lookup(co_await SelectFileName());
  }
  Task<InodeReference> SelectInode() {
    if (random_.GenerateBool(0.7)) co_return co_await SelectFile();
    co_return InodeReference{co_await SelectDirectory()};
  }

  fs::RenameMode SelectRenameMode() {
    using enum fs::RenameMode;
    return random_.SelectValue({kReplace, kReplace, kReplace, kNoReplace, kExchange});
  }
  uint64_t SelectRangeStart(fs::InodeNumber inode) {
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

  // With the lookups of the kernel, from which the node predicts the rename.
  Task<> PublishFrame() {
    const Name target{co_await SelectDirectory(),
                      fmt::format("{}{}", kFramePrefix, history_.last_order)};
    const Name temporary{target.parent, random_.GenerateBool(0.7)
                                            ? target.name + ".part"
                                            : fmt::format("{}.{:x}", target.name, random_())};
    const auto handle = co_await OpenOrCreate(temporary, true);
    if (!handle) co_return;
    co_await WriteSequentially(*handle);
    co_await client_.Close(*handle);
    co_await client_.Lookup(temporary);
    co_await client_.Lookup(target);
    if (random_.GenerateBool(0.95)) {
      co_await client_.Rename(temporary, target, fs::RenameMode::kReplace);
    }
  }

  Task<> PublishFile() {
    if (profile_.publishes_frames && random_.GenerateBool(0.8)) co_return co_await PublishFrame();
    const Name target = co_await SelectFileName();
    const Name temporary{target.parent, fmt::format("t{}", history_.last_order)};
    const auto handle = co_await OpenOrCreate(temporary, true);
    if (!handle) co_return;
    co_await WriteSequentially(*handle);
    co_await CloseOrKeep(*handle, true);
    co_await client_.Rename(temporary, target, fs::RenameMode::kReplace);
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
    const fs::InodeNumber directory = co_await SelectDirectory();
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
    // The locks stay cached, so a node that is isolated meanwhile still starts the change.
    co_await Sleep(random_.GenerateDuration(0ms, 400ms));
    std::vector<Task<>> tasks;
    tasks.push_back(ChangeFile(name, {handle->inode}));
    tasks.push_back(AbandonAndObserve(history_.operations.size(), name, *handle));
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
        return client_.Rename(name, {name.parent, "renamed"}, fs::RenameMode::kReplace);
    }
  }

  Task<> AbandonAndObserve(size_t operation_index, Name name, RecordedHandle handle) {
    co_await Sleep(random_.GenerateDuration(1us, 300us));
    history_.operations[operation_index].status.is_abandoned = true;
    co_await client_.GetAttributes({handle.inode});
    co_await client_.GetExtendedAttribute({handle.inode});
    co_await client_.Lookup(name);
    co_await client_.Read(handle, 0, kSlotRangeSize);
  }

  RecordingClient& client_;
  size_t node_;
  const NameProfile& profile_;
  History& history_;
  Random& random_;
  std::vector<OpenHandle> handles_;
};

}  // namespace

std::unique_ptr<RandomClient> CreateRandomClient(RecordingClient& client, size_t node,
                                                 const NameProfile& profile, History& history,
                                                 Random& random) {
  return std::make_unique<RandomClientImpl>(client, node, profile, history, random);
}

}  // namespace wutong::sim
