#pragma once

#include <array>
#include <map>
#include <set>
#include <unordered_map>

#include "fuse/kernel_connection.h"
#include "fuse/pages/original_pages.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

struct SavedChecksums;

// The kernel writes a mapped page back whole, so it would undo a peer's change to other bytes of
// that page. This class keeps a checksum of each page that a mapping could dirty, as the kernel got
// it, so that such a write-back is refused. Where a byte-range lock ends within the page, the two
// changes are merged instead. See journal/168-mapped-pages.md.
class PageChecksums {
 public:
  static constexpr size_t kChunkPageCount = 64;

  // The default covers 4 GiB of pages in 25 MiB. Beyond it, the largest file's pages are dropped.
  // `get_versions` is FileSystem::GetChangeVersions, and `wait_for_writebacks` is
  // HandlerContext::WaitForWritebacks.
  PageChecksums(EventLoop& loop, KernelConnection& kernel,
                std::function<fs::ChangeVersions(fs::InodeNumber)> get_versions,
                std::function<Task<>(fs::InodeNumber)> wait_for_writebacks,
                size_t max_chunk_count = 16384)
      : kernel_(kernel),
        get_versions_(std::move(get_versions)),
        wait_for_writebacks_(std::move(wait_for_writebacks)),
        max_chunk_count_(max_chunk_count),
        evictions_(loop) {}

  // For the handles that permit a writable mapping. Returns whether it is the file's first; the
  // kernel must then drop the pages that it has.
  bool AddHandle(fs::InodeNumber inode, fs::HandleId handle);
  void RemoveHandle(fs::InodeNumber inode, fs::HandleId handle);

  // The kernel's pages for `size` bytes at `offset` have the file's current bytes, `pieces`,
  // followed by zeros. The kernel's size is at least `kernel_size`.
  void RecordPages(fs::InodeNumber inode, uint64_t offset, size_t size,
                   const std::vector<Buffer>& pieces, uint64_t kernel_size);
  // Before the reply of that fill, the kernel has been seen to have `kernel_size`.
  void RaiseKernelSize(fs::InodeNumber inode, uint64_t offset, size_t size, uint64_t kernel_size);
  // The file system has accepted the write-back of `data`.
  void RecordWriteback(fs::InodeNumber inode, uint64_t offset, std::string_view data);

  // Keeps the bytes of the page at `offset`, which RecordWrite and a merge need. Returns whether
  // the caller should pass the file's present bytes of that page to OfferOriginal.
  bool KeepOriginal(fs::InodeNumber inode, uint64_t offset, OriginalPages::Purpose purpose);
  void OfferOriginal(fs::InodeNumber inode, uint64_t offset, std::string_view contents);
  // The kernel copies a write-through WRITE to its pages before it sends the request, so a page
  // that is filled in between lacks the data. Each fill sets this flag.
  bool ExchangeFillFlag(fs::InodeNumber inode, uint64_t offset, bool is_filled);
  // Whether no page of the range has lost that flag.
  bool HasFillFlags(fs::InodeNumber inode, uint64_t offset, size_t size) const;
  // Every later write-back includes `data`. For a write-through WRITE, `kernel_size` is a lower
  // bound of the kernel's size, and the pages with the fill flag may lack the data; returns the end
  // of the last one, or 0.
  uint64_t RecordWrite(fs::InodeNumber inode, uint64_t offset, std::string_view data,
                       std::optional<uint64_t> kernel_size);
  // This node has truncated the file to `size`, so the checksum of its last page is outdated.
  void RecordTruncation(fs::InodeNumber inode, uint64_t size);
  bool IsMappable(fs::InodeNumber inode) const { return files_.contains(inode); }
  bool HasMappablePages() const { return chunk_count_ > 0 || is_evicting_; }  // Of any file.
  // From now on, a peer may change the file.
  void RecordLockRelease(fs::InodeNumber inode);
  void RecordFence(fs::InodeNumber inode);  // Includes RecordLockRelease.
  // No later release is reported, so the write-backs in progress must compare every page.
  void RecordDisconnection();
  // Refuses every write-back until the current handles are closed: their mappings share the pages
  // of later ones.
  void RecordLostFileLock(fs::InodeNumber inode);
  // The same for a file that a process without a lock uses too, but only once a peer has changed
  // it. `data_version` is the file's from before the fence.
  void RecordFormerHolder(fs::InodeNumber inode, Version data_version);

  // For a write-back of `data` at `offset`, whose handle must outlive the check.
  fs::WritebackCheck MakeCheck(fs::InodeNumber inode, uint64_t offset, const Buffer& data) const;

  bool IsEvicting() const { return is_evicting_; }
  // Requires that it is not.
  std::vector<SavedChecksums> SaveState() const;
  // Call it after AddHandle, and before RecordLockRelease.
  void RestoreState(const SavedChecksums& saved);

 private:
  struct Page {
    uint64_t checksum = 0;  // With the padding.
    Version version = 0;    // ChangeVersions::GetLatest when the kernel got the page.
    bool is_known : 1 = false;
    bool is_filled : 1 = false;
    bool may_lack_write : 1 = false;  // Of this node.
    bool may_lack_tail : 1 = false;   // See IgnoresZeroedTail.
    bool is_fenced : 1 = false;       // The kernel got it before a fence.
    bool is_truncated : 1 = false;    // By this node, since the kernel got it.
    uint16_t size = 0;
    uint16_t kernel_size = 0;  // A write-back may have zeroed the page from here on.
    uint16_t release_count = 0;
  };
  using Chunks = std::map<uint64_t, std::array<Page, kChunkPageCount>>;
  struct File {
    Page FindPage(uint64_t offset) const;
    bool IsCurrent(Page page) const {
      return page.is_known && page.release_count == release_count && !page.may_lack_write &&
             !page.may_lack_tail && !is_disconnected;
    }
    bool MayBeOutdated(uint64_t offset, size_t size) const;

    Chunks chunks;
    Chunks evicted_chunks;  // Until their pages have been written back and dropped.
    std::set<fs::HandleId> handles;
    std::set<fs::HandleId> failed_handles;   // Moved from `handles` when a file lock is lost.
    std::set<fs::HandleId> suspect_handles;  // Those of `handles` at RecordFormerHolder.
    Version fence_version = 0;               // A later change by a peer fails them.
    uint16_t release_count = 0;  // Each release drops the pages, so it cannot wrap around for one.
    bool is_disconnected = false;
  };

  // Gives `page` the checksum of `bytes`.
  void SetContents(fs::InodeNumber inode, uint64_t offset, Page& page, std::string_view bytes);
  void StorePage(File& file, uint64_t offset, Page page);
  // Returns the original bytes of the page if its changes may be merged, and otherwise none.
  std::string_view FindMergeBase(fs::InodeNumber inode, uint64_t offset) const;
  // Whether the zeros from the page's `kernel_size` on are known to be no stores.
  bool IgnoresZeroedTail(fs::InodeNumber inode, uint64_t offset) const;
  std::optional<Buffer> MergeContents(fs::InodeNumber inode, uint64_t offset, const Buffer& data,
                                      std::string_view contents) const;
  Task<> EvictLargestFile();

  KernelConnection& kernel_;
  std::function<fs::ChangeVersions(fs::InodeNumber)> get_versions_;
  std::function<Task<>(fs::InodeNumber)> wait_for_writebacks_;
  size_t max_chunk_count_;
  std::unordered_map<fs::InodeNumber, File> files_;
  OriginalPages originals_;
  size_t chunk_count_ = 0;
  bool is_evicting_ = false;
  TaskScope evictions_;
};

}  // namespace wutong::fuse
