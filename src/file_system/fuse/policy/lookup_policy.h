#pragma once

#include <array>
#include <map>

#include "fuse/policy/inode_table.h"
#include "fuse/policy/node_id_table.h"

namespace wutong::fuse {

struct RetryRecord;
struct SavedThread;

// Chooses the reply to a LOOKUP where the true one would mislead the kernel. There are two cases.
//
// rename(2) looks up its source and then its target, and decides from the pair: it succeeds without
// a request if they are one inode, and can fail with EEXIST, EISDIR, ENOTDIR or EPERM. If a peer
// may have changed both names in between, the target gets ESTALE, and the kernel repeats the call.
// No directory has valid attributes during that retry, so every other lookup follows a GETATTR. If
// the pair is inconsistent again, the target is reported absent, and the kernel sends RENAME.
//
// The kernel can fail to move its entry of a directory that a peer has moved. Only a call with a
// retry attempts that move. Its retry, and every other call, gets an alias.
//
// After rmdir(2) or rename(2), the kernel marks the directory that it has looked up as removed,
// even if a peer has put another one at that name since. So a retry gets an alias that no other
// call gets.
//
// Before Linux 6.14, a move turns a pending revalidation of the old name into one of the new name.
// So for a while, the first lookup of each other thread gets an alias, which fails a revalidation.
class LookupPolicy {
 public:
  enum class RequestKind : uint8_t { kLookup, kPathWalk, kOther };
  struct Lookup {
    ThreadId thread_id;
    const EntryKey& key;
    uint64_t start_time;  // GetTime before the name was read.
    // Set while a rename may have taken its source from a suspect entry: when all were last right.
    std::optional<uint64_t> suspect_entry_time;
    FuseNodeId cached_node = FuseNodeId::kNone;  // Of the kernel's cached entry for `key`.
    std::optional<SystemCall> system_call;
    bool may_be_removal_retry = false;
    bool needs_private_alias = false;
  };
  struct Decision {
    enum class Kind : uint8_t {
      kNeedsSystemCall,  // Wait for the calls on `node`, if set, and decide again.
      kAbsent,
      kStale,
      kPresent,
      kMoveAttempt,  // The reply must carry no attribute timeout, so that a request follows a move.
      kNewAlias,
    };
    Kind kind;
    FuseNodeId node = FuseNodeId::kNone;
  };
  struct FoundEntry {
    FuseNodeId parent = FuseNodeId::kNone;
    FuseNodeId node = FuseNodeId::kNone;
    uint64_t time = 0;  // The entry was read at or after this.
  };

  LookupPolicy(NodeIdTable& nodes, InodeTable& inodes) : nodes_(nodes), inodes_(inodes) {}

  // A logical clock.
  uint64_t GetTime() const { return time_; }
  uint64_t AdvanceTime() { return ++time_; }

  // Call for each synchronous request.
  void RecordRequest(const CallPointer& call, RequestKind kind, FuseNodeId node, TimePoint now);
  // Call without suspending after `entry` was read. Adds a reference to the node in NodeIdTable.
  Decision DecideLookup(const Lookup& lookup, const fs::Entry& entry, TimePoint now);
  // Returns the node that one of the thread's last two lookups gave for `key`, or kNone.
  FuseNodeId FindLookedUpNode(ThreadId thread_id, const EntryKey& key) const;
  // These two describe that lookup, and are false without one.
  bool MayBeRemovalRetry(ThreadId thread_id, const EntryKey& key) const {
    return FindPastLookup(thread_id, key).may_be_removal_retry;
  }
  bool HasPrivateAlias(ThreadId thread_id, const EntryKey& key) const {
    return FindPastLookup(thread_id, key).private_inode != 0;
  }
  // Whether the inode, which now has `naming_count`, may have been renamed during the thread's
  // call.
  bool MayHaveMoved(ThreadId thread_id, const InodeRecord& record, uint32_t naming_count) const;
  // Whether the thread's latest lookup was in another node of the parent of `directory`.
  bool HasUsedAliasOfParent(ThreadId thread_id, FuseNodeId directory) const;
  // The kernel applies the sticky bit to the owner from an entry's lookup and to the parent's
  // latest permissions. Returns the thread's recent entries for which that pair may refuse `uid`
  // although it never held, because both inodes may have changed since the lookup.
  std::vector<FoundEntry> ListOutdatedStickyEntries(ThreadId thread_id, uint32_t uid) const;
  void ForgetFoundEntries(ThreadId thread_id, FuseNodeId parent);

