#pragma once

#include <functional>
#include <memory>

#include "fs/file_system.h"
#include "fs/space/group_selector.h"
#include "fs/space/space_survey.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

// Counts as unstored data until it is destroyed.
struct ReservationReleaser {
  void operator()(uint64_t* reserved_bytes) const { *reserved_bytes -= byte_count; }
  uint64_t byte_count = 0;
};
using SpaceReservation = std::unique_ptr<uint64_t, ReservationReleaser>;

struct WriteBackHooks {
  // An upper bound on what this node has accepted and not stored yet.
  std::function<uint64_t()> get_unstored_bytes;
  // The part of that which `store_all` leaves.
  std::function<uint64_t()> count_incomplete_append_bytes;
  std::function<Task<>()> store_all;
};

// Ensures that all data that any node accepts fits on the disks. A node holds a credit, which it
// announces before the survey that confirms it, so that of two nodes at least one sees the other's.
// See docs/space.md.
class SpaceManager {
 public:
  SpaceManager(cluster::Membership& membership, block::BlockServer* local_server,
               wal::WriteAheadLog& log, GroupSelector& groups);

  void SetWriteBack(WriteBackHooks hooks) { write_back_ = std::move(hooks); }
  void SetReclaimer(std::function<PendingFrees()> count_frees) {
    count_frees_ = std::move(count_frees);
  }

  // Waits while space is being freed, and otherwise fails with ENOSPC. Usually does not suspend.
  // The caller must hold no lock, and keeps the result until the data is buffered or logged.
  Task<Result<SpaceReservation>> Reserve(uint64_t byte_count);
  // Like Reserve, but promises nothing.
  Task<Result<>> CheckAvailable(uint64_t byte_count);
  // Whether Reserve has failed in the last seconds, and would need a survey for `byte_count`.
  bool HasRecentlyRefused(uint64_t byte_count) const;
  // The *headroom* is the space between FillLimits::full and FillLimits::kExhausted. A block that
  // replaces one of its size needs it only until the next reclaiming survey, so each failure of
  // Reserve renews this node's share of it, unless it is used up.
  bool HasHeadroom() const { return headroom_bytes_ > 0; }
  bool TryReserveHeadroom(uint64_t byte_count);
  // With this bound, the headroom holds the data of any fenced nodes after peers have filled the
  // cluster.
  uint64_t GetMaxBufferedBytes();
  // For reserved data: waits likewise while GroupSelector::IsExhausted.
  Task<Result<>> WaitForDiskSpace();
  bool HasRecentlyLackedDiskSpace() const { return GetTime() < exhaustion_deadline_; }
  // After a failure of WaitForDiskSpace: whether the node has lacked space, and has stored no file
  // data, for 10 minutes.
  bool HasDiskSpaceTimedOut() const;
  // Restarts that timeout. A success of WaitForDiskSpace does not, because the backoff of a full
  // group can have expired during it.
  void RecordStoredData() { exhaustion_start_time_ = GetTime(); }
  // A metadata block cannot move to another group: waits likewise until its own has room.
  Task<Result<>> WaitForMetadataSpace(BlockNumber number);
  // For a change that neither grows nor frees: waits likewise for GroupSelector::HasSpaceForUpdate.
  // With UpdateKind::kRemoval, it waits without a timeout.
  Task<Result<>> WaitForUpdateSpace(BlockNumber number, UpdateKind kind = UpdateKind::kOther);

  // Waits until a controller has reported it, which takes a moment in a new incarnation.
  Task<SpaceUsage> GetUsage();

 private:
  // The first two are net of the unstored data of all nodes.
  struct Estimate {
    int64_t available_bytes = 0;   // What `df` shows, besides `frees`.
    int64_t unpromised_bytes = 0;  // What certainly fits beyond all credit. May be negative.
    int64_t storable_bytes = 0;    // The unstored data that may have been stored during the survey.
    PendingFrees frees;
    uint64_t headroom_bytes = 0;  // What fits below FillLimits::kExhausted.
  };

  TimePoint GetTime() const { return membership_.GetLoop().GetTime(); }
  SpaceUsage GetReportedUsage();
  Task<SpaceUsage> MeasureUsage();
  // The part of `byte_count` that one node may take as credit.
  uint64_t GetNodeShare(int64_t byte_count) const;
  // Does nothing unless a report is due, or a disk has gone offline.
  void AdjustCreditToReport();
  Task<> RenewCreditInBackground();
  Task<Result<>> AcquireCredit(uint64_t byte_count);
  // Requests up to `extra_bytes` more credit, and takes what fits.
  Task<Estimate> RequestCredit(uint64_t required_bytes, uint64_t extra_bytes, SurveyDepth depth);
  Task<Estimate> EstimateSpace(SurveyDepth depth);
  // Repeats `attempt` while frees are pending and `is_sufficient` is false.
  Task<Result<>> RepeatWhileFreeing(std::function<Task<Estimate>()> attempt,
                                    std::function<bool(const Estimate&)> is_sufficient);
  Task<PromisedSpace> ReportPromises(SurveyDepth depth);

  cluster::Membership& membership_;
  wal::WriteAheadLog& log_;
  GroupSelector& groups_;
  SpaceSurveyor surveyor_;
  WriteBackHooks write_back_;
  std::function<PendingFrees()> count_frees_;

  uint64_t credit_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t online_capacity_bytes_ = 0;  // That `credit_bytes_` counts on.
  uint64_t renewal_threshold_bytes_ = 0;
  // Announced credit that a running survey has yet to confirm. Only the second part is revocable.
  uint64_t required_bytes_ = 0;
  uint64_t extra_bytes_ = 0;
  Semaphore credit_mutex_;

  int64_t available_bytes_ = 0;  // By the latest survey or report.
  TimePoint next_report_time_;   // Earlier reports may not reflect the credit taken so far.
  // Until these times, GetUsage runs a survey that measures, or also reclaims.
  TimePoint measuring_deadline_;
  TimePoint reclaiming_deadline_;
  // The latest request that failed, so that those queued behind it need no survey of their own.
  uint64_t refused_bytes_ = 0;
  TimePoint refusal_time_;
  uint64_t headroom_bytes_ = 0;  // By the survey of that request.
  uint64_t headroom_credit_bytes_ = 0;
  TimePoint exhaustion_start_time_;
  TimePoint exhaustion_deadline_;
};

}  // namespace wutong::fs
