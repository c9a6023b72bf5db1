#include "cluster/member/footprint_tracker.h"

#include "cluster/member/footprint_witness.h"
#include "cluster/retry_backoff.h"

namespace wutong::cluster {
namespace {

constexpr Duration kInterval = 10s;
// These bound a node's calls to the controller. One that changes blocks all over the tree declares
// that instead. Striping a directory takes up to about 130 misses, in a few calls.
constexpr size_t kMaxMissCountPerInterval = 256;
constexpr size_t kMaxCallCountPerInterval = 32;
// Exceeds the time between two frames of most renders.
constexpr int kLifetimeIntervalCount = 30;
// Not every new term shows in the map.
constexpr int kRefreshIntervalCount = 3;
constexpr Duration kRetryDelay = 200ms;
// After this wait for a declaration, the node gives up its footprint.
constexpr Duration kDeclarationTimeout = 100ms;
// A number this close after an entry starts a run, as of new inodes, which is declared ahead.
constexpr uint64_t kMaxRunGap = 16;
constexpr uint64_t kRunLength = 2048;

}  // namespace

void FootprintTracker::Start(Membership& membership, Controller controller) {
  membership_ = &membership;
  controller_ = std::move(controller);
  ServeFootprintWitness(membership);
  membership.GetScope().Spawn(SendDeclarations());
  membership.GetScope().Spawn(BypassSlowController());
  membership.GetScope().Spawn(ExpireEntries());
}

void FootprintTracker::AddRange(BlockRange range) {
  if (TouchRange(range) || !AdmitEntries(1)) return;
  const auto next = ranges_.upper_bound(range.first);
  if (range.count == 1 && next != ranges_.begin() &&
      range.first - std::prev(next)->second.end < kMaxRunGap) {
    range.count = std::min(kRunLength, kGroupBlockCount - GetBlockIndex(range.first));
  }
  InsertRange(range);
}

void FootprintTracker::AddIntentLock(BlockNumber name) {
  if (const auto entry = intent_locks_.find(name); entry != intent_locks_.end()) {
    entry->second = generation_;
  } else if (AdmitEntries(1)) {
    intent_locks_[name] = generation_;
    if (IsBounded()) additions_.intent_locks.push_back(name);
  }
}

void FootprintTracker::AddRangesTogether(const std::vector<BlockNumber>& firsts, uint64_t count,
                                         BlockNumber used_number) {
  if (IsStarted()) {
    const auto used = std::ranges::find_if(
        firsts, [=](BlockNumber first) { return BlockRange{first, count}.Contains(used_number); });
    if (used == firsts.end() || TouchRange({*used, count})) return;
  }
  if (!AdmitEntries(firsts.size())) return;
  for (const BlockNumber first : firsts) {
    if (!TouchRange({first, count})) InsertRange({first, count});
  }
}

bool FootprintTracker::TouchRange(BlockRange range) {
  const auto next = ranges_.upper_bound(range.first);
  if (next == ranges_.begin()) return false;
  RangeEntry& entry = std::prev(next)->second;
  if (entry.end < range.GetEnd()) return false;
  entry.generation = generation_;
  return true;
}

void FootprintTracker::InsertRange(BlockRange range) {
  if (IsBounded()) additions_.ranges.push_back(range);
  BlockNumber first = range.first;
  BlockNumber end = range.GetEnd();
  auto entry = ranges_.upper_bound(first);
  if (entry != ranges_.begin() && std::prev(entry)->second.end > first) --entry;
  while (entry != ranges_.end() && entry->first < end) {
    first = std::min(first, entry->first);
    end = std::max(end, entry->second.end);
    entry = ranges_.erase(entry);
  }
  ranges_[first] = {end, generation_};
}

bool FootprintTracker::AdmitEntries(size_t entry_count) {
  const bool is_admitted = IsStarted() && ++miss_count_ <= kMaxMissCountPerInterval &&
                           sequence_ - interval_sequence_ < kMaxCallCountPerInterval &&
                           CountEntries() + entry_count <= Footprint::kMaxEntryCount;
  if (IsBounded()) {
    needs_refresh_ |= !is_admitted;
    BeginRevision();
  }
  if (!is_admitted) untracked_generation_ = generation_;
  return is_admitted;
}

// The sender resumes after the current task, so the entries of one change share a request.
void FootprintTracker::BeginRevision() {
  ++revision_;
  changed_.NotifyAll();
}

Task<> FootprintTracker::WaitUntilDeclared(uint64_t revision) {
  ++membership_->GetLoop().GetMetrics().GetValue("footprint_waits_total");
  while (!IsDeclared(revision)) co_await declared_.Wait();
}

void FootprintTracker::RequestRefresh() {
  needs_refresh_ = true;
  changed_.NotifyAll();
}

DeclareFootprintRequest FootprintTracker::TakeRequest() {
  witnesses_ = ReplaceFencedWitnesses(*membership_, std::move(witnesses_));
  DeclareFootprintRequest request{.term_id = term_id_,
                                  .sequence = ++sequence_,
                                  .is_addition = !std::exchange(needs_refresh_, false),
                                  .footprint = std::exchange(additions_, {}),
                                  .witnesses = witnesses_};
  if (!IsBounded()) {
    request.footprint.reset();
  } else if (!request.is_addition) {
    Footprint& footprint = *request.footprint = {};
    for (const auto& [first, entry] : ranges_)
      footprint.ranges.push_back({first, entry.end - first});
    for (const auto& [name, generation] : intent_locks_) footprint.intent_locks.push_back(name);
  }
  return request;
}

// One request is in flight, so `term_id_` never returns to an earlier term, and only the last term
// that has taken a request lacks none of them. An earlier one cannot commit this node's fence.
Task<> FootprintTracker::SendDeclarations() {
  int64_t& request_count =
      membership_->GetLoop().GetMetrics().GetValue("footprint_declarations_total");
  for (std::optional<RetryBackoff> backoff;;) {
    while (!needs_refresh_ && IsDeclared(revision_)) co_await changed_.Wait();
    const uint64_t revision = revision_;
    ++request_count;
    const Result<uint64_t> term_id = co_await controller_.declare(TakeRequest());
    if (term_id) backoff.reset();
    if (term_id == term_id_) {
      has_declared_witnesses_ = !witnesses_.empty();
      RecordDeclaredRevision(revision);
      continue;
    }
    needs_refresh_ = true;
    if (term_id) {
      term_id_ = *term_id;
    } else {
      if (!backoff) backoff.emplace(*membership_, kRetryDelay);
      co_await backoff->WaitForRetry();
    }
  }
}

// As after an overflow, later entries need no declaration, and each later request is unbounded or
// has them all.
Task<> FootprintTracker::BypassSlowController() {
  EventLoop& loop = membership_->GetLoop();
  while (true) {
    while (IsDeclared(revision_)) co_await changed_.Wait();
    const uint64_t awaited_revision = revision_;
    const TimePoint deadline = loop.ComputeDeadline(kDeclarationTimeout);
    while (!IsDeclared(awaited_revision) && loop.GetTime() < deadline) {
      co_await declared_.WaitUntil(deadline);
    }
    if (IsDeclared(awaited_revision) || !has_declared_witnesses_) continue;
    untracked_generation_ = generation_;
    RequestRefresh();
    const uint64_t revision = revision_;
    if (co_await InvalidateFootprint(*membership_, witnesses_, sequence_ + 1)) {
      ++loop.GetMetrics().GetValue("footprint_invalidations_total");
      RecordDeclaredRevision(revision);
    }
  }
}

void FootprintTracker::RecordDeclaredRevision(uint64_t revision) {
  declared_revision_ = std::max(declared_revision_, revision);
  declared_.NotifyAll();
}

Task<> FootprintTracker::ExpireEntries() {
  const VersionClock& clock = membership_->GetVersionClock();
  for (int interval_count = 0;;) {
    const uint64_t expiring_generation = generation_++;
    if (add_pinned_locks_) add_pinned_locks_();
    // No later change relies on an entry that keeps `expiring_generation`.
    const Version last_version = clock.GetHighest();
    const int last_interval = interval_count + kLifetimeIntervalCount;
    for (bool is_due = false; !is_due || clock.GetLowerBound() <= last_version;) {
      co_await Sleep(kInterval);
      miss_count_ = 0;
      interval_sequence_ = sequence_;
      if (++interval_count % kRefreshIntervalCount == 0 && IsBounded()) RequestRefresh();
      is_due = interval_count >= last_interval || untracked_generation_ ||
               CountEntries() > Footprint::kMaxEntryCount / 2;
    }
    RemoveEntriesUpTo(expiring_generation);
  }
}

void FootprintTracker::RemoveEntriesUpTo(uint64_t generation) {
  std::erase_if(ranges_, [=](const auto& entry) { return entry.second.generation <= generation; });
  std::erase_if(intent_locks_, [=](const auto& entry) { return entry.second <= generation; });
  if (untracked_generation_ && *untracked_generation_ <= generation) untracked_generation_.reset();
  if (IsBounded()) RequestRefresh();
}

}  // namespace wutong::cluster
