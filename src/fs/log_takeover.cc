#include "fs/log_takeover.h"

#include "fs/pending_work.h"

namespace wutong {

Task<> TakeOverLog(Session& session, RecoveredLog log) {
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
  Transaction transaction;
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
    Transaction removal;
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
  co_return records;
}

}  // namespace wutong
