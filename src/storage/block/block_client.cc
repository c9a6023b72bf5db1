#include "block/block_client.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>

#include "base/safety_rules.h"
#include "block/messages.h"
#include "block/read_window.h"
#include "block/replica_selector.h"
#include "block/request_admission.h"
#include "cluster/retry_backoff.h"
#include "runtime/bulk_work.h"
#include "runtime/combinators.h"

namespace wutong::block {
namespace {

constexpr size_t kMaxBatchBytes = 12 * kMiB;  // Below kMaxMessageSize.
constexpr size_t kBulkThresholdBytes = 128 * kKiB;

// A bulk response can wait behind several MiB on a slow link, where a retry would add to the queue.
constexpr Duration kMinBulkReadTimeout = 1s;

rpc::Channel SelectChannel(size_t byte_count) {
  return byte_count >= kBulkThresholdBytes ? rpc::Channel::kBulk : rpc::Channel::kForeground;
}

GroupId GetGroupOf(const Block& block) { return GetGroupId(block.range.first); }

// An upper bound on the size of `block` in a message. The minimum bounds the number of blocks in a
// batch, which must fit in one record of the store's journal: 2 MiB on the smallest disk.
size_t GetEncodedSize(const Block& block) {
  return std::max(block.data.size() + 5 * block.checksums.size() + 40, 5 * kKiB);
}

// Splits `blocks` into batches that fit in a message. A group is split only if it does not fit.
std::vector<std::vector<Block>> SplitIntoBatches(std::vector<Block> blocks) {
  std::ranges::sort(blocks, {}, GetGroupOf);
  std::map<GroupId, size_t> group_bytes;
  for (const Block& block : blocks) group_bytes[GetGroupOf(block)] += GetEncodedSize(block);

  std::vector<std::vector<Block>> batches;
  size_t batch_bytes = 0;
  for (Block& block : blocks) {
    const bool starts_group =
        batches.empty() || GetGroupOf(batches.back().back()) != GetGroupOf(block);
    const size_t required = starts_group ? group_bytes[GetGroupOf(block)] : GetEncodedSize(block);
    if (batches.empty() || batch_bytes + required > kMaxBatchBytes) {
      batches.emplace_back();
      batch_bytes = 0;
    }
    batch_bytes += GetEncodedSize(block);
    batches.back().push_back(std::move(block));
  }
  return batches;
}

Task<bool> VerifyResponse(const Block& block) { return VerifyChecksums(block); }
Task<bool> VerifyResponse(const BlockOrRedirect& response) {
  return VerifyChecksums(response.block);
}
Task<bool> VerifyResponse(const ScanPage& page) {
  co_return std::ranges::all_of(page.blocks, &Block::HasValidChecksums);
}

// Holds the horizon at or below `version` while it is in the client's list.
struct HorizonHold : IntrusiveListHook {
  Version version = std::numeric_limits<Version>::max();
};

// The message of one attempt to one node.
struct Delivery {
  NodeId node = 0;
  cluster::DiskId first_disk{};
  std::vector<Block> blocks;
  boost::container::small_vector<GroupId, 4> groups;
  size_t byte_count = 0;
  const Block* last_block = nullptr;
  Result<WriteBlocksResponse> result;
};
using Deliveries = boost::container::small_vector<Delivery, 3>;

template <typename Response>
struct PendingResponse {
  std::optional<Response> response;
  Condition completed;
};

class BlockClientImpl final : public BlockClient {
 public:
  explicit BlockClientImpl(cluster::Membership& membership)
      : membership_(membership),
        selector_(membership.GetNodeId()),
        write_retry_count_(GetMetric("block_write_retries_total")),
        read_retry_count_(GetMetric("block_read_retries_total")) {
    membership.GetVersionClock().AddBoundSource([holds = holds_] {
      Version bound = std::numeric_limits<Version>::max();
      for (const HorizonHold& hold : *holds) bound = std::min(bound, hold.version);
      return bound;
    });
  }

  Task<Result<Epoch>> Write(std::vector<Block> blocks, WriteOptions options) override {
    return SendBlocks(std::move(blocks), options);
  }

  Task<> Stage(std::vector<Block> blocks) override {
    while (true) {
      const Result<Epoch> result =
          co_await SendBlocks(blocks, {.durability = store::Durability::kVisible});
      if (result) co_return;
      Log(LogLevel::kError, "cannot stage {} blocks, and will retry: {}", blocks.size(),
          result.error().message);
      co_await Sleep(1s);
    }
  }

  Task<Result<Block>> Read(BlockSlice slice) override {
    Block block =
        CO_TRY(co_await CallAnyReplica(GetGroupId(slice.number), ReadBlockRequest{slice},
                                       SelectChannel(slice.chunk_count * kChecksumChunkSize)));
    membership_.GetVersionClock().Observe(block.version);
    co_return block;
  }

