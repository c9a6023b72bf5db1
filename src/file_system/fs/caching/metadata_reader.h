#pragma once

#include <map>
#include <vector>

#include "base/codec.h"
#include "block/block_client.h"
#include "fs/layout_validation.h"
#include "lock/lock_client.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

class StallGuard;

// Reads metadata through the lock masters, including this node's changes that are not home.
class MetadataReader {
 public:
  MetadataReader(lock::LockClient& locks, block::BlockClient& blocks, wal::WriteAheadLog& log,
                 StallGuard& stalls)
      : locks_(locks), blocks_(blocks), log_(log), stalls_(stalls) {}

  // Commits this node's changes to `ranges` and makes them visible at their masters.
  Task<> StageRanges(std::vector<BlockRange> ranges);
  // The same, before a peer may read them. A peer with an older map would ask a former master, so
  // this also waits until each new master serves: every node has its map by then. It does
  // not wait for an unavailable group, whose next master has this node write its blocks home first.
  Task<> PublishRanges(std::vector<BlockRange> ranges, const cluster::Membership& membership);
  Task<Result<Block>> Read(BlockNumber number);
  Task<Result<lock::BlockOrHint>> ReadReferences(lock::ReferenceRead request);
  Task<Result<ScanPage>> Scan(ScanRequest request, bool collects_from_holders = false);
  // Returns the block of `range` with the highest version, without its data.
  Task<Result<std::optional<Block>>> FindLatestBlock(BlockRange range);
  // Returns once the masters of `ranges` answer scans of them. The caller pins no lock.
  Task<> WaitForRanges(std::vector<BlockRange> ranges, bool collects_from_holders = false);

 private:
  // Like StageRanges, but only commits the changes to groups without a master, and removes their
  // ranges from `ranges`.
  Task<> StageAvailableRanges(std::vector<BlockRange>& ranges);
  Task<> WaitForMaster(BlockNumber number, Epoch primary_epoch);

  lock::LockClient& locks_;
  block::BlockClient& blocks_;
  wal::WriteAheadLog& log_;
  StallGuard& stalls_;
  std::map<GroupId, Epoch>
      serving_epochs_;  // The latest `primary_epoch` whose master has answered.
};

// An absent block decodes to a default T.
template <typename T>
Result<T> DecodeBlock(const Block& block) {
  if (!block.IsPresent()) return T{};
  Result<T> value = DecodeStructure<T>(block.data);
  if (value) return value;
  return MakeError(ErrorCode::kCorrupt, "block {:#x}: {}", block.range.first,
                   value.error().message);
}

}  // namespace wutong::fs
