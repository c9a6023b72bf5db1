#include "file_lock/file_lock_master.h"

#include "cluster/member/footprint_witness.h"
#include "runtime/combinators.h"

namespace wutong::file_lock {
namespace {

// Bounds the lifetime of a handler whose caller was interrupted. A waiter then asks again.
constexpr Duration kMaxWaitTime = 10s;
// A waiter that asks again within this time keeps its position.
constexpr Duration kMaxRepeatDelay = 5s;
// The time that a woken waiter has to request its lock before later waiters may.
constexpr Duration kReservationTime = 50ms;
// Between the queries for the groups of the clients that have not reported.
constexpr Duration kMinQueryDelay = 100ms;
constexpr Duration kMaxQueryDelay = 1s;

}  // namespace

std::optional<HeldRange> FileLockMaster::InodeLocks::FindConflict(Incarnation client,
                                                                  const LockedRange& range) const {
  for (const auto& [holder, held_ranges] : ranges_by_holder) {
    if (holder == client) continue;
    // The latest grant is last, and may have upgraded an earlier range.
    for (auto held = held_ranges.rbegin(); held != held_ranges.rend(); ++held) {
      if (held->ConflictsWith(range)) return HeldRange{holder, *held};
    }
  }
  return std::nullopt;
}

const FileLockMaster::Reservation* FileLockMaster::InodeLocks::FindReservation(
    Incarnation client, const LockedRange& range, TimePoint now) const {
  const auto found = std::ranges::find_if(reservations, [&](const Reservation& reservation) {
    return reservation.client != client && reservation.expiry > now &&
           reservation.range.ConflictsWith(range);
  });
  return found == reservations.end() ? nullptr : &*found;
}

FileLockMaster::FileLockMaster(cluster::Membership& membership) : membership_(membership) {
  membership.Serve<UpdateRequest>(std::bind_front(&FileLockMaster::HandleUpdate, this));
  membership.Serve<QueryRequest>(std::bind_front(&FileLockMaster::HandleQuery, this));
  membership.AddMapObserver([this](const std::vector<GroupId>&) { HandleMapChange(); });
}

Task<Result<FileLockMaster::ConflictResponse>> FileLockMaster::HandleUpdate(rpc::CallHeader header,
                                                                            UpdateRequest request) {
  const Incarnation client = header.sender;
  const std::shared_ptr<Term> term =
      CO_TRY(co_await WaitForTerm(header, request.inode, request.primary_epoch, request.requested));
  CHECK(term->is_rebuilt && !term->has_ended);
  uint64_t& failed_call_count = failed_call_counts_[client];
  if (request.failed_call_count < failed_call_count) {
    co_return MakeError(ErrorCode::kConflict, "the file lock request predates a failed call");
  }
  failed_call_count = request.failed_call_count;

  InodeLocks& locks = *GetInodeLocks(*term, request.inode);
  ConflictResponse response;
  if (request.requested) {
    const LockedRange& range = *request.requested;
    response.conflict = locks.FindConflict(client, range);
    const Reservation* reservation =
        locks.FindReservation(client, range, membership_.GetLoop().GetTime());
    if (!response.conflict && request.is_blocking && reservation != nullptr) {
      response.conflict = HeldRange{reservation->client, reservation->range};
    }
    if (!response.conflict) request.held.push_back(range);
    std::erase_if(locks.reservations, [&](const Reservation& own) {
      return own.client == client && own.range == range;
    });
  }
  locks.ranges_by_holder.erase(client);
  if (!request.held.empty()) locks.ranges_by_holder[client] = std::move(request.held);
  locks.changed.NotifyAll();
  EraseIfUnused(*term, request.inode);
  co_return response;
}

Task<Result<FileLockMaster::ConflictResponse>> FileLockMaster::HandleQuery(rpc::CallHeader header,
                                                                           QueryRequest request) {
  const Incarnation client = header.sender;
  const std::shared_ptr<Term> term =
      CO_TRY(co_await WaitForTerm(header, request.inode, request.primary_epoch, request.range));
  if (request.is_blocking) co_await WaitInQueue(term, client, request);
  const ConflictResponse response{
      GetInodeLocks(*term, request.inode)->FindConflict(client, request.range)};
  EraseIfUnused(*term, request.inode);
  co_return response;
}

Task<> FileLockMaster::WaitInQueue(std::shared_ptr<Term> term, Incarnation client,
                                   QueryRequest request) {
  auto& waits = GetInodeLocks(*term, request.inode)->waits;
  const auto found = std::ranges::find_if(waits, [&](const std::shared_ptr<QueuedWait>& wait) {
    return wait->client == client && wait->range == request.range;
  });
  const bool is_new = found == waits.end();
  const std::shared_ptr<QueuedWait> wait =
      is_new ? waits.emplace_back(std::make_shared<QueuedWait>(client, request.range)) : *found;
  wait->expiry = membership_.GetLoop().ComputeDeadline(kMaxWaitTime + kMaxRepeatDelay);
  if (is_new) membership_.GetScope().Spawn(ReserveWhenUnlocked(term, request.inode, wait));
  co_await RunWithTimeout(wait->ended.Wait(), kMaxWaitTime);
}

// These tasks resume in the order of their start, so the first one that fits reserves its range.
Task<> FileLockMaster::ReserveWhenUnlocked(std::shared_ptr<Term> term, BlockNumber inode,
                                           std::shared_ptr<QueuedWait> wait) {
  std::shared_ptr<InodeLocks> locks = GetInodeLocks(*term, inode);
  while (!term->has_ended && membership_.GetLoop().GetTime() < wait->expiry) {
    const TimePoint now = membership_.GetLoop().GetTime();
    if (locks->FindReservation(wait->client, wait->range, now) == nullptr &&
        !locks->FindConflict(wait->client, wait->range)) {
      locks->reservations.push_back({wait->client, wait->range, now + kReservationTime});
      membership_.GetScope().Spawn(EraseAfterReservation(term, inode));
      break;
    }
    co_await locks->changed.Wait();
  }
  CHECK(std::ranges::count(locks->waits, wait) == 1);
  std::erase(locks->waits, wait);
  wait->ended.Set();
  locks.reset();
  EraseIfUnused(*term, inode);
}

Task<Result<std::shared_ptr<FileLockMaster::Term>>> FileLockMaster::WaitForTerm(
    rpc::CallHeader header, BlockNumber inode, Epoch primary_epoch,
    std::optional<LockedRange> range) {
  const GroupId group = GetGroupId(inode);
  if (!terms_.contains(group)) StartMissingTerms();
  const auto found = terms_.find(group);
  const std::shared_ptr<Term> term = found == terms_.end() ? nullptr : found->second;
  while (term && !term->is_rebuilt && !term->has_ended) co_await term_changed_.Wait();
  const auto is_reserved = [&] {
    return range && IsRuleEnabled("restart_reserves_locks") &&
           restart_reservations_.HasConflict(
               header.sender_node,
               {inode, range->first, range->last, range->type == FileLockType::kExclusive});
  };
  while (!membership_.HasLease() || is_reserved()) co_await membership_.GetChangeCondition().Wait();
  if (!term || term->has_ended || term->primary_epoch != primary_epoch ||
      !membership_.GetMap().IsLive(header.sender)) {
    co_return MakeError(ErrorCode::kStaleEpoch, "group {} has another master than in epoch {}",
                        group, primary_epoch);
  }
  co_return term;
}

// Starts them together, because that costs one call per node instead of one per node and group.
void FileLockMaster::StartMissingTerms() {
  const std::vector<cluster::GroupRecord>& groups = membership_.GetMap().groups;
  Terms started;
  for (size_t group = 0; group < groups.size(); ++group) {
    if (groups[group].GetPrimary() != membership_.GetNodeId() || terms_.contains(group)) continue;
    started[group] = terms_[group] = std::make_shared<Term>(Term{groups[group].primary_epoch});
  }
  if (!started.empty()) membership_.GetScope().Spawn(RebuildTerms(std::move(started)));
}

Task<> FileLockMaster::RebuildTerms(Terms terms) {
  ReportRequest request;
  for (const auto& [group, term] : terms) request.groups.push_back(group);
  const auto apply_report = [&](Incarnation client, ReportRequest::Response report) {
    if (!membership_.GetMap().IsLive(client)) return;
    for (auto& [inode, ranges] : report.locks_by_inode) {
      // A term that has skipped the client has granted these locks itself.
      const auto term = terms.find(GetGroupId(inode));
      if (term == terms.end() || term->second->is_rebuilt) continue;
      GetInodeLocks(*term->second, inode)->ranges_by_holder[client] = std::move(ranges);
    }
  };
  if (IsRuleEnabled("file_lock_reports")) {
    cluster::BarrierState reports(membership_.GetMap(), cluster::EndState::kFenced);
    TaskScope queries(membership_.GetLoop());
    queries.Spawn(SkipNonUsers(terms, reports));
    co_await cluster::RunBarrier<ReportRequest>(membership_, reports, request,
                                                rpc::Channel::kForeground, apply_report);
  }
  for (const auto& [group, term] : terms) term->is_rebuilt = true;
  term_changed_.NotifyAll();
}

// Ends the rebuild of each term whose group no pending client has ever used.
Task<> FileLockMaster::SkipNonUsers(const Terms& terms, const cluster::BarrierState& reports) {
  std::vector<GroupId> groups;
  for (const auto& [group, term] : terms) groups.push_back(group);
  for (Duration delay = kMinQueryDelay;; delay = std::min(2 * delay, kMaxQueryDelay)) {
    co_await Sleep(delay);
    const std::set<Incarnation>& pending = reports.GetPending();
    auto unused_groups =
        co_await cluster::ListUnusedGroups(membership_, {pending.begin(), pending.end()}, groups);
    for (const auto& [group, term] : terms) {
      term->is_rebuilt |= std::ranges::all_of(pending, [&](Incarnation client) {
        return std::ranges::count(unused_groups[client], group) > 0;
      });
    }
    term_changed_.NotifyAll();
  }
}

// A fenced node's file locks end at once. The next holder cannot see the file before that node's
// log is replayed, because the lock on the inode is held until then.
void FileLockMaster::HandleMapChange() {
  const cluster::ClusterMap& map = membership_.GetMap();
  const auto is_fenced = [&map](const auto& entry) { return !map.IsLive(entry.first); };
  std::erase_if(failed_call_counts_, is_fenced);
  for (const auto& [group, term] : terms_) {
    term->has_ended = map.groups[group].GetPrimary() != membership_.GetNodeId() ||
                      map.groups[group].primary_epoch != term->primary_epoch;
    for (auto next = term->inodes.begin(); next != term->inodes.end();) {
      const auto& [inode, locks] = *next++;
      if (std::erase_if(locks->ranges_by_holder, is_fenced) == 0 && !term->has_ended) continue;
      locks->changed.NotifyAll();
      EraseIfUnused(*term, inode);
    }
  }
  std::erase_if(terms_, [](const auto& entry) { return entry.second->has_ended; });
  term_changed_.NotifyAll();
}

std::shared_ptr<FileLockMaster::InodeLocks> FileLockMaster::GetInodeLocks(Term& term,
                                                                          BlockNumber inode) {
  std::shared_ptr<InodeLocks>& locks = term.inodes[inode];
  if (!locks) locks = std::make_shared<InodeLocks>();
  return locks;
}

void FileLockMaster::EraseIfUnused(Term& term, BlockNumber inode) {
  const auto found = term.inodes.find(inode);
  if (found == term.inodes.end()) return;
  InodeLocks& locks = *found->second;
  const TimePoint now = membership_.GetLoop().GetTime();
  const auto has_expired = [now](const Reservation& entry) { return entry.expiry <= now; };
  if (std::erase_if(locks.reservations, has_expired) > 0) locks.changed.NotifyAll();
  if (found->second.use_count() == 1 && locks.ranges_by_holder.empty() &&
      locks.reservations.empty()) {
    CHECK(locks.waits.empty());
    term.inodes.erase(found);
  }
}

Task<> FileLockMaster::EraseAfterReservation(std::shared_ptr<Term> term, BlockNumber inode) {
  co_await Sleep(kReservationTime);
  EraseIfUnused(*term, inode);
}

}  // namespace wutong::file_lock
