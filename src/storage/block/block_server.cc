#include "block/block_server.h"

#include "block/block_regions.h"
#include "block/disk_server.h"
#include "block/recent_blocks.h"
#include "block/request_admission.h"
#include "block/sync_source.h"
#include "runtime/bulk_work.h"

namespace wutong::block {
namespace {

// The store's index holds smaller blocks, and caches them itself.
constexpr size_t kMinCachedSize = 512;
// A read of a whole block does not name its size, and most such blocks are small.
constexpr size_t kMaxAssumedReadSize = 128 * kKiB;

class BlockServerImpl final : public BlockServer {
 public:
  BlockServerImpl(cluster::Membership& membership, cluster::LocalDisks& disks,
                  BlockServerOptions options)
      : membership_(membership),
        admission_(membership, options.request_bytes),
        disks_(membership, disks, options),
        recent_blocks_(options.metadata_cache_bytes) {
    membership.Serve<WriteBlocksRequest>(
        [this](rpc::CallHeader header, WriteBlocksRequest request) {
          return HandleWrite(header.sender, std::move(request), header.sender_node);
        });
    membership.Serve<StageBlocksRequest>(
        [this](rpc::CallHeader header, StageBlocksRequest request) {
          return HandleWrite(header.sender, MakeStagingWrite(std::move(request.blocks)),
                             header.sender_node);
        });
    membership.Serve<ReadBlockRequest>([this](rpc::CallHeader header, ReadBlockRequest request) {
      const size_t size = size_t{request.slice.chunk_count} * kChecksumChunkSize;
      return HandleRead(header.sender_node, request.slice, std::min(size, kMaxAssumedReadSize));
    });
    membership.Serve<ReadOrRedirectRequest>(
        [this](rpc::CallHeader header, ReadOrRedirectRequest request) {
          return HandleReadOrRedirect(header.sender_node, request);
        });
    membership.Serve<ScanBlocksRequest>([this](rpc::CallHeader, ScanBlocksRequest request) {
      if (request.verifies_index) return VerifyIndex(request.scan.range);
      return ScanReplica(request.scan, ServingRole::kComplete);
    });
    membership.Serve<ReadCopyRequest>([this](rpc::CallHeader, ReadCopyRequest request) {
      return disks_.RunOnDisk(request.disk, [request](ServerContext& server) {
        return request.is_hidden ? server.store.ReadHiddenBlock(request.number)
                                 : server.store.Read({request.number});
      });
    });
    ServeSyncRequests(membership, disks_);
    disks_.Start();
  }

  Task<Result<>> Stage(Incarnation writer, std::vector<Block> blocks) override {
    CO_TRY(
        co_await HandleWrite(writer, MakeStagingWrite(std::move(blocks)), membership_.GetNodeId()));
    co_return {};
  }

  Task<Result<>> PersistStaged(GroupId group) override {
    return RunOnCompleteReplica(
        group, [group](ServerContext& server) { return server.replicas.PersistStaged(group); });
  }

  Task<Result<std::vector<Block>>> ListStaged(cluster::DiskId disk, GroupId group,
                                              size_t max_bytes) override {
    return disks_.RunOnDisk(disk, [group, max_bytes](ServerContext& server) {
      return server.replicas.ListStaged(group, max_bytes);
    });
  }

  Task<Result<Block>> Read(BlockNumber number) override {
    std::optional<Block> block = recent_blocks_.Extract(number);
    if (!block && copy_source_) block = copy_source_(number);
    // A slice of no chunks yields the version without reading the disk.
    if (!block || block->version !=
                      CO_TRY(co_await ReadReplica({number, 0, 0}, ServingRole::kPrimary)).version) {
      block = CO_TRY(co_await ReadReplica({number}, ServingRole::kPrimary));
      if (block->data.size() < kMinCachedSize) co_return *std::move(block);
      // The bytes may be a part of a larger, page-aligned buffer.
      block->data = Buffer::CopyFrom(block->data.GetView());
    }
    recent_blocks_.Insert(*block);
    co_return *std::move(block);
  }

  Task<Result<ScanPage>> Scan(ScanRequest request) override {
    return ScanReplica(request, ServingRole::kPrimary);
  }

  void CacheBlock(Block block) override {
    recent_blocks_.Extract(block.range.first);
    recent_blocks_.Insert(std::move(block));
  }

  void SetCopySource(std::function<std::optional<Block>(BlockNumber)> source) override {
    copy_source_ = std::move(source);
  }

