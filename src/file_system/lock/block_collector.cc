#include "lock/block_collector.h"

#include <algorithm>

namespace wutong::lock {

Task<> BlockCollector::Collect(BlockRange range, Incarnation reader) {
  if (table_->ListWriters(range, reader).empty()) co_return;
  const auto [next, is_first] = next_rounds_.try_emplace(range);
  if (!next->second) {
    next->second = std::make_shared<Round>();
    next->second->range = range;
    next->second->sole_reader = reader;
  }
  const std::shared_ptr<Round> round = next->second;
  if (round->sole_reader != reader) round->sole_reader = 0;
  if (is_first) mastership_->membership.GetScope().Spawn(RunRounds(shared_from_this(), range));
  co_await round->answered.Wait();
}

Task<> BlockCollector::RunRounds(std::shared_ptr<BlockCollector> /*self*/, BlockRange range) {
  while (const std::shared_ptr<Round> round = std::exchange(next_rounds_[range], nullptr)) {
    const uint64_t round_id = ++last_round_id_;
    if (!mastership_->has_ended) round->unanswered = table_->ListWriters(range, round->sole_reader);
    if (round->unanswered.empty()) round->answered.Set();
    for (const Incarnation writer : round->unanswered) {
      mastership_->BeginWait(writer);
      mastership_->Send(writer, CollectMessage{round_id, range}, Urgency::kExpectsReply);
    }
    running_rounds_[round_id] = round;
    co_await round->answered.Wait();
    running_rounds_.erase(round_id);
  }
  next_rounds_.erase(range);
}

void BlockCollector::RemoveUnanswered(Round& round, Incarnation client) {
  if (std::erase(round.unanswered, client) != 0) mastership_->EndWait(client);
  if (round.unanswered.empty()) round.answered.Set();
}

void BlockCollector::HandleAnswer(Incarnation client, uint64_t round_id) {
  const auto round = running_rounds_.find(round_id);
  if (round != running_rounds_.end()) RemoveUnanswered(*round->second, client);
}

void BlockCollector::RemoveDepartedClients() {
  for (const auto& [round_id, round] : running_rounds_) {
    const std::vector<Incarnation> writers = table_->ListWriters(round->range, 0);
    for (const Incarnation client : std::vector(round->unanswered)) {
      if (!mastership_->membership.GetMap().IsLive(client) &&
          !std::ranges::binary_search(writers, client)) {
        RemoveUnanswered(*round, client);
      }
    }
  }
}

void BlockCollector::AbandonRounds() {
  for (const auto& [round_id, round] : running_rounds_) round->answered.Set();
}

}  // namespace wutong::lock
