#include "store/node_cache.h"

namespace wutong::store {
namespace {

// Includes the allocator's rounding, the list node and the table slot.
size_t EstimateMemoryBytes(const IndexNode& node) { return node.GetBytes().size() * 9 / 8 + 160; }

}  // namespace

NodeCache::NodeCache(EventLoop& loop, StoreDisk& disk, size_t capacity_bytes)
    : disk_(disk),
      capacity_bytes_(capacity_bytes),
      miss_count_(loop.GetMetrics().GetValue("store_index_cache_misses_total")) {}

const IndexNode* NodeCache::Find(const PagePointer& pointer) {
  const auto position = nodes_by_page_.find(pointer.pages[0]);
  if (position == nodes_by_page_.end() || position->second->pointer != pointer) return nullptr;
  nodes_.splice(nodes_.begin(), nodes_, position->second);
  return &position->second->node;
}

Task<Result<IndexNode>> NodeCache::ReadNode(Subtree subtree, CopySelection selection) {
  const uint64_t first_page = subtree.pointer.pages[0];
  if (!lost_nodes_.contains(first_page)) {
    const Semaphore::Permit permit = co_await read_slots_.Acquire();
    const auto mark_degraded = [&] { degraded_nodes_.insert(subtree.first); };
    const Result<Buffer> page = co_await disk_.ReadPage(subtree.pointer, selection, mark_degraded);
    CO_TRY(disk_.GetStatus());
    if (page) {
      Result<IndexNode> node = IndexNode::Decode(*page, subtree, disk_.GetLayout().data_page_count);
      if (node) co_return node;
      disk_.RecordDamage(node.error().message);
    }
    if (const IndexNode* cached = Find(subtree.pointer)) {
      mark_degraded();
      co_return *cached;
    }
    loss_count_ += lost_nodes_.emplace(first_page, subtree).second;
  }
  co_return MakeError(ErrorCode::kCorrupt, "the index of blocks {:#x} to {:#x} has no valid copy",
                      subtree.first, subtree.last);
}

Task<Result<IndexNode>> NodeCache::Load(Subtree subtree) {
  const uint64_t first_page = subtree.pointer.pages[0];
  while (loading_pages_.contains(first_page)) co_await load_finished_.Wait();
  if (const IndexNode* cached = Find(subtree.pointer)) co_return *cached;

  ++miss_count_;
  loading_pages_.insert(first_page);
  const auto finish_load = [first_page](NodeCache* cache) {
    cache->loading_pages_.erase(first_page);
    cache->load_finished_.NotifyAll();
  };
  const std::unique_ptr<NodeCache, decltype(finish_load)> guard(this, finish_load);
  IndexNode node = CO_TRY(co_await ReadNode(subtree, CopySelection::kFirstValid));
  Insert(subtree.pointer, node);
  co_return node;
}

Task<Result<>> NodeCache::Verify(Subtree subtree) {
  std::ignore = co_await ReadNode(subtree, CopySelection::kAll);
  co_return disk_.GetStatus();
}

Task<Result<IndexNode>> NodeCache::ReadDetached(Subtree subtree) {
  const Buffer page = CO_TRY(co_await disk_.ReadPage(subtree.pointer, CopySelection::kFirstValid));
  co_return IndexNode::Decode(page, subtree, disk_.GetLayout().data_page_count);
}

void NodeCache::Insert(const PagePointer& pointer, IndexNode node) {
  Evict(pointer.pages[0]);
  used_bytes_ += EstimateMemoryBytes(node);
  nodes_.push_front({pointer, std::move(node)});
  nodes_by_page_[pointer.pages[0]] = nodes_.begin();
  while (used_bytes_ > capacity_bytes_) Evict(nodes_.back().pointer.pages[0]);
}

void NodeCache::Evict(uint64_t first_page) {
  const auto position = nodes_by_page_.find(first_page);
  if (position == nodes_by_page_.end()) return;
  used_bytes_ -= EstimateMemoryBytes(position->second->node);
  nodes_.erase(position->second);
  nodes_by_page_.erase(position);
}

void NodeCache::Erase(const PagePointer& pointer) {
  Evict(pointer.pages[0]);
  const auto position = lost_nodes_.find(pointer.pages[0]);
  if (position == lost_nodes_.end()) return;
  // Its descendants have left the index with it.
  std::erase_if(lost_nodes_, [erased = position->second](const auto& entry) {
    return erased.GetRange().Contains(entry.second.first);
  });
}

}  // namespace wutong::store
