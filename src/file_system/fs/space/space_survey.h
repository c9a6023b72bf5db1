// Measures, on all nodes, how much space is promised and how much is used.
#pragma once

#include <functional>
#include <vector>

#include "block/block_server.h"
#include "cluster/membership.h"

namespace wutong::fs {

// Bounds a step that needs an unavailable group or a disk that hangs.
inline constexpr Duration kSurveyStepTimeout = 5s;

// What the nodes do before they answer. Each includes the previous ones.
enum class SurveyDepth : uint8_t {
  kMeasure,
  kReclaim,  // Give up their credit, and complete the frees that they have logged.
  kFlush,    // Store their buffered data, whose size on disk is otherwise an estimate.
};

// Blocks that will be discarded soon, without any further call.
struct PendingFrees {
  bool has_any = false;
  uint64_t byte_count = 0;  // Of those whose size is known.
};

// Of one node, or summed over all.
struct PromisedSpace {
  static constexpr size_t kBaseFieldCount = 3;
  uint64_t unstored_bytes = 0;  // Accepted, and possibly on no disk yet.
  uint64_t credit_bytes = 0;    // May be accepted without another survey.
  PendingFrees frees;
  // Only earlier releases set these two.
  uint64_t max_buffered_bytes = 0;
  uint64_t preallocated_bytes = 0;
  // With kFlush: the part of `unstored_bytes` that waits for the rest of an append.
  uint64_t incomplete_append_bytes = 0;
};

struct DiskUsage {
  cluster::DiskId id{};
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t surplus_bytes = 0;  // The part that is an additional copy of a group that is moving.
};

struct SpaceSurvey {
  static constexpr size_t kBaseFieldCount = 2;
  PromisedSpace promised;
  // Measured after `promised`, so that data that is stored meanwhile counts at least once.
  std::vector<DiskUsage> disks;
  uint64_t retained_bytes = 0;  // Only earlier releases set it.
};

// One node asks all the others, so that concurrent surveys share their messages.
class SpaceSurveyor {
 public:
  using PromiseSource = std::function<Task<PromisedSpace>(SurveyDepth)>;

  // `local_server` is null on a node without a disk.
  SpaceSurveyor(cluster::Membership& membership, block::BlockServer* local_server,
                PromiseSource report_promises);

  // Returns a survey that started after this call. Stalls while a live node is unreachable,
  // unless that is ephemeral and `depth` is kMeasure. Its previous answer then counts.
  Task<SpaceSurvey> RunSurvey(SurveyDepth depth);

 private:
  Task<Result<SpaceSurvey>> JoinNextRound(SurveyDepth depth);
  Task<Result<SpaceSurvey>> RunRound(SurveyDepth depth);
  Task<Result<std::vector<PromisedSpace>>> CollectEphemeralPromises(SurveyDepth depth);
  Task<> UpdateEphemeralPromises(SurveyDepth depth, std::shared_ptr<Event> done);
  Task<Result<PromisedSpace>> ReportPromises(SurveyDepth depth);
  Task<Result<std::vector<DiskUsage>>> MeasureDisks(SurveyDepth depth);

  cluster::Membership& membership_;
  block::BlockServer* local_server_;
  PromiseSource report_promises_;

  struct Round {
    SurveyDepth depth = SurveyDepth::kMeasure;
    std::optional<Result<SpaceSurvey>> result;
  };
  std::shared_ptr<Round> next_round_;
  Semaphore round_mutex_;
  TimePoint next_round_time_;
  std::map<Incarnation, PromisedSpace> ephemeral_promises_;  // The last answer of each.
  // BlockServer::GetDiscardedDataBlockCount at the last checkpoint that a survey requested.
  std::map<cluster::DiskId, uint64_t> applied_discard_counts_;
};

}  // namespace wutong::fs
