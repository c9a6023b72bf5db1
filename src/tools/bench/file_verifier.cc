#include "bench/file_verifier.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <filesystem>
#include <utility>

#include "base/log.h"
#include "bench/distributions.h"

namespace wutong::bench {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
constexpr uint64_t kMaxPrintedFailureCount = 5;

// The result is valid until this thread's next call.
const char* GenerateContent(uint64_t key, size_t offset, size_t size) {
  thread_local std::vector<uint64_t> buffer;
  const size_t word_count = size / kWordSize + 2;
  buffer.resize(std::max(buffer.size(), word_count));
  uint64_t* const words = buffer.data();
  uint64_t value = (key + offset / kWordSize) * kGoldenRatio;
  for (size_t i = 0; i < word_count; ++i, value += kGoldenRatio) words[i] = value ^ (value >> 29);
  return reinterpret_cast<const char*>(words) + offset % kWordSize;
}

}  // namespace

bool FileVerifier::WriteFile(const std::string& path, FileContent content) {
  return WriteAndClose(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644), path, content);
}

bool FileVerifier::WriteAndClose(int descriptor, const std::string& path, FileContent content) {
  if (descriptor < 0) {
    ReportError("create", path, errno);
    return false;
  }
  if (!WriteRange(descriptor, path, content, 0, content.size)) {
    close(descriptor);
    return false;
  }
  int error = uses_fsync_ && fsync(descriptor) != 0 ? errno : 0;
  if (close(descriptor) != 0 && error == 0) error = errno;
  if (error != 0) ReportError("write or close", path, error);
  return error == 0;
}

bool FileVerifier::WriteRange(int descriptor, const std::string& path, FileContent content,
                              size_t offset, size_t size) {
  for (const size_t end = offset + size; offset < end;) {
    const size_t length = std::min(write_size_, end - offset);
    const ssize_t written = write(descriptor, GenerateContent(content.key, offset, length), length);
    if (written <= 0) {
      ReportError("write or close", path, written < 0 ? errno : EIO);
      return false;
    }
    offset += written;
  }
  return true;
}

bool FileVerifier::VerifyRange(int descriptor, const std::string& path, FileContent expected,
                               size_t offset, size_t size) {
  thread_local std::vector<char> buffer;
  buffer.resize(size);
  const ssize_t length = pread(descriptor, buffer.data(), size, static_cast<off_t>(offset));
  if (length < 0) {
    ReportError("pread", path, errno);
  } else if (std::cmp_not_equal(length, size) ||
             std::memcmp(buffer.data(), GenerateContent(expected.key, offset, size), size) != 0) {
    ReportWrongAnswer(fmt::format("content differs in {} bytes at offset {}", size, offset), path);
  } else {
    return true;
  }
  return false;
}

bool FileVerifier::WriteAndRenameFile(const std::string& path, FileContent content,
                                      std::string temporary_path) {
  if (temporary_path.empty()) temporary_path = path + ".tmp";
  return WriteFile(temporary_path, content) && RenameFile(temporary_path, path);
}

bool FileVerifier::WriteThroughMkstemp(const std::string& path, FileContent content) {
  std::string temporary_path = path + ".XXXXXX.tmp";
  const int descriptor = mkstemps(temporary_path.data(), std::strlen(".tmp"));
  if (WriteAndClose(descriptor, temporary_path, content) && RenameFile(temporary_path, path))
    return true;
  if (descriptor >= 0) unlink(temporary_path.c_str());
  return false;
}

bool FileVerifier::RenameFile(const std::string& source_path, const std::string& path) {
  if (rename(source_path.c_str(), path.c_str()) == 0) return true;
  ReportError("rename", path, errno);
  return false;
}

bool FileVerifier::MakeDirectories(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) ReportFailureOnExistingFile("mkdir -p", path, error.value());
  return !error;
}

bool FileVerifier::CreateFileExclusively(const std::string& path) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
  if (descriptor >= 0 && close(descriptor) == 0) return true;
  if (errno != EEXIST) ReportFailureOnExistingFile("exclusive create", path, errno);
  return false;
}

bool FileVerifier::UnlinkFile(const std::string& path) {
  if (unlink(path.c_str()) == 0) return true;
  ReportFailureOnExistingFile("unlink", path, errno);
  return false;
}

