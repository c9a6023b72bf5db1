#include <fcntl.h>

#include "fs/layout.h"
#include "fuzz/fuzz_targets.h"
#include "sim/path_client.h"
#include "sim/simulated_farm.h"
#include "wal/log_format.h"

namespace wutong::fuzz {
namespace {

constexpr size_t kMaxMutationCount = 3;
constexpr Duration kTimeout = 5s;
constexpr std::array kFilePaths = {"/small", "/large", "/striped/0", "/logged"};

Task<Result<>> CreateTree(sim::PathClient client, wal::WriteAheadLog& log) {
  CO_TRY(co_await client.WriteFile("/small", "x"));
  const fs::HandleId handle = CO_TRY(co_await client.Open("/large", O_CREAT | O_WRONLY));
  CO_TRY(co_await client.Write(handle, 0, std::string(10 * kKiB, 'x')));
  CO_TRY(co_await client.Write(handle, fs::kPageSpan, "x"));
  CO_TRY(co_await client.Close(handle));
  CO_TRY(co_await client.MakeDirectory("/striped"));
  for (size_t i = 0; i <= fs::kMaxInlineEntryCount; ++i) {
    CO_TRY(co_await client.Link("/small", fmt::format("/striped/{}", i)));
  }
  co_await log.Checkpoint();
  co_return co_await client.WriteFile("/logged", std::string(10 * kKiB, 'x'));
}

// Returns whether every call succeeded.
Task<bool> UseTree(sim::PathClient client) {
  bool is_intact = (co_await client.ListDirectory("/striped")).has_value();
  for (const char* path : kFilePaths) {
    const Result<fs::HandleId> handle = co_await client.Open(path, O_RDWR);
    is_intact &= handle.has_value();
    if (!handle) continue;
    for (const uint64_t offset : {uint64_t{0}, fs::kPageSpan}) {
      is_intact &= (co_await client.Read(*handle, offset, 16 * kKiB)).has_value();
    }
    is_intact &= (co_await client.Write(*handle, 5, "y")).has_value();
    is_intact &= (co_await client.Close(*handle)).has_value();
    is_intact &= (co_await client.Unlink(path)).has_value();
  }
  co_return (co_await client.WriteFile("/striped/new", "x")).has_value() && is_intact;
}

// Returns a mutated copy of `data` if that holds a T, after `prefix_size` bytes.
template <typename T>
std::optional<Buffer> MutateStructure(const Buffer& data, size_t prefix_size, FuzzInput& input) {
  Result<T> value = DecodeTagged<T>(data.Slice(prefix_size, data.size() - prefix_size));
  if (!value) return std::nullopt;
  input.MutateValue(*value);
  return prefix_size == 0 ? EncodeTagged(*value) : wal::EncodeSlot(*value);
}

Buffer MutateBlockData(const Buffer& data, FuzzInput& input) {
  std::optional<Buffer> result = MutateStructure<fs::Inode>(data, 0, input);
  if (!result) result = MutateStructure<fs::Bucket>(data, 0, input);
  if (!result) result = MutateStructure<fs::MapPage>(data, 0, input);
  if (!result) result = MutateStructure<fs::GroupHeader>(data, 0, input);
  if (!result) result = MutateStructure<wal::LogRecord>(data, 1, input);
  if (!result) result = MutateStructure<wal::LogCheckpoint>(data, 1, input);
  return result && result->size() <= kMaxBlockSize ? *result
                                                   : Buffer::CopyFrom(input.ReadString() + 'x');
}

// Keeps only a few buckets, which would otherwise outnumber all other structures.
std::vector<Block> ListStoredBlocks(sim::SimulatedFarm& farm) {
  block::BlockClient& client = *farm.GetNode(1)->GetIncarnation()->block_client;
  std::vector<Block> blocks;
  int bucket_count = 0;
  for (size_t group = 0; group < farm.GetLatestMap().groups.size(); ++group) {
    BlockRange range = GetGroupRange(group);
    while (range.count > 0) {
      const ScanPage page = farm.RunTask(1, client.Scan({range})).value();
      for (const Block& block : page.blocks) {
        if (!DecodeTagged<fs::Bucket>(block.data) || ++bucket_count <= 2) blocks.push_back(block);
      }
      range = page.remainder;
    }
  }
  return blocks;
}

}  // namespace

bool FuzzFileSystem(FuzzInput& input) {
  sim::SimulatedFarm farm({.node_count = 4, .diskless_node_count = 1});
  CHECK(farm.RunTask(3, sim::PathClient(farm.GetFileSystem(3)).ListDirectory("/")));
  CHECK(farm.RunTask(3, CreateTree(sim::PathClient(farm.GetFileSystem(3)),
                                   *farm.GetNode(3)->GetIncarnation()->log)));
  farm.KillNode(3);  // Its log is replayed when its lease has expired.

  const std::vector<Block> blocks = ListStoredBlocks(farm);
  for (const Block& block : blocks) input.AddKnownValue(block.range.first);
  for (size_t i = 0; i < kMaxMutationCount && !input.IsEmpty(); ++i) {
    const Block& block = blocks[input.ReadIndex(blocks.size())];
    const Block mutated =
        MakeBlock(block.range.first, block.version + 1 + i, MutateBlockData(block.data, input));
    for (const size_t index : farm.ListReplicaIndexes(GetGroupId(block.range.first))) {
      CHECK(farm.RunTask(index, farm.GetStore(index).Write({mutated}, {})));
    }
  }
  // A log that cannot be replayed stalls the files that it covers, until the operator gives it up.
  if (!farm.WaitUntilHealthy(kTimeout)) return false;
  std::ignore = farm.RunFileSystemCheck(1);
  return farm.GetSimulator()
      .TryRunTask(farm.GetMachine(1), UseTree(sim::PathClient(farm.GetFileSystem(1))), kTimeout)
      .value_or(false);
}

}  // namespace wutong::fuzz
