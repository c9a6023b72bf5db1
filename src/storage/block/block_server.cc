#include "block/block_server.h"

#include "block/floor_updater.h"
#include "block/recent_blocks.h"
#include "block/resync_service.h"
#include "block/scrubber.h"
#include "block/sync_source.h"

namespace wutong::block {
namespace {

// The store's index holds smaller blocks, and caches them itself.
constexpr size_t kMinCachedSize = 512;

class BlockServerImpl final : public BlockServer {
 public:
  BlockServerImpl(cluster::Membership& membership, store::BlockStore& store,
                  BlockServerOptions options)
      : server_(membership, store, options.is_background_throttled),
        recent_blocks_(options.metadata_cache_bytes) {
    membership.Serve<WriteBlocksRequest>(
        [this](rpc::CallHeader header, WriteBlocksRequest request) {
          return HandleWrite(header.sender, std::move(request));
        });
    membership.Serve<StageBlocksRequest>(
        [this](rpc::CallHeader header, StageBlocksRequest request) {
          return HandleWrite(header.sender, MakeStagingWrite(std::move(request.blocks)));
        });
    membership.Serve<ReadBlockRequest>([this](rpc::CallHeader, ReadBlockRequest request) {
      return server_.replicas.Read(request.slice, ServingRole::kComplete);
    });
    membership.Serve<ReadOrRedirectRequest>(
        [this](rpc::CallHeader header, ReadOrRedirectRequest request) {
          return HandleReadOrRedirect(header.sender_node, request);
        });
    membership.Serve<ScanBlocksRequest>([this](rpc::CallHeader, ScanBlocksRequest request) {
      return server_.replicas.Scan(request.scan, ServingRole::kComplete);
    });
    membership.Serve<ReadCopyRequest>([&store](rpc::CallHeader, ReadCopyRequest request) {
      return store.Read({request.number});
    });
    ServeSyncRequests(server_);
    StartResyncService(server_);
    if (options.scrub_bytes_per_second > 0) {
      membership.GetScope().Spawn(RunScrubber(server_, options));
    }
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
    std::optional<Block> block = recent_blocks_.Extract(number);
    if (!block && copy_source_) block = copy_source_(number);
    // A slice of no chunks yields the version without reading the disk.
    if (!block ||
        block->version !=
            CO_TRY(co_await server_.replicas.Read({number, 0, 0}, ServingRole::kPrimary)).version) {
      block = CO_TRY(co_await server_.replicas.Read({number}, ServingRole::kPrimary));
      if (block->data.size() < kMinCachedSize) co_return *std::move(block);
      // The bytes may be a part of a larger, page-aligned buffer.
      block->data = Buffer::CopyFrom(block->data.GetView());
    }
    recent_blocks_.Insert(*block);
    co_return *std::move(block);
  }

  Task<Result<ScanPage>> Scan(ScanRequest request) override {
    return server_.replicas.Scan(request, ServingRole::kPrimary);
  }

  void CacheBlock(Block block) override {
    recent_blocks_.Extract(block.range.first);
    recent_blocks_.Insert(std::move(block));
  }

  void SetCopySource(std::function<std::optional<Block>(BlockNumber)> source) override {
    copy_source_ = std::move(source);
  }

 private:
  static WriteBlocksRequest MakeStagingWrite(std::vector<Block> blocks) {
    return {.durability = store::Durability::kVisible, .blocks = std::move(blocks)};
  }

  Task<Result<WriteBlocksResponse>> HandleWrite(Incarnation writer, WriteBlocksRequest request) {
    for (const Block& block : request.blocks) {
      CO_TRY(ValidateBlock(block));
      if (!block.IsPresent()) recent_blocks_.EraseRange(block.range);
    }
    CO_TRY(co_await server_.replicas.Write(writer, std::move(request)));
    const store::StoreUsage usage = server_.store.GetUsage();
    co_return WriteBlocksResponse{
        cluster::EncodeUtilization(usage.used_bytes, usage.capacity_bytes)};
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
  RecentBlocks recent_blocks_;  // Those that the lock master has read.
  std::function<std::optional<Block>(BlockNumber)> copy_source_;
  HotBlockTracker hot_blocks_;
  int64_t& redirect_count_ = server_.GetMetric("block_redirects_total");
};

}  // namespace

cluster::DiskStatus GetDiskStatus(const store::BlockStore& store) {
  const store::StoreUsage usage = store.GetUsage();
  return {usage.capacity_bytes, usage.used_bytes, store.GetWriteCounter(),
          store.IsMakingProgress()};
}

std::unique_ptr<BlockServer> CreateBlockServer(cluster::Membership& membership,
                                               store::BlockStore& store,
                                               BlockServerOptions options) {
  return std::make_unique<BlockServerImpl>(membership, store, options);
}

}  // namespace wutong::block
