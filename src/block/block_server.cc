#include "block/block_server.h"

#include "block/floor_updater.h"
#include "block/resync_service.h"
#include "block/scrubber.h"
#include "block/sync_source.h"

namespace wutong {
namespace {

class BlockServerImpl final : public BlockServer {
 public:
  BlockServerImpl(Membership& membership, BlockStore& store, BlockServerOptions options)
      : server_(membership, store, options.is_background_throttled) {
    membership.Serve<WriteBlocksRequest>([this](CallHeader header, WriteBlocksRequest request) {
      return HandleWrite(header.sender, std::move(request));
    });
    membership.Serve<StageBlocksRequest>([this](CallHeader header, StageBlocksRequest request) {
      return HandleWrite(header.sender, MakeStagingWrite(std::move(request.blocks)));
    });
    membership.Serve<ReadBlockRequest>([this](CallHeader, ReadBlockRequest request) {
      return server_.replicas.Read(request.slice, ServingRole::kComplete);
    });
    membership.Serve<ReadOrRedirectRequest>(
        [this](CallHeader header, ReadOrRedirectRequest request) {
          return HandleReadOrRedirect(header.sender_node, request);
        });
    membership.Serve<ScanBlocksRequest>([this](CallHeader, ScanBlocksRequest request) {
      return server_.replicas.Scan(request.scan, ServingRole::kComplete);
    });
    membership.Serve<ReadCopyRequest>(
        [&store](CallHeader, ReadCopyRequest request) { return store.Read({request.number}); });
    ServeSyncRequests(server_);
    StartResyncService(server_);
    if (options.scrub_bytes_per_second > 0)
      membership.GetScope().Spawn(RunScrubber(server_, options));
    membership.GetScope().Spawn(RunFloorUpdater(membership, store, server_.replicas));
  }

  Task<Result<>> Stage(Incarnation writer, std::vector<Block> blocks) override {
    for (const Block& block : blocks) CO_TRY(ValidateBlock(block));
    co_return co_await server_.replicas.Write(writer, MakeStagingWrite(std::move(blocks)));
  }

  Task<Result<>> PersistStaged(GroupId group) override {
    return server_.replicas.PersistStaged(group);
  }

  Task<Result<Block>> Read(BlockNumber number) override {
    return server_.replicas.Read({number}, ServingRole::kPrimary);
  }

  Task<Result<ScanPage>> Scan(ScanRequest request) override {
    return server_.replicas.Scan(request, ServingRole::kPrimary);
  }

 private:
  static WriteBlocksRequest MakeStagingWrite(std::vector<Block> blocks) {
    return {.durability = Durability::kVisible, .blocks = std::move(blocks)};
  }

  Task<Result<EmptyResponse>> HandleWrite(Incarnation writer, WriteBlocksRequest request) {
    for (const Block& block : request.blocks) CO_TRY(ValidateBlock(block));
    CO_TRY(co_await server_.replicas.Write(writer, std::move(request)));
    co_return EmptyResponse{};
  }

  Task<Result<BlockOrRedirect>> HandleReadOrRedirect(NodeId reader, ReadOrRedirectRequest request) {
    if (reader != server_.membership.GetNodeId()) {
      Redirect redirect = hot_blocks_.AddReader(request.slice, request.size, reader,
                                                server_.membership.GetLoop().GetTime());
      if (!redirect.peers.empty()) {
        ++redirect_count_;
        co_return BlockOrRedirect{.redirect = std::move(redirect)};
      }
    }
    co_return BlockOrRedirect{
        CO_TRY(co_await server_.replicas.Read(request.slice, ServingRole::kComplete))};
  }

  ServerContext server_;
  HotBlockTracker hot_blocks_;
  int64_t& redirect_count_ = server_.GetMetric("block_redirects_total");
};

}  // namespace

std::unique_ptr<BlockServer> CreateBlockServer(Membership& membership, BlockStore& store,
                                               BlockServerOptions options) {
  return std::make_unique<BlockServerImpl>(membership, store, options);
}

}  // namespace wutong
