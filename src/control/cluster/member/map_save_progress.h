#pragma once

#include <algorithm>

#include "base/ids.h"
#include "runtime/sync.h"

namespace wutong::cluster {

// Compares the epoch that a node uses with the one that a data disk has saved. A node does not wait
// long for a slow disk before it installs an epoch, so that disk's acknowledgements wait instead.
class MapSaveProgress {
 public:
  void RecordUse(Epoch epoch) { used_epoch_ = epoch; }
  // A save that has failed ends too: on a full disk, only a further write can free space.
  void RecordSaveEnd(Epoch epoch) {
    ended_epoch_ = std::max(ended_epoch_, epoch);
    save_ended_.NotifyAll();
  }
  // Call it when the disk's service has ended.
  void Reset() { used_epoch_ = ended_epoch_ = 0; }

  bool IsSavePending() const { return ended_epoch_ < used_epoch_; }
  // Waits for the save of the epoch that is in use at this call, or of a later one.
  Task<> WaitForSave() { return WaitForEpoch(used_epoch_); }

 private:
  Task<> WaitForEpoch(Epoch epoch) {
    while (ended_epoch_ < epoch) co_await save_ended_.Wait();
  }

  Epoch used_epoch_ = 0;
  Epoch ended_epoch_ = 0;
  Condition save_ended_;
};

}  // namespace wutong::cluster
