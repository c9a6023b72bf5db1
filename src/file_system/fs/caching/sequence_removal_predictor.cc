#include "fs/caching/sequence_removal_predictor.h"

#include <fmt/format.h>

#include <boost/container_hash/hash.hpp>
#include <ranges>

#include "fs/caching/frame_name.h"

namespace wutong::fs {
namespace {

constexpr size_t kMaxHistorySize = 512;
// The latest unlinks among which a frame's predecessor is sought.
constexpr size_t kMaxCandidateCount = 32;
// Fewer can be the neighbouring frames of several threads.
constexpr uint64_t kMinPredecessorCount = 8;
constexpr uint64_t kMaxWindowSize = 32;
constexpr size_t kMaxDigitCount = 15;  // No predicted number overflows.

}  // namespace

uint64_t SequenceRemovalPredictor::CountPredecessors(Key key, uint64_t step) const {
  uint64_t count = 0;
  while (count < kMaxWindowSize && key.second >= step) {
    key.second -= step;
    if (!frames_.contains(key)) break;
    ++count;
  }
  return count;
}

std::vector<std::string> SequenceRemovalPredictor::RecordUnlink(InodeNumber directory,
                                                                std::string_view name,
                                                                TimePoint now) {
  const std::optional<FrameName> parsed = FrameName::Parse(name);
  if (!parsed || parsed->digits.size() > kMaxDigitCount) return {};
  for (; !history_.empty() &&
         (history_.size() >= kMaxHistorySize || history_.front().first < now - kMaxAge);
       history_.pop_front()) {
    frames_.erase(history_.front().second);
  }
  const Key key{boost::hash_value(std::tie(directory, parsed->prefix, parsed->suffix)),
                std::stoull(parsed->digits)};
  const auto [entry, is_new] = frames_.try_emplace(key);
  if (!is_new) return {};

  Frame& frame = entry->second;
  uint64_t window_size = 0;
  for (const auto& [time, other] :
       history_ | std::views::reverse | std::views::take(kMaxCandidateCount)) {
    if (other.first != key.first || other.second > key.second) continue;
    const uint64_t count = CountPredecessors(key, key.second - other.second);
    if (count > window_size) frame.step = key.second - other.second;
    window_size = std::max(window_size, count);
    if (window_size == kMaxWindowSize) break;
  }
  history_.emplace_back(now, key);
  if (window_size < kMinPredecessorCount) return {};

  if (const Frame& previous = frames_.at({key.first, key.second - frame.step});
      previous.step == frame.step && previous.predicted_count > 0) {
    frame.predicted_count = previous.predicted_count - 1;
  }
  // Requests that are sent together share messages.
  if (frame.predicted_count > window_size / 2) return {};
  std::vector<std::string> names;
  while (frame.predicted_count < window_size) {
    names.push_back(fmt::format("{}{:0{}}{}", parsed->prefix,
                                key.second + (++frame.predicted_count * frame.step),
                                parsed->digits.size(), parsed->suffix));
  }
  return names;
}

}  // namespace wutong::fs
