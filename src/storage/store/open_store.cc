#include "store/open_store.h"

#include <algorithm>
#include <set>

#include "runtime/combinators.h"
#include "store/journal_reader.h"
#include "store/local_store.h"

namespace wutong::store {
namespace {

constexpr uint64_t kMinDiskSize = 4 * kMiB;
constexpr uint64_t kMinJournalSize = 256 * kKiB;
constexpr size_t kMinMemoryBudget = 64 * kKiB;
// Partition tables, file systems, LVM and RAID have signatures this close to an end of the disk.
constexpr size_t kProbeSize = 132 * kKiB;

bool IsZero(const Buffer& bytes) {
  return bytes.data()[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

Task<Result<Superblock>> FormatDisk(EventLoop& loop, Disk& disk, StoreOptions options) {
  const uint64_t disk_size = disk.GetSize() / kPageSize * kPageSize;
  uint64_t journal_bytes = options.journal_bytes;
  if (journal_bytes == 0) {
    journal_bytes = std::min(std::clamp(disk_size / 32, 16 * kMiB, 256 * kMiB), disk_size / 8);
  }
  if (journal_bytes < kMinJournalSize || journal_bytes > disk_size / 2) {
    co_return MakeError(ErrorCode::kInvalidArgument, "journal_bytes={} is not in [{}, {}]",
                        journal_bytes, kMinJournalSize, disk_size / 2);
  }
  Superblock superblock{.cluster_id = options.cluster_id,
                        .disk_id = std::max<uint64_t>(loop.GenerateRandom(), 1),
                        .journal_bytes = journal_bytes / kPageSize * kPageSize};
  superblock.data_page_count = (disk_size - superblock.GetDataOffset()) / kPageSize;
  std::vector<Buffer> segments{EncodeFrame(kSuperblockMagic, {{Encode(superblock)}})};
  CO_TRY(co_await disk.Write(kSuperblockOffset, std::move(segments), /*is_durable=*/true));
  co_return superblock;
}

Task<Result<>> CheckDiskIsEmpty(Disk& disk) {
  for (const uint64_t offset : {uint64_t{0}, disk.GetSize() / kPageSize * kPageSize - kProbeSize}) {
    if (!IsZero(CO_TRY(co_await disk.Read(offset, kProbeSize)))) {
      co_return MakeError(ErrorCode::kConflict,
                          "the disk holds data that is not a Wutong store; to use it anyway, zero "
                          "its first and last MiB");
    }
  }
  co_return {};
}

Result<Superblock> ParseSuperblock(const Buffer& page, uint64_t disk_size, uint64_t cluster_id) {
  const std::optional<Buffer> payload = DecodeFrame(kSuperblockMagic, page);
  if (!payload) return MakeError(ErrorCode::kCorrupt, "the disk's superblock is damaged");
  if (const auto version = Decoder(*payload).ReadValue<uint32_t>(); version != kFormatVersion) {
    return MakeError(ErrorCode::kConflict,
                     "the disk has format version {}, and this program supports version {}",
                     version, kFormatVersion);
  }
  const Superblock superblock = TRY(Decode<Superblock>(*payload));
  if (superblock.cluster_id != cluster_id) {
    return MakeError(ErrorCode::kConflict, "the disk belongs to cluster {:016x}, not {:016x}",
                     superblock.cluster_id, cluster_id);
  }
  constexpr uint64_t kMaxSize = uint64_t{1} << 60;
  if (superblock.journal_bytes < kMinJournalSize || superblock.journal_bytes > kMaxSize ||
      superblock.journal_bytes % kPageSize != 0 ||
      superblock.data_page_count > kMaxSize / kPageSize ||
      superblock.data_page_count < kMinDiskSize / kPageSize / 4) {
    return MakeError(ErrorCode::kCorrupt, "invalid superblock: journal_bytes={} data_page_count={}",
                     superblock.journal_bytes, superblock.data_page_count);
  }
  const uint64_t formatted_size =
      superblock.GetDataOffset() + superblock.data_page_count * kPageSize;
  if (disk_size < formatted_size) {
    return MakeError(ErrorCode::kCorrupt, "the disk has {} bytes, but was formatted with {}",
                     disk_size, formatted_size);
  }
  return superblock;
}

Result<CheckpointMarker> ParseMarker(const Buffer& page) {
  if (IsZero(page)) return CheckpointMarker{};
  const std::optional<Buffer> payload = DecodeFrame(kMarkerMagic, page);
  if (!payload) return MakeError(ErrorCode::kCorrupt, "the disk's checkpoint marker is damaged");
  return Decode<CheckpointMarker>(*payload);
}

// An empty index has disk id 0, and matches a disk that has completed no checkpoint.
Result<> CheckIndexMatches(const IndexHeader& header, uint64_t disk_id, CheckpointMarker marker) {
  if (header.disk_id != 0 && header.disk_id != disk_id) {
    return MakeError(ErrorCode::kConflict, "the index belongs to disk {:016x}, not {:016x}",
                     header.disk_id, disk_id);
  }
  const bool is_older = header.checkpoint_number < marker.completed_number;
  if (is_older || header.checkpoint_number > marker.started_number) {
    return MakeError(
        ErrorCode::kConflict,
        "the index (checkpoint {}) is {} than the disk (checkpoint {}); restore the two "
        "from the same copy, or erase both",
        header.checkpoint_number, is_older ? "older" : "newer", marker.completed_number);
  }
  return {};
}

Result<> ValidateIndexState(const IndexState& state) {
  for (const auto& [region, used_count] : state.region_usage) {
    const uint64_t first_page = uint64_t{region} * kRegionPageCount;
    if (first_page >= state.data_page_count ||
        used_count > std::min<uint64_t>(state.data_page_count - first_page, kRegionPageCount)) {
      return MakeError(ErrorCode::kCorrupt,
                       "the index counts {} used pages in region {}, beyond the disk's {} pages",
                       used_count, region, state.data_page_count);
    }
  }
  if (state.header.replay_position.offset % kPageSize == 0) return {};
  return MakeError(ErrorCode::kCorrupt, "the index has the unaligned journal offset {}",
                   state.header.replay_position.offset);
}

std::unique_ptr<StoreState> MakeState(EventLoop& loop, Disk& disk, std::shared_ptr<Index> index,
                                      const Superblock& superblock, const IndexState& index_state,
                                      size_t memory_budget_bytes) {
  const size_t bitmap_bytes = memory_budget_bytes / 16;
  return std::unique_ptr<StoreState>(new StoreState{
      loop, index, IndexMonitor(loop, index), StoreDisk(loop, disk, superblock),
      Memtable(index_state.groups),
      SpaceAllocator(superblock.data_page_count, bitmap_bytes, index_state.region_usage),
      memory_budget_bytes - bitmap_bytes});
}

// Replays the journal into `state`, and returns the journal's head.
Task<Result<JournalPosition>> RecoverState(StoreState& state, JournalPosition replay_position) {
  Extents extents;
  const auto apply = [&](JournalRecord record) {
    for (const auto& [range, entry] : record.entries) {
      extents.insert(extents.end(), entry.extents.begin(), entry.extents.end());
    }
    state.memtable.Apply(std::move(record), /*sequence=*/0);
  };
  const JournalPosition head = CO_TRY(co_await ReplayJournal(state.disk, replay_position, apply));

  std::set<uint32_t> regions;
  for (const Extent& extent : extents) regions.insert(extent.first_page / kRegionPageCount);
  CO_TRY(co_await LoadRegions(state, {regions.begin(), regions.end()}));
  state.allocator.MarkAllocated(extents);

  // Later writes could otherwise complete a dropped batch, and a later replay would apply it.
  Buffer zeros = Buffer::AllocateAligned(kPageSize);
  std::fill_n(zeros.GetMutableData(), kPageSize, 0);
  std::vector<DiskWrite> writes;
  AddDiskWrite(writes, kJournalOffset + head.offset % state.disk.GetSuperblock().journal_bytes,
               std::move(zeros));
  CO_TRY(co_await state.disk.Write(std::move(writes), /*is_durable=*/true));
  co_return head;
}

Task<Result<std::unique_ptr<BlockStore>>> OpenLocalStore(EventLoop& loop, Disk& disk,
                                                         std::shared_ptr<Index> index,
                                                         StoreOptions options) {
  if (disk.GetSize() < kMinDiskSize || options.memory_budget_bytes < kMinMemoryBudget) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a store needs {} disk bytes and {} memory bytes, but has {} and {}",
                        kMinDiskSize, kMinMemoryBudget, disk.GetSize(),
                        options.memory_budget_bytes);
  }
  auto load_index = [index] { return LoadIndexState(*index); };
  IndexState index_state = CO_TRY(co_await RunBlocking(std::move(load_index)));
  const Buffer pages = CO_TRY(co_await disk.Read(0, kJournalOffset));
  const bool is_formatted = pages.GetView().starts_with(kSuperblockMagic);

  Superblock superblock;
  if (is_formatted) {
    superblock = CO_TRY(ParseSuperblock(pages, disk.GetSize(), options.cluster_id));
    const CheckpointMarker marker = CO_TRY(ParseMarker(pages.Slice(kMarkerOffset, kPageSize)));
    CO_TRY(CheckIndexMatches(index_state.header, superblock.disk_id, marker));
  } else {
    CO_TRY(co_await CheckDiskIsEmpty(disk));
    if (index_state.header.disk_id != 0) {
      co_return MakeError(ErrorCode::kConflict,
                          "the disk is empty, but the index belongs to disk {:016x}; remove the "
                          "index to format the disk",
                          index_state.header.disk_id);
    }
    superblock = CO_TRY(co_await FormatDisk(loop, disk, options));
  }
  index_state.header.disk_id = superblock.disk_id;
  index_state.data_page_count = superblock.data_page_count;
  CO_TRY(ValidateIndexState(index_state));

  std::unique_ptr<StoreState> state =
      MakeState(loop, disk, std::move(index), superblock, index_state, options.memory_budget_bytes);
  JournalPosition head;
  if (is_formatted) {
    head = CO_TRY(co_await RecoverState(*state, index_state.header.replay_position));
  }
  auto store = std::make_unique<LocalStore>(std::move(state), index_state, head);
  if (is_formatted) CO_TRY(co_await store->FinishRecovery());
  co_return store;
}

}  // namespace

Task<Result<std::unique_ptr<BlockStore>>> OpenBlockStore(EventLoop& loop, Disk& disk,
                                                         std::shared_ptr<Index> index,
                                                         StoreOptions options) {
  return OpenLocalStore(loop, disk, std::move(index), options);
}

}  // namespace wutong::store
