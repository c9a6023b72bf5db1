#include "fuse/handlers/gateway_listings.h"

#include <sys/stat.h>

#include <algorithm>

namespace wutong::fuse {
namespace {

// The placeholder's attributes never change, and a GETATTR of it would fail with ESTALE.
constexpr uint64_t kAttributeTimeoutSeconds = 3600;

}  // namespace

void GatewayListings::RecordEntries(const Request& request, fs::HandleId handle,
                                    const std::vector<fs::DirectoryEntry>& entries) {
  const ThreadId thread_id = request.call->thread_id;
  std::erase_if(listings_, [this](const auto& item) { return !IsOpen(item.second); });
  if (!processes_.IsGateway(processes_.FindProcessId(thread_id))) return;
  listings_[thread_id] = {.handle = handle, .directory = request.node, .entries = entries};
}

bool GatewayListings::SendPlaceholder(Request& request, const std::string& name) const {
  const auto found = listings_.find(request.call->thread_id);
  if (found == listings_.end()) return false;
  const Listing& listing = found->second;
  const auto entry = std::ranges::find(listing.entries, name, &fs::DirectoryEntry::name);
  if (listing.directory != request.node || entry == listing.entries.end() || !IsOpen(listing)) {
    return false;
  }
  // The entry has no timeout, so every later use of the name is another lookup.
  request.SendReply(
      fuse_entry_out{.nodeid = std::to_underlying(NodeIdTable::kPlaceholderNode),
                     .attr_valid = kAttributeTimeoutSeconds,
                     .attr = {.ino = entry->serial_number, .mode = S_IFREG, .nlink = 1}});
  return true;
}

bool GatewayListings::IsOpen(const Listing& listing) const {
  const auto file = state_.open_files.find(listing.handle);
  return file != state_.open_files.end() && !file->second.is_closing;
}

}  // namespace wutong::fuse
