// The locks of a fenced incarnation whose recovery has stalled, kept in one block of each group.
// The block also certifies that everything which the incarnation staged in that group is home.
#pragma once

#include <optional>
#include <vector>

#include "block/block_client.h"
#include "lock/lock_messages.h"
#include "lock/mastership.h"

namespace wutong::lock {

struct StoredLocks {
  static constexpr uint8_t kFormatTag = 40;
  Incarnation holder = 0;
  std::vector<HeldLock> locks;
};

// Returns nullopt for any other kind of block.
std::optional<StoredLocks> DecodeStoredLocks(const Block& block);

// Does nothing if `locks` do not fit in a block; later masters then wait for the recovery.
Task<> StoreLocks(Mastership& mastership, block::BlockClient& block_client, Incarnation fenced,
                  std::vector<HeldLock> locks);
Task<std::optional<std::vector<HeldLock>>> LoadStoredLocks(Mastership& mastership,
                                                           Incarnation fenced);
// Discards the blocks of all incarnations. A master that failed may have written one to only some
// replicas, so a scan of this replica would not tell whether there are any.
Task<> DiscardStoredLocks(Mastership& mastership, block::BlockClient& block_client);

}  // namespace wutong::lock
