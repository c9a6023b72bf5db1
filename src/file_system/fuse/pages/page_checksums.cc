#include "fuse/pages/page_checksums.h"

#include <xxhash.h>

#include <algorithm>

#include "base/concatenate_buffers.h"
#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;

// Not a CRC: that of a page ignores each change to a record that ends with its own CRC.
uint64_t ComputePageChecksum(std::string_view bytes) {
  std::array<char, kPageSize> page{};
  std::ranges::copy(bytes, page.begin());
  return XXH3_64bits(page.data(), page.size());
}

// Returns how many bytes of the page at `offset` are below `file_size`.
uint16_t CountPageBytes(uint64_t offset, uint64_t file_size) {
  return std::clamp(file_size, offset, offset + kPageSize) - offset;
}

// Gives `stored` the bytes of `contents` wherever it equals `original`. Returns false if both have
// changed a byte, to different values.
bool MergePage(std::string_view original, std::string_view contents, std::span<char> stored) {
  bool is_consistent = true;
  for (size_t index = 0; index < stored.size(); ++index) {
    if (stored[index] == original[index]) stored[index] = contents[index];
    is_consistent &= contents[index] == original[index] || contents[index] == stored[index];
  }
  return is_consistent;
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
  file.suspect_handles.erase(handle);
  if (!file.handles.empty() || !file.failed_handles.empty()) return;
  chunk_count_ -= file.chunks.size();
  files_.erase(inode);
  originals_.RemoveFile(inode);
}

void PageChecksums::RecordPages(fs::InodeNumber inode, uint64_t offset, size_t size,
                                const std::vector<Buffer>& pieces, uint64_t kernel_size) {
  const auto found = files_.find(inode);
  if (found == files_.end()) return;
  const Buffer buffer = ConcatenateBuffers(pieces);
  const Version version = get_versions_(inode).GetLatest();
  for (size_t position = 0; position < size; position += kPageSize) {
    Page page{.version = version,
              .is_known = true,
              .is_filled = true,
              .kernel_size = CountPageBytes(offset + position, kernel_size),
              .release_count = found->second.release_count};
    SetContents(inode, offset + position, page,
                buffer.GetView().substr(std::min(position, buffer.size()), kPageSize));
    StorePage(found->second, offset + position, page);
  }
}

void PageChecksums::RaiseKernelSize(fs::InodeNumber inode, uint64_t offset, size_t size,
                                    uint64_t kernel_size) {
  for (uint64_t begin = offset; IsMappable(inode) && begin < offset + size; begin += kPageSize) {
    Page page = files_.at(inode).FindPage(begin);
    page.kernel_size = std::max(page.kernel_size, CountPageBytes(begin, kernel_size));
    if (page.is_known) StorePage(files_.at(inode), begin, page);
  }
}

void PageChecksums::RecordWriteback(fs::InodeNumber inode, uint64_t offset, std::string_view data) {
  File& file = files_.at(inode);
  for (uint64_t begin = offset; begin < offset + data.size(); begin += kPageSize) {
    Page page = file.FindPage(begin);
    // An outdated page stays so: after a merge, the kernel's copy lacks the other changes.
    if (!page.is_known) {
      page.version = get_versions_(inode).GetLatest();
      page.release_count = file.release_count;
    }
    page.is_known = true;
    const uint16_t kernel_size = CountPageBytes(begin, offset + data.size());
    page.may_lack_tail |= page.kernel_size < kernel_size && IgnoresZeroedTail(inode, begin);
    page.kernel_size = kernel_size;
    SetContents(inode, begin, page, data.substr(begin - offset, kPageSize));
    StorePage(file, begin, page);
  }
}

bool PageChecksums::KeepOriginal(fs::InodeNumber inode, uint64_t offset,
                                 OriginalPages::Purpose purpose) {
  return IsMappable(inode) && originals_.AddPage(inode, offset, purpose) &&
         files_.at(inode).FindPage(offset).is_known;
}

void PageChecksums::OfferOriginal(fs::InodeNumber inode, uint64_t offset,
                                  std::string_view contents) {
  if (!IsMappable(inode)) return;
  Page page = files_.at(inode).FindPage(offset);
  contents = contents.substr(0, page.size);
  if (page.is_known && page.checksum == ComputePageChecksum(contents)) {
    SetContents(inode, offset, page, contents);
  }
}