  std::map<cluster::DiskId, std::shared_ptr<store::BlockStore>> ListStores() const override {
    std::map<cluster::DiskId, std::shared_ptr<store::BlockStore>> stores;
    for (const auto& [id, server] : disks_.GetServers()) stores[id] = server->GetStore();
    return stores;
  }
  uint64_t GetDiscardedDataBlockCount(cluster::DiskId disk) const override {
    const auto server = disks_.GetServers().find(disk);
    if (server == disks_.GetServers().end()) return 0;
    return server->second->GetContext().replicas.GetDiscardedDataBlockCount();
  }

 private:
  static WriteBlocksRequest MakeStagingWrite(std::vector<Block> blocks) {
    return {.durability = store::Durability::kVisible, .blocks = std::move(blocks)};
  }

  template <typename Response>
  Response RefuseRequest(GroupId group) const {
    co_return MakeError(ErrorCode::kUnavailable, "node {} has no complete replica of group {}",
                        membership_.GetNodeId(), group);
  }

  template <typename Start>
  std::invoke_result_t<Start, ServerContext&> RunOnCompleteReplica(GroupId group, Start start) {
    const cluster::DiskList disks = ListLocalDisks(group, /*must_be_complete=*/true);
    if (disks.empty()) return RefuseRequest<std::invoke_result_t<Start, ServerContext&>>(group);
    return disks_.RunOnDisk(disks.front(), std::move(start));
  }

  Task<Result<Block>> ReadReplica(BlockSlice slice, ServingRole role) {
    return RunOnCompleteReplica(GetGroupId(slice.number), [slice, role](ServerContext& server) {
      return server.replicas.Read(slice, role);
    });
  }

  Task<Result<ScanPage>> ScanReplica(ScanRequest request, ServingRole role) {
    CO_TRY(ValidateRange(request.range));
    co_return co_await RunOnCompleteReplica(
        GetGroupId(request.range.first),
        [request, role](ServerContext& server) { return server.replicas.Scan(request, role); });
  }

  Task<Result<ScanPage>> VerifyIndex(BlockRange range) {
    const store::IndexVerification verification = CO_TRY(co_await RunOnCompleteReplica(
        GetGroupId(range.first),
        [range](ServerContext& server) { return server.store.VerifyIndex(range); }));
    co_return ScanPage{.remainder = verification.remainder};
  }

  // A group is on two disks of a node while it moves from one to the other.
  cluster::DiskList ListLocalDisks(GroupId group, bool must_be_complete) const {
    const cluster::ClusterMap& map = membership_.GetMap();
    cluster::DiskList disks;
    if (group >= map.groups.size()) return disks;
    for (const cluster::Replica& replica : map.groups[group].write_set) {
      if (replica.node == membership_.GetNodeId() && (replica.is_complete || !must_be_complete)) {
        disks.push_back(replica.disk);
      }
    }
    return disks;
  }

  cluster::DiskList ListDestinations(const WriteBlocksRequest& request, const Block& block) const {
    return ListLocalDisks(GetGroupId(block.range.first),
                          request.durability == store::Durability::kVisible);
  }

  Task<Result<>> WriteToDisk(cluster::DiskId disk, Incarnation writer, WriteBlocksRequest request) {
    return disks_.RunOnDisk(
        disk, [writer, request = std::move(request)](ServerContext& server) mutable {
          const bool needs_map_save = server.map_save_progress->IsSavePending() &&
                                      request.durability != store::Durability::kVisible;
          return needs_map_save ? WriteAndWaitForMapSave(server, writer, std::move(request))
                                : server.replicas.Write(writer, std::move(request));
        });
  }

  static Task<Result<>> WriteAndWaitForMapSave(ServerContext& server, Incarnation writer,
                                               WriteBlocksRequest request) {
    Task<> map_save = server.map_save_progress->WaitForSave();
    CO_TRY(co_await server.replicas.Write(writer, std::move(request)));
    co_await std::move(map_save);
    co_return {};
  }

  Task<Result<>> WriteToSeveralDisks(cluster::DiskList disks, Incarnation writer,
                                     WriteBlocksRequest request) {
    std::vector<Task<Result<>>> writes;
    for (const cluster::DiskId disk : disks) {
      WriteBlocksRequest part = request;
      std::erase_if(part.blocks, [&](const Block& block) {
        return std::ranges::count(ListDestinations(request, block), disk) == 0;
      });
      writes.push_back(WriteToDisk(disk, writer, std::move(part)));
    }
    CO_TRY(co_await WhenAllSucceed(std::move(writes)));
    co_return {};
  }

