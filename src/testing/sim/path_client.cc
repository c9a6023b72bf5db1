#include "sim/path_client.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

namespace wutong::sim {
namespace {

constexpr size_t kMaxTransferSize = kMiB;
constexpr size_t kListingPageSize = 50;

}  // namespace

Task<Result<std::vector<fs::DirectoryEntry>>> ListAndCloseDirectory(fs::FileSystem& file_system,
                                                                    fs::HandleId handle,
                                                                    size_t page_size) {
  std::vector<fs::DirectoryEntry> entries;
  Result<std::vector<fs::DirectoryEntry>> page;
  for (uint64_t offset = 0;; offset = page->back().next_offset) {
    page = co_await file_system.ReadDirectory(handle, offset, page_size);
    if (!page || page->empty()) break;
    for (const fs::DirectoryEntry& entry : *page) {
      if (entry.name != "." && entry.name != "..") entries.push_back(entry);
    }
  }
  co_await file_system.Close(handle);
  CO_TRY(page);
  std::ranges::sort(entries, {}, &fs::DirectoryEntry::name);
  co_return entries;
}

Task<Result<PathClient::Location>> PathClient::ResolveParent(std::string path) const {
  const size_t separator = path.rfind('/');
  Location location{fs::kRootInode, path.substr(separator + 1)};
  if (separator == 0) co_return location;
  const fs::Attributes parent = CO_TRY(co_await GetAttributes(path.substr(0, separator)));
  if (!S_ISDIR(parent.status.mode)) co_return MakePosixError(ENOTDIR);
  location.parent = parent.inode;
  co_return location;
}

Task<Result<fs::Attributes>> PathClient::GetAttributes(std::string path) const {
  if (path == "/") co_return co_await file_system_->GetAttributes(fs::kRootInode);
  const Location location = CO_TRY(co_await ResolveParent(path));
  const fs::Entry entry = CO_TRY(co_await file_system_->Lookup(location.parent, location.name));
  if (entry.attributes.inode == 0) co_return MakePosixError(ENOENT);
  co_return entry.attributes;
}

Task<Result<fs::HandleId>> PathClient::Open(std::string path, int flags) const {
  const fs::OpenOptions options{(flags & O_ACCMODE) != O_RDONLY, (flags & O_TRUNC) != 0};
  if (path == "/") co_return CO_TRY(co_await file_system_->Open(fs::kRootInode, options)).handle;
  for (int stale_count = 0;;) {
    const Location location = CO_TRY(co_await ResolveParent(path));
    const fs::Attributes found =
        CO_TRY(co_await file_system_->Lookup(location.parent, location.name)).attributes;
    if (found.inode == 0 && (flags & O_CREAT) == 0) co_return MakePosixError(ENOENT);
    if (found.inode != 0 && (flags & O_EXCL) != 0) co_return MakePosixError(EEXIST);
    if (S_ISDIR(found.status.mode) && options.is_writable) co_return MakePosixError(EISDIR);
    const Result<fs::OpenedFile> opened =
        found.inode != 0 ? co_await file_system_->Open(found.inode, options)
                         : co_await file_system_->Create(
                               location.parent, location.name,
                               {.mode = S_IFREG | 0644, .is_exclusive = (flags & O_EXCL) != 0});
    if (opened) co_return opened->handle;
    const int error = opened.error().posix_errno;
    // The kernel repeats the lookup once after ESTALE.
    if (error == ESTALE ? stale_count++ > 0 : error != EEXIST) {
      co_return std::unexpected(opened.error());
    }
  }
}

Task<Result<>> PathClient::Close(fs::HandleId handle) const {
  const Result<> result = co_await file_system_->Flush(handle);
  co_await file_system_->Close(handle);
  co_return result;
}

Task<Result<std::string>> PathClient::Read(fs::HandleId handle, uint64_t offset,
                                           size_t size) const {
  std::string data;
  for (size_t expected_size = 0; data.size() == expected_size && expected_size < size;) {
    const size_t count = std::min(kMaxTransferSize, size - data.size());
    expected_size += count;
    for (const Buffer& piece :
         CO_TRY(co_await file_system_->Read(handle, offset + data.size(), count))) {
      data.append(piece.GetView());
    }
  }
  co_return data;
}

Task<Result<>> PathClient::Write(fs::HandleId handle, std::optional<uint64_t> offset,
                                 std::string data) const {
  for (size_t position = 0; position < data.size(); position += kMaxTransferSize) {
    std::ignore = CO_TRY(co_await file_system_->Write(
        {handle, offset ? std::optional(*offset + position) : std::nullopt,
         Buffer::CopyFrom(std::string_view(data).substr(position, kMaxTransferSize))}));
  }
  co_return {};
}

Task<Result<>> PathClient::WriteFile(std::string path, std::string data) const {
  const fs::HandleId handle = CO_TRY(co_await Open(std::move(path), O_WRONLY | O_CREAT | O_TRUNC));
  const Result<> written = co_await Write(handle, 0, std::move(data));
  const Result<> closed = co_await Close(handle);
  co_return written ? closed : written;
}

Task<Result<std::string>> PathClient::ReadFile(std::string path) const {
  const fs::HandleId handle = CO_TRY(co_await Open(std::move(path), O_RDONLY));
  Result<std::string> data = co_await Read(handle, 0, SIZE_MAX);
  co_await file_system_->Close(handle);
  co_return data;
}

Task<Result<std::vector<std::string>>> PathClient::ListDirectory(std::string path) const {
  if (!S_ISDIR(CO_TRY(co_await GetAttributes(path)).status.mode)) co_return MakePosixError(ENOTDIR);
  const fs::HandleId handle = CO_TRY(co_await Open(std::move(path), O_RDONLY));
  std::vector<std::string> names;
  for (fs::DirectoryEntry& entry :
       CO_TRY(co_await ListAndCloseDirectory(*file_system_, handle, kListingPageSize))) {
    names.push_back(std::move(entry.name));
  }
  co_return names;
}

Task<Result<>> PathClient::MakeDirectory(std::string path) const {
  const Location location = CO_TRY(co_await ResolveParent(std::move(path)));
  CO_TRY(co_await file_system_->MakeInode(location.parent, location.name, {S_IFDIR | 0755}));
  co_return {};
}

Task<Result<>> PathClient::RemoveDirectory(std::string path) const {
  const Location location = CO_TRY(co_await ResolveParent(std::move(path)));
  std::ignore = CO_TRY(co_await file_system_->RemoveDirectory(location.parent, location.name));
  co_return {};
}

Task<Result<>> PathClient::Unlink(std::string path) const {
  const Location location = CO_TRY(co_await ResolveParent(std::move(path)));
  std::ignore = CO_TRY(co_await file_system_->Unlink(location.parent, location.name));
  co_return {};
}

Task<Result<>> PathClient::Link(std::string existing_path, std::string path) const {
  const fs::Attributes existing = CO_TRY(co_await GetAttributes(std::move(existing_path)));
  const Location location = CO_TRY(co_await ResolveParent(std::move(path)));
  CO_TRY(co_await file_system_->Link(existing.inode, location.parent, location.name));
  co_return {};
}

Task<Result<>> PathClient::Rename(std::string source, std::string target,
                                  fs::RenameMode mode) const {
  const Location from = CO_TRY(co_await ResolveParent(std::move(source)));
  const Location to = CO_TRY(co_await ResolveParent(std::move(target)));
  const fs::RenameOutcome outcome =
      CO_TRY(co_await file_system_->Rename({from.parent, from.name, to.parent, to.name, mode}));
  if (outcome.needs_release) co_await file_system_->ReleaseRenamedFile(outcome.moved_inode);
  co_return {};
}

}  // namespace wutong::sim