bool PageChecksums::ExchangeFillFlag(fs::InodeNumber inode, uint64_t offset, bool is_filled) {
  File& file = files_.at(inode);
  Page page = file.FindPage(offset);
  const bool was_filled = page.is_filled;
  page.is_filled = is_filled;
  if (page.is_known) StorePage(file, offset, page);
  return was_filled;
}

bool PageChecksums::HasFillFlags(fs::InodeNumber inode, uint64_t offset, size_t size) const {
  for (size_t position = 0; IsMappable(inode) && position < size; position += kPageSize) {
    const Page page = files_.at(inode).FindPage(offset + position);
    if (page.is_known && !page.is_filled) return false;
  }
  return true;
}

uint64_t PageChecksums::RecordWrite(fs::InodeNumber inode, uint64_t offset, std::string_view data,
                                    std::optional<uint64_t> kernel_size) {
  if (!IsMappable(inode)) return 0;
  File& file = files_.at(inode);
  uint64_t replaced_end = 0;
  for (uint64_t begin = offset - (offset % kPageSize); begin < offset + data.size();
       begin += kPageSize) {
    const size_t start = std::max(offset, begin) - begin;
    const std::string_view part = data.substr(begin + start - offset, kPageSize - start);
    Page page = file.FindPage(begin);
    const bool is_overwritten = part.size() == kPageSize;
    if (!page.is_known && !(kernel_size && is_overwritten)) continue;
    const OriginalPages::Page* original = originals_.FindPage(inode, begin);
    const bool is_replaced = kernel_size && page.is_filled;
    if (is_replaced) replaced_end = begin + kPageSize;
    if (is_replaced && !is_overwritten) {
      page.may_lack_write = true;
    } else if (is_overwritten) {
      page = {.version = get_versions_(inode).GetLatest(),
              .is_known = true,
              .is_filled = page.is_filled,
              .kernel_size = page.kernel_size,
              .release_count = file.release_count};
      SetContents(inode, begin, page, part);
    } else if (original != nullptr && !original->bytes.empty()) {
      std::string bytes = original->bytes;
      bytes.replace(start, part.size(), part);
      bytes.resize(std::max<size_t>(page.size, start + part.size()));
      SetContents(inode, begin, page, bytes);
    }
    // Otherwise the older checksum stays, so a write-back fails after any lock release.
    if (kernel_size && !page.may_lack_write) page.kernel_size = CountPageBytes(begin, *kernel_size);
    StorePage(file, begin, page);
  }
  return replaced_end;
}

void PageChecksums::RecordTruncation(fs::InodeNumber inode, uint64_t size) {
  if (!IsMappable(inode)) return;
  File& file = files_.at(inode);
  Page page = file.FindPage(size);
  page.is_truncated = true;
  if (page.is_known && size % kPageSize != 0) StorePage(file, size, page);
}

void PageChecksums::SetContents(fs::InodeNumber inode, uint64_t offset, Page& page,
                                std::string_view bytes) {
  page.checksum = ComputePageChecksum(bytes);
  page.size = bytes.size();
  if (OriginalPages::Page* original = originals_.FindPage(inode, offset)) {
    original->bytes.assign(bytes).resize(kPageSize);
  }
}

