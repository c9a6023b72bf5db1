#pragma once

#include <array>
#include <list>
#include <map>

#include "fs/file_system.h"

namespace wutong::fuse {

// The bytes from which PageChecksums has computed the checksum of a page. They are kept for the
// pages that a write or a byte-range lock has most recently covered in part.
class OriginalPages {
 public:
  enum class Purpose : uint8_t { kWrite, kLock };
  struct Page {
    fs::InodeNumber inode = 0;
    uint64_t offset = 0;
    Purpose purpose = Purpose::kWrite;
    std::string bytes;  // Empty while they are unknown, and otherwise padded to a page.
  };

  // Returns whether the page is new.
  bool AddPage(fs::InodeNumber inode, uint64_t offset, Purpose purpose);
  // Returns null if there is none.
  Page* FindPage(fs::InodeNumber inode, uint64_t offset) const;
  void RemoveFile(fs::InodeNumber inode);

 private:
  static constexpr size_t kMaxPageCountPerPurpose = 1024;

  std::list<Page>& GetList(Purpose purpose) { return lists_.at(std::to_underlying(purpose)); }

  std::array<std::list<Page>, 2> lists_;  // The least recently added first.
  std::map<std::pair<fs::InodeNumber, uint64_t>, std::list<Page>::iterator> pages_;
};

}  // namespace wutong::fuse
