// The calls that keep the time of a striped directory; see directory_times.h.
#pragma once

#include "fs/layout.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::fs {

// Asks a holder of IX how long ago it last locked `directory` for a change.
struct IdleTimeRequest {
  static constexpr rpc::MethodId kMethod = 85;
  struct Response {
    uint64_t idle_microseconds = 0;
  };
  InodeNumber directory = 0;
};

// Asks the master for the time. The answer waits for no other holder of the lock.
struct QueryTimeRequest {
  static constexpr rpc::MethodId kMethod = 97;
  struct Response {
    bool is_settled = false;
    bool has_permit = false;  // Otherwise the caller may estimate only the time of its request.
    // Of a settled directory. The times in the inode apply unless `version` exceeds the inode's.
    Timestamp time;
    Version version = 0;
  };
  InodeNumber directory = 0;
};

enum class SettleTrigger : uint8_t {
  kRelease,  // The master settles when no node holds IX.
  kStat,     // It also settles when the holders of IX are idle.
  kListing,  // It makes one attempt before it answers, for which the sender counts as idle.
};

struct SettleTimeRequest {
  static constexpr rpc::MethodId kMethod = 98;
  struct Response {
    bool is_settled = false;
  };
  InodeNumber directory = 0;
  SettleTrigger trigger = SettleTrigger::kRelease;
};

// From the master: the receiver gives up its permit, and IX unless an operation has pinned it.
struct EndEstimatesRequest {
  static constexpr rpc::MethodId kMethod = 99;
  struct Response {
    bool had_permit = false;
    std::optional<Timestamp> estimate;
  };
  InodeNumber directory = 0;
  bool awaits_release = false;  // The response must follow the release of IX.
};

}  // namespace wutong::fs
