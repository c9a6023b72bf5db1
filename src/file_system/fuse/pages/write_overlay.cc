#include "fuse/pages/write_overlay.h"

#include <algorithm>

#include "base/safety_rules.h"

namespace wutong::fuse {

bool WriteOverlay::BeginWrite(Write& write) {
  writes_.push_back(write);
  return HasEarlierWrite(write);
}

Task<> WriteOverlay::WaitForEarlierWrites(const Write& write) {
  while (HasEarlierWrite(write)) co_await write_ended_.Wait();
}

// The file system may reorder calls that wait, and picks the offset of an append.
bool WriteOverlay::HasEarlierWrite(const Write& write) const {
  return std::any_of(writes_.begin(), writes_.iterator_to(write), [&write](const Write& other) {
    return other.inode == write.inode && other.is_writeback != write.is_writeback &&
           !other.has_ended;
  });
}

Buffer WriteOverlay::OverlayWrites(const Write& writeback, uint64_t offset) const {
  Buffer data = writeback.data;
  for (const Write& write : writes_) {
    if (write.inode != writeback.inode || write.is_writeback || !write.applied_offset) continue;
    if (write.is_truncation) return {};
    const uint64_t begin = std::max(offset, *write.applied_offset);
    const uint64_t end = std::min(offset + data.size(),
                                  *write.applied_offset + write.data.size() + write.zero_count);
    if (begin >= end || !IsRuleEnabled("write_overlay")) continue;
    data = Buffer::CopyFrom(data.GetView());
    char* const target = data.GetMutableData() + (begin - offset);
    if (write.zero_count > 0) {
      std::fill_n(target, end - begin, 0);
    } else {
      std::copy_n(write.data.data() + (begin - *write.applied_offset), end - begin, target);
    }
  }
  return data;
}

void WriteOverlay::EndWrite(Write& write, std::optional<uint64_t> offset) {
  write.applied_offset = offset;
  write.has_ended = true;
  write_ended_.NotifyAll();
}

}  // namespace wutong::fuse
