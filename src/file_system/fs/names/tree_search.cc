#include "fs/names/tree_search.h"

#include <sys/stat.h>

#include <deque>

#include "fs/names/listing.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr size_t kPageEntryCount = 512;
constexpr size_t kConcurrentListingCount = 8;

Task<> SearchDirectory(Session& session, InodeNumber directory, TreeSearch& search,
                       std::deque<InodeNumber>& queued_directories) {
  ListingCursor cursor(session.open_files.GetListingMemory());
  for (uint64_t offset = 0; search.remaining_entry_count > 0; co_await YieldIfOverdue()) {
    const Result<std::vector<DirectoryEntry>> entries =
        co_await ListDirectory(session, directory, cursor, offset, kPageEntryCount);
    if (!entries || entries->empty()) co_return;
    offset = entries->back().next_offset;
    search.remaining_entry_count -= std::min(search.remaining_entry_count, entries->size());
    for (const DirectoryEntry& entry : *entries) {
      if (search.inodes.contains(entry.inode)) search.found_inodes.insert(entry.inode);
      if (S_ISDIR(entry.type) && entry.name != "." && entry.name != "..") {
        queued_directories.push_back(entry.inode);
      }
    }
  }
}

}  // namespace

Task<> SearchTree(Session& session, InodeNumber directory, TreeSearch& search) {
  std::deque<InodeNumber> queued_directories{directory};
  while (!queued_directories.empty() && search.remaining_entry_count > 0) {
    std::vector<Task<>> listings;
    for (; !queued_directories.empty() && listings.size() < kConcurrentListingCount;
         queued_directories.pop_front()) {
      listings.push_back(
          SearchDirectory(session, queued_directories.front(), search, queued_directories));
    }
    co_await WhenAll(std::move(listings));
  }
}

}  // namespace wutong::fs