  Task<Result<BlockOrRedirect>> ReadOrRedirect(BlockSlice slice, uint32_t size,
                                               uint64_t stream_size) override {
    BlockOrRedirect response = CO_TRY(co_await CallAnyReplica(
        GetGroupId(slice.number), ReadOrRedirectRequest{slice, size, stream_size},
        SelectChannel(size)));
    membership_.GetVersionClock().Observe(response.block.version);
    co_return response;
  }

  Task<Result<ScanPage>> Scan(ScanRequest request, std::optional<NodeId> replica) override {
    const rpc::Channel channel =
        request.includes_data ? rpc::Channel::kBulk : rpc::Channel::kForeground;
    const ScanBlocksRequest message{request};
    auto call = replica ? CallReplica(*replica, message, {channel})
                        : CallAnyReplica(GetGroupId(request.range.first), message, channel);
    ScanPage page = CO_TRY(co_await call);
    for (const Block& block : page.blocks) membership_.GetVersionClock().Observe(block.version);
    co_return page;
  }

 private:
  int64_t& GetMetric(const std::string& name) {
    return membership_.GetLoop().GetMetrics().GetValue(name);
  }

  // Writes `blocks`, or stages them if `options.durability` is kVisible.
  Task<Result<Epoch>> SendBlocks(std::vector<Block> blocks, WriteOptions options) {
    HorizonHold hold;
    size_t byte_count = 0;
    for (const Block& block : blocks) {
      hold.version = std::min(hold.version, block.version);
      byte_count += GetEncodedSize(block);
    }
    holds_->push_back(hold);
    if (byte_count > kMaxBatchBytes) {
      std::vector<Task<Result<Epoch>>> tasks;
      for (std::vector<Block>& batch : SplitIntoBatches(std::move(blocks))) {
        tasks.push_back(SendBlocks(std::move(batch), options));
      }
      co_return std::ranges::min(CO_TRY(co_await WhenAllSucceed(std::move(tasks))));
    }

    std::optional<Epoch> first_success_epoch;
    for (cluster::RetryBackoff backoff(membership_); !blocks.empty(); ++write_retry_count_) {
      const Epoch epoch = membership_.GetMap().epoch;
      std::vector<GroupId> pending_groups;
      Deliveries deliveries = PlanDeliveries(blocks, options, pending_groups);
      {
        size_t pending_count = deliveries.size();
        Condition completed;
        TaskScope scope(membership_.GetLoop());
        for (Delivery& delivery : deliveries) {
          scope.Spawn(SendDelivery(delivery, blocks, epoch, options, pending_count, completed));
        }
        if (pending_count > 0) co_await completed.Wait();
      }
      for (Delivery& delivery : deliveries) {
        if (delivery.result) {
          for (const auto& [disk, utilization] : delivery.result->utilizations) {
            membership_.RecordDiskUtilization(disk, utilization);
          }
          continue;
        }
        const Error& error = delivery.result.error();
        Log(LogLevel::kDebug, "block write to node {} failed: {}", delivery.node, error.message);
        if (!IsRetryable(error.code, options)) co_return std::unexpected(error);
        if (error.code == ErrorCode::kNoSpace) RecordFullDisk(delivery);
        pending_groups.insert(pending_groups.end(), delivery.groups.begin(), delivery.groups.end());
      }
      if (pending_groups.empty()) co_return first_success_epoch.value_or(epoch);

      std::ranges::sort(pending_groups);
      const size_t written_count = std::erase_if(blocks, [&](const Block& block) {
        return !std::ranges::binary_search(pending_groups, GetGroupOf(block));
      });
      if (written_count > 0 && !first_success_epoch) first_success_epoch = epoch;
      co_await backoff.WaitForRetry(epoch);
    }
    co_return membership_.GetMap().epoch;
  }

  // A refusal carries no utilization. It identifies a disk if all its groups are on the same one.
  void RecordFullDisk(const Delivery& delivery) {
    std::set<cluster::DiskId> disks;
    for (const GroupId group : delivery.groups) {
      for (const cluster::Replica& replica : membership_.GetMap().groups[group].write_set) {
        if (replica.node == delivery.node) disks.insert(replica.disk);
      }
    }
    if (disks.size() == 1)
      membership_.RecordDiskUtilization(*disks.begin(), cluster::kMaxEncodedUtilization);
  }

  static bool IsRetryable(ErrorCode code, WriteOptions options) {
    if (code == ErrorCode::kNoSpace) return !options.is_file_data;
    return code != ErrorCode::kConflict && code != ErrorCode::kInvalidArgument;
  }

