#include "fuse/page_checksums.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/concatenate_buffers.h"
#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;

uint32_t ComputePageChecksum(std::string_view bytes) {
  std::array<char, kPageSize> page{};
  std::ranges::copy(bytes, page.begin());
  return ComputeCrc32c({page.data(), page.size()});
}

}  // namespace

bool PageChecksums::AddHandle(fs::InodeNumber inode, fs::HandleId handle) {
  const auto [file, is_new] = files_.try_emplace(inode);
  file->second.handles.insert(handle);
  return is_new;
}

void PageChecksums::RemoveHandle(fs::InodeNumber inode, fs::HandleId handle) {
  File& file = files_.at(inode);
  file.handles.erase(handle);
  file.failed_handles.erase(handle);
  if (!file.handles.empty() || !file.failed_handles.empty()) return;
  chunk_count_ -= file.chunks.size();
  files_.erase(inode);
}

void PageChecksums::RecordPages(fs::InodeNumber inode, uint64_t offset, size_t size,
                                const std::vector<Buffer>& pieces, uint64_t kernel_size) {
  const auto found = files_.find(inode);
  if (found == files_.end()) return;
  const Buffer buffer = ConcatenateBuffers(pieces);
  for (size_t position = 0; position < size; position += kPageSize) {
    const std::string_view bytes =
        buffer.GetView().substr(std::min(position, buffer.size()), kPageSize);
    StorePage(found->second, offset + position,
              {.checksum = ComputePageChecksum(bytes), .size = static_cast<uint16_t>(bytes.size())},
              kernel_size);
  }
}

// The checksum of the page's older contents stays, so a write-back fails after any lock release.
void PageChecksums::RecordWrittenPages(fs::InodeNumber inode, uint64_t offset, size_t size,
                                       uint64_t kernel_size) {
  File& file = files_.at(inode);
  for (uint64_t begin = offset - offset % kPageSize; begin < offset + size; begin += kPageSize) {
    const bool is_overwritten = offset <= begin && begin + kPageSize <= offset + size;
    const Page page = file.FindPage(begin);
    if (is_overwritten || file.IsCurrent(page)) StorePage(file, begin, page, kernel_size);
  }
}

void PageChecksums::StorePage(File& file, uint64_t offset, Page page, uint64_t kernel_size) {
  page.is_known = true;
  page.kernel_size = std::clamp(kernel_size, offset, offset + kPageSize) - offset;
  page.release_count = file.release_count;
  const auto [chunk, is_new] = file.chunks.try_emplace(offset / kPageSize / kChunkPageCount);
  chunk->second[offset / kPageSize % kChunkPageCount] = page;
  chunk_count_ += is_new;
  if (chunk_count_ > max_chunk_count_ && !std::exchange(is_evicting_, true)) {
    evictions_.Spawn(EvictLargestFile());
  }
}

void PageChecksums::RecordLockRelease(fs::InodeNumber inode) {
  if (const auto found = files_.find(inode); found != files_.end()) ++found->second.release_count;
}

void PageChecksums::RecordLostFileLock(fs::InodeNumber inode) {
  const auto found = files_.find(inode);
  if (found != files_.end()) found->second.failed_handles.merge(found->second.handles);
}

fs::WritebackCheck PageChecksums::MakeCheck(fs::InodeNumber inode, uint64_t offset,
                                            const Buffer& data) const {
  const File* file = &files_.at(inode);
  return {std::bind_front(&File::MayBeOutdated, file, offset, data.size()),
          std::bind_front(&File::MatchesContents, file, offset, data)};
}

bool PageChecksums::File::MayBeOutdated(uint64_t offset, size_t size) const {
  for (size_t position = 0; position < size; position += kPageSize) {
    const Page page = FindPage(offset + position);
    if (!IsCurrent(page) || page.kernel_size < std::min(size - position, kPageSize)) {
      return IsRuleEnabled("page_checksums");
    }
  }
  return !failed_handles.empty();
}

bool PageChecksums::File::MatchesContents(uint64_t offset, const Buffer& data,
                                          std::string_view contents) const {
  const size_t size = data.size();
  for (size_t position = 0; position < std::min(size, contents.size()); position += kPageSize) {
    const Page page = FindPage(offset + position);
    const size_t end = std::min({position + kPageSize, size, contents.size()});
    for (size_t index = position + page.kernel_size; index < end; ++index) {
      if (data.data()[index] == 0 && contents[index] != 0) return false;
    }
    if (IsCurrent(page)) continue;
    // A peer may have appended to the page, beyond the end of the write-back.
    const size_t compared_size = std::clamp<size_t>(size - position, page.size, kPageSize);
    if (!page.is_known ||
        page.checksum != ComputePageChecksum(contents.substr(position, compared_size))) {
      return false;
    }
  }
  return failed_handles.empty();
}

PageChecksums::Page PageChecksums::File::FindPage(uint64_t offset) const {
  const uint64_t index = offset / kPageSize;
  for (const Chunks* table : {&chunks, &evicted_chunks}) {
    const auto chunk = table->find(index / kChunkPageCount);
    if (chunk == table->end()) continue;
    if (const Page page = chunk->second[index % kChunkPageCount]; page.is_known) return page;
  }
  return {};
}

Task<> PageChecksums::EvictLargestFile() {
  auto& [inode, file] = *std::ranges::max_element(
      files_, {}, [](const auto& item) { return item.second.chunks.size(); });
  chunk_count_ -= file.chunks.size();
  file.evicted_chunks = std::exchange(file.chunks, {});
  const fs::InodeNumber evicted_inode = inode;
  co_await kernel_.DropPages(FuseNodeId{evicted_inode}, 0, 0);
  if (const auto found = files_.find(evicted_inode); found != files_.end()) {
    found->second.evicted_chunks.clear();
  }
  is_evicting_ = false;
}

}  // namespace wutong::fuse
