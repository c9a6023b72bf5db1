#include "store/open_store.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "store/journal_reader.h"
#include "store/local_store.h"
#include "store/migration.h"
#include "store/superblock.h"

namespace wutong::store {
namespace {

constexpr size_t kMinMemoryBudget = 64 * kKiB;

Task<Result<Superblock>> FormatDisk(EventLoop& loop, Disk& disk, const StoreOptions& options) {
  const uint64_t disk_size = disk.GetSize() / kPageSize * kPageSize;
  uint64_t journal_bytes = options.journal_bytes;
  if (journal_bytes == 0) {
    journal_bytes = std::min(std::clamp(disk_size / 32, 16 * kMiB, 256 * kMiB), disk_size / 8);
  }
  if (journal_bytes < kMinJournalSize || journal_bytes > disk_size / 2) {
    co_return MakeError(ErrorCode::kInvalidArgument, "journal_bytes={} is not in [{}, {}]",
                        journal_bytes, kMinJournalSize, disk_size / 2);
  }
  Superblock superblock{.layout = {.cluster_id = options.cluster_id,
                                   .disk_id = std::max<uint64_t>(loop.GenerateRandom(), 1),
                                   .journal_bytes = journal_bytes / kPageSize * kPageSize},
                        .replay_position = {.journal_id = loop.GenerateRandom()}};
  superblock.layout.data_page_count = CountAvailableDataPages(superblock.layout, disk_size);
  StoreDisk store_disk(loop, disk, superblock);
  CO_TRY(co_await store_disk.WriteSuperblock(superblock));
  co_return store_disk.GetSuperblock();
}

// Derives the space map from the index, and holds all of it in memory until the next commit.
Task<Result<>> RebuildSpaceMap(StoreState& state) {
  Log(LogLevel::kWarning, "disk {:016x}: reading the whole index to rebuild the space map",
      state.disk.GetLayout().disk_id);
  state.space_map.Clear();
  const auto record_extents = [&](const Extents& extents) {
    for (const Extent& extent : extents) {
      if (extent.first_page >= state.disk.GetLayout().data_page_count) continue;
      state.allocator.MarkAllocated(extent);
      state.allocator.Record(extent);
    }
  };
  const auto record_page = [&](const PagePointer& pointer) {
    Extents extents;
    AppendExtents(extents, pointer);
    record_extents(extents);
  };
  TreeVisitor visitor{.read_ahead_count = 64};
  visitor.is_selected = [&](const Subtree& subtree) {
    record_page(subtree.pointer);
    return true;
  };
  // Its pages now count as free, so the map is valid only once the node has left its tree.
  visitor.visit_lost = [&](const Subtree&) { state.space_map.RecordLeak(); };
  visitor.visit_row = [&](const IndexNode& leaf, size_t index) {
    record_extents(leaf.GetRow(index).GetEntryWithoutData().extents);
    return Traversal::kContinue;
  };
  std::ranges::for_each(state.manifest_pages, record_page);
  for (const auto& [id, group] : state.memtable.GetIndexedGroups()) {
    std::vector<Subtree> roots = group->detached_subtrees;
    if (group->root) roots.push_back(*group->root);
    for (const Subtree& root : roots) {
      std::ignore = CO_TRY(co_await TraverseTree(state.nodes, root, GetGroupRange(id), visitor));
    }
  }
  co_return {};
}

Task<Result<>> LoadManifest(StoreState& state, PagePointer first_page) {
  auto [manifest, pages] = CO_TRY(co_await ReadManifest(state.disk, first_page));
  IndexedGroups groups;
  for (const auto& [id, record] : manifest.groups) {
    groups[id] = std::make_shared<IndexedGroup>(CO_TRY(record.ToGroup(id)));
  }
  state.memtable.SetIndexedGroups(std::move(groups));
  state.manifest_pages = std::move(pages);
  CO_TRY(co_await state.space_map.Load(manifest.space_map));
  if (!state.space_map.GetRoot().has_leaked_pages) co_return {};
  CO_TRY(co_await RebuildSpaceMap(state));
  if (state.nodes.GetLossCount() == 0) co_return {};

  // A lost node can become readable, and only the stored map has the pages below it.
  const bool has_table = std::ranges::any_of(manifest.space_map.table_pages,
                                             [](const auto& page) { return page.has_value(); });
  manifest.space_map.has_leaked_pages = !has_table;
  state.space_map.Clear();
  CO_TRY(co_await state.space_map.Load(std::move(manifest.space_map)));
  if (state.space_map.GetRoot().has_leaked_pages) co_return co_await RebuildSpaceMap(state);
  state.space_map.RecordLeak();
  state.nodes.ForgetLostNodes();
  co_return {};
}

Task<Result<std::unique_ptr<BlockStore>>> RecoverStore(std::unique_ptr<StoreState> state) {
  const Superblock superblock = state->disk.GetSuperblock();
  if (superblock.manifest) CO_TRY(co_await LoadManifest(*state, *superblock.manifest));
  ReplayResult replay = CO_TRY(co_await ReplayJournal(state->disk, [&state](JournalRecord record) {
    state->memtable.Apply(std::move(record), /*sequence=*/0);
  }));
  CO_TRY(co_await state->space_map.MarkAllocated(state->memtable.GetGenerations().back()->extents));
  // An older copy may refer to pages that are about to be reused, and this one may not be durable.
  CO_TRY(co_await state->disk.RewriteSuperblock());

  int64_t write_counter_offset = superblock.write_counter_offset;
  if (replay.has_lost_batches && IsRuleEnabled("lost_batch_resets_write_counter")) {
    Log(LogLevel::kWarning, "disk {:016x} has lost journal batches, and counts as an old copy",
        superblock.layout.disk_id);
    write_counter_offset = static_cast<int64_t>(-replay.head.sequence);
  }
  replay.head.journal_id = state->loop.GenerateRandom();
  auto store = std::make_unique<LocalStore>(std::move(state), replay.head, write_counter_offset);
  CO_TRY(co_await store->FinishRecovery());
  co_return store;
}

}  // namespace

Task<Result<std::unique_ptr<BlockStore>>> OpenBlockStore(EventLoop& loop, Disk& disk,
                                                         StoreOptions options) {
  if (disk.GetSize() < kMinDiskSize ||
      std::min(options.memory_budget_bytes, options.index_cache_bytes) < kMinMemoryBudget) {
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        "a store needs {} disk bytes and twice {} memory bytes, but has {}, {} and {}",
        kMinDiskSize, kMinMemoryBudget, disk.GetSize(), options.memory_budget_bytes,
        options.index_cache_bytes);
  }
  std::optional<Superblock> superblock = CO_TRY(co_await FindSuperblock(disk, options.cluster_id));
  if (!superblock) {
    superblock = CO_TRY(co_await FormatDisk(loop, disk, options));
    co_return std::make_unique<LocalStore>(
        std::make_unique<StoreState>(loop, disk, *superblock, options), superblock->replay_position,
        /*write_counter_offset=*/0);
  }
  if (superblock->layout.format_version == 1) {
    superblock = CO_TRY(co_await MigrateFromFormat1(loop, disk, superblock->layout, options));
  }
  std::unique_ptr<BlockStore> store =
      CO_TRY(co_await RecoverStore(std::make_unique<StoreState>(loop, disk, *superblock, options)));
  co_await DeleteFormat1Index(options.format1_index, store->GetDiskId());
  co_return store;
}

}  // namespace wutong::store
