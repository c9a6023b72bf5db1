// The checks that a storage node makes on its own blocks, one block at a time.
#pragma once

#include "cluster/cluster_map.h"
#include "fsck/reference_recorder.h"

namespace wutong::fsck {

bool HasInodeTag(const Block& block);

// The state of one ScanGroupRequest. Blocks are passed in ascending order.
class GroupCheck {
 public:
  GroupCheck(const cluster::ClusterMap& map, ReferenceRecorder& recorder,
             ScanGroupResponse& response)
      : map_(map), recorder_(recorder), response_(response) {}

  // `block` is the group's header, or absent.
  void SetHeader(const Block& block);
  // Whether block `number` is past the allocation counters of the header that was set last.
  bool IsUnreserved(BlockNumber number) const;
  void CheckBlock(const Block& block);

 private:
  Result<> CheckInode(const Block& block);
  void AddLockedBlocks(const Block& block);
  void AddOccupiedBlock(BlockNumber number);

  const cluster::ClusterMap& map_;
  ReferenceRecorder& recorder_;
  ScanGroupResponse& response_;
  fs::GroupHeader header_;
};

// Checks `block`, which is within `item`, for a ScanRangesRequest.
void CheckRangeBlock(const OwnedRangeItem& item, const Block& block, ReferenceRecorder& recorder,
                     ScanRangesResponse& response);

}  // namespace wutong::fsck
