#include "cluster/controller/controller_term.h"

#include "cluster/map/compression.h"
#include "runtime/sync.h"

namespace wutong::cluster {
namespace {

constexpr char kPrefix[] = "wutong/";
constexpr char kWriteCountersKey[] = "wutong/write_counters";
// The snapshot's key sorts before the deltas' keys.
constexpr char kSnapshotKey[] = "wutong/map/base";
constexpr char kDeltaPrefix[] = "wutong/map/delta/";

constexpr Duration kPollInterval = 100ms;
constexpr Duration kTakeoverTimeout = 1s;
// Exceeds the number of members, so reads of different idle members cannot reach it.
constexpr size_t kMinObservedCommitCount = 8;
constexpr size_t kMaxStoredDeltaCount = 100;
constexpr size_t kMaxRecentDeltaCount = 256;
constexpr size_t kMaxRecentDeltaBytes = 2 * kMiB;

template <typename T>
Result<T> DecodeEntry(const ConsensusEntry& entry) {
  return DecodeTagged<T>(Buffer::CopyFrom(entry.value));
}

std::string GetTermValue(const std::vector<ConsensusEntry>& entries) {
  const auto entry = std::ranges::find(entries, kTermKey, &ConsensusEntry::key);
  return entry == entries.end() ? "" : entry->value;
}

Result<> ApplyMapEntry(const ConsensusEntry& entry, ClusterMap& map) {
  if (entry.key == kSnapshotKey) {
    map = TRY(DecodeSnapshot(Buffer::CopyFrom(entry.value)));
  } else if (entry.key.starts_with(kDeltaPrefix)) {
    ApplyDelta(TRY(DecodeDelta(Buffer::CopyFrom(entry.value), map.epoch)), map);
  }
  return {};
}

}  // namespace

Result<ClusterMap> DecodeStoredMap(const std::vector<ConsensusEntry>& entries) {
  ClusterMap map;
  for (const ConsensusEntry& entry : entries) TRY(ApplyMapEntry(entry, map));
  return map;
}

Task<Result<std::unique_ptr<ControllerTerm>>> ControllerTerm::Acquire(ConsensusStore& store,
                                                                      ExitReports& exits,
                                                                      SearchMonitor& searches,
                                                                      ProcessToken process) {
  EventLoop& loop = co_await GetCurrentLoop();
  for (ObservedCommits commits;;) {
    auto term = std::make_unique<ControllerTerm>(loop, store);
    CO_TRY(co_await term->WaitForIdleHolder(exits, searches, commits));
    // The holder also looks idle on a member whose contents differ from the majority's. One that
    // was seen to commit has passed this check, so a failover does not wait for it.
    if (commits.count < kMinObservedCommitCount) {
      const ConsensusEntry entry{kTermKey, term->stored_value_, term->revision_};
      if (!co_await store.IsStoredByMajority(entry)) {
        co_await Sleep(kPollInterval);
        continue;
      }
    }
    const auto entries = co_await store.ReadPrefix(kPrefix);
    if (!entries || GetTermValue(*entries) != term->stored_value_) continue;
    CO_TRY(term->LoadState(*entries));

    Record record = term->record_;
    record.holder_id = loop.GenerateRandom() | 1;
    record.is_released = false;
    record.holder_process = process;
    if (co_await term->CommitRecord(record, {})) co_return term;
  }
}

void ControllerTerm::ObservedCommits::AddRecord(const Record& record) {
  if (record.holder_id != last_record.holder_id || record.commit_count < last_record.commit_count) {
    count = 1;
  } else if (record.commit_count > last_record.commit_count) {
    ++count;
  }
  last_record = record;
}

Task<Result<>> ControllerTerm::WaitForIdleHolder(ExitReports& exits, SearchMonitor& searches,
                                                 ObservedCommits& commits) {
  TimePoint last_read_time;  // When the last read that succeeded had started.
  for (;; co_await exits.GetReportCondition().WaitUntil(loop_.GetTime() + kPollInterval)) {
    const TimePoint read_time = loop_.GetTime();
    const auto entries = co_await store_.ReadPrefix(kTermKey);
    if (!entries) continue;
    const TimePoint previous_read_time = std::exchange(last_read_time, read_time);
    const TimePoint now = loop_.GetTime();
    if (entries->empty()) {
      revision_ = 0;
      record_ = {};
      stored_value_.clear();
      commits = {};
      last_renewal_bound_ = now;
      co_return {};
    }
    if (entries->front().value == stored_value_) {
      if (now >= last_renewal_bound_ + kTakeoverTimeout ||
          exits.HasExited(record_.holder_process)) {
        co_return {};
      }
      continue;
    }
    // A record that is first read after an election of the store may be much older than `now`. The
    // holder's clock bounds its age by that of the previous record.
    const Record record = CO_TRY(DecodeEntry<Record>(entries->front()));
    const Duration elapsed = record.holder_time - record_.holder_time;
    last_renewal_bound_ = record.holder_id == record_.holder_id && elapsed >= 0s
                              ? std::min(now, last_renewal_bound_ + AddDriftMargin(elapsed))
                              : now;
    // The holder's clock may have stood still in a paused virtual machine.
    last_renewal_bound_ = std::max(last_renewal_bound_, previous_read_time);
    record_ = record;
    revision_ = entries->front().revision;
    stored_value_ = entries->front().value;
    commits.AddRecord(record);
    if (searches.RecordCommit(record.holder_id) || record.is_released ||
        exits.HasExited(record.holder_process)) {
      co_return {};
    }
  }
}

Result<> ControllerTerm::LoadState(const std::vector<ConsensusEntry>& entries) {
  for (const ConsensusEntry& entry : entries) {
    if (entry.key == kWriteCountersKey) {
      write_counters_ = TRY(DecodeEntry<WriteCounters>(entry));
    } else if (entry.key == kSnapshotKey) {
      stored_snapshot_bytes_ = entry.value.size();
    } else if (entry.key.starts_with(kDeltaPrefix)) {
      const Buffer encoded = Buffer::CopyFrom(entry.value);
      AddRecentDelta(map_.epoch, encoded);
      stored_delta_keys_.push_back(entry.key);
      stored_delta_bytes_ += encoded.size();
    }
    TRY(ApplyMapEntry(entry, map_));
  }
  return {};
}

Task<Result<>> ControllerTerm::Commit(TermUpdate update) {
  ConsensusTransaction transaction;
  if (update.write_counters) {
    transaction.writes.emplace_back(kWriteCountersKey,
                                    EncodeTagged(*update.write_counters).GetView());
  }
  Buffer encoded_delta;
  Buffer snapshot;
  if (update.delta) {
    encoded_delta = EncodeTagged(*update.delta);
    stored_delta_bytes_ += encoded_delta.size();
    if (stored_delta_bytes_ <= stored_snapshot_bytes_ &&
        stored_delta_keys_.size() < kMaxStoredDeltaCount) {
      stored_delta_keys_.push_back(fmt::format("{}{:016x}", kDeltaPrefix, update.delta->epoch));
      transaction.writes.emplace_back(stored_delta_keys_.back(), encoded_delta.GetView());
    } else {
      ClusterMap map = map_;
      ApplyDelta(*update.delta, map);
      snapshot = EncodeSnapshot(map);
      transaction.writes.emplace_back(kSnapshotKey, snapshot.GetView());
      for (std::string& key : std::exchange(stored_delta_keys_, {})) {
        transaction.writes.emplace_back(std::move(key), std::nullopt);
      }
      stored_snapshot_bytes_ = snapshot.size();
      stored_delta_bytes_ = 0;
    }
  }

  Record record = record_;
  record.tick = update.tick;
  record.horizon = update.horizon;
  CO_TRY(co_await CommitRecord(record, std::move(transaction)));

  if (update.delta) {
    // After a restore, a node's earlier epoch may belong to another history, so it needs a
    // snapshot.
    if (update.delta->epoch == map_.epoch + 1) {
      AddRecentDelta(map_.epoch, std::move(encoded_delta));
    } else {
      recent_deltas_.clear();
      recent_delta_bytes_ = 0;
    }
    ApplyDelta(*update.delta, map_);
    snapshot_ = {};
  }
  co_return {};
}

Task<> ControllerTerm::Release() {
  Record record = record_;
  record.is_released = true;
  // If it fails, another controller has the term already.
  std::ignore = co_await CommitRecord(record, {});
}

Task<Result<>> ControllerTerm::CommitRecord(Record record, ConsensusTransaction transaction) {
  ++record.commit_count;
  record.holder_time = loop_.GetTime().time_since_epoch();
  const std::string value(EncodeTagged(record).GetView());
  transaction.guard_key = kTermKey;
  transaction.guard_revision = revision_;
  if (revision_ != 0) transaction.guard_value = stored_value_;
  transaction.writes.emplace_back(kTermKey, value);

  Result<int64_t> revision = co_await store_.Commit(transaction);
  while (!revision) {
    // An attempt with an unknown outcome may be applied at any time, but only one can be.
    const auto entries = co_await store_.ReadPrefix(kTermKey);
    if (entries && !entries->empty() && entries->front().value == value) {
      revision = entries->front().revision;
    } else if (entries && GetTermValue(*entries) != stored_value_) {
      co_return MakeError(ErrorCode::kConflict, "another controller has taken the term");
    } else {
      Log(LogLevel::kInfo, "controller commit failed: {}", revision.error().message);
      co_await Sleep(kPollInterval);
      if (entries) revision = co_await store_.Commit(transaction);
    }
  }
  revision_ = *revision;
  stored_value_ = value;
  record_ = record;
  co_return {};
}

void ControllerTerm::AddRecentDelta(Epoch base_epoch, Buffer encoded) {
  encoded = CompressBuffer(encoded);
  recent_delta_bytes_ += encoded.size();
  recent_deltas_.push_back({base_epoch, std::move(encoded)});
  while (recent_deltas_.size() > kMaxRecentDeltaCount ||
         recent_delta_bytes_ > kMaxRecentDeltaBytes) {
    recent_delta_bytes_ -= recent_deltas_.front().encoded.size();
    recent_deltas_.pop_front();
  }
}

WatchMapResponse ControllerTerm::GetChangesSince(Epoch epoch) {
  WatchMapResponse response;
  auto delta = std::ranges::lower_bound(recent_deltas_, epoch, {}, &RecentDelta::base_epoch);
  if (epoch > 0 && delta != recent_deltas_.end() && delta->base_epoch == epoch) {
    for (; delta != recent_deltas_.end(); ++delta) response.deltas.push_back(delta->encoded);
  } else {
    if (snapshot_.empty()) snapshot_ = CompressBuffer(EncodeSnapshot(map_));
    response.snapshot = snapshot_;
    response.max_feature_level = rpc::SupportedVersions::feature_levels.max;
  }
  return response;
}

}  // namespace wutong::cluster
