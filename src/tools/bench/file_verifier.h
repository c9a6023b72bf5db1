#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <unordered_set>

#include "base/result.h"

namespace wutong::bench {

// A file whose incompressible bytes are computed from `key`.
struct FileContent {
  uint64_t key = 0;
  size_t size = 0;
};

// File operations that check their results. An error is a call that failed; a wrong answer is a
// result that contradicts an earlier successful call. It counts both and prints the first few to
// standard error. The operations return whether there was neither. Thread-safe.
class FileVerifier {
 public:
  static constexpr size_t kMaxIoSize = 1 << 20;

  explicit FileVerifier(bool uses_fsync, size_t write_size = kMaxIoSize)
      : uses_fsync_(uses_fsync), write_size_(write_size) {}

  bool WriteFile(const std::string& path, FileContent content);
  // Writes `temporary_path`, by default `path` + ".tmp", and renames it to `path`.
  bool WriteAndRenameFile(const std::string& path, FileContent content,
                          std::string temporary_path = "");
  // The same with a temporary file of mkstemps(3).
  bool WriteThroughMkstemp(const std::string& path, FileContent content);
  // Like `mkdir -p`.
  bool MakeDirectories(const std::string& path);
  // Uses O_EXCL. Returns false, and counts no error, if `path` exists.
  bool CreateFileExclusively(const std::string& path);
  // Writes those bytes of `content` at the position of `descriptor`, which is that of `path`.
  bool WriteRange(int descriptor, const std::string& path, FileContent content, size_t offset,
                  size_t size);
  bool VerifyRange(int descriptor, const std::string& path, FileContent expected, size_t offset,
                   size_t size);
  bool RenameFile(const std::string& source_path, const std::string& path);
  bool UnlinkFile(const std::string& path);
  // Reads `path` to its end and compares every byte.
  bool VerifyFile(const std::string& path, FileContent expected);
  bool VerifyStatSucceeds(const std::string& path);
  bool VerifyOpenFails(const std::string& absent_path);
  bool VerifyStatFails(const std::string& absent_path);
  // Returns the names that do not start with a dot. A repeated name is a wrong answer.
  // `visit` is called with each name as it is read, and ends the listing by returning false.
  std::unordered_set<std::string> ListDirectory(
      const std::string& path, const std::function<bool(const std::string&)>& visit = {});

  void ReportError(std::string_view operation, const std::string& path, int error);
  void ReportWrongAnswer(std::string_view problem, const std::string& path);
  uint64_t GetErrorCount() const { return error_count_; }
  uint64_t GetWrongAnswerCount() const { return wrong_answer_count_; }

 private:
  // `descriptor` is the result of opening `path`, with errno if that has failed.
  bool WriteAndClose(int descriptor, const std::string& path, FileContent content);
  void ReportFailureOnExistingFile(std::string_view operation, const std::string& path, int error);
  // `error` is 0 if the operation succeeded.
  bool VerifyNotFound(std::string_view operation, const std::string& path, int error);

  const bool uses_fsync_;
  const size_t write_size_;
  std::atomic<uint64_t> error_count_ = 0;
  std::atomic<uint64_t> wrong_answer_count_ = 0;
};

// Succeeds if `path` exists. Its parent must exist.
Result<> MakeDirectory(const std::string& path);
// Removes the files of a finished run, and warns if it cannot.
void RemoveTree(const std::string& path);

}  // namespace wutong::bench
