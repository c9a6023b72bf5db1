#include "store/migration.h"

#include "runtime/combinators.h"
#include "store/format1.h"
#include "store/index_transaction.h"
#include "store/journal_reader.h"
#include "store/space_limits.h"
#include "store/superblock.h"

namespace wutong::store {
namespace {

constexpr size_t kPageRowCount = 4096;

// Lists and decodes one table of a format-1 index, on another thread.
template <typename Value>
class TableReader {
 public:
  struct Page {
    std::vector<uint64_t> keys;
    std::vector<Value> values;
  };

  TableReader(std::shared_ptr<Format1Index> index, format1::Table table)
      : index_(std::move(index)), table_(table) {}

  bool HasMore() const { return index_ && next_key_; }

  Task<Result<Page>> ReadPage() {
    auto read = [index = index_, table = table_, first_key = *next_key_]() -> Result<Page> {
      Page page;
      for (auto& [key, value] : TRY(index->ListRows(table, first_key, kPageRowCount))) {
        page.keys.push_back(key);
        page.values.push_back(TRY(Decode<Value>(std::move(value))));
      }
      return page;
    };
    Page page = CO_TRY(co_await RunBlocking(std::move(read)));
    next_key_.reset();
    if (page.keys.size() == kPageRowCount && page.keys.back() + 1 != 0) {
      next_key_ = page.keys.back() + 1;
    }
    co_return page;
  }

 private:
  std::shared_ptr<Format1Index> index_;
  format1::Table table_;
  std::optional<uint64_t> next_key_ = 0;
};

Task<Result<format1::CheckpointMarker>> ReadMarker(Disk& disk) {
  const Buffer page = CO_TRY(co_await disk.Read(format1::kMarkerOffset, kPageSize));
  if (page.GetView().find_first_not_of('\0') == std::string_view::npos) {
    co_return format1::CheckpointMarker{};
  }
  const std::optional<Buffer> payload = DecodeFrame(format1::kMarkerMagic, page);
  if (!payload) co_return MakeError(ErrorCode::kCorrupt, "the disk's checkpoint marker is damaged");
  co_return Decode<format1::CheckpointMarker>(*payload);
}

// An empty index has disk id 0, and matches a disk that has completed no checkpoint.
Task<Result<format1::IndexHeader>> ReadMatchingHeader(Disk& disk, uint64_t disk_id,
                                                      std::shared_ptr<Format1Index> index) {
  const format1::CheckpointMarker marker = CO_TRY(co_await ReadMarker(disk));
  format1::IndexHeader header;
  TableReader<format1::IndexHeader> reader(std::move(index), format1::Table::kHeader);
  if (reader.HasMore()) {
    const auto page = CO_TRY(co_await reader.ReadPage());
    if (!page.values.empty()) header = page.values.front();
  }
  if ((header.disk_id == 0 || header.disk_id == disk_id) &&
      header.checkpoint_number >= marker.completed_number &&
      header.checkpoint_number <= marker.started_number && header.replay_offset % kPageSize == 0) {
    co_return header;
  }
  co_return MakeError(
      ErrorCode::kConflict,
      "disk {:016x} has format 1, and needs its index of checkpoint {}, but {}; restore the "
      "directory \"index\" in data_directory",
      disk_id, marker.completed_number,
      header.disk_id == 0 ? "there is none"
                          : fmt::format("the index belongs to disk {:016x} at checkpoint {}",
                                        header.disk_id, header.checkpoint_number));
}

// Keeps the new index out of the pages that the format-1 index or the journal refers to.
Task<Result<>> ReserveUsedPages(StoreState& state, std::shared_ptr<Format1Index> index) {
  TableReader<Entry> reader(std::move(index), format1::Table::kBlocks);
  while (reader.HasMore()) {
    const auto page = CO_TRY(co_await reader.ReadPage());
    for (const Entry& entry : page.values) {
      if (!IsValidEntry(entry, state.disk.GetLayout().data_page_count) ||
          entry.data.size() > kMaxInlineSize) {
        co_return MakeError(ErrorCode::kCorrupt, "inconsistent index row: version={:#x} size={}",
                            entry.version, entry.size);
      }
      for (const Extent& extent : entry.extents) state.allocator.MarkAllocated(extent);
    }
  }
  std::ignore = CO_TRY(co_await ReplayJournal(state.disk, [&state](JournalRecord record) {
    state.memtable.Apply(std::move(record), /*sequence=*/0);
  }));
  co_return co_await state.space_map.MarkAllocated(state.memtable.GetGenerations().back()->extents);
}

class IndexImporter {
 public:
  IndexImporter(StoreState& state, std::shared_ptr<Format1Index> index)
      : index_(std::move(index)), transaction_(state, [this] { return Commit(); }) {}