  // Call for a reply with attributes. Its thread reads the mode anew for any later check.
  void RecordReply(ThreadId thread_id) { threads_[thread_id].reply_time = time_; }
  uint64_t GetReplyTime(ThreadId thread_id) { return threads_[thread_id].reply_time; }
  // The thread's current request, which is no part of a path walk, was checked after this time.
  uint64_t GetCallStartTime(ThreadId thread_id) { return threads_[thread_id].call_times[1]; }

  // Whether the kernel would repeat the thread's call after ESTALE for its current request. False
  // if that is uncertain.
  bool CanRetry(ThreadId thread_id) const;
  // The same for the thread's CREATE and the permission check that follows it.
  bool CanRetryCreate(ThreadId thread_id) const {
    return CanRetry(thread_id) && !threads_.at(thread_id).may_have_been_in_retry;
  }
  // The thread is in a call that attempts no move, so a successful one was that of an earlier call.
  void EndSuccessfulMove(ThreadId thread_id);
  // The retry of a rename finds `absent_key` absent, as it has been during the call.
  void RecordRetry(ThreadId thread_id, std::optional<EntryKey> absent_key);
  // The kernel is about to repeat an open with O_CREAT, whose lookup of `key` takes `inode`.
  void RecordRetriedCreate(ThreadId thread_id, EntryKey key, fs::NewInode inode);
  std::optional<fs::NewInode> TakeRetriedCreate(ThreadId thread_id, const EntryKey& key);
  // Call for each ESTALE, which may use up the only retry of the thread's call.
  void RecordStaleReply(ThreadId thread_id);
  // While this holds, no directory may have an attribute timeout.
  bool HasRetryInProgress() const { return retry_count_ > 0; }

  // Call at each sweep. Returns new grace periods. The caller sets each flag once every thread of
  // the machine has left the kernel code that it is running now.
  std::vector<std::shared_ptr<bool>> ExpireRecentMoves();
  void RemoveIdleThreads(CallTable& calls, TimePoint now);
  bool IsEmpty() const { return threads_.empty() && recent_moves_.empty(); }
  bool HasRecentMoves() const { return !recent_moves_.empty(); }

  // The node's previous process has crashed, so a thread's first requests can follow unknown
  // lookups of the same call.
  void RecordCrash(TimePoint now);
  bool MayLackLookups(TimePoint now) const { return now < unknown_lookup_deadline_; }
  // `mirror` lists the threads that may be in a retry, for the process that follows a crash.
  void SetMirror(SharedTable<RetryRecord>& mirror) { mirror_ = &mirror; }
  // Call for each thread of the crashed process's mirror. Its first request resumes the retry.
  void RecordCrashedRetry(ThreadId thread_id) { crashed_retry_ids_.insert(thread_id); }
  bool IsInCrashedRetry(ThreadId thread_id) const;

  // Requires that no retry is in progress, and no move is recent.
  std::vector<SavedThread> SaveThreads() const;
  void RestoreThreads(const std::vector<SavedThread>& saved, TimePoint now);

 private:
  enum class RetryState : uint8_t {
    kNone,
    kRequested,  // A revalidation turns ESTALE into another LOOKUP, which must get it again.
    kInProgress,
    kAtLastName,
    kPastLastName,  // The retry will send no more lookups.
    kLastRequest,
  };
  struct PastLookup {
    size_t key_hash = 0;
    FuseNodeId node = FuseNodeId::kNone;
    uint64_t time = 0;  // The name was read at or after this.
    bool may_be_removal_retry = false;
    fs::InodeNumber private_inode = 0;  // Set if `node` is a private alias of it.
  };
  struct NameVersion {
    friend bool operator==(const NameVersion&, const NameVersion&) = default;

