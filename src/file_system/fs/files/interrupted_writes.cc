#include "fs/files/interrupted_writes.h"

#include <climits>

#include "fs/change.h"
#include "fs/names/lookup.h"
#include "fs/path_description.h"
#include "fs/pending_work.h"
#include "fs/permissions.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr uint64_t kHalfRangeSize = kInterruptedWriteRange.count / 2;
// A position in the list is a record's index in the range times this, plus a file's index.
constexpr uint64_t kPositionsPerRecord = kMaxBlockSize;
constexpr size_t kMaxPageFileCount = 512;
constexpr uint32_t kMaxPageRecordCount = 64;
constexpr size_t kMaxLoggedPathCount = 256;
constexpr size_t kConcurrentReadCount = 16;
// A read stalls while its group is unavailable.
constexpr Duration kInspectionTimeout = 5s;
constexpr Duration kStagingTimeout = 2s;
constexpr Duration kWithdrawalPollInterval = 20ms;

// By inode number: the parent and name. The parent is 0 if the inode names no entry.
struct Locations {
  std::map<InodeNumber, NameCache::Location> by_inode;
  // If set, so is that of a directory that this user cannot search, which hides the names below it.
  std::optional<UserIdentity> user;
};

struct FileStatus : InodeStatus {
  Version reset_version = 0;  // Of its latest truncation to size 0, or release.
  bool has_lost_writes = false;
};

// Returns nullopt if the inode cannot be read. An absent one has no links.
Task<std::optional<FileStatus>> ReadLocation(Session& session, InodeNumber number,
                                             Locations& locations) {
  const Result<Block> block = co_await session.metadata.Read(number);
  Result<Inode> inode = DecodeBlock<Inode>(block.value_or(Block()));
  NameCache::Location& location = locations.by_inode[number];
  if (!block || !inode) co_return std::nullopt;
  const bool is_hidden =
      locations.user && inode->IsDirectory() && !IsAccessGranted(*inode, *locations.user, X_OK);
  if (inode->status.link_count > 0 && !is_hidden)
    location = {inode->parent, std::move(inode->name)};
  co_return FileStatus{inode->status,
                       std::max(inode->emptied_version, inode->write_loss.release_version),
                       session.lost_writes.HasStoredLoss(number, *inode)};
}

// Like ReadLocation. The file counts as deleted once its name exists, as after a rerun.
Task<std::optional<FileStatus>> ReadDroppedLocation(Session& session, InodeNumber number,
                                                    const DroppedCreate& create,
                                                    Locations& locations) {
  locations.by_inode[number] = {create.parent, create.name};
  const Result<Entry> entry = co_await LookUpName(session, create.parent, create.name);
  FileStatus status;
  status.uid = create.uid;
  status.link_count = entry && entry->attributes.inode == 0 ? 1 : 0;
  co_return status;
}

// Returns the current path of inode `number`, followed by `path`.
Task<std::optional<std::string>> ResolvePath(Session& session, InodeNumber number, std::string path,
                                             Locations& locations) {
  while (number != kRootInode) {
    if (!locations.by_inode.contains(number)) co_await ReadLocation(session, number, locations);
    const auto& [parent, name] = locations.by_inode.at(number);
    if (parent == 0 || path.size() > PATH_MAX) co_return std::nullopt;
    path.insert(0, "/" + name);
    number = parent;
  }
  co_return path;
}

// Replaces the writer's `path` by the current one. Failing that, resolves the "<inode N>" with
// which Session::DescribePath may have started it, or replaces N with its st_ino.
Task<> UpdatePath(Session& session, InodeNumber number, std::string& path, Locations& locations) {
  std::optional<std::string> resolved = co_await ResolvePath(session, number, "", locations);
  if (const std::optional<PartialPath> partial = ParsePartialPath(path); partial && !resolved) {
    path = ConvertToDisplayPath(path);
    resolved = co_await ResolvePath(session, partial->ancestor, partial->suffix, locations);
  }
  if (resolved) path = *std::move(resolved);
}

