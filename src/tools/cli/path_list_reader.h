#pragma once

#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace wutong::cli {

// Reads paths that end with a null byte or with a line break. Lines may be as an editor on Windows
// saves them, and empty ones are ignored.
class PathListReader {
 public:
  PathListReader(std::istream& input, bool uses_null_separator)
      : input_(input), separator_(uses_null_separator ? '\0' : '\n') {}

  // Returns none at the end of the input. A record that may stand for another path than the one
  // that it names, because it is truncated or ambiguous, gives an error in its position.
  Result<std::vector<Result<std::string>>> ReadPaths(size_t max_count);

 private:
  struct Record {
    std::string text;
    bool is_first = false;
    bool is_terminated = true;
  };

  Result<std::vector<Record>> ReadRecords(size_t max_count);
  Result<std::string> ParseRecord(const Record& record) const;

  std::istream& input_;
  const char separator_;
  bool is_at_start_ = true;
  std::optional<bool> uses_carriage_returns_;  // Set by the first call of ReadPaths.
};

}  // namespace wutong::cli
