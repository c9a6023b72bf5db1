#include "fsck/history_check.h"

#include "block/local_replicas.h"
#include "fs/snapshots/block_history.h"
#include "runtime/combinators.h"

namespace wutong::fsck {
namespace {

Task<Result<>> RecordHistory(const cluster::ClusterMap& map, block::BlockClient& client,
                             BlockNumber number, fs::BlockReferences live,
                             ReferenceRecorder& recorder,
                             std::vector<BlockNumber>& corrupt_blocks) {
  std::set<BlockNumber> retained;
  for (const fs::PreImage& image : live.history.pre_images) {
    retained.insert(image.number);
    const GroupId group = GetGroupId(image.number);
    if (group >= map.groups.size() || !map.groups[group].GetPrimary()) continue;
    const Result<Block> stored = co_await client.Read({image.number});
    if (block::IsCorrupt(stored)) {
      corrupt_blocks.push_back(image.number);
    } else if (const auto references = fs::DecodeReferences(CO_TRY(stored).data)) {
      for (const auto& [block, size] : references->data_blocks) retained.insert(block);
    }
  }
  for (const auto& [block, size] : live.data_blocks) retained.erase(block);
  const fs::InodeNumber owner = live.history.owner == 0 ? number : live.history.owner;
  for (const BlockNumber block : retained) {
    recorder.AddDataReference({.block = block, .file = owner, .page = number, .is_retained = true});
  }
  co_return {};
}

}  // namespace

Task<Result<std::vector<BlockNumber>>> RecordHistories(const cluster::ClusterMap& map,
                                                       block::BlockClient& client,
                                                       const std::vector<Block>& blocks,
                                                       ReferenceRecorder& recorder) {
  std::vector<BlockNumber> corrupt_blocks;
  if (map.snapshots.generation == 0) co_return corrupt_blocks;
  std::vector<Task<Result<>>> tasks;
  for (const Block& block : blocks) {
    std::optional<fs::BlockReferences> references = fs::DecodeReferences(block.data);
    if (!references || references->history.pre_images.empty()) continue;
    tasks.push_back(RecordHistory(map, client, block.range.first, *std::move(references), recorder,
                                  corrupt_blocks));
  }
  CO_TRY(co_await WhenAllSucceed(std::move(tasks)));
  co_return corrupt_blocks;
}

}  // namespace wutong::fsck