bool FileVerifier::VerifyFile(const std::string& path, FileContent expected) {
  const int descriptor = open(path.c_str(), O_RDONLY);
  if (descriptor < 0) {
    ReportFailureOnExistingFile("open", path, errno);
    return false;
  }
  thread_local std::vector<char> buffer;
  const size_t request_size = std::min(kMaxIoSize, std::bit_ceil(expected.size + kWordSize));
  buffer.resize(std::max(buffer.size(), request_size));
  size_t offset = 0;
  ssize_t length = 0;
  bool is_equal = true;
  while (is_equal) {
    length = read(descriptor, buffer.data(), request_size);
    if (length <= 0) break;
    is_equal =
        std::memcmp(buffer.data(), GenerateContent(expected.key, offset, length), length) == 0;
    offset += length;
  }
  const int error = errno;
  close(descriptor);

  if (length < 0) {
    ReportError("read", path, error);
  } else if (!is_equal) {
    ReportWrongAnswer(fmt::format("content differs before offset {}", offset), path);
  } else if (offset != expected.size) {
    ReportWrongAnswer(fmt::format("size {}, expected {}", offset, expected.size), path);
  } else {
    return true;
  }
  return false;
}

bool FileVerifier::VerifyStatSucceeds(const std::string& path) {
  struct stat attributes{};
  if (lstat(path.c_str(), &attributes) == 0) return true;
  ReportFailureOnExistingFile("stat", path, errno);
  return false;
}

bool FileVerifier::VerifyOpenFails(const std::string& absent_path) {
  const int descriptor = open(absent_path.c_str(), O_RDONLY);
  if (descriptor >= 0) close(descriptor);
  return VerifyNotFound("open", absent_path, descriptor < 0 ? errno : 0);
}

bool FileVerifier::VerifyStatFails(const std::string& absent_path) {
  struct stat attributes{};
  return VerifyNotFound("stat", absent_path, stat(absent_path.c_str(), &attributes) ? errno : 0);
}

std::unordered_set<std::string> FileVerifier::ListDirectory(
    const std::string& path, const std::function<bool(const std::string&)>& visit) {
  std::unordered_set<std::string> names;
  DIR* const stream = opendir(path.c_str());
  if (stream == nullptr) {
    ReportFailureOnExistingFile("opendir", path, errno);
    return names;
  }
  while (true) {
    errno = 0;
    const dirent* const entry = readdir(stream);
    if (entry == nullptr && errno != 0) ReportError("readdir", path, errno);
    if (entry == nullptr) break;
    if (entry->d_name[0] == '.') continue;
    if (!names.insert(entry->d_name).second) {
      ReportWrongAnswer("listed twice", path + entry->d_name);
    }
    if (visit && !visit(entry->d_name)) break;
  }
  closedir(stream);
  return names;
}

void FileVerifier::ReportWrongAnswer(std::string_view problem, const std::string& path) {
  if (wrong_answer_count_++ < kMaxPrintedFailureCount) {
    fmt::print(stderr, "wrong answer: {:?}: {}\n", path, problem);
  }
}

void FileVerifier::ReportError(std::string_view operation, const std::string& path, int error) {
  if (error_count_++ < kMaxPrintedFailureCount) {
    fmt::print(stderr, "error: {} {:?}: {}\n", operation, path,
               std::generic_category().message(error));
  }
}

void FileVerifier::ReportFailureOnExistingFile(std::string_view operation, const std::string& path,
                                               int error) {
  if (error != ENOENT) return ReportError(operation, path, error);
  ReportWrongAnswer(fmt::format("{} returned ENOENT", operation), path);
}

bool FileVerifier::VerifyNotFound(std::string_view operation, const std::string& path, int error) {
  if (error == 0) {
    ReportWrongAnswer(fmt::format("{} succeeded, expected ENOENT", operation), path);
  } else if (error != ENOENT) {
    ReportError(operation, path, error);
  }
  return error == ENOENT;
}

Result<> MakeDirectory(const std::string& path) {
  if (mkdir(path.c_str(), 0755) == 0 || errno == EEXIST) return {};
  return MakeError(ErrorCode::kIo, "mkdir {:?}: {}", path, std::generic_category().message(errno));
}

void RemoveTree(const std::string& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) Log(LogLevel::kWarning, "cannot remove {:?}: {}", path, error.message());
}

}  // namespace wutong::bench
