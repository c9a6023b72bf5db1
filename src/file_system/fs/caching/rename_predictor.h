#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

namespace wutong::fs {

// Learns from a node's renames how its programs derive a file's final name from the temporary one,
// as in "a.exr.tmp", "a.part" or ".a.exr.XXXXXX" for "a.exr".
class RenamePredictor {
 public:
  // Call for a rename within one directory.
  void RecordRename(std::string_view source, std::string_view target) {
    RecordUnpredictableRename();
    const size_t offset = source.find(target);
    if (offset != std::string_view::npos || DeriveTarget(source) == target) {
      credit_ = std::min(credit_ + kCreditPerRename, kMaxCredit);
    }
    const size_t kept_size = offset != std::string_view::npos
                                 ? target.size()
                                 : std::ranges::mismatch(source, target).in1 - source.begin();
    removed_prefix_size_ = offset != std::string_view::npos ? offset : 0;
    removed_suffix_size_ = source.size() - removed_prefix_size_ - kept_size;
    added_suffix_ = target.substr(kept_size);
  }

  // Call for a rename into another directory.
  void RecordUnpredictableRename() {
    rename_credit_ = std::min(rename_credit_ + kCreditPerRename, kMaxCredit);
  }

  // Call for each new file. Returns whether a rename is likely, whatever its target.
  bool PredictRename() {
    return std::exchange(rename_credit_, std::max(rename_credit_ - 1, 0)) > 0;
  }

  // Call for each new file. Returns nullopt once recent predictions have been followed by no
  // rename.
  std::optional<std::string> PredictTarget(std::string_view source) {
    if (credit_ == 0) return std::nullopt;
    --credit_;
    return DeriveTarget(source);
  }

 private:
  static constexpr int kCreditPerRename = 2;
  static constexpr int kMaxCredit = 32;  // The tasks of a node can close this many files together.

  std::optional<std::string> DeriveTarget(std::string_view source) const {
    const size_t removed_size = removed_prefix_size_ + removed_suffix_size_;
    if (source.size() <= removed_size) return std::nullopt;
    return std::string(source.substr(removed_prefix_size_, source.size() - removed_size)) +
           added_suffix_;
  }

  size_t removed_prefix_size_ = 0;
  size_t removed_suffix_size_ = 0;
  std::string added_suffix_;
  int credit_ = 0;  // For PredictTarget.
  int rename_credit_ = 0;
};

}  // namespace wutong::fs
