#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/controller/consensus_store.h"
#include "cluster/controller/disk_reports.h"
#include "cluster/controller/exit_reports.h"
#include "cluster/controller/search_monitor.h"
#include "cluster/map/map_delta.h"
#include "cluster/protocol.h"

namespace wutong::cluster {

// What one commit of the active controller changes.
struct TermUpdate {
  uint64_t tick = 0;
  Version horizon = 0;
  std::optional<MapDelta> delta;
  std::optional<WriteCounters> write_counters;
};

// The prefix of the keys under which the consensus store has the map.
inline constexpr char kMapKeyPrefix[] = "wutong/map/";

// `entries` are in key order, and may include other keys.
Result<ClusterMap> DecodeStoredMap(const std::vector<ConsensusEntry>& entries);

// The right to act as the controller, and the state that the consensus store holds for it.
//
// Every commit rewrites the term key, conditionally on its revision. So a commit is a linearizable
// check of the term, and a standby that sees the key unchanged knows that no lease was renewed.
class ControllerTerm {
 public:
  // Returns when the previous holder has exited, stopped committing or left `searches` unanswered,
  // and this controller has replaced it. Fails with kCorrupt if the store's contents cannot be
  // decoded.
  static Task<Result<std::unique_ptr<ControllerTerm>>> Acquire(ConsensusStore& store,
                                                               ExitReports& exits,
                                                               SearchMonitor& searches,
                                                               ProcessToken process);

  ControllerTerm(EventLoop& loop, ConsensusStore& store) : loop_(loop), store_(store) {}

  // Retries while the store is unavailable. Fails if another controller has taken the term.
  Task<Result<>> Commit(TermUpdate update);
  // Lets a standby take over at once. No commit may follow.
  Task<> Release();

  uint64_t GetId() const { return record_.holder_id; }
  size_t GetVoterCount() const { return store_.GetVoterCount(); }

  // These return committed state. The map has epoch 0 in a new cluster.
  const ClusterMap& GetMap() const { return map_; }
  uint64_t GetTick() const { return record_.tick; }
  Version GetHorizon() const { return record_.horizon; }
  // As of the start of the term.
  const WriteCounters& GetWriteCounters() const { return write_counters_; }
  // Every heartbeat that an earlier term answered was sent before this time.
  TimePoint GetLastRenewalBound() const { return last_renewal_bound_; }
  // Returns what brings a map of `epoch`, which precedes the committed one, up to date.
  WatchMapResponse GetChangesSince(Epoch epoch);

 private:
  struct Record {
    static constexpr uint8_t kFormatTag = 0x13;
    static constexpr size_t kBaseFieldCount = 6;

    uint64_t holder_id = 0;
    uint64_t commit_count = 0;
    Duration holder_time{};  // The holder's clock at the start of the commit.
    uint64_t tick = 0;
    Version horizon = 0;
    bool is_released = false;
    ProcessToken holder_process = ProcessToken::kNone;
  };
  struct RecentDelta {
    Epoch base_epoch = 0;
    Buffer encoded;
  };
  // The successive commits of one holder that a standby has read.
  struct ObservedCommits {
    Record last_record;
    size_t count = 0;

    void AddRecord(const Record& record);
  };

  Task<Result<>> WaitForIdleHolder(ExitReports& exits, SearchMonitor& searches,
                                   ObservedCommits& commits);
  Result<> LoadState(const std::vector<ConsensusEntry>& entries);
  // Writes `record` and the other keys of `transaction`.
  Task<Result<>> CommitRecord(Record record, ConsensusTransaction transaction);
  void AddRecentDelta(Epoch base_epoch, Buffer encoded);

  EventLoop& loop_;
  ConsensusStore& store_;
  Record record_;
  int64_t revision_ = 0;
  std::string stored_value_;  // Of `revision_`.
  TimePoint last_renewal_bound_;
  ClusterMap map_;
  WriteCounters write_counters_;

  size_t stored_snapshot_bytes_ = 0;
  size_t stored_delta_bytes_ = 0;
  std::vector<std::string> stored_delta_keys_;

  Buffer snapshot_;  // Of `map_`, compressed; empty until a node needs it.
  std::deque<RecentDelta> recent_deltas_;
  size_t recent_delta_bytes_ = 0;
};

}  // namespace wutong::cluster
