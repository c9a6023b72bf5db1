#include "cache/peer_reader.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "runtime/bulk_work.h"

namespace wutong::cache {
namespace {

// A peer that is waiting for its own fetch answers within this time, so that only the children of
// a failed peer time out, and not its whole subtree.
constexpr Duration kPendingReplyInterval = 250ms;
constexpr Duration kMaxPendingTime = 10s;
// A peer is slow if a transfer takes this many times the average, plus a margin.
constexpr int kSlowTransferFactor = 8;
constexpr Duration kSlowTransferMargin = 50ms;
constexpr Duration kMinTransferTimeout = 750ms;
constexpr Duration kExclusionDuration = 5s;

// Returns the chunks of `entry` that `slice` selects.
Block ExtractSlice(const CachedSlice& entry, BlockSlice slice) {
  Block block = **entry.result;
  if (entry.slice == slice) return block;
  if (slice.first_chunk >= block.checksums.size()) return {};
  block.checksums.erase(block.checksums.begin(), block.checksums.begin() + slice.first_chunk);
  block.checksums.resize(std::min<size_t>(block.checksums.size(), slice.chunk_count));
  const size_t offset = slice.first_chunk * kChecksumChunkSize;
  block.data = block.data.Slice(
      offset, std::min(block.data.size() - offset, block.checksums.size() * kChecksumChunkSize));
  return block;
}

rpc::ResponseTask<ReadCachedSliceRequest> AnswerRequest(EventLoop& loop,
                                                        std::shared_ptr<CachedSlice> entry,
                                                        ReadCachedSliceRequest request) {
  ReadCachedSliceResponse response;
  if (!entry) co_return response;
  if (!entry->result) {
    const TimePoint start_time = loop.GetTime();
    co_await entry->fetched.WaitUntil(start_time + kPendingReplyInterval);
    response.wait_time = loop.GetTime() - start_time;
  }
  if (!entry->result) {
    response.is_pending = entry->rank < request.rank;
  } else if (*entry->result) {
    response.block = ExtractSlice(*entry, request.slice);
    loop.GetMetrics().GetValue("cache_peer_sent_bytes_total") += std::ssize(response.block.data);
  }
  co_return response;
}

}  // namespace

void ServeCachedSlices(cluster::Membership& membership, SliceSource source) {
  membership.Serve<ReadCachedSliceRequest>(
      [&loop = membership.GetLoop(), source = std::move(source)](rpc::CallHeader,
                                                                 ReadCachedSliceRequest request) {
        return AnswerRequest(loop, source(request), request);
      });
}

PeerReader::PeerReader(cluster::Membership& membership)
    : membership_(membership),
      loop_(membership.GetLoop()),
      miss_count_(loop_.GetMetrics().GetValue("cache_peer_misses_total")),
      exclusion_count_(loop_.GetMetrics().GetValue("cache_peer_exclusions_total")) {}

Task<std::optional<Block>> PeerReader::Read(BlockSlice slice, size_t size, block::Redirect redirect,
                                            std::optional<FilePosition> position) {
  const ReadCachedSliceRequest request{slice, redirect.rank, position,
                                       position ? static_cast<uint32_t>(size) : 0};
  for (const NodeId peer : redirect.peers) {
    const auto exclusion = exclusion_deadlines_.find(peer);
    if (exclusion != exclusion_deadlines_.end() && loop_.GetTime() < exclusion->second) continue;
    std::optional<Block> block = co_await ReadFromPeer(peer, request, size);
    if (block) co_return block;
    ++miss_count_;
  }
  co_return std::nullopt;
}

Task<std::optional<Block>> PeerReader::ReadFromPeer(NodeId peer, ReadCachedSliceRequest request,
                                                    size_t size) {
  for (const TimePoint deadline = loop_.GetTime() + kMaxPendingTime; loop_.GetTime() < deadline;) {
    const TimePoint start_time = loop_.GetTime();
    const Duration timeout =
        kPendingReplyInterval +
        std::max(kMinTransferTimeout, kSlowTransferFactor * average_transfer_time_);
    Result<ReadCachedSliceResponse> response =
        co_await membership_.Call(peer, request, {rpc::Channel::kBulk, timeout});
    if (!response) break;
    if (response->is_pending) continue;
    Block& block = response->block;
    if (!block.IsPresent()) co_return std::nullopt;
    if ((block.range.first != request.slice.number || block.data.size() != size ||
         !co_await VerifyChecksums(block)) &&
        IsRuleEnabled("peer_checksums")) {
      Log(LogLevel::kWarning, "node {} sent a corrupt copy of block {:#x} from its cache", peer,
          request.slice.number);
      break;
    }
    RecordTransferTime(peer, loop_.GetTime() - start_time - response->wait_time);
    co_return std::move(block);
  }
  ExcludePeer(peer);
  co_return std::nullopt;
}

void PeerReader::RecordTransferTime(NodeId peer, Duration transfer_time) {
  if (average_transfer_time_ == 0ns) average_transfer_time_ = transfer_time;
  if (transfer_time > (kSlowTransferFactor * average_transfer_time_) + kSlowTransferMargin) {
    ExcludePeer(peer);
  }
  average_transfer_time_ += (transfer_time - average_transfer_time_) / 16;
}

void PeerReader::ExcludePeer(NodeId peer) {
  ++exclusion_count_;
  exclusion_deadlines_[peer] = loop_.GetTime() + kExclusionDuration;
}

}  // namespace wutong::cache
