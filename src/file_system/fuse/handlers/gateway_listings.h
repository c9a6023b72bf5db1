#pragma once

#include "fuse/connection_state.h"
#include "fuse/process_inspector.h"
#include "fuse/request.h"

namespace wutong::fuse {

// NFS-Ganesha looks up each name that getdents(2) has returned, and fails the whole listing with
// ENOENT if one has been removed since. A client takes that for the end of the directory. So until
// that thread closes the directory, such a name is an empty file that cannot be opened.
//
// It also fails the listing unless readlinkat(2) of a name that was a symbolic link gives a target
// that is no longer than before. It never serves that target, so a changed name gives a constant.
class GatewayListings {
 public:
  static constexpr std::string_view kPlaceholderTarget = ".";

  GatewayListings(const ProcessInspector& processes, const ConnectionState& state)
      : processes_(processes), state_(state) {}

  // Call before the reply to a READDIR of `handle`.
  void RecordEntries(const Request& request, fs::HandleId handle,
                     const std::vector<fs::DirectoryEntry>& entries);
  // Call for each directory handle of the node's previous process. Until its next READDIR, its
  // opener may be listing any name.
  void RestoreListing(fs::HandleId handle);

  // The remaining methods take a LOOKUP of `name`.
  // For an absent name. Returns false without a reply, unless the thread is listing that name.
  bool SendPlaceholder(Request& request, const std::string& name) const;
  // Whether the thread is listing `name`, which now has `inode` or 0, and may have seen another.
  bool MayHaveChanged(const Request& request, const std::string& name, fs::InodeNumber inode) const;
  // Whether the thread is listing `name`, and may take it for a symbolic link.
  bool MayBeListedLink(const Request& request, const std::string& name) const;
  static void SendLinkPlaceholder(Request& request);

 private:
  struct Listing {
    fs::HandleId handle = 0;
    fs::InodeNumber directory = 0;
    // Of the latest reply. Unset if the node's previous process has sent that.
    std::optional<std::vector<fs::DirectoryEntry>> entries;
  };

  // Returns null unless the thread is listing `name`. An unknown entry has the `inode` 0.
  const fs::DirectoryEntry* FindEntry(const Request& request, const std::string& name) const;
  bool IsOpen(const Listing& listing) const;

  const ProcessInspector& processes_;
  const ConnectionState& state_;
  std::map<ThreadId, Listing> listings_;
};

}  // namespace wutong::fuse
