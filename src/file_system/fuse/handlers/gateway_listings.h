#pragma once

#include "fuse/connection_state.h"
#include "fuse/process_inspector.h"
#include "fuse/request.h"

namespace wutong::fuse {

// NFS-Ganesha looks up each name that getdents(2) has returned, and fails the whole listing with
// ENOENT if one has been removed since. A client takes that for the end of the directory. So until
// that thread closes the directory, such a name is an empty file that cannot be opened.
class GatewayListings {
 public:
  GatewayListings(const ProcessInspector& processes, const ConnectionState& state)
      : processes_(processes), state_(state) {}

  // Call before the reply to a READDIR of `handle`.
  void RecordEntries(const Request& request, fs::HandleId handle,
                     const std::vector<fs::DirectoryEntry>& entries);
  // For a LOOKUP of the absent `name`. Returns false without a reply, unless the thread is listing
  // that name.
  bool SendPlaceholder(Request& request, const std::string& name) const;

 private:
  struct Listing {
    fs::HandleId handle = 0;
    FuseNodeId directory = FuseNodeId::kNone;
    std::vector<fs::DirectoryEntry> entries;  // Of the latest reply.
  };

  bool IsOpen(const Listing& listing) const;

  const ProcessInspector& processes_;
  const ConnectionState& state_;
  std::map<ThreadId, Listing> listings_;
};

}  // namespace wutong::fuse
