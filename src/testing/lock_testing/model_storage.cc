#include "lock_testing/model_storage.h"

namespace wutong::lock {
namespace {

class ModelBlockServer final : public block::BlockServer {
 public:
  ModelBlockServer(cluster::Membership& membership, ModelStorage& storage)
      : membership_(membership), storage_(storage) {
    for (const cluster::GroupRecord& group : membership.GetMap().groups) {
      primary_epochs_.emplace(primary_epochs_.size(), group.primary_epoch);
    }
    membership.AddMapObserver([this](const std::vector<GroupId>& groups) {
      for (const GroupId group : groups) {
        const Epoch epoch = membership_.GetMap().groups[group].primary_epoch;
        if (std::exchange(primary_epochs_[group], epoch) == epoch) continue;
        former_staged_.ApplyAll(staged_, GetGroupRange(group));
        staged_.EraseGroup(group);
      }
    });
  }

  Task<Result<>> Stage(Incarnation writer, std::vector<Block> blocks) override {
    CO_TRY(co_await AdmitCall(GetGroupId(blocks.at(0).range.first)));
    if (!membership_.GetMap().IsLive(writer)) {
      co_return MakeError(ErrorCode::kFenced, "incarnation {} is fenced", writer);
    }
    for (const Block& block : blocks) staged_.Apply(block);
    co_return {};
  }

  Task<Result<>> PersistStaged(GroupId group) override {
    CO_TRY(co_await AdmitCall(group));
    storage_.home.ApplyAll(staged_, GetGroupRange(group));
    co_return {};
  }

  Task<Result<std::vector<Block>>> ListStaged(cluster::DiskId /*disk*/, GroupId group,
                                              size_t /*max_bytes*/) override {
    BlockMap blocks;
    blocks.ApplyAll(former_staged_, GetGroupRange(group));
    blocks.ApplyAll(staged_, GetGroupRange(group));
    co_await DelayRandomly();
    co_return blocks.List(GetGroupRange(group));
  }

  Task<Result<Block>> Read(BlockNumber number) override {
    CO_TRY(co_await AdmitCall(GetGroupId(number)));
    if (storage_.corrupt_blocks.contains(number)) {
      co_return MakeError(ErrorCode::kCorrupt, "block {:#x} has no valid copy", number);
    }
    const Block block = MergeCopies({number}).Get(number);
    co_await DelayRandomly();
    co_return block;
  }

  Task<Result<ScanPage>> Scan(ScanRequest request) override {
    CO_TRY(co_await AdmitCall(GetGroupId(request.range.first)));
    ScanPage page{MergeCopies(request.range).List(request.range)};
    std::erase_if(page.blocks, [](const Block& block) { return !block.IsPresent(); });
    co_await DelayRandomly();
    co_return page;
  }

  std::map<cluster::DiskId, std::shared_ptr<store::BlockStore>> ListStores() const override {
    return {};
  }
  uint64_t GetDiscardedDataBlockCount(cluster::DiskId /*disk*/) const override { return 0; }
  void CacheBlock(Block /*block*/) override {}
  void SetCopySource(std::function<std::optional<Block>(BlockNumber)> /*source*/) override {}

 private:
  Task<> DelayRandomly() {
    const auto microseconds = membership_.GetLoop().GenerateRandom() % 1000;
    if (microseconds < 500) co_await Sleep(std::chrono::microseconds(microseconds));
  }

  Task<Result<>> AdmitCall(GroupId group) {
    co_await DelayRandomly();
    co_await membership_.WaitForLease();
    if (membership_.GetMap().groups[group].GetPrimary() != membership_.GetNodeId()) {
      co_return MakeError(ErrorCode::kUnavailable, "not the primary of group {}", group);
    }
    co_return {};
  }

  BlockMap MergeCopies(BlockRange range) const {
    BlockMap merged;
    merged.ApplyAll(storage_.home, range);
    merged.ApplyAll(staged_, range);
    return merged;
  }

  cluster::Membership& membership_;
  ModelStorage& storage_;
  BlockMap staged_;         // Lost when the group's primary changes.
  BlockMap former_staged_;  // Only ListStaged sees these.
  std::map<GroupId, Epoch> primary_epochs_;
};

class ModelBlockClient final : public block::BlockClient {
 public:
  explicit ModelBlockClient(ModelStorage& storage) : storage_(storage) {}

  Task<Result<Epoch>> Write(std::vector<Block> blocks, block::WriteOptions /*options*/) override {
    co_await Sleep(1ms);
    for (const Block& block : blocks) storage_.home.Apply(block);
    co_return 0;
  }

  Task<> Stage(std::vector<Block> /*blocks*/) override { AbortUnsupportedCall(); }
  Task<Result<Block>> Read(BlockSlice /*slice*/) override { AbortUnsupportedCall(); }
  Task<Result<ScanPage>> Scan(ScanRequest /*request*/, std::optional<NodeId> /*replica*/) override {
    AbortUnsupportedCall();
  }

 private:
  [[noreturn]] static void AbortUnsupportedCall() {
    AbortWithMessage("ModelBlockClient supports only Write");
  }

  ModelStorage& storage_;
};

}  // namespace

void BlockMap::Apply(const Block& block) {
  for (const Block& covered : List(block.range)) {
    if (block.range.count > 1 && block.version > covered.version) {
      blocks_[covered.range.first] = MakeTombstone({covered.range.first}, block.version);
    }
  }
  Block& stored = blocks_[block.range.first];
  if (block.version > stored.version) stored = block;
}

void BlockMap::ApplyAll(const BlockMap& other, BlockRange range) {
  for (const Block& block : other.List(range)) Apply(block);
}

void BlockMap::EraseGroup(GroupId group) {
  std::erase_if(blocks_, [group](const auto& entry) { return GetGroupId(entry.first) == group; });
}

Block BlockMap::Get(BlockNumber number) const {
  const auto entry = blocks_.find(number);
  return entry != blocks_.end() ? entry->second : MakeTombstone({number}, 0);
}

std::vector<Block> BlockMap::List(BlockRange range) const {
  std::vector<Block> blocks;
  for (auto entry = blocks_.lower_bound(range.first);
       entry != blocks_.end() && range.Contains(entry->first); ++entry) {
    blocks.push_back(entry->second);
  }
  return blocks;
}

std::unique_ptr<block::BlockServer> CreateModelBlockServer(cluster::Membership& membership,
                                                           ModelStorage& storage) {
  return std::make_unique<ModelBlockServer>(membership, storage);
}

std::unique_ptr<block::BlockClient> CreateModelBlockClient(ModelStorage& storage) {
  return std::make_unique<ModelBlockClient>(storage);
}

}  // namespace wutong::lock
