#include "fuse/handlers/gateway_listings.h"

#include <sys/stat.h>

#include <algorithm>

namespace wutong::fuse {
namespace {

// The placeholder's attributes never change, and a GETATTR of it would fail with ESTALE.
constexpr uint64_t kAttributeTimeoutSeconds = 3600;
// The st_ino of a placeholder whose entry is unknown. It fits a 32-bit client.
constexpr uint64_t kUnknownSerialNumber = UINT32_MAX;

// The entry has no timeout, so every later use of the name is another lookup.
void SendEntry(Request& request, FuseNodeId node, fuse_attr attributes) {
  attributes.nlink = 1;
  request.SendReply(fuse_entry_out{.nodeid = std::to_underlying(node),
                                   .attr_valid = kAttributeTimeoutSeconds,
                                   .attr = attributes});
}

}  // namespace

void GatewayListings::RecordEntries(const Request& request, fs::HandleId handle,
                                    const std::vector<fs::DirectoryEntry>& entries) {
  const ThreadId thread_id = request.call->thread_id;
  std::erase_if(listings_, [this](const auto& item) { return !IsOpen(item.second); });
  if (!processes_.IsGateway(processes_.FindProcessId(thread_id))) return;
  listings_[thread_id] = {.handle = handle, .directory = request.inode, .entries = entries};
}

void GatewayListings::RestoreListing(fs::HandleId handle) {
  const OpenFile& file = state_.open_files.at(handle);
  if (!processes_.IsGateway(processes_.FindProcessId(file.opener_id))) return;
  // The RELEASEDIR of the thread's earlier handle can still be queued.
  Listing& listing = listings_[file.opener_id];
  if (handle > listing.handle) listing = {.handle = handle, .directory = file.inode};
}

bool GatewayListings::SendPlaceholder(Request& request, const std::string& name) const {
  const fs::DirectoryEntry* const entry = FindEntry(request, name);
  if (entry == nullptr) return false;
  SendEntry(request, NodeIdTable::kPlaceholderNode, {.ino = entry->serial_number, .mode = S_IFREG});
  return true;
}

bool GatewayListings::MayHaveChanged(const Request& request, const std::string& name,
                                     fs::InodeNumber inode) const {
  const fs::DirectoryEntry* const entry = FindEntry(request, name);
  return entry != nullptr && (entry->inode != inode || inode == 0);
}

bool GatewayListings::MayBeListedLink(const Request& request, const std::string& name) const {
  const fs::DirectoryEntry* const entry = FindEntry(request, name);
  return entry != nullptr && (entry->inode == 0 || S_ISLNK(entry->type));
}

void GatewayListings::SendLinkPlaceholder(Request& request) {
  SendEntry(request, NodeIdTable::kLinkPlaceholderNode,
            {.size = kPlaceholderTarget.size(), .mode = S_IFLNK});
}

const fs::DirectoryEntry* GatewayListings::FindEntry(const Request& request,
                                                     const std::string& name) const {
  static const fs::DirectoryEntry kUnknownEntry{.serial_number = kUnknownSerialNumber};
  const auto found = listings_.find(request.call->thread_id);
  if (found == listings_.end()) return nullptr;
  const Listing& listing = found->second;
  if (listing.directory != request.inode || !IsOpen(listing)) return nullptr;
  if (!listing.entries) return &kUnknownEntry;
  const auto entry = std::ranges::find(*listing.entries, name, &fs::DirectoryEntry::name);
  return entry == listing.entries->end() ? nullptr : &*entry;
}

bool GatewayListings::IsOpen(const Listing& listing) const {
  const auto file = state_.open_files.find(listing.handle);
  return file != state_.open_files.end() && !file->second.is_closing;
}

}  // namespace wutong::fuse