    size_t key_hash = 0;
    fs::InodeNumber inode = 0;
    uint32_t naming_count = 0;
  };
  // Of a lookup, if it is for the target of a rename.
  enum class Hazard : uint8_t { kNone, kInconsistentPair, kSameNode };
  struct MoveAttempt {
    EntryKey key;
    FuseNodeId node;
    bool awaits_request = true;
    // Set if the next request was for `node`. A retry that starts in the directory also sends one.
    std::optional<TimePoint> success_time;
  };
  struct RecentMove {
    std::set<ThreadId> mover_ids;  // Their next lookups follow the move.
    CallList calls;
    std::set<size_t> key_hashes;  // Of the names that the moves have given the entry.
    int sweep_count = 0;  // Since `calls` were applied. Unlike a time, it stands still in a pause.
    std::shared_ptr<bool> has_grace_period_ended;  // Null until `calls` are applied.
  };
  struct Thread {
    TimePoint request_time;
    std::array<RequestKind, 2> requests{RequestKind::kOther, RequestKind::kOther};  // Latest first.
    std::array<PastLookup, 2> lookups;                                              // Latest first.
    std::array<uint64_t, 2> call_times{};  // Of the requests of kOther, latest first.
    // Latest first. A rename's target can take two lookups after that of its source.
    std::array<FoundEntry, 3> found_entries;
    FuseNodeId lookup_parent = FuseNodeId::kNone;    // Of the latest lookup since a kOther.
    FuseNodeId previous_parent = FuseNodeId::kNone;  // Of the last lookup of another name.
    uint64_t reply_time = 0;
    Hazard hazard = Hazard::kNone;  // Of the latest lookup, unless its system call rules it out.
    bool has_source = false;        // The latest lookup directly followed a successful one.
    bool may_have_unknown_source = false;  // Of the latest lookup. See RecordCrash.
    RetryState retry = RetryState::kNone;
    uint32_t retry_request_count = 0;
    bool is_crashed_retry = false;  // `retry` began in the node's previous process.
    // Outlasts `retry`, until a request that is no part of a path walk. An open(2) with O_CREAT
    // looks up its last name between a failed permission check and the retry.
    bool may_be_in_retry = false;
    bool may_have_been_in_retry = false;  // Its value before the latest such request.
    std::optional<EntryKey> absent_key;
    std::optional<NameVersion> stale_name;  // Its lookup got the ESTALE that started `retry`.
    std::optional<std::pair<EntryKey, fs::NewInode>> retried_create;
    FuseNodeId withheld_node = FuseNodeId::kNone;  // The latest lookup got an alias of it.
    bool has_started_move = false;                 // With the latest lookup.
    std::weak_ptr<Call> latest_call;
    CallPointer retry_call;  // The latest. CallTable keeps it until it is applied.
    std::optional<MoveAttempt> attempt;
    CallPointer idle_probe;  // Shows whether the thread is still blocked in its system call.
  };

  PastLookup FindPastLookup(ThreadId thread_id, const EntryKey& key) const;
  Hazard FindHazard(const Lookup& lookup, const PastLookup* source,
                    NodeIdTable::Placement placement) const;
  bool IsNameLockedSince(FuseNodeId node, uint64_t time) const;
  static Decision::Kind GuardRename(RetryState retry, SystemCall call, Hazard hazard,
                                    bool has_source);
  Decision::Kind PlaceDirectory(const Thread& thread, const Lookup& lookup,
                                NodeIdTable::Placement placement, TimePoint now) const;
  // Returns whether the lookup may be a revalidation that started before a move of `node`.
  bool MayPrecedeMove(const Lookup& lookup, FuseNodeId node) const;
  bool UpdateIdleState(ThreadId thread_id, Thread& thread, CallTable& calls, TimePoint now);
  void AdvanceRetry(Thread& thread, Decision::Kind kind);
  void SetRetryState(Thread& thread, RetryState state);
  void MirrorRetry(ThreadId thread_id, bool may_be_in_retry);

  NodeIdTable& nodes_;
  InodeTable& inodes_;
  uint64_t time_ = 0;
  std::map<ThreadId, Thread> threads_;
  std::map<FuseNodeId, RecentMove> recent_moves_;
  std::set<ThreadId> crashed_retry_ids_;
  SharedTable<RetryRecord>* mirror_ = nullptr;
  int retry_count_ = 0;
  TimePoint sweep_time_;
  TimePoint unknown_lookup_deadline_ = TimePoint::min();
};

}  // namespace wutong::fuse
