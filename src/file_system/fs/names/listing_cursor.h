#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>

#include "fs/file_system.h"

namespace wutong::fs {

struct CachedInode;
class ListingMemory;

// The entries that one listing has fetched ahead. It can be dropped between any two calls, because
// an offset alone determines the rest of a listing.
struct ListingBuffer {
  // A stripe, or a part of one.
  struct Segment {
    std::deque<DirectoryEntry> entries;
    BlockRange remainder{0, 0};
    // How many block numbers of `remainder` are likely to fit in a page; unset before the first.
    std::optional<uint64_t> page_span;
  };

  size_t GetMemoryUsage() const;

  std::list<Segment> segments;             // In the order of the listing.
  size_t next_stripe_index = 0;            // The stripes from here on have no segment yet.
  size_t entry_bytes = 0;                  // The memory of the entries in `segments`.
  std::deque<BlockNumber> cached_buckets;  // Those that this listing has cached, oldest first.
  uint64_t offset = 0;                     // Entries up to this offset have been dropped.
  // Set while the listing is filling this directory's bucket cache, with its state at the start.
  std::weak_ptr<CachedInode> filled_directory;
  Version directory_version{};
  uint64_t eviction_count = 0;
  bool is_prefetch = false;  // Only fills the cache, and keeps no entries.
};

// The state of the listing through one handle. The hook links it into ListingMemory.
struct ListingCursor : IntrusiveListHook {
  explicit ListingCursor(ListingMemory& memory) : memory(memory) {}
  ~ListingCursor();

  ListingMemory& memory;
  std::unique_ptr<ListingBuffer> buffer;  // Null during a call, and after an eviction.
  uint64_t returned_offset = 0;           // Entries up to this offset have been returned.
  Duration duration{};                    // The time spent in the calls of this listing.
  Semaphore mutex;
};

// Keeps the buffers of all listings within a budget between their calls, by dropping the least
// recently used.
class ListingMemory {
 public:
  explicit ListingMemory(size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Returns null if the cursor has no buffer.
  std::unique_ptr<ListingBuffer> TakeBuffer(ListingCursor& cursor);
  void StoreBuffer(ListingCursor& cursor, std::unique_ptr<ListingBuffer> buffer);
  // How much one listing should fetch ahead.
  size_t GetShareBytes() const { return budget_bytes_ / (cursor_count_ + 2); }

 private:
  const size_t budget_bytes_;
  size_t used_bytes_ = 0;
  size_t cursor_count_ = 0;
  IntrusiveList<ListingCursor> cursors_;  // Those with a buffer, least recently used first.
};

}  // namespace wutong::fs
