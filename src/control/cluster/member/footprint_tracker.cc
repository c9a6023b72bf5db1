#include "cluster/member/footprint_tracker.h"

#include "cluster/member/footprint_replicator.h"
#include "cluster/retry_backoff.h"

namespace wutong::cluster {
namespace {

constexpr Duration kInterval = 10s;
// These bound a node's calls to its witnesses. One that changes blocks all over the tree declares
// that instead. Striping a directory takes up to about 130 misses, in a few calls.
constexpr size_t kMaxMissCountPerInterval = 256;
constexpr size_t kMaxCallCountPerInterval = 32;
// New groups come in bursts. So at the first, a node declares that it may use any group, and it
// declares the true set after this time without a further one.
constexpr Duration kGroupQuietPeriod = 10s;
// The burst of its start is short.
constexpr Duration kFirstGroupQuietPeriod = 2s;
// Exceeds the time between two frames of most renders.
constexpr int kLifetimeIntervalCount = 30;
// Not every new term shows in the map.
constexpr int kRefreshIntervalCount = 3;
constexpr Duration kRetryDelay = 200ms;
// A number this close after an entry starts a run, as of new inodes, which is declared ahead.
constexpr uint64_t kMaxRunGap = 16;
constexpr uint64_t kRunLength = 2048;

}  // namespace

FootprintTracker::FootprintTracker() = default;
FootprintTracker::~FootprintTracker() = default;

void FootprintTracker::Start(Membership& membership, Controller controller) {
  membership_ = &membership;
  controller_ = std::move(controller);
  ApplyMap();
  membership.GetScope().Spawn(RunDeclarations());
}

void FootprintTracker::ApplyMap() {
  if (ShouldStart(membership_->GetMap())) {
    tracks_ranges_ = true;
    membership_->GetScope().Spawn(ExpireEntries());
    if (replicator_) replicator_->RefreshWitnesses();
  }
  changed_.NotifyAll();
}

void FootprintTracker::InsertGroup(GroupId group) {
  if (replicator_ && AllowAnyGroup()) {
    ++membership_->GetLoop().GetMetrics().GetValue("footprint_group_declarations_total");
    BeginRevision();
  }
  groups_.resize(std::max<size_t>(groups_.size(), group + 1));
  groups_[group].revision = replicator_ ? revision_ : 0;
  groups_[group].is_used = true;
}

bool FootprintTracker::AllowAnyGroup() {
  const Duration period = has_bounded_groups_ ? kGroupQuietPeriod : kFirstGroupQuietPeriod;
  if (std::exchange(group_deadline_, membership_->GetLoop().GetTime() + period)) return false;
  membership_->GetScope().Spawn(BoundGroupsAtDeadline());
  return true;
}

// A read that is still pending was sent before any master could skip this node, so the answer of
// the former master is valid for it.
Task<> FootprintTracker::BoundGroupsAtDeadline() {
  const EventLoop& loop = membership_->GetLoop();
  while (loop.GetTime() < *group_deadline_) co_await Sleep(*group_deadline_ - loop.GetTime());
  group_deadline_.reset();
  has_bounded_groups_ = true;
  for (GroupEntry& entry : groups_) {
    if (entry.is_used && IsDeclared(entry.revision)) {
      entry.is_used = std::exchange(entry.is_permanent, true);
    }
  }
  replicator_->RefreshWitnesses();
}

void FootprintTracker::AddRange(BlockRange range) {
  AddGroup(GetGroupId(range.first));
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
    if (IsBounded() && !replicator_) additions_.intent_locks.push_back(name);
  }
}