// Updates the paths in `records`, and adds the status of each inode that can be read.
Task<> InspectFiles(Session& session, std::vector<InterruptedWrites>& records,
                    std::map<InodeNumber, FileStatus>& statuses,
                    const InterruptedWritesQuery& query) {
  Locations locations;
  if (query.owner) locations.user = {*query.owner, query.owner_gids};
  Semaphore reads(kConcurrentReadCount);
  const auto inspect_file = [&](const InterruptedWrites& record, InodeNumber number,
                                std::string& path) -> Task<> {
    if (path == kUnknownPath) path = fmt::format("<inode {}>", number);
    const Semaphore::Permit permit = co_await reads.Acquire();
    const auto create = record.dropped_creates.find(number);
    Task<std::optional<FileStatus>> read =
        create == record.dropped_creates.end()
            ? ReadLocation(session, number, locations)
            : ReadDroppedLocation(session, number, create->second, locations);
    if (const auto status = co_await read) statuses[number] = *status;
    co_await UpdatePath(session, number, path, locations);
  };
  std::vector<Task<>> tasks;
  for (InterruptedWrites& record : records) {
    for (auto& [inode, path] : record.paths) tasks.push_back(inspect_file(record, inode, path));
  }
  co_await WhenAll(std::move(tasks));
}

// A truncation or release with a higher version has followed the writes that `record` lists. A peer
// can truncate the file before the record is stored, or with a slower version clock.
Version GetRecordVersion(const InterruptedWrites& record, const Block& block) {
  return record.max_data_version == 0 ? block.version
                                      : std::min(block.version, record.max_data_version);
}

// Removes the files that have been deleted, emptied or released since, and with `owner` those of
// other users. `blocks` are those of the page's records.
Task<> FilterFiles(Session& session, InterruptedWritesPage& page, const std::vector<Block>& blocks,
                   const InterruptedWritesQuery& query) {
  std::vector<InterruptedWrites>& records = page.records;
  const std::optional<uint32_t> owner = query.owner;
  std::map<InodeNumber, FileStatus> statuses;
  co_await RunWithTimeout(InspectFiles(session, records, statuses, query), kInspectionTimeout);
  for (size_t index = 0; InterruptedWrites & record : records) {
    const Version record_version = GetRecordVersion(record, blocks[index++]);
    std::erase_if(record.paths, [&](const auto& file) {
      const auto status = statuses.find(file.first);
      if (status == statuses.end()) {
        record.omitted_count += owner.has_value();
        return owner.has_value();
      }
      if (status->second.link_count == 0 || (owner && status->second.uid != *owner)) return true;
      if (!status->second.has_lost_writes) return status->second.reset_version > record_version;
      page.lost_inodes.push_back(file.first);
      std::erase(page.synced_inodes, file.first);
      return false;
    });
  }
  std::erase_if(records, [](const InterruptedWrites& record) {
    return record.paths.empty() && record.omitted_count == 0;
  });
}

// Returns what remains of `block` once the list is cleared: the files that have lost writes, which
// only a release removes, and those whose inode has not answered in time.
Task<Result<Buffer>> ClearRecord(Session& session, const Block& block) {
  InterruptedWrites record = CO_TRY(DecodeBlock<InterruptedWrites>(block));
  std::set<InodeNumber> cleared_inodes;
  Semaphore reads(kConcurrentReadCount);
  const auto inspect_file = [&](InodeNumber number) -> Task<> {
    const Semaphore::Permit permit = co_await reads.Acquire();
    Locations locations;
    const std::optional<FileStatus> status = co_await ReadLocation(session, number, locations);
    if (!status || status->link_count == 0 || !status->has_lost_writes) {
      cleared_inodes.insert(number);
    }
  };
  std::vector<Task<>> tasks;
  tasks.reserve(record.paths.size());
  for (const auto& [inode, path] : record.paths) tasks.push_back(inspect_file(inode));
  co_await RunWithTimeout(WhenAll(std::move(tasks)), kInspectionTimeout);
  const auto is_cleared = [&](const auto& file) { return cleared_inodes.contains(file.first); };
  std::erase_if(record.paths, is_cleared);
  std::erase_if(record.dropped_creates, is_cleared);
  record.omitted_count = 0;
  record.max_data_version = GetRecordVersion(record, block);
  co_return record.paths.empty() ? Buffer() : EncodeTagged(record);
}

