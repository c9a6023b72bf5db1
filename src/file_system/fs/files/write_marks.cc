#include "fs/files/write_marks.h"

#include "fs/change.h"
#include "fs/files/interrupted_writes.h"

namespace wutong::fs {
namespace {

// Every checkpoint holds all marks, and one block lists them after a crash. Once the paths take
// this much, further marks have none. A listing needs one only if the inode does not name its
// entry.
constexpr size_t kMaxPathBytes = 128 * kKiB;

constexpr size_t kMaxRecordPathBytes = 8 * kKiB;
// Only an operator frees records, so each node adds at most this much to overfull disks.
constexpr size_t kMaxOverfullRecordBytes = 256 * kKiB;
constexpr size_t kRecordOverheadBytes = 128;
constexpr Duration kSpacePollInterval = 1s;
// A recoverer's record can be read only once it is home.
constexpr Duration kMinPollInterval = 100ms;
constexpr Duration kMaxPollInterval = 60s;

}  // namespace

WriteMarks::WriteMarks(Session& session)
    : session_(session), backlog_(session.open_files.GetInterruptionBacklog()) {}

void WriteMarks::MarkFile(Change& change, OpenFile& file) {
  CHECK(file.writable_handle_count > 0);
  const bool was_synced = std::exchange(file.is_synced, false);
  if (!std::exchange(file.has_write_mark, true) || was_synced) LogMark(change, file);
}

void WriteMarks::RecordSync(OpenFile& file) {
  if (file.is_synced || file.failure_count > 0 || file.buffer.HasUncommittedData() ||
      file.mark_pin_count > 0)
    return;
  file.is_synced = true;
  RestoreMark(file);
}

void WriteMarks::RestoreMark(OpenFile& file) {
  if (!file.has_write_mark) return;
  Change change(session_);
  LogMark(change, file);
  change.Commit(Visibility::kImmediate);
}

void WriteMarks::UnmarkFile(OpenFile& file) {
  if (!std::exchange(file.has_write_mark, false) ||
      backlog_.unrecorded_paths.contains(file.inode)) {
    return;
  }
  Change change(session_);
  LogRemoval(change, file.inode);
  change.Commit(Visibility::kImmediate);
}

void WriteMarks::RecordInterruption(OpenFile& file) {
  backlog_.resumed_inodes.erase(file.inode);
  if (!std::exchange(file.has_write_mark, false)) return;
  if (backlog_.unrecorded_paths.empty()) backlog_.max_data_version = 0;
  // Changes that were dropped may have followed a peer's truncation.
  const Version data_version = file.failure_count == 0 ? file.known_data_version : UINT64_MAX;
  backlog_.max_data_version = std::max(backlog_.max_data_version, data_version);
  std::string& path = backlog_.unrecorded_paths[file.inode] = session_.DescribePath(file.inode);
  Log(LogLevel::kWarning, "the writer of {:?} ended without a successful close", path);
  if (file.is_synced && file.failure_count == 0) path += kSyncedSuffix;
  if (const UnflushedName* name = file.unflushed_name.get(); name != nullptr && name->is_dropped) {
    backlog_.dropped_creates[file.inode] = {name->parent, name->name, name->uid};
  }
  backlog_changed_.NotifyAll();
}

void WriteMarks::ListFile(InodeNumber inode) {
  backlog_.max_data_version = UINT64_MAX;
  backlog_.unrecorded_paths[inode] = session_.DescribePath(inode);
  backlog_changed_.NotifyAll();
}

void WriteMarks::LogMark(Change& change, OpenFile& file) {
  const InodeNumber inode = file.inode;
  size_t& path_size = path_sizes_[inode];
  path_bytes_ -= path_size;
  std::string path(kUnknownPath);
  if (path_bytes_ < kMaxPathBytes) file.last_known_path = path = session_.DescribePath(inode);
  if (file.is_synced) path += kSyncedSuffix;
  path_size = path.size();
  path_bytes_ += path_size;
  change.PutWriteMark(inode, std::move(path));
  backlog_.marking_incarnations.insert(session_.membership.GetIncarnation());
}

void WriteMarks::LogRemoval(Change& change, InodeNumber inode) {
  if (const auto entry = path_sizes_.extract(inode)) path_bytes_ -= entry.mapped();
  change.PutWriteMark(inode, "");
}

Task<> WriteMarks::Run() {
  for (const Incarnation incarnation : auto(backlog_.marking_incarnations)) {
    if (incarnation == session_.membership.GetIncarnation()) continue;
    session_.membership.GetScope().Spawn(RemoveRecoveredMarks(incarnation));
  }
  if (!backlog_.resumed_inodes.empty())
    session_.membership.GetScope().Spawn(WithdrawResumedFiles());
  for (;;) {
    while (backlog_.unrecorded_paths.empty()) co_await backlog_changed_.Wait();
    co_await WaitForRecordSpace();
    co_await StoreRecord();
    backlog_changed_.NotifyAll();
  }
}

// The files of the backlog keep their marks meanwhile.
Task<> WriteMarks::WaitForRecordSpace() {
  for (bool is_counted = false; !session_.groups.HasMetadataSpace(kInterruptedWriteRange.first);
       co_await Sleep(kSpacePollInterval)) {
    if (overfull_record_bytes_ < kMaxOverfullRecordBytes) co_return;
    if (!std::exchange(is_counted, true)) co_await StoreRecord(/*counts_only=*/true);
  }
  overfull_record_bytes_ = 0;
}

Task<> WriteMarks::StoreRecord(bool counts_only) {
  co_await session_.log.WaitForCapacity();
  // Only a failure, or ListFile, leaves the backlog without a version.
  const auto may_list_losses = [this] { return backlog_.max_data_version == UINT64_MAX; };
  BlockNumber number = co_await FindUnusedRecordNumber(session_, may_list_losses());
  if (may_list_losses() && number >= kLossRecordRange.GetEnd()) {
    number = co_await FindUnusedRecordNumber(session_, /*may_list_losses=*/true);
  }
  const cluster::Membership& membership = session_.membership;
  InterruptedWrites record{membership.GetMap().nodes.at(membership.GetNodeId()).name,
                           session_.GetTimestamp()};
  Change change(session_);
  size_t byte_count = 0;
  const bool has_space = session_.groups.HasMetadataSpace(number);
  record.max_data_version = backlog_.max_data_version;
  if (counts_only) record.omitted_count = backlog_.unrecorded_paths.size();
  for (const auto& [inode, path] : backlog_.unrecorded_paths) {
    if (counts_only) break;
    record.paths.emplace_back(inode, has_space ? std::string_view(path) : kUnknownPath);
    if (!has_space && path.ends_with(kSyncedSuffix)) record.paths.back().second += kSyncedSuffix;
    const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(inode);
    if (!file || !file->has_write_mark) LogRemoval(change, inode);
    byte_count += record.paths.back().second.size() + sizeof(inode);
    if (const auto create = backlog_.dropped_creates.find(inode);
        create != backlog_.dropped_creates.end()) {
      record.dropped_creates.insert(*create);
      byte_count += create->second.name.size() + (2 * sizeof(inode));
    }
    if (byte_count >= kMaxRecordPathBytes) break;
  }
  const Buffer image = EncodeTagged(record);
  change.PutBlock(number, image);
  overfull_record_bytes_ += kRecordOverheadBytes + image.size();
  co_await session_.log.WaitUntilDurable(change.Commit(Visibility::kImmediate));
  if (number < kLossRecordRange.GetEnd()) {
    session_.membership.GetScope().Spawn(session_.loss_index.AnnounceRecord(number));
  }

  for (const auto& [inode, path] : record.paths) {
    backlog_.unrecorded_paths.erase(inode);
    backlog_.dropped_creates.erase(inode);
    // UnmarkFile has left the mark of a later writer that completed meanwhile.
    const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(inode);
    if (!path_sizes_.contains(inode) || (file && file->has_write_mark)) continue;
    Change removal(session_);
    LogRemoval(removal, inode);
    removal.Commit(Visibility::kImmediate);
  }
}

Task<Block> WriteMarks::WaitForRecoveryRecord(Incarnation incarnation) {
  cluster::Membership& membership = session_.membership;
  while (membership.GetMap().incarnations.contains(incarnation)) {
    co_await membership.GetChangeCondition().Wait();
  }
  Block block;
  for (Duration interval = kMinPollInterval; interval < kMaxPollInterval && !block.IsPresent();
       interval *= 2) {
    co_await Sleep(interval);
    block =
        (co_await session_.metadata.Read(GetRecoveryRecordNumber(incarnation))).value_or(Block());
  }
  co_return block;
}

// This process has outlived the fence. Each file of that record has been completed, or is marked in
// the new log, or gets a record from StoreRecord.
Task<> WriteMarks::RemoveRecoveredMarks(Incarnation incarnation) {
  if ((co_await WaitForRecoveryRecord(incarnation)).IsPresent()) {
    while (!backlog_.unrecorded_paths.empty()) co_await backlog_changed_.Wait();
    Change removal(session_);
    removal.PutBlock(GetRecoveryRecordNumber(incarnation), {});
    co_await session_.log.WaitUntilDurable(removal.Commit(Visibility::kImmediate));
  }
  backlog_.marking_incarnations.erase(incarnation);
}

Task<> WriteMarks::WithdrawResumedFiles() {
  const Block block = co_await WaitForRecoveryRecord(backlog_.crashed_incarnation);
  Result<InterruptedWrites> record = DecodeBlock<InterruptedWrites>(block);
  if (block.IsPresent() && record) {
    for (const auto& [inode, path] : record->paths) {
      const std::shared_ptr<OpenFile> file = session_.open_files.FindFile(inode);
      if (!backlog_.resumed_inodes.contains(inode) || !file || file->writable_handle_count == 0 ||
          std::exchange(file->has_write_mark, true)) {
        continue;
      }
      file->is_synced = path.ends_with(kSyncedSuffix);
      file->known_data_version = record->max_data_version;  // For RecordInterruption.
      RestoreMark(*file);
      co_await YieldIfOverdue();
    }
    std::erase_if(record->paths, [this](const auto& file) {
      return backlog_.resumed_inodes.contains(file.first);
    });
    Change change(session_);
    const bool is_empty = record->paths.empty() && record->omitted_count == 0;
    change.PutBlock(block.range.first, is_empty ? Buffer() : EncodeTagged(*record));
    co_await session_.log.WaitUntilDurable(change.Commit(Visibility::kImmediate));
  }
  backlog_.resumed_inodes.clear();
}

}  // namespace wutong::fs
