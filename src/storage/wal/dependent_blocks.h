#pragma once

#include <map>
#include <set>
#include <vector>

#include "wal/block_state_map.h"

namespace wutong::wal {

// An attachment that is logged as a block of its record, because its group is not writable.
struct SpilledAttachment {
  BlockNumber number = 0;
  size_t size = 0;
  std::vector<BlockNumber> dependents;  // The blocks that its transaction has written.
};

// The durable block states that may refer to a spilled attachment that is not home. A reader of
// file data asks no lock master, so these states must reach neither their home nor a peer.
class DependentBlocks {
 public:
  // Call it before TryInsert for the blocks of its record.
  void AddAttachment(const SpilledAttachment& attachment);
  // Takes `block` if it is an image of a dependent. A tombstone ends the dependencies in its range.
  bool TryInsert(const Block& block);
  // The attachments in `range` are home or discarded. Returns the blocks that depend on no other.
  std::vector<Block> RemoveAttachments(BlockRange range);

  const BlockStateMap& GetBlocks() const { return blocks_; }
  size_t GetAttachmentBytes() const { return attachment_bytes_; }

 private:
  std::map<BlockNumber, SpilledAttachment> attachments_;
  std::map<BlockNumber, std::set<BlockNumber>> attachments_by_dependent_;
  BlockStateMap blocks_;
  size_t attachment_bytes_ = 0;
};

}  // namespace wutong::wal
