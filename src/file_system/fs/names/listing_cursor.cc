#include "fs/names/listing_cursor.h"

namespace wutong::fs {

size_t ListingBuffer::GetMemoryUsage() const {
  constexpr size_t kBytesPerDeque = 768;  // With the structure that contains it.
  return entry_bytes + (kBytesPerDeque * (segments.size() + 1)) +
         (sizeof(BlockNumber) * cached_buckets.size());
}

ListingCursor::~ListingCursor() { memory.TakeBuffer(*this); }

std::unique_ptr<ListingBuffer> ListingMemory::TakeBuffer(ListingCursor& cursor) {
  if (!cursor.buffer) return nullptr;
  used_bytes_ -= cursor.buffer->GetMemoryUsage();
  --cursor_count_;
  cursor.unlink();
  return std::move(cursor.buffer);
}

void ListingMemory::StoreBuffer(ListingCursor& cursor, std::unique_ptr<ListingBuffer> buffer) {
  CHECK(!cursor.buffer);
  used_bytes_ += buffer->GetMemoryUsage();
  while (used_bytes_ > budget_bytes_ && !cursors_.empty()) TakeBuffer(cursors_.front());
  cursor.buffer = std::move(buffer);
  ++cursor_count_;
  cursors_.push_back(cursor);
}

}  // namespace wutong::fs
