// What the cluster map and the controller know of a disk.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace wutong::cluster {

// A disk's key in the cluster map. It is reused after the disk's record has been deleted.
enum class DiskId : uint16_t {};

inline constexpr size_t kMaxDiskCount = 32768;
inline constexpr size_t kMaxDiskCountPerNode = 256;

// NOLINTNEXTLINE(readability-identifier-naming): fmt looks it up by this name.
constexpr uint16_t format_as(DiskId disk) { return std::to_underlying(disk); }

// The acknowledged writes that a disk's stored write counter covers: those below version `horizon`,
// and those that its node accepted before it installed `epoch`.
struct CountedWrites {
  Version horizon = 0;
  Epoch epoch = 0;

  friend bool operator==(const CountedWrites&, const CountedWrites&) = default;
};

enum class DiskState : uint8_t {
  kOnline,   // Its node is live and has attached it. Only such a disk is in write sets and merges.
  kOffline,  // Its node is down, or it hangs. Other disks take its groups after the backfill delay.
  kFailed,   // It is broken or missing. Other disks take its groups at once.
  kRemoved,  // It is not expected to return. The record stays while a merge could use the disk.
};

struct DiskRecord {
  static constexpr size_t kBaseFieldCount = 10;

  NodeId node = 0;
  uint64_t uuid = 0;  // Identifies the disk on any node. 0 if it has never been opened.
  std::string path;
  uint64_t capacity_bytes = 0;
  DiskState state = DiskState::kOffline;
  std::string failure;           // The cause of kFailed; in kOnline, why the disk will be lost.
  bool is_draining = false;      // Its replicas move to other disks.
  Epoch attach_epoch = 0;        // When it last came online.
  uint64_t detach_tick = 0;      // When it last ceased to be online.
  CountedWrites counted_writes;  // As of `detach_tick`.
  // One that it has reported. It outlasts the loss of the consensus store, which has a later one.
  uint64_t write_counter = 0;

  bool MayReturn() const { return state == DiskState::kOffline || state == DiskState::kFailed; }
  friend bool operator==(const DiskRecord&, const DiskRecord&) = default;
};

// The bytes that a disk stores of each group, in ascending order of groups.
using GroupUsage = std::vector<std::pair<GroupId, uint64_t>>;

struct DiskStatus {
  static constexpr size_t kBaseFieldCount = 5;

  uint64_t uuid = 0;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t write_counter = 0;  // Of completed flushes; an old copy of the disk has a lower one.
  GroupUsage groups;
  std::vector<GroupId> damaged_groups;  // Those of which its index has lost a range.
  bool drops_obsolete_copies = false;   // Always set. A controller of release 0.3.0 reads it.
  // Of the groups that have more assigned disks than replicas, those that it has since read whole,
  // and repaired from the others. Unset by an earlier release, which does not.
  std::optional<std::set<GroupId>> verified_groups;
};

// Values of DiskStatus::write_counter, by uuid.
using DiskCounters = std::map<uint64_t, uint64_t>;

// What a node asks the map to record of one of its disks.
struct DiskDeclaration {
  std::string path;
  DiskState state = DiskState::kOnline;  // Not kRemoved.
  std::string failure;
  DiskStatus status;
  // The disk has every write that it acknowledged during the attachment with this `attach_epoch`.
  Epoch sealed_epoch = 0;
};

}  // namespace wutong::cluster