  // Returns one delivery per destination, the local one last so that its disk write overlaps the
  // others' network latency. Appends the groups that accept no write to `unavailable_groups`.
  Deliveries PlanDeliveries(const std::vector<Block>& blocks, WriteOptions options,
                            std::vector<GroupId>& unavailable_groups) const {
    const cluster::ClusterMap& map = membership_.GetMap();
    const bool is_staging = options.durability == store::Durability::kVisible;
    Deliveries deliveries;
    for (const Block& block : blocks) {
      const GroupId group = GetGroupOf(block);
      const std::optional<NodeId> primary =
          group < map.groups.size() ? map.groups[group].GetPrimary() : std::nullopt;
      if (!primary || (!is_staging && !map.IsWritable(group))) {
        unavailable_groups.push_back(group);
        continue;
      }
      for (const cluster::Replica& replica : map.groups[group].write_set) {
        if (is_staging && replica.node != primary) continue;
        auto delivery = std::ranges::find(deliveries, replica.node, &Delivery::node);
        if (delivery == deliveries.end()) {
          delivery = deliveries.insert(delivery, {replica.node, replica.disk});
        }
        // A node with two replicas of the group writes to both.
        if (std::exchange(delivery->last_block, &block) == &block) continue;
        delivery->blocks.push_back(block);
        delivery->byte_count += block.data.size();
        if (delivery->groups.empty() || delivery->groups.back() != group) {
          delivery->groups.push_back(group);
        }
      }
    }
    const auto local = std::ranges::find(deliveries, membership_.GetNodeId(), &Delivery::node);
    if (local != deliveries.end() && &*local != &deliveries.back()) {
      std::swap(*local, deliveries.back());
    }
    return deliveries;
  }

  // `blocks` are those of all deliveries.
  Task<> SendDelivery(Delivery& delivery, const std::vector<Block>& blocks, Epoch epoch,
                      WriteOptions options, size_t& pending_count, Condition& completed) {
    const RequestClass request_class{delivery.first_disk, options.is_file_data};
    const Incarnation receiver = GetIncarnationOfNode(delivery.node);
    const bool has_window = HasWriteWindow(request_class);
    if (!has_window) delivery.result = co_await CallWithBlocks(delivery, epoch, options);
    if (has_window || IsRefused(delivery)) {
      std::shared_ptr<WriteWindow> window = write_windows_[request_class].lock();
      if (!window) write_windows_[request_class] = window = std::make_shared<WriteWindow>();
      co_await SendInWindow(*window, delivery, receiver, blocks, epoch, options);
    }
    if (--pending_count == 0) completed.NotifyAll();
  }

  // Repeats a refused delivery alone, so that the other replicas get it only once. To `receiver`,
  // that is the same as a delay in the network.
  Task<> SendInWindow(WriteWindow& window, Delivery& delivery, Incarnation receiver,
                      const std::vector<Block>& blocks, Epoch epoch, WriteOptions options) {
    const WriteWindow::Permit permit = co_await window.Acquire();
    const std::set<GroupId> groups(delivery.groups.begin(), delivery.groups.end());
    for (cluster::RetryBackoff backoff(membership_);;) {
      if (GetIncarnationOfNode(delivery.node) != receiver) {
        delivery.result = MakeError(ErrorCode::kUnavailable, "incarnation {} has ended", receiver);
        co_return;
      }
      delivery.blocks.clear();
      std::ranges::copy_if(blocks, std::back_inserter(delivery.blocks),
                           [&](const Block& block) { return groups.contains(GetGroupOf(block)); });
      delivery.result = co_await CallWithBlocks(delivery, epoch, options);
      window.RecordResponse(IsRefused(delivery));
      if (!IsRefused(delivery)) co_return;
      co_await backoff.WaitForRetry();
    }
  }

  // Takes the blocks of `delivery`.
  Task<Result<WriteBlocksResponse>> CallWithBlocks(Delivery& delivery, Epoch epoch,
                                                   WriteOptions options) {
    const rpc::CallOptions call_options{SelectChannel(delivery.byte_count)};
    if (options.durability == store::Durability::kVisible) {
      StageBlocksRequest request{std::move(delivery.blocks)};
      return membership_.Call(delivery.node, std::move(request), call_options);
    }
    WriteBlocksRequest request{epoch, options.durability, options.is_file_data,
                               std::move(delivery.blocks)};
    return membership_.Call(delivery.node, std::move(request), call_options);
  }

  static bool IsRefused(const Delivery& delivery) {
    return !delivery.result && delivery.result.error().code == ErrorCode::kBusy;
  }

  // A window ends with its last write.
  bool HasWriteWindow(RequestClass request_class) {
    const auto window = write_windows_.find(request_class);
    if (window == write_windows_.end()) return false;
    if (!window->second.expired()) return true;
    write_windows_.erase(window);
    return false;
  }

