#pragma once

#include <cstddef>

namespace wutong {

// Frees most buckets of a hash table that has lost most of its entries. Invalidates iterators.
template <typename Table>
void ShrinkIfSparse(Table& table) {
  constexpr size_t kMinBucketCount = 4096;
  if (table.bucket_count() > kMinBucketCount + (16 * table.size())) table.rehash(2 * table.size());
}

}  // namespace wutong
