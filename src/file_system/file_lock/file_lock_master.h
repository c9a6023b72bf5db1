#pragma once

#include <map>
#include <memory>

#include "cluster/barrier.h"
#include "cluster/map/reservation_index.h"
#include "cluster/membership.h"
#include "file_lock/messages.h"

namespace wutong::file_lock {

// Arbitrates the file locks of the inodes in the groups whose primary is this node. The state is
// in memory only. The first request for a group rebuilds it from the live nodes' reports, so a
// cluster that uses no file locks sends no message for them. Destroy it after the membership's
// scope is closed.
class FileLockMaster {
 public:
  explicit FileLockMaster(cluster::Membership& membership);

 private:
  using ConflictResponse = ConflictResponse;

  struct Reservation {
    Incarnation client = 0;
    LockedRange range;
    TimePoint expiry;
  };
  // A client's position among the waiters, which lasts across its repeated queries.
  struct QueuedWait {
    Incarnation client = 0;
    LockedRange range;
    TimePoint expiry;
    Event ended;
  };
  struct InodeLocks {
    std::optional<HeldRange> FindConflict(Incarnation client, const LockedRange& range) const;
    const Reservation* FindReservation(Incarnation client, const LockedRange& range,
                                       TimePoint now) const;

    std::map<Incarnation, std::vector<LockedRange>> ranges_by_holder;
    std::vector<Reservation> reservations;
    std::vector<std::shared_ptr<QueuedWait>> waits;
    Condition changed;
  };
  // This node's term as the master of one group.
  struct Term {
    Epoch primary_epoch = 0;
    bool is_rebuilt = false;
    bool has_ended = false;
    std::map<BlockNumber, std::shared_ptr<InodeLocks>> inodes;
  };
  using Terms = std::map<GroupId, std::shared_ptr<Term>>;

  Task<Result<ConflictResponse>> HandleUpdate(rpc::CallHeader header, UpdateRequest request);
  Task<Result<ConflictResponse>> HandleQuery(rpc::CallHeader header, QueryRequest request);
  Task<> WaitInQueue(std::shared_ptr<Term> term, Incarnation client, QueryRequest request);
  Task<> ReserveWhenUnlocked(std::shared_ptr<Term> term, BlockNumber inode,
                             std::shared_ptr<QueuedWait> wait);
  // Returns the rebuilt term, while the sender is live, this node has its lease, and no restarting
  // node has reserved a lock that conflicts with `range`.
  Task<Result<std::shared_ptr<Term>>> WaitForTerm(rpc::CallHeader header, BlockNumber inode,
                                                  Epoch primary_epoch,
                                                  std::optional<LockedRange> range);
  void StartMissingTerms();
  Task<> RebuildTerms(Terms terms);
  Task<> SkipNonUsers(const Terms& terms, const cluster::BarrierState& reports);
  void HandleMapChange();
  static std::shared_ptr<InodeLocks> GetInodeLocks(Term& term, BlockNumber inode);
  // Erases the entry of `inode` if it has no holder, reservation or handler.
  void EraseIfUnused(Term& term, BlockNumber inode);
  Task<> EraseAfterReservation(std::shared_ptr<Term> term, BlockNumber inode);

  cluster::Membership& membership_;
  cluster::ReservationIndex restart_reservations_{membership_.GetMap()};
  Terms terms_;
  std::map<Incarnation, uint64_t> failed_call_counts_;
  Condition term_changed_;
};

}  // namespace wutong::file_lock