  Incarnation GetIncarnationOfNode(NodeId node) const {
    const auto& nodes = membership_.GetMap().nodes;
    const auto record = nodes.find(node);
    return record == nodes.end() ? 0 : record->second.incarnation;
  }

  template <typename Request>
  rpc::ResponseTask<Request> CallReplica(NodeId node, Request request, rpc::CallOptions options) {
    auto response = CO_TRY(co_await membership_.Call(node, request, options));
    // The local store has just verified the same bytes.
    if (node != membership_.GetNodeId() && !co_await VerifyResponse(response)) {
      co_return MakeError(ErrorCode::kCorrupt, "checksum mismatch in a response from node {}",
                          node);
    }
    co_return response;
  }

  // The replica sends its response even after a timeout, so the read stays in the window until
  // then.
  template <typename Request>
  rpc::ResponseTask<Request> CallInWindow(NodeId node, Request request) {
    using Response = Result<typename Request::Response>;
    co_await read_windows_[node].BeginRead();
    const auto call = std::make_shared<PendingResponse<Response>>();
    membership_.GetScope().Spawn(CompleteBulkRead(node, std::move(request), call));
    while (!call->response) co_await call->completed.Wait();
    co_return *std::move(call->response);
  }

  template <typename Request, typename Response>
  Task<> CompleteBulkRead(NodeId node, Request request,
                          std::shared_ptr<PendingResponse<Response>> call) {
    const TimePoint start_time = membership_.GetLoop().GetTime();
    const rpc::CallOptions options{
        .channel = rpc::Channel::kBulk,
        .may_use_foreground = !std::is_same_v<Request, ScanBlocksRequest>};
    call->response.emplace(co_await CallReplica(node, std::move(request), options));
    read_windows_[node].EndRead(membership_.GetLoop().GetTime() - start_time);
    call->completed.NotifyAll();
  }

  template <typename Request>
  rpc::ResponseTask<Request> ReadInWindow(NodeId node, Request request, Duration timeout) {
    auto call = CallInWindow(node, std::move(request));
    if (timeout == Duration::max()) co_return co_await call;
    if (auto response = co_await RunWithTimeout(std::move(call), timeout)) {
      co_return *std::move(response);
    }
    co_return MakeError(ErrorCode::kTimeout, "a bulk read from node {} timed out", node);
  }

  template <typename Request>
  rpc::ResponseTask<Request> CallAnyReplica(GroupId group, Request request, rpc::Channel channel) {
    EventLoop& loop = membership_.GetLoop();
    const cluster::ClusterMap& map = membership_.GetMap();
    cluster::RetryBackoff backoff(membership_);
    for (int round = 0;; ++round) {
      const Epoch epoch = map.epoch;
      const cluster::NodeList nodes = group < map.groups.size()
                                          ? selector_.RankReplicas(map.groups[group])
                                          : cluster::NodeList{};
      size_t corrupt_count = 0;
      for (const NodeId node : nodes) {
        rpc::CallOptions options{channel};
        if (nodes.size() > 1 && node != membership_.GetNodeId()) {
          const Duration minimum = channel == rpc::Channel::kBulk ? kMinBulkReadTimeout : 0ns;
          options.timeout =
              std::max(selector_.GetTimeout(node), minimum) * (1 << std::min(round, 10));
        }
        const TimePoint start_time = loop.GetTime();
        const bool uses_window = channel == rpc::Channel::kBulk &&
                                 node != membership_.GetNodeId() &&
                                 IsRuleEnabled("bulk_read_window");
        auto response = co_await (uses_window ? ReadInWindow(node, request, options.timeout)
                                              : CallReplica(node, request, options));
        const Duration latency = loop.GetTime() - start_time;
        selector_.RecordLatency(node, response ? latency : std::max<Duration>(latency, 100ms));
        if (response) co_return response;
        const ErrorCode code = response.error().code;
        if (code == ErrorCode::kInvalidArgument) co_return response;
        if (code == ErrorCode::kCorrupt && ++corrupt_count == nodes.size()) co_return response;
        ++read_retry_count_;
      }
      co_await backoff.WaitForRetry(epoch);
    }
  }

  cluster::Membership& membership_;
  ReplicaSelector selector_;
  // Shared with the version clock, which may outlive this client.
  std::shared_ptr<IntrusiveList<HorizonHold>> holds_ =
      std::make_shared<IntrusiveList<HorizonHold>>();
  int64_t& write_retry_count_;
  int64_t& read_retry_count_;
  std::map<NodeId, ReadWindow> read_windows_;
  std::map<RequestClass, std::weak_ptr<WriteWindow>> write_windows_;
};

}  // namespace

std::unique_ptr<BlockClient> CreateBlockClient(cluster::Membership& membership) {
  return std::make_unique<BlockClientImpl>(membership);
}

}  // namespace wutong::block
