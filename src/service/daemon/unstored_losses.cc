#include "daemon/unstored_losses.h"

#include <unistd.h>

#include "base/codec.h"
#include "base/log.h"
#include "fs/restart/saved_files.h"

namespace wutong::daemon {
namespace {

constexpr char kFileName[] = "unstored-losses";
constexpr Duration kPollInterval = 100ms;
// Exceeds a lease, during which the node can observe the versions of later ticks.
constexpr uint64_t kLeaseTickCount = 4;

using DataVersions = std::map<fs::InodeNumber, std::optional<Version>>;  // See fs::PendingLoss.

struct SavedLosses {
  uint64_t cluster_id = 0;
  DataVersions data_versions;
};

DataVersions ReadDataVersions(const host::Path& path, uint64_t cluster_id) {
  const Result<SavedLosses> saved =
      Decode<SavedLosses>(Buffer::CopyFrom(host::ReadWholeFile(path).value_or("")));
  return saved && saved->cluster_id == cluster_id ? saved->data_versions : DataVersions();
}

}  // namespace

void UnstoredLosses::SaveFile(std::set<fs::InodeNumber> unmarked_inodes,
                              std::optional<uint64_t> last_tick) const {
  for (const fs::InodeNumber inode : file_system.ListPendingLosses()) unmarked_inodes.insert(inode);
  if (unmarked_inodes.empty()) return;
  const host::Path path = runtime_directory / kFileName;
  DataVersions loaded = ReadDataVersions(path, cluster_id);
  std::optional<Version> data_version;
  if (last_tick.value_or(0) != 0) data_version = GetFirstVersion(*last_tick + kLeaseTickCount);
  SavedLosses saved{cluster_id};
  for (const fs::InodeNumber inode : unmarked_inodes) {
    saved.data_versions[inode] = loaded.try_emplace(inode, data_version).first->second;
  }
  const Result<> result = host::ReplaceFile(path, Encode(saved).GetView());
  Log(LogLevel::kWarning, "the lost writes of {} files are not stored; {}", unmarked_inodes.size(),
      result ? "the next start stores them" : result.error().message);
}

void UnstoredLosses::LoadFile() const {
  fs::SavedFiles files;
  auto& losses = files.pending_losses.emplace();
  for (const auto& [inode, version] : ReadDataVersions(runtime_directory / kFileName, cluster_id)) {
    losses[inode] = {.data_version = version};
  }
  if (!losses.empty()) file_system.RestoreFiles(std::move(files));
}

Task<> UnstoredLosses::RemoveFileOnceStored() const {
  while (!file_system.ListPendingLosses().empty()) co_await Sleep(kPollInterval);
  unlink((runtime_directory / kFileName).c_str());
}

}  // namespace wutong::daemon
