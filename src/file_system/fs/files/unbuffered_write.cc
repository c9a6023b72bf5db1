#include "fs/files/unbuffered_write.h"

#include "fs/files/file_commit.h"

namespace wutong::fs {

Task<std::optional<wal::Sequence>> CommitUnbufferedWrite(Session& session, CachedInode& cached,
                                                         OpenFile& file, uint64_t offset,
                                                         Buffer data, const CallStatus* call) {
  session.write_back.ReleaseDurableChanges(file);
  // No other call sees the write before its transaction, so a change meanwhile invalidates its
  // checks. The redo of an earlier change would overwrite it.
  const auto may_commit = [&file, call, change_count = file.change_count] {
    if (!IsRuleEnabled("unbuffered_write_is_validated")) return true;
    return file.change_count == change_count && !file.HasVolatileChanges() &&
           !file.buffer_mark.NeedsRemoval() && !file.incomplete_append_offset &&
           CheckNotAbandoned(call);
  };
  // One window is one transaction. A wait for disk space would keep the file's lock from peers.
  if (offset / kWindowSize != (offset + data.size() - 1) / kWindowSize ||
      session.groups.IsExhausted() || !may_commit()) {
    co_return std::nullopt;
  }
  co_await session.log.WaitForCapacity();
  const Semaphore::Permit permit = co_await cached.content_mutex.Acquire();
  if (!may_commit()) co_return std::nullopt;
  file.write_time = file.modify_time = session.GetTimestamp();
  ByteRanges ranges;
  ranges.Insert(offset, std::move(data));
  // The commit of the buffered write reports any error.
  if (!co_await FileCommit(session, cached, file).CommitProvisionally(ranges, may_commit)) {
    co_return std::nullopt;
  }
  ++file.change_count;
  co_return file.last_sequence;
}

}  // namespace wutong::fs