  Task<Result<>> ImportIndex() {
    for (TableReader<format1::GroupRow> reader(index_, format1::Table::kGroups);
         reader.HasMore();) {
      const auto page = CO_TRY(co_await reader.ReadPage());
      for (size_t i = 0; i < page.keys.size(); ++i) {
        const format1::GroupRow& row = page.values[i];
        const GroupRecord record{.floor = row.floor,
                                 .range_tombstones = row.range_tombstones,
                                 .unswept_ranges = row.unswept_ranges,
                                 .is_partly_dropped = row.is_partly_dropped};
        transaction_.EditGroup(page.keys[i]) = CO_TRY(record.ToGroup(page.keys[i]));
      }
    }
    for (TableReader<Entry> reader(index_, format1::Table::kBlocks); reader.HasMore();) {
      const auto page = CO_TRY(co_await reader.ReadPage());
      CO_TRY(co_await transaction_.EditRows(
          page.keys, [&page](size_t index, const Entry&) { return &page.values[index]; }));
    }
    co_return co_await Commit();
  }

 private:
  // No superblock refers to the manifest yet. The transaction frees only pages of earlier ones.
  Task<Result<>> Commit() {
    std::ignore = CO_TRY(co_await transaction_.Prepare());
    transaction_.Publish();
    co_return co_await transaction_.Finish();
  }

  std::shared_ptr<Format1Index> index_;
  IndexTransaction transaction_;
};

// Whether the checkpoint of the journal will fit.
bool HasSpaceForRecovery(const StoreState& state) {
  return state.allocator.GetUsedPageCount() + state.memtable.Sum(&Generation::reserved_page_count) +
             state.memtable.ComputeMaxIndexGrowth({}, 0) <=
         SpaceLimits(state.disk.GetLayout().data_page_count).for_index_rows;
}

Task<Result<Superblock>> RunMigration(EventLoop& loop, Disk& disk, DiskLayout layout,
                                      StoreOptions options, bool is_dry_run) {
  const std::shared_ptr<Format1Index> index = options.format1_index;
  const format1::IndexHeader header =
      CO_TRY(co_await ReadMatchingHeader(disk, layout.disk_id, index));
  Log(LogLevel::kInfo, "{} disk {:016x} from format 1",
      is_dry_run ? "checking the migration of" : "migrating", layout.disk_id);
  layout.data_page_count =
      std::max(layout.data_page_count, CountAvailableDataPages(layout, disk.GetSize()));
  Superblock superblock{
      .layout = layout,
      .replay_position = {layout.disk_id, header.replay_sequence, header.replay_offset},
      .write_counter_offset = static_cast<int64_t>(header.write_counter_offset)};
  StoreState state(loop, disk, superblock, options);
  CO_TRY(co_await ReserveUsedPages(state, index));
  // The last page takes a copy of the superblock, unless a block is in it.
  const uint64_t last_page = CountAvailableDataPages(layout, disk.GetSize());
  if (last_page < layout.data_page_count && last_page % kRegionPageCount != 0 &&
      state.allocator.Allocate(1, last_page)) {
    superblock.layout.data_page_count = last_page;
  }

  IndexImporter importer(state, index);
  const Result<> result = co_await importer.ImportIndex();
  if (result ? !HasSpaceForRecovery(state) : result.error().code == ErrorCode::kNoSpace) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "disk {:016x} has too little free space for its index, and stays at format "
                        "1; enlarge it, or free space with the previous version of Wutong",
                        layout.disk_id);
  }
  CO_TRY(result);
  if (is_dry_run) co_return superblock;
  superblock.layout.format_version = kFormatVersion;
  superblock.manifest = state.manifest_pages.front();
  CO_TRY(co_await state.disk.WriteSuperblock(superblock));
  Log(LogLevel::kInfo, "migrated disk {:016x} to format {}", layout.disk_id, kFormatVersion);
  co_return state.disk.GetSuperblock();
}

}  // namespace

Task<Result<Superblock>> MigrateFromFormat1(EventLoop& loop, Disk& disk, DiskLayout layout,
                                            StoreOptions options) {
  return RunMigration(loop, disk, layout, std::move(options), /*is_dry_run=*/false);
}

Task<Result<>> CheckMigration(EventLoop& loop, Disk& disk, StoreOptions options) {
  const std::optional<Superblock> superblock =
      (co_await FindSuperblock(disk, options.cluster_id)).value_or(std::nullopt);
  if (!superblock || superblock->layout.format_version != 1) co_return {};
  std::ignore = CO_TRY(co_await RunMigration(loop, disk, superblock->layout, std::move(options),
                                             /*is_dry_run=*/true));
  co_return {};
}

Task<> DeleteFormat1Index(std::shared_ptr<Format1Index> index, uint64_t disk_id) {
  TableReader<format1::IndexHeader> reader(index, format1::Table::kHeader);
  if (!reader.HasMore()) co_return;
  const auto page = co_await reader.ReadPage();
  if (!page || page->values.empty() || page->values.front().disk_id != disk_id) co_return;
  auto delete_index = [index] { return index->Delete(); };
  if (const Result<> result = co_await RunBlocking(std::move(delete_index)); !result) {
    Log(LogLevel::kWarning, "an unused index remains: {}", result.error().message);
  }
}

}  // namespace wutong::store
