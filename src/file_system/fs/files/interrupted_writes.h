// The stored list of files that may be incomplete. No lock covers its records, because locks may be
// waiting for the recovery that writes one.
#pragma once

#include "fs/session.h"
#include "wal/recovery.h"

namespace wutong::fs {

// Stands for a path in a mark or a record that has no room for it.
inline constexpr std::string_view kUnknownPath = "?";
// Follows the stored path of a file that has no stored change after its last fsync.
inline constexpr char kSyncedSuffix = '/';

// Recoveries use the first half of kInterruptedWriteRange, and running nodes the second. Only the
// records in this prefix can list a file because of its lost writes.
inline constexpr BlockRange kLossRecordRange{kInterruptedWriteRange.first,
                                             kInterruptedWriteRange.count / 16 * 9};

// The block that lists the marks in the log of `incarnation`.
BlockNumber GetRecoveryRecordNumber(Incarnation incarnation);
// Returns a random absent block for the record of a running node.
Task<BlockNumber> FindUnusedRecordNumber(Session& session, bool may_list_losses);
// Lists a file whose writes the crash of another node has dropped.
Task<> ListFileOfPeer(Session& session, std::string node_name, InodeNumber inode);

// Durably records the marks of a replayed log.
Task<> RecordRecoveredMarks(Session& session, wal::RecoveredLog log);

// Call before the node leaves. Lets WriteMarks withdraw the entries that an earlier incarnation's
// marks have become, which no later start could tell from those of a crash.
Task<Result<>> WaitForWithdrawals(Session& session);

// Implements NodeFileSystem::ListInterruptedWrites.
Task<Result<InterruptedWritesPage>> ListInterruptedWrites(Session& session,
                                                          InterruptedWritesQuery query);

}  // namespace wutong::fs
