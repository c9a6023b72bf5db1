#pragma once

#include <deque>

#include "fs/caching/frame_name.h"
#include "fs/caching/inode_cache.h"

namespace wutong::fs {

struct Session;

// Continues the readahead of a sequence's frame in the frames that follow, once a program has read
// two consecutive frames to their end. It needs no listing.
class SequencePrefetcher {
 public:
  explicit SequencePrefetcher(Session& session) : session_(session) {}

  // Call when the readahead of a handle reaches the end of `file`.
  void RecordEndOfFile(const CachedInode& file);

 private:
  Session& session_;
  // The directories and successors of the latest frames, the newest last.
  std::deque<std::pair<InodeNumber, FrameName>> expected_frames_;
};

}  // namespace wutong::fs
