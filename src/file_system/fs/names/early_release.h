// A peer that opens a file which a slow node has just published would wait for that node, while its
// kernel holds the directory's lock. So a slow node gives up its write locks before it returns.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Whether the map says that this node answers its peers slowly.
bool NeedsEarlyRelease(const Session& session);

// Returns once a peer can look up and read `file` without a message to this node.
Task<Result<>> ReleasePublishedFile(Session& session, InodeNumber file);
// As WriteBack::Flush, followed by ReleasePublishedFile.
Task<Result<>> FlushAndReleaseFile(Session& session, std::shared_ptr<OpenFile> file);

}  // namespace wutong::fs
