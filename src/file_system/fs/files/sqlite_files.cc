#include "fs/files/sqlite_files.h"

#include <algorithm>

#include "fs/names/lookup.h"
#include "fs/sqlite_names.h"

namespace wutong::fs {
namespace {

// The lock-byte page of SQLite's file format.
constexpr uint64_t kFirstLockByte = kGiB;
constexpr uint64_t kLockByteCount = 512;

bool HasSqliteLock(const Session& session, const CallStatus& call, InodeNumber number) {
  if (!call.is_of_process || !session.file_locks.IsInUse(number)) return false;
  const auto is_sqlite_lock = [&call](const file_lock::SavedLocks::Lock& lock) {
    return lock.range.first >= kFirstLockByte &&
           lock.range.last < kFirstLockByte + kLockByteCount && call.is_of_process(lock.pid);
  };
  return std::ranges::any_of(session.file_locks.SaveLocks(), [&](const auto& file) {
    return file.inode == number && std::ranges::any_of(file.locks, is_sqlite_lock);
  });
}

}  // namespace

Task<bool> IsLockedBySqlite(Session& session, const CallStatus& call, InodeNumber number,
                            InodeNumber parent, std::string name) {
  if (HasSqliteLock(session, call, number)) co_return true;
  const std::optional<std::string_view> database_name = GetSqliteDatabaseName(name);
  if (parent == 0 || !database_name) co_return false;
  name.resize(database_name->size());
  const Result<Entry> database = co_await LookUpName(session, parent, name);
  co_return database&& HasSqliteLock(session, call, database->attributes.inode);
}

}  // namespace wutong::fs
