#include "fuse/pages/original_pages.h"

#include <algorithm>

namespace wutong::fuse {

bool OriginalPages::AddPage(fs::InodeNumber inode, uint64_t offset, Purpose purpose) {
  const auto [entry, is_new] = pages_.try_emplace({inode, offset});
  auto& page = entry->second;
  if (is_new) page = GetList(purpose).insert(GetList(purpose).end(), {inode, offset, purpose});
  std::list<Page>& old_list = GetList(page->purpose);
  page->purpose = std::max(page->purpose, purpose);
  std::list<Page>& list = GetList(page->purpose);
  list.splice(list.end(), old_list, page);
  if (list.size() > kMaxPageCountPerPurpose) {
    pages_.erase({list.front().inode, list.front().offset});
    list.pop_front();
  }
  return is_new;
}

OriginalPages::Page* OriginalPages::FindPage(fs::InodeNumber inode, uint64_t offset) const {
  const auto found = pages_.find({inode, offset});
  return found == pages_.end() ? nullptr : &*found->second;
}

void OriginalPages::RemoveFile(fs::InodeNumber inode) {
  for (auto entry = pages_.lower_bound({inode, 0});
       entry != pages_.end() && entry->second->inode == inode; entry = pages_.erase(entry)) {
    GetList(entry->second->purpose).erase(entry->second);
  }
}

}  // namespace wutong::fuse
