#include "fs/log_takeover.h"

#include <charconv>
#include <climits>

#include "fs/pending_work.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A read stalls while its group is unavailable.
constexpr Duration kPathCompletionTimeout = 5s;

// By inode number: the parent and name of a directory. The parent is 0 for any other inode.
using DirectoryLocations = std::map<InodeNumber, NameCache::Location>;

// Replaces the "<inode N>" with which Session::DescribePath starts a path, if N is a directory.
Task<> CompletePath(Session& session, std::string& path, DirectoryLocations& locations) {
  constexpr std::string_view kPrefix = "<inode ";
  if (!path.starts_with(kPrefix)) co_return;
  InodeNumber number = 0;
  std::from_chars(path.data() + kPrefix.size(), path.data() + path.size(), number);
  std::string completed = path.substr(path.find('>') + 1);
  while (number != kRootInode) {
    if (!locations.contains(number)) {
      const Result<Block> block = co_await session.metadata.Read(number);
      Inode inode = DecodeBlock<Inode>(block.value_or(Block())).value_or(Inode());
      locations[number] = {inode.status.link_count > 0 ? inode.parent : 0, std::move(inode.name)};
    }
    const auto& [parent, name] = locations.at(number);
    if (parent == 0 || completed.size() > PATH_MAX) co_return;
    completed.insert(0, "/" + name);
    number = parent;
  }
  path = std::move(completed);
}

Task<> CompletePaths(Session& session, std::vector<InterruptedWrites>& records) {
  DirectoryLocations locations;
  for (InterruptedWrites& record : records) {
    for (auto& [inode, path] : record.paths) co_await CompletePath(session, path, locations);
  }
}

}  // namespace

Task<> TakeOverLog(Session& session, wal::RecoveredLog log) {
  for (const InodeNumber inode : log.orphans) session.new_orphans.Push(inode);
  if (log.open_files.empty()) co_return;

  const auto& nodes = session.membership.GetMap().nodes;
  InterruptedWrites record{nodes.contains(log.node) ? nodes.at(log.node).name : "",
                           session.GetTimestamp()};
  size_t byte_count = 0;
  for (auto& [inode, path] : log.open_files) {
    Log(LogLevel::kWarning, "node {:?} failed while writing {:?}", record.node_name, path);
    byte_count += path.size() + 16;
    if (byte_count > kMaxBlockSize / 2) {
      ++record.omitted_count;
    } else {
      record.paths.emplace_back(inode, std::move(path));
    }
  }
  wal::Transaction transaction;
  transaction.images.emplace_back(
      kInterruptedWriteRange.first + (log.incarnation % kInterruptedWriteRange.count),
      EncodeTagged(record));
  co_await session.log.WaitUntilDurable(session.log.Append(std::move(transaction)).sequence);
}

Task<Result<std::vector<InterruptedWrites>>> ListInterruptedWrites(Session& session,
                                                                   bool removes_them) {
  // No lock covers the records, so a scan finds one only once its recoverer has written it home.
  // While a recovery is pending the list is incomplete in any case.
  std::ignore = co_await CollectPendingWork(session.membership);
  std::vector<InterruptedWrites> records;
  for (BlockRange range = kInterruptedWriteRange; range.count > 0;) {
    const ScanPage page = CO_TRY(co_await session.metadata.Scan({range}));
    wal::Transaction removal;
    for (const Block& block : page.blocks) {
      records.push_back(CO_TRY(DecodeBlock<InterruptedWrites>(block)));
      removal.discards.push_back(block.range);
    }
    if (removes_them && !page.blocks.empty()) {
      session.log.Append(std::move(removal));
      co_await session.log.Checkpoint();
    }
    range = page.remainder;
  }
  co_await RunWithTimeout(CompletePaths(session, records), kPathCompletionTimeout);
  co_return records;
}

}  // namespace wutong::fs