void PageChecksums::StorePage(File& file, uint64_t offset, Page page) {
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

void PageChecksums::RecordFence(fs::InodeNumber inode) {
  if (!IsMappable(inode)) return;
  RecordLockRelease(inode);
  File& file = files_.at(inode);
  for (Chunks* table : {&file.chunks, &file.evicted_chunks}) {
    for (auto& [index, pages] : *table) {
      for (Page& page : pages) page.is_fenced = page.is_known;
    }
  }
}

void PageChecksums::RecordDisconnection() {
  for (auto& [inode, file] : files_) {
    ++file.release_count;
    file.is_disconnected = true;
  }
}

void PageChecksums::RecordLostFileLock(fs::InodeNumber inode) {
  const auto found = files_.find(inode);
  if (found != files_.end()) found->second.failed_handles.merge(found->second.handles);
}

void PageChecksums::RecordFormerHolder(fs::InodeNumber inode, Version data_version) {
  if (!IsMappable(inode)) return;
  File& file = files_.at(inode);
  if (file.suspect_handles.empty()) {
    file.fence_version = std::max(data_version, get_versions_(inode).peer_version);
  }
  file.suspect_handles = file.handles;
}

fs::WritebackCheck PageChecksums::MakeCheck(fs::InodeNumber inode, uint64_t offset,
                                            const Buffer& data) const {
  const File* file = &files_.at(inode);
  Version page_version = 0;
  for (size_t position = 0; position < data.size(); position += kPageSize) {
    const Page page = file->FindPage(offset + position);
    page_version = std::max(page_version, page.is_known ? page.version : UINT64_MAX);
  }
  return {std::bind_front(&File::MayBeOutdated, file, offset, data.size()),
          std::bind_front(&PageChecksums::MergeContents, this, inode, offset, data), page_version};
}

bool PageChecksums::File::MayBeOutdated(uint64_t offset, size_t size) const {
  for (size_t position = 0; position < size; position += kPageSize) {
    const Page page = FindPage(offset + position);
    if (!IsCurrent(page) || page.kernel_size < std::min(size - position, kPageSize)) {
      return IsRuleEnabled("page_checksums");
    }
  }
  return !failed_handles.empty() || !suspect_handles.empty();
}

std::string_view PageChecksums::FindMergeBase(fs::InodeNumber inode, uint64_t offset) const {
  const OriginalPages::Page* original = originals_.FindPage(inode, offset);
  if (original == nullptr) return {};
  const bool may_merge = original->purpose == OriginalPages::Purpose::kLock ||
                         files_.at(inode).FindPage(offset).may_lack_write;
  return may_merge ? original->bytes : std::string_view();
}

// The grant of a lock gives the kernel the file's size, and then drops the pages. So the data
// beyond the size that a page was filled with is a peer's, which no local holder may overwrite.
bool PageChecksums::IgnoresZeroedTail(fs::InodeNumber inode, uint64_t offset) const {
  return !files_.at(inode).FindPage(offset).may_lack_write && !FindMergeBase(inode, offset).empty();
}

std::optional<Buffer> PageChecksums::MergeContents(fs::InodeNumber inode, uint64_t offset,
                                                   const Buffer& data,
                                                   std::string_view contents) const {
  const File& file = files_.at(inode);
  if (!file.failed_handles.empty()) return std::nullopt;
  if (!file.suspect_handles.empty() && get_versions_(inode).peer_version > file.fence_version) {
    return std::nullopt;
  }
  Buffer merged = Buffer::CopyFrom(data.GetView());
  const size_t size = data.size();
  for (size_t position = 0; position < std::min(size, contents.size()); position += kPageSize) {
    const Page page = file.FindPage(offset + position);
    if (!page.is_known) return std::nullopt;
    // A rerun on a peer may have written the bytes that the page had, which no checksum shows.
    if (page.is_fenced && page.version < get_versions_(inode).peer_version) return std::nullopt;
    // A peer that has emptied and rewritten the file has replaced even the bytes that are equal.
    if (page.release_count != file.release_count &&
        page.version < get_versions_(inode).emptied_version) {
      return std::nullopt;
    }
    const std::string_view original = FindMergeBase(inode, offset + position);
    const size_t end = std::min({position + kPageSize, size, contents.size()});
    // A peer may have appended to the page, beyond the end of the write-back.
    const size_t compared_size = std::clamp<size_t>(size - position, page.size, kPageSize);
    // Only a version can show that no peer has changed a page which this node has truncated.
    const bool is_unchanged = page.is_truncated && !page.may_lack_write && !page.may_lack_tail &&
                              page.version >= get_versions_(inode).peer_version;
    const bool restores_tail =
        position + page.kernel_size < end && IgnoresZeroedTail(inode, offset + position);
    for (size_t index = position + page.kernel_size; restores_tail && index < end; ++index) {
      if (merged.data()[index] == 0) merged.GetMutableData()[index] = original[index - position];
    }
    if (restores_tail ||
        (!file.IsCurrent(page) && !is_unchanged &&
         page.checksum != ComputePageChecksum(contents.substr(position, compared_size)))) {
      if (original.empty()) return std::nullopt;
      const bool is_consistent = MergePage(original, contents.substr(position),
                                           {merged.GetMutableData() + position, end - position});
      // A store may replace the bytes of a local write.
      if (!is_consistent && page.release_count != file.release_count) return std::nullopt;
    }
    for (size_t index = position + page.kernel_size; index < end; ++index) {
      if (merged.data()[index] == 0 && contents[index] != 0) return std::nullopt;
    }
  }
  return merged;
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
  co_await wait_for_writebacks_(evicted_inode);
  if (const auto found = files_.find(evicted_inode); found != files_.end()) {
    found->second.evicted_chunks.clear();
  }
  is_evicting_ = false;
}

}  // namespace wutong::fuse
