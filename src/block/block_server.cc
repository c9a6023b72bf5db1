#include "block/block_server.h"

#include "block/floor_updater.h"
#include "block/local_replicas.h"

namespace wutong {
namespace {

class BlockServerImpl final : public BlockServer {
 public:
  BlockServerImpl(Membership& membership, BlockStore& store, BlockServerOptions options)
      : throttle_(membership.GetLoop(), options.is_background_throttled),
        replicas_(membership, store, throttle_) {
    membership.Serve<WriteBlocksRequest>([this](CallHeader header, WriteBlocksRequest request) {
      return HandleWrite(header.sender, std::move(request));
    });
    membership.Serve<StageBlocksRequest>([this](CallHeader header, StageBlocksRequest request) {
      return HandleWrite(header.sender, MakeStagingWrite(std::move(request.blocks)));
    });
    membership.Serve<ReadBlockRequest>([this](CallHeader, ReadBlockRequest request) {
      return replicas_.Read(request.slice, ServingRole::kComplete);
    });
    membership.Serve<ScanBlocksRequest>([this](CallHeader, ScanBlocksRequest request) {
      return replicas_.Scan(request.scan, ServingRole::kComplete);
    });
    membership.Serve<ReadCopyRequest>(
        [&store](CallHeader, ReadCopyRequest request) { return store.Read({request.number}); });
    membership.GetScope().Spawn(RunFloorUpdater(membership, store, replicas_));
  }

  Task<Result<>> Stage(Incarnation writer, std::vector<Block> blocks) override {
    CO_TRY(ValidateBlocks(blocks));
    co_return co_await replicas_.Write(writer, MakeStagingWrite(std::move(blocks)));
  }

  Task<Result<>> PersistStaged(GroupId group) override { return replicas_.PersistStaged(group); }

  Task<Result<Block>> Read(BlockNumber number) override {
    return replicas_.Read({number}, ServingRole::kPrimary);
  }

  Task<Result<ScanPage>> Scan(ScanRequest request) override {
    return replicas_.Scan(request, ServingRole::kPrimary);
  }

 private:
  static WriteBlocksRequest MakeStagingWrite(std::vector<Block> blocks) {
    return {.durability = Durability::kVisible, .blocks = std::move(blocks)};
  }

  Task<Result<EmptyResponse>> HandleWrite(Incarnation writer, WriteBlocksRequest request) {
    CO_TRY(ValidateBlocks(request.blocks));
    CO_TRY(co_await replicas_.Write(writer, std::move(request)));
    co_return EmptyResponse{};
  }

  BackgroundThrottle throttle_;
  LocalReplicas replicas_;
};

}  // namespace

std::unique_ptr<BlockServer> CreateBlockServer(Membership& membership, BlockStore& store,
                                               BlockServerOptions options) {
  return std::make_unique<BlockServerImpl>(membership, store, options);
}

}  // namespace wutong
