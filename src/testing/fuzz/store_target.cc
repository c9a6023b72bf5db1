#include "fuzz/fuzz_targets.h"
#include "sim_runtime/simulator.h"
#include "store/manifest.h"
#include "store/open_store.h"
#include "store/stamped_frame.h"
#include "store/superblock.h"

namespace wutong::fuzz {
namespace {

using namespace store;

constexpr size_t kMaxStepCount = 4;
const store::StoreOptions kOptions{.cluster_id = 1, .journal_bytes = 256 * kKiB};
constexpr std::array<size_t, 3> kBlockSizes = {100, 5000, 200 * kKiB};

Task<> WriteBlocks(store::BlockStore& store, BlockNumber first_number) {
  for (size_t i = 0; i < kBlockSizes.size(); ++i) {
    const Buffer data = Buffer::CopyFrom(std::string(kBlockSizes[i], 'x'));
    std::ignore = co_await store.Write({MakeBlock(first_number + i, first_number, data)}, {});
  }
}

Task<> ExerciseStore(store::BlockStore& store) {
  for (const GroupId group : store.ListGroups()) {
    const BlockRange range = GetGroupRange(group);
    std::ignore = co_await store.Scan({range});
    std::ignore = co_await store.ListSummaries(range, 100);
    std::ignore = co_await store.ListDigests(range);
  }
  for (BlockNumber number = 0; number < 16; ++number) {
    std::ignore = co_await store.Read({number, /*first_chunk=*/static_cast<uint32_t>(number % 2)});
  }
  co_await WriteBlocks(store, 2);
  std::ignore = co_await store.RefreshDigests();
}

template <typename T>
Buffer MutateEncoding(const Buffer& encoded, FuzzInput& input) {
  T value = Decoder(encoded).ReadValue<T>();
  input.MutateValue(value);
  return Encode(value);
}

// Changes bytes of a leaf and fields of the manifest, and gives them valid checksums.
Task<Result<>> MutateIndex(EventLoop& loop, Disk& device, FuzzInput& input) {
  store::Superblock superblock =
      *CO_TRY(co_await store::FindSuperblock(device, kOptions.cluster_id));
  store::StoreDisk disk(loop, device, superblock);
  store::Manifest manifest = CO_TRY(co_await ReadManifest(disk, *superblock.manifest)).manifest;
  store::PagePointer& root = manifest.groups.at(0).root->pointer;
  std::string leaf(CO_TRY(co_await disk.ReadPage(root, store::CopySelection::kAll)).GetView());
  for (size_t count = input.ReadIndex(4); count > 0; --count) {
    const size_t offset = input.ReadByte();
    leaf[offset] = static_cast<char>(input.ReadByte());
  }

  const auto make_batch = [&disk](uint64_t first_page, uint32_t page_count) {
    store::PageBatch batch(disk);
    batch.AddExtents(
        {store::Extents{{first_page, page_count}}, store::Extents{{first_page + 500, page_count}}});
    return batch;
  };
  constexpr uint64_t kFirstFreePage = 2000;
  store::PageBatch leaf_batch = make_batch(kFirstFreePage, 1);
  root = leaf_batch.AddPage(leaf);
  CO_TRY(co_await leaf_batch.Finish());
  input.MutateValue(manifest);
  const uint64_t page_count = CountManifestPages(manifest);
  store::PageBatch batch = make_batch(kFirstFreePage + 1, page_count);
  superblock.manifest = WriteManifest(manifest, page_count, batch).front();
  CO_TRY(co_await batch.Finish());
  co_return co_await disk.WriteSuperblock(superblock);
}

Task<> MutateFrame(sim_runtime::SimulatedDisk& disk, FuzzInput& input) {
  std::vector<std::pair<uint64_t, Buffer>> frames;
  for (const uint64_t offset : disk.ListPageOffsets()) {
    if (offset >= store::kJournalOffset + kOptions.journal_bytes) break;
    const Buffer pages = (co_await disk.Read(offset, 4 * store::kPageSize)).value();
    if (pages.GetView().starts_with("WUTONG")) frames.emplace_back(offset, pages);
  }
  const auto& [offset, pages] = frames[input.ReadIndex(frames.size())];
  const std::string_view magic = pages.GetView().substr(0, store::kBatchMagic.size());
  Buffer payload = store::DecodeFrame(magic, pages).value_or(Buffer());
  if (magic == store::kSuperblockMagic) payload = MutateEncoding<store::Superblock>(payload, input);
  if (magic == store::kBatchMagic) {
    payload = MutateEncoding<std::pair<store::BatchHeader, store::JournalRecord>>(payload, input);
  }
  std::vector<Buffer> segments{store::EncodeFrame(magic, {{payload}})};
  CHECK(co_await disk.Write(offset, std::move(segments), /*is_durable=*/true));
}

}  // namespace

bool FuzzStore(FuzzInput& input) {
  sim_runtime::Simulator simulator;
  sim_runtime::SimulatedMachine& machine = simulator.AddMachine();
  sim_runtime::SimulatedDisk& disk = machine.AddDisk(16 * kMiB);
  const auto open_store = [&] {
    return simulator.RunTask(machine, store::OpenBlockStore(machine, disk, kOptions));
  };
  // The first blocks reach the index, and the others stay in the journal.
  store::BlockStore& original = machine.Adopt(open_store().value());
  simulator.RunTask(machine, WriteBlocks(original, 1));
  simulator.RunFor(10s);
  simulator.RunTask(machine, WriteBlocks(original, 8));
  machine.Kill();

  if (input.ReadIndex(2) == 1) CHECK(simulator.RunTask(machine, MutateIndex(machine, disk, input)));
  for (size_t i = 0; i < kMaxStepCount && !input.IsEmpty(); ++i) {
    simulator.RunTask(machine, MutateFrame(disk, input));
  }
  Result<std::unique_ptr<store::BlockStore>> store = open_store();
  if (!store) return false;
  simulator.RunTask(machine, ExerciseStore(machine.Adopt(*std::move(store))));
  simulator.RunFor(10s);
  machine.Kill();
  return true;
}

bool FuzzStampedFrame(FuzzInput& input) {
  const StampedFrame codec(/*journal_id=*/1, /*sequence=*/2);
  std::string bytes(input.ReadByte() * 97, '\0');
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = static_cast<char>(index / 3);
  const Buffer payload = Buffer::CopyFrom(bytes);
  Buffer frame = codec.EncodeFrame({&payload, 1});
  const Buffer old_frame = StampedFrame(1, 1).EncodeFrame({&payload, 1});

  std::set<size_t> changed_pages;
  std::set<size_t> unreadable_pages;
  for (size_t count = input.ReadIndex(8); count > 0; --count) {
    const size_t offset = input.ReadIndex(frame.size() / kSectorSize) * kSectorSize;
    char* const sector = frame.GetMutableData() + offset;
    changed_pages.insert(offset / kPageSize);
    const size_t kind = input.ReadIndex(4);
    if (kind == 0) unreadable_pages.insert(offset / kPageSize);
    if (kind == 1) std::copy_n(old_frame.data() + offset, kSectorSize, sector);
    if (kind == 2) std::fill_n(sector, kSectorSize, input.ReadByte());
    if (kind == 3) sector[kSectorSize - 1 - input.ReadByte()] ^= 1;
  }
  const StampedFrame::Contents contents =
      codec.DecodeFrame(frame, [&](size_t page) { return unreadable_pages.contains(page); });
  CHECK(contents.payload ? *contents.payload == payload : changed_pages.size() > 1);
  return contents.payload.has_value();
}

}  // namespace wutong::fuzz