uint64_t GetRecordPosition(BlockNumber number) {
  return (number - kInterruptedWriteRange.first) * kPositionsPerRecord;
}

// A recovery stages its record, if the log has marks, before the incarnation leaves the map.
Task<bool> MayHaveRecoveryRecord(Session& session, Incarnation incarnation) {
  if (session.membership.GetMap().incarnations.contains(incarnation)) co_return true;
  const Result<Block> block = co_await session.metadata.Read(GetRecoveryRecordNumber(incarnation));
  co_return block && block->IsPresent();
}

}  // namespace

BlockNumber GetRecoveryRecordNumber(Incarnation incarnation) {
  return kInterruptedWriteRange.first + (incarnation % kHalfRangeSize);
}

Task<BlockNumber> FindUnusedRecordNumber(Session& session, bool may_list_losses) {
  const BlockRange range =
      may_list_losses ? kLossRecordRange.GetSuffix(kInterruptedWriteRange.first + kHalfRangeSize)
                      : kInterruptedWriteRange.GetSuffix(kLossRecordRange.GetEnd());
  for (;;) {
    const BlockNumber number = range.first + (session.loop.GenerateRandom() % range.count);
    const Result<Block> block = co_await session.metadata.Read(number);
    if (block && !block->IsPresent()) co_return number;
    if (!block) co_await Sleep(1s);
  }
}

Task<> ListFileOfPeer(Session& session, std::string node_name, InodeNumber inode) {
  co_await session.log.WaitForCapacity();
  const BlockNumber number = co_await FindUnusedRecordNumber(session, /*may_list_losses=*/true);
  const InterruptedWrites record{
      std::move(node_name), session.GetTimestamp(), {{inode, std::string(kUnknownPath)}}};
  Change change(session);
  change.PutBlock(number, EncodeTagged(record));
  change.Commit(Visibility::kImmediate);
  co_await session.loss_index.AnnounceRecord(number);
}

Task<> RecordRecoveredMarks(Session& session, wal::RecoveredLog log) {
  if (log.open_files.empty()) co_return;
  const auto& nodes = session.membership.GetMap().nodes;
  InterruptedWrites record{nodes.contains(log.node) ? nodes.at(log.node).name : "",
                           session.GetTimestamp()};
  if (nodes.contains(log.node) && nodes.at(log.node).fence_tick != 0) {
    record.max_data_version = GetFirstVersion(nodes.at(log.node).fence_tick + 1);
  }
  constexpr size_t kEncodedBytesPerFile = 12;
  const size_t max_bytes = std::min(kMaxBlockSize, session.log.GetSlotBytes() / 2) - kKiB;
  size_t byte_count = 0;
  for (auto& [inode, path] : log.open_files) {
    if (record.paths.size() < kMaxLoggedPathCount) {
      Log(LogLevel::kWarning, "node {:?} failed while writing {:?}", record.node_name, path);
    }
    byte_count += path.size() + kEncodedBytesPerFile;
    if (byte_count > max_bytes) {
      ++record.omitted_count;
    } else {
      record.paths.emplace_back(inode, std::move(path));
    }
  }
  Change change(session);
  const BlockNumber number = GetRecoveryRecordNumber(log.incarnation);
  change.PutBlock(number, EncodeTagged(record));
  co_await session.log.WaitUntilDurable(change.Commit(Visibility::kImmediate));
  // Each LossIndex reads the list after the recovery, which an unavailable group must not delay.
  if (!co_await RunWithTimeout(session.metadata.StageRanges({{number, 1}}), kStagingTimeout)) {
    session.membership.GetScope().Spawn(session.loss_index.AnnounceRecord(number));
  }
}

