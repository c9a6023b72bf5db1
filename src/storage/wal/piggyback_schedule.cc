#include "wal/piggyback_schedule.h"

#include "block/write_relay.h"

namespace wutong::wal {
namespace {

constexpr Duration kMaxCallInterval = 1s;
// The release of a block's lock comes within this time, even if it finds no call to share.
constexpr Duration kSendTimeout = block::kMaxPiggybackDelay + 1s;
constexpr Duration kAcknowledgementTimeout =
    block::WriteRelay::kMaxPiggybackedDuration + block::kMaxPiggybackDelay;
// Bounds the delay of the call that carries them.
constexpr size_t kMaxBlockCountPerCall = 32;

}  // namespace

bool PiggybackSchedule::HasRecentCall(TimePoint now) const {
  return last_call_time_ + kMaxCallInterval > now;
}

void PiggybackSchedule::AddBlock(NodeId primary, const Block& block, TimePoint now) {
  const auto [position, is_new] = entries_.try_emplace({primary, block.range.first});
  Entry& entry = position->second;
  entry = {block.version, is_new || entry.is_sent ? now + kSendTimeout : entry.deadline};
}

std::vector<BlockNumber> PiggybackSchedule::TakeUnsent(NodeId primary, TimePoint now) {
  last_call_time_ = now;
  std::vector<BlockNumber> numbers;
  for (auto next = entries_.lower_bound({primary, 0});
       next != entries_.end() && next->first.first == primary &&
       numbers.size() < kMaxBlockCountPerCall;
       ++next) {
    Entry& entry = next->second;
    if (std::exchange(entry.is_sent, true)) continue;
    entry.deadline = now + kAcknowledgementTimeout;
    numbers.push_back(next->first.second);
  }
  return numbers;
}

void PiggybackSchedule::RemoveBlock(NodeId primary, BlockNumber number, Version version) {
  const auto entry = entries_.find({primary, number});
  if (entry != entries_.end() && entry->second.version == version) entries_.erase(entry);
}

PiggybackSchedule::State PiggybackSchedule::GetState(NodeId primary, const Block& block,
                                                     TimePoint now) const {
  const auto entry = entries_.find({primary, block.range.first});
  if (entry == entries_.end() || entry->second.version != block.version) return State::kUnknown;
  return now < entry->second.deadline ? State::kWaiting : State::kExpired;
}

void PiggybackSchedule::RemoveExpired(TimePoint now) {
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.deadline <= now; });
}

}  // namespace wutong::wal
