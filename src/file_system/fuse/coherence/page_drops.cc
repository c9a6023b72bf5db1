#include "fuse/coherence/page_drops.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// A fill that is older counts as stalled. Each can occupy a further thread until it ends.
constexpr Duration kStallTimeout = 200ms;

}  // namespace

PageDrops::Fill::Fill(PageDrops& drops, const Request& request, uint64_t offset, uint64_t size)
    : request(request),
      offset(offset),
      end_offset(offset +
                 ((size + Buffer::kPageSize - 1) / Buffer::kPageSize * Buffer::kPageSize)) {
  drops.fills_.push_back(*this);
}

Task<> PageDrops::DropAllPages(FuseNodeId node) {
  Drop drop(node, ++drop_count_);
  drops_.push_back(drop);
  TaskScope partial_drops(loop_);
  co_await RunUntil(kernel_.DropPages(node, 0, 0), SkipStalledFills(drop, partial_drops));
  CompleteDrop(drop);
  while (!partial_drops.IsEmpty()) co_await drop_completed_.Wait();
}

Task<> PageDrops::WaitForDrops(FuseNodeId node) {
  const auto is_awaited = [node, last_number = drop_count_](const Drop& drop) {
    return drop.node == node && drop.number <= last_number;
  };
  while (std::ranges::any_of(drops_, is_awaited)) co_await drop_completed_.Wait();
}

Task<> PageDrops::SkipStalledFills(Drop& drop, TaskScope& partial_drops) {
  for (std::set<std::pair<uint64_t, uint64_t>> skipped_ranges;;) {
    co_await Sleep(kStallTimeout);
    if (!drop.is_linked()) continue;
    std::set<std::pair<uint64_t, uint64_t>> ranges;
    for (Fill& fill : fills_) {
      // The abort of a request has unlocked its pages.
      if (fill.request.node == drop.node && fill.request.is_linked() &&
          fill.request.start_time + kStallTimeout <= loop_.GetTime()) {
        fill.was_skipped = true;
        ranges.emplace(fill.offset, fill.end_offset);
      }
    }
    if (std::ranges::includes(skipped_ranges, ranges)) continue;
    skipped_ranges = ranges;
    partial_drops.Spawn(DropOtherPages(drop, std::move(ranges)));
  }
}

Task<> PageDrops::DropOtherPages(Drop& drop, std::set<std::pair<uint64_t, uint64_t>> ranges) {
  uint64_t offset = 0;
  for (const auto& [start, end] : ranges) {
    if (offset < start) co_await kernel_.DropPages(drop.node, offset, start - offset);
    offset = std::max(offset, end);
  }
  co_await kernel_.DropPages(drop.node, offset, /*size=*/0);
  CompleteDrop(drop);
}

// An earlier drop of the file may be blocked, but has nothing older left to remove.
void PageDrops::CompleteDrop(Drop& drop) {
  drops_.remove_if([&drop](const Drop& other) {
    return other.node == drop.node && other.number <= drop.number;
  });
  drop_completed_.NotifyAll();
}

}  // namespace wutong::fuse