Task<Result<>> WaitForWithdrawals(Session& session) {
  const cluster::Membership& membership = session.membership;
  const cluster::RestartReservation& reservation =
      membership.GetMap().nodes.at(membership.GetNodeId()).restart;
  // Calls are waiting for this restart, whose next process inherits the marking incarnations.
  if (reservation.state == cluster::RestartReservation::State::kActive &&
      reservation.incarnation == membership.GetIncarnation()) {
    co_return {};
  }
  const InterruptionBacklog& backlog = session.open_files.GetInterruptionBacklog();
  const auto is_pending = [&](Incarnation incarnation) {
    return incarnation == backlog.crashed_incarnation
               ? !backlog.resumed_inodes.empty()
               : backlog.marking_incarnations.contains(incarnation);
  };
  std::set<Incarnation> incarnations = backlog.marking_incarnations;
  incarnations.insert(backlog.crashed_incarnation);
  incarnations.erase(session.membership.GetIncarnation());
  for (const Incarnation incarnation : incarnations) {
    while (is_pending(incarnation) && co_await MayHaveRecoveryRecord(session, incarnation)) {
      co_await Sleep(kWithdrawalPollInterval);
    }
  }
  co_return {};
}

Task<Result<InterruptedWritesPage>> ListInterruptedWrites(Session& session,
                                                          InterruptedWritesQuery query) {
  if (query.position >= GetRecordPosition(kInterruptedWriteRange.GetEnd())) {
    co_return MakeError(ErrorCode::kInvalidArgument, "position {} is past the end of the list",
                        query.position);
  }
  // A scan finds a record only once it is home. If a log cannot be recovered, this fails, and the
  // list is incomplete in any case.
  if (query.position == 0) std::ignore = co_await CollectPendingWork(session.membership);
  const BlockRange range = kInterruptedWriteRange.GetSuffix(kInterruptedWriteRange.first +
                                                            (query.position / kPositionsPerRecord));
  const ScanPage scan = CO_TRY(co_await session.metadata.Scan({range, kMaxPageRecordCount}));

  InterruptedWritesPage page;
  if (scan.remainder.count > 0) page.next_position = GetRecordPosition(scan.remainder.first);
  std::vector<const Block*> cleared_blocks;
  size_t remaining_count = kMaxPageFileCount;
  for (const Block& block : scan.blocks) {
    const uint64_t position = GetRecordPosition(block.range.first);
    InterruptedWrites& record =
        page.records.emplace_back(CO_TRY(DecodeBlock<InterruptedWrites>(block)));
    const size_t file_count = record.paths.size();
    const size_t first_index = std::min(std::max(query.position, position) - position, file_count);
    const size_t end_index = std::min(first_index + remaining_count, file_count);
    record.paths = {record.paths.begin() + first_index, record.paths.begin() + end_index};
    remaining_count -= record.paths.size();
    for (auto& [inode, path] : record.paths) {
      if (!path.ends_with(kSyncedSuffix)) continue;
      path.pop_back();
      page.synced_inodes.push_back(inode);
    }
    if (end_index < file_count) {
      record.omitted_count = 0;  // The record's last part has it.
      page.next_position = position + end_index;
      break;
    }
    if (query.removes_records) cleared_blocks.push_back(&block);
  }
  co_await FilterFiles(session, page, scan.blocks, query);
  if (cleared_blocks.empty()) co_return page;
  std::vector<Task<Result<Buffer>>> clearings;
  clearings.reserve(cleared_blocks.size());
  for (const Block* block : cleared_blocks) clearings.push_back(ClearRecord(session, *block));
  std::vector<Buffer> remainders = CO_TRY(co_await WhenAllSucceed(std::move(clearings)));
  for (size_t index = 0; index < remainders.size(); ++index) {
    Change change(session);
    change.PutBlock(cleared_blocks[index]->range.first, std::move(remainders[index]));
    change.Commit(Visibility::kImmediate);
  }
  co_await session.log.Checkpoint();
  co_return page;
}

}  // namespace wutong::fs
