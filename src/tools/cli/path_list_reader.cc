#include "cli/path_list_reader.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

namespace wutong::cli {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// A name can start with the bytes of a byte order mark, and end with a carriage return.
Result<> CheckIsAbsent(const std::string& untrimmed_path) {
  if (struct stat status{}; lstat(untrimmed_path.c_str(), &status) != 0) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "refusing the line {:?}: it is ambiguous, because that path exists with the "
                   "carriage return or byte order mark; use -0",
                   untrimmed_path);
}

}  // namespace

Result<std::vector<Result<std::string>>> PathListReader::ReadPaths(size_t max_count) {
  const std::vector<Record> records = TRY(ReadRecords(max_count));
  if (!uses_carriage_returns_) {
    uses_carriage_returns_ = std::ranges::all_of(records, [](const Record& line) {
      return !line.is_terminated || line.text.back() == '\r';
    });
  }
  std::vector<Result<std::string>> paths;
  paths.reserve(records.size());
  for (const Record& record : records) paths.push_back(ParseRecord(record));
  return paths;
}

Result<std::vector<PathListReader::Record>> PathListReader::ReadRecords(size_t max_count) {
  std::vector<Record> records;
  for (std::string text; records.size() < max_count && std::getline(input_, text, separator_);) {
    const bool is_first = std::exchange(is_at_start_, false);
    if (text.contains('\0')) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the list has a null byte; add -0 if it comes from 'find -print0', or save "
                       "it as UTF-8");
    }
    std::string_view content = text;
    if (separator_ == '\n') {
      if (is_first && content.starts_with(kByteOrderMark)) {
        content.remove_prefix(kByteOrderMark.size());
      }
      if (content == "\r") continue;
    }
    if (!content.empty()) records.push_back({std::move(text), is_first, !input_.eof()});
  }
  if (input_.bad()) return MakeError(ErrorCode::kIo, "cannot read the list of paths");
  return records;
}

Result<std::string> PathListReader::ParseRecord(const Record& record) const {
  std::string path = record.text;
  if (!record.is_terminated) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "refusing {0:?}: no {1} follows it, so it may be the start of a longer path; "
                     "end the list with a {1} if it is complete",
                     path, separator_ == '\0' ? "null byte" : "line break");
  }
  if (separator_ == '\0') return path;
  if (record.is_first && path.starts_with(kByteOrderMark)) {
    TRY(CheckIsAbsent(path));
    path.erase(0, kByteOrderMark.size());
  }
  if (uses_carriage_returns_ == true && path.ends_with('\r')) {
    TRY(CheckIsAbsent(path));
    path.pop_back();
  }
  return path;
}

}  // namespace wutong::cli
