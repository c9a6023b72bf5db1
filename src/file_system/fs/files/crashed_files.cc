#include "fs/files/crashed_files.h"

#include "fs/names/ancestors.h"

namespace wutong::fs {
namespace {

// A file in an unavailable group must not stall the renames of all directories.
constexpr Duration kLocationTimeout = 10s;
constexpr Duration kPollInterval = 10ms;

// Updates or erases the file's entry. Returns whether it has lost writes.
Task<bool> InspectFile(Session& session, InodeNumber number) {
  co_await session.lost_writes.WaitUntilStored(number);
  const Block block = (co_await session.metadata.Read(number)).value_or(Block());
  const Result<Inode> inode = DecodeBlock<Inode>(block);
  const bool is_linked = inode && inode->status.link_count > 0;
  const bool has_loss = is_linked && HasStoredLoss(session.membership.GetMap(), *inode);
  auto& ancestors_by_file = session.open_files.GetCrashedFiles().ancestors_by_file;
  // A failed writer that is still open can lose a further write.
  if (!has_loss && !(is_linked && session.open_files.FindFile(number))) {
    ancestors_by_file.erase(number);
    co_return false;
  }
  std::set<InodeNumber> ancestors =
      (co_await ListAncestors(session, inode->parent)).value_or(std::set<InodeNumber>());
  ancestors_by_file[number] = std::move(ancestors);
  co_return has_loss;
}

Task<> LocateFile(Session& session, InodeNumber number) {
  co_await InspectFile(session, number);
  --session.open_files.GetCrashedFiles().unlocated_count;
}

bool IsBelow(const CrashedFiles& files, InodeNumber number, InodeNumber directory) {
  const auto file = files.ancestors_by_file.find(number);
  return file != files.ancestors_by_file.end() && file->second.contains(directory);
}

}  // namespace

void LocateCrashedFiles(Session& session) {
  CrashedFiles& files = session.open_files.GetCrashedFiles();
  files.unlocated_count = files.ancestors_by_file.size();
  files.location_deadline = session.loop.GetTime() + kLocationTimeout;
  for (const auto& [number, ancestors] : auto(files.ancestors_by_file)) {
    session.membership.GetScope().Spawn(LocateFile(session, number));
  }
}

Task<Result<>> CheckNoLossInDirectory(Session& session, InodeNumber directory) {
  const CrashedFiles& files = session.open_files.GetCrashedFiles();
  while (files.unlocated_count > 0 && session.loop.GetTime() < files.location_deadline) {
    co_await Sleep(kPollInterval);
  }
  std::vector<InodeNumber> numbers;
  for (const auto& [number, ancestors] : files.ancestors_by_file) {
    if (ancestors.contains(directory)) numbers.push_back(number);
  }
  for (const InodeNumber number : numbers) {
    if (co_await InspectFile(session, number) && IsBelow(files, number, directory)) {
      co_return session.lost_writes.RefuseName(directory, "contains a file with lost writes");
    }
  }
  co_return {};
}

}  // namespace wutong::fs
