#pragma once

#include <filesystem>

#include "fs/snapshots/exclusion.h"
#include "fs/snapshots/snapshot_diff.h"
#include "sim/small_farm.h"
#include "sim/snapshot_workload.h"

namespace wutong::sim {

class SnapshotFarm : public SmallFarm {
 public:
  explicit SnapshotFarm(FarmOptions options = {}) : SmallFarm(std::move(options)) {}

  template <typename Request>
  auto TryRequest(Request request, size_t index = 0) {
    const fs::SnapshotClient client = MakeSnapshotClient(GetFileSystem(index));
    return RunTask(index, client.Call(std::move(request)));
  }
  PendingCall<void> StartChange(size_t index, cluster::SnapshotChange change) {
    const auto& client = GetMachine(index).Adopt(
        std::make_unique<fs::SnapshotClient>(MakeSnapshotClient(GetFileSystem(index))));
    return StartTask(index, client.ChangeSnapshots(std::move(change)));
  }
  const cluster::SnapshotTable& GetTable(size_t index = 0) {
    return GetMembership(index).GetMap().snapshots;
  }

  fs::SnapshotId Create() {
    ++last_id_;
    EXPECT_TRUE(
        WaitForCall(StartChange(0, cluster::CreateSnapshot{last_id_, std::to_string(last_id_)})));
    return last_id_;
  }
  // Returns when its space has been freed.
  void Delete(fs::SnapshotId id) {
    EXPECT_TRUE(WaitForCall(StartChange(0, cluster::DeleteSnapshot{id})));
    EXPECT_TRUE(WaitUntil([&] { return GetTable().FindById(id) == nullptr; }));
    RunFor(15s);
  }

  Result<fs::SnapshotInode> Resolve(fs::SnapshotId id, const std::string& path) {
    std::optional inode = TRY(TryRequest(fs::SnapshotLookupRequest{id, fs::kRootInode}));
    for (const auto& name : std::filesystem::path(path).relative_path()) {
      if (inode) inode = TRY(TryRequest(fs::SnapshotLookupRequest{id, inode->number, name}));
    }
    if (!inode) return MakePosixError(ENOENT);
    return *inode;
  }
  // Returns the error's text if the read fails.
  std::string Read(fs::SnapshotId id, const std::string& path, uint64_t offset = 0) {
    const Result<fs::SnapshotInode> inode = Resolve(id, path);
    if (!inode) return DescribeError(inode.error());
    const Result<Buffer> data =
        TryRequest(fs::SnapshotReadRequest{id, inode->number, offset, kMiB});
    return data ? std::string(data->GetView()) : DescribeError(data.error());
  }
  size_t CountEntries(fs::SnapshotId id, const std::string& path) {
    const fs::SnapshotClient client = MakeSnapshotClient(GetFileSystem(0));
    return RunTask(0, client.ListDirectory(id, Resolve(id, path).value().number)).value().size();
  }
  std::vector<std::string> Compare(fs::SnapshotId old_id, fs::SnapshotId new_id) {
    const fs::SnapshotClient client = MakeSnapshotClient(GetFileSystem(0));
    std::vector<std::string> lines;
    const auto changes = RunTask(0, fs::CompareSnapshots(client, old_id, new_id));
    for (const auto& [path, kind] : changes.value()) {
      lines.push_back(fmt::format("{} {}", "AMD"[std::to_underlying(kind)], path));
    }
    return lines;
  }

  void WriteAt(size_t index, const std::string& path, uint64_t offset, std::string data) {
    const fs::HandleId handle = Call(index, &PathClient::Open, path, O_WRONLY | O_CREAT);
    Call(index, &PathClient::Write, handle, offset, std::move(data));
    Call(index, &PathClient::Close, handle);
  }
  void MakeFiles(const std::string& directory, int first, int end) {
    for (int i = first; i < end; ++i) {
      Call(1, &PathClient::WriteFile, fmt::format("{}/{}", directory, i), std::to_string(i));
    }
  }
  void RemoveDirectory(const std::string& path) {
    for (const std::string& name : Call(2, &PathClient::ListDirectory, path)) {
      Call(2, &PathClient::Unlink, fmt::format("{}/{}", path, name));
    }
    Call(1, &PathClient::RemoveDirectory, path);
  }
  Result<> Exclude(const std::string& path) {
    return RunTask(
        1, GetFileSystem(1).SetExtendedAttribute(Call(1, &PathClient::GetAttributes, path).inode,
                                                 std::string(fs::kExclusionAttribute), "", 0));
  }
  uint64_t CountDataBlocks() {
    RunFor(10s);
    return RunFileSystemCheck().value().data_block_count;
  }

 private:
  fs::SnapshotId last_id_ = 0;
};

}  // namespace wutong::sim