void FootprintTracker::AddRangesTogether(const std::vector<BlockNumber>& firsts, uint64_t count,
                                         BlockNumber used_number) {
  if (tracks_ranges_) {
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
  if (IsBounded() && !replicator_) additions_.ranges.push_back(range);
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
  const bool is_admitted = tracks_ranges_ && ++miss_count_ <= kMaxMissCountPerInterval &&
                           declaration_count_ < kMaxCallCountPerInterval &&
                           CountEntries() + entry_count <= Footprint::kMaxEntryCount;
  if (IsBounded()) {
    needs_refresh_ |= !is_admitted;
    has_new_entries_ = true;
    BeginRevision();
  }
  if (!is_admitted) untracked_generation_ = generation_;
  return is_admitted;
}

// The sender resumes after the current task, so the entries of one change share a request.
void FootprintTracker::BeginRevision() {
  ++revision_;
  if (replicator_) return replicator_->BeginRevision(revision_);
  changed_.NotifyAll();
}

Task<> FootprintTracker::WaitUntilDeclared(uint64_t revision) {
  ++membership_->GetLoop().GetMetrics().GetValue("footprint_waits_total");
  while (!IsDeclared(revision)) co_await declared_.Wait();
}

Task<> FootprintTracker::WaitUntilGroupIsDeclared(GroupId group) {
  while (!IsGroupDeclared(group)) co_await declared_.Wait();
}

void FootprintTracker::RequestRefresh() {
  if (replicator_) return replicator_->RefreshController();
  needs_refresh_ = true;
  changed_.NotifyAll();
}

std::vector<Incarnation> FootprintTracker::ListOwnWitnesses() const {
  return replicator_ ? replicator_->ListWitnesses() : std::vector<Incarnation>();
}

Footprint FootprintTracker::CopyFootprint() const {
  Footprint footprint;
  for (const auto& [first, entry] : ranges_) footprint.ranges.push_back({first, entry.end - first});
  for (const auto& [name, generation] : intent_locks_) footprint.intent_locks.push_back(name);
  return footprint;
}

FootprintImage FootprintTracker::TakeImage() {
  if (std::exchange(has_new_entries_, false)) CountDeclaration();
  FootprintImage image;
  if (IsBounded()) image.footprint = CopyFootprint();
  if (group_deadline_) return image;
  image.used_groups.emplace();
  for (size_t group = 0; group < groups_.size(); ++group) {
    if (groups_[group].is_used) image.AddGroup(group);
  }
  return image;
}

DeclareFootprintRequest FootprintTracker::TakeRequest() {
  CountDeclaration();
  DeclareFootprintRequest request{.term_id = term_id_,
                                  .sequence = ++sequence_,
                                  .is_addition = !std::exchange(needs_refresh_, false),
                                  .footprint = std::exchange(additions_, {})};
  if (!IsBounded()) {
    request.footprint.reset();
  } else if (!request.is_addition) {
    request.footprint = CopyFootprint();
  }
  return request;
}

void FootprintTracker::CountDeclaration() {
  ++declaration_count_;
  ++membership_->GetLoop().GetMetrics().GetValue("footprint_declarations_total");
}

// In a small cluster, a node with a disk is a master or a replica that most calls need anyway.
Task<> FootprintTracker::RunDeclarations() {
  co_await Sleep(0ns);  // A map observer may have started this task.
  const ClusterMap& map = membership_->GetMap();
  co_await DeclareToController();
  while (!tracks_ranges_ && (map.groups.empty() || map.HasDisk(membership_->GetNodeId()))) {
    co_await changed_.Wait();
  }
  co_await DeclareToWitnesses();
}

// One request is in flight, so `term_id_` never returns to an earlier term, and only the last term
// that has taken a request lacks none of them. An earlier one cannot commit this node's fence.
Task<> FootprintTracker::DeclareToController() {
  std::optional<RetryBackoff> backoff;
  while (membership_->GetMap().feature_level < kFootprintWitnessFeatureLevel) {
    if (!tracks_ranges_ || (!needs_refresh_ && IsDeclared(revision_))) {
      co_await changed_.Wait();
      continue;
    }
    const uint64_t revision = revision_;
    const Result<uint64_t> term_id = co_await controller_.declare(TakeRequest());
    if (term_id) backoff.reset();
    if (term_id == term_id_) {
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

Task<> FootprintTracker::DeclareToWitnesses() {
  replicator_ = std::make_unique<FootprintReplicator>(
      *membership_,
      FootprintReplicator::Owner{std::bind_front(&FootprintTracker::TakeImage, this),
                                 std::bind_front(&FootprintTracker::RecordDeclaredRevision, this),
                                 controller_.set_witnesses},
      FootprintReplicator::EarlierDeclarations{term_id_, sequence_, declared_revision_});
  replicator_->BeginRevision(revision_);
  AllowAnyGroup();
  for (int interval_count = 1;; ++interval_count) {
    replicator_->ReplaceWitnesses();
    co_await Sleep(kInterval);
    if (interval_count % kRefreshIntervalCount == 0) replicator_->RefreshController();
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
      miss_count_ = declaration_count_ = 0;
      if (++interval_count % kRefreshIntervalCount == 0 && IsBounded() && !replicator_) {
        RequestRefresh();
      }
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
  if (!IsBounded()) return;
  if (replicator_) {
    replicator_->RefreshWitnesses();
  } else {
    RequestRefresh();
  }
}

}  // namespace wutong::cluster