  // A write to several disks counts against that of its first block.
  Result<RequestAdmission::Permit> AdmitWrite(NodeId sender, const WriteBlocksRequest& request) {
    if (request.blocks.empty()) return {};
    const cluster::DiskList disks = ListDestinations(request, request.blocks.front());
    if (disks.empty()) return {};
    size_t data_size = 0;
    for (const Block& block : request.blocks) data_size += sizeof(block) + block.data.size();
    return admission_.Admit(sender, {disks.front(), request.is_file_data}, data_size);
  }

  // Only file data is refused. Recoveries and checks read the other blocks, a few at a time.
  Task<Result<Block>> HandleRead(NodeId reader, BlockSlice slice, size_t size) {
    const cluster::DiskList disks =
        ListLocalDisks(GetGroupId(slice.number), /*must_be_complete=*/true);
    const uint64_t index = GetBlockIndex(slice.number);
    RequestAdmission::Permit permit;
    if (!disks.empty() && index >= kFirstFileDataIndex && index < kFirstCommitRecordIndex) {
      permit = CO_TRY(admission_.Admit(reader, {disks.front(), /*is_file_data=*/true}, size));
    }
    co_return co_await ReadReplica(slice, ServingRole::kComplete);
  }

  Task<Result<WriteBlocksResponse>> HandleWrite(Incarnation writer, WriteBlocksRequest request,
                                                NodeId sender) {
    const RequestAdmission::Permit permit = CO_TRY(AdmitWrite(sender, request));
    for (const Block& block : request.blocks) {
      // File data is written once, so a later request may overtake it.
      if (request.is_file_data && ShouldOffload(block.data.size())) {
        CO_TRY(co_await RunBulkWork(block.data.size(), [block] { return ValidateBlock(block); }));
      } else {
        CO_TRY(ValidateBlock(block));
      }
    }
    cluster::DiskList disks;
    for (const Block& block : request.blocks) {
      if (!block.IsPresent()) recent_blocks_.EraseRange(block.range);
      const cluster::DiskList destinations = ListDestinations(request, block);
      if (destinations.empty()) {
        const bool is_staging = request.durability == store::Durability::kVisible;
        stale_epoch_count_ += !is_staging;
        co_return MakeError(is_staging ? ErrorCode::kUnavailable : ErrorCode::kStaleEpoch,
                            "node {} has no replica of group {} for this write",
                            membership_.GetNodeId(), GetGroupId(block.range.first));
      }
      for (const cluster::DiskId disk : destinations) {
        if (std::ranges::count(disks, disk) == 0) disks.push_back(disk);
      }
    }
    CO_TRY(co_await (disks.size() == 1 ? WriteToDisk(disks.front(), writer, std::move(request))
                                       : WriteToSeveralDisks(disks, writer, std::move(request))));
    WriteBlocksResponse response;
    for (const cluster::DiskId disk : disks) {
      const auto server = disks_.GetServers().find(disk);
      if (server == disks_.GetServers().end()) continue;
      const store::StoreUsage usage = server->second->GetStore()->GetUsage();
      response.utilizations.emplace_back(
          disk, cluster::EncodeUtilization(usage.used_bytes, usage.capacity_bytes));
    }
    co_return response;
  }

  Task<Result<BlockOrRedirect>> HandleReadOrRedirect(NodeId reader, ReadOrRedirectRequest request) {
    // A slow reader would delay those that are redirected to it.
    if (reader != membership_.GetNodeId() &&
        !membership_.GetMap().nodes.at(reader).slowness.IsSlow()) {
      Redirect redirect = hot_blocks_.AddReader(request.slice, request.size, request.stream_size,
                                                reader, membership_.GetLoop().GetTime());
      if (!redirect.peers.empty()) {
        ++redirect_count_;
        co_return BlockOrRedirect{.redirect = std::move(redirect)};
      }
    }
    co_return BlockOrRedirect{CO_TRY(
        co_await HandleRead(reader, request.slice, std::min<size_t>(request.size, kMaxBlockSize)))};
  }

  int64_t& GetMetric(const std::string& name) {
    return membership_.GetLoop().GetMetrics().GetValue(name);
  }

  cluster::Membership& membership_;
  RequestAdmission admission_;
  DiskServers disks_;
  RecentBlocks recent_blocks_;  // Those that the lock master has read.
  std::function<std::optional<Block>(BlockNumber)> copy_source_;
  HotBlockTracker hot_blocks_;
  int64_t& redirect_count_ = GetMetric("block_redirects_total");
  int64_t& stale_epoch_count_ = GetMetric("block_stale_epoch_writes_rejected_total");
};

}  // namespace

std::unique_ptr<BlockServer> CreateBlockServer(cluster::Membership& membership,
                                               cluster::LocalDisks& disks,
                                               BlockServerOptions options) {
  return std::make_unique<BlockServerImpl>(membership, disks, options);
}

}  // namespace wutong::block
