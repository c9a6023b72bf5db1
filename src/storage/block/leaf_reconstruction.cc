#include "block/leaf_reconstruction.h"

#include "block/store_access.h"
#include "store/damaged_ranges.h"
#include "store/format.h"

namespace wutong::block {
namespace {

constexpr rpc::CallOptions kBackground{rpc::Channel::kBackground};
// Bounds the work of MayHaveDigest. A leaf has about 30 rows, and an inner node 1,000.
constexpr size_t kMaxComparisonCount = 1 << 18;

struct Row {
  store::BlockSummary summary;
  cluster::Replica holder;
};

// The latest row of each block in a damaged range, on any disk, and the other tombstones there.
class MergedRows {
 public:
  explicit MergedRows(store::DamagedRange damaged) : damaged_(damaged) {}

  void AddListing(const RangeListing& listing, const cluster::Replica& holder) {
    for (const store::BlockSummary& summary : listing.summaries) {
      if (summary.range.count == 1 && summary.version < damaged_.end_version) {
        Row& row = rows_[summary.range.first];
        if (summary.version > row.summary.version) row = {summary, holder};
      } else if (summary.size == 0) {
        discards_.emplace(summary.version, summary.range);
      }
    }
  }

  // Whether the leaf consisted of these rows. It lacked the tombstones that had expired, and the
  // rows under the discards that it had applied. Both are the oldest ones, of unknown count.
  bool MayHaveDigest() const {
    if ((discards_.size() + 1) * rows_.size() > kMaxComparisonCount) return false;
    std::vector<store::BlockSummary> rows;
    rows.reserve(rows_.size());
    for (const auto& [number, row] : rows_) rows.push_back(row.summary);
    std::ranges::sort(rows, std::greater(), &store::BlockSummary::version);
    for (const auto& [version, range] : discards_) {
      if (MatchesAfterExpiry(rows)) return true;
      std::erase_if(rows, [&](const store::BlockSummary& row) {
        return range.Contains(row.range.first) && row.version < version;
      });
    }
    return MatchesAfterExpiry(rows);
  }

  const std::map<BlockNumber, Row>& GetRows() const { return rows_; }
  const std::set<std::pair<Version, BlockRange>>& GetDiscards() const { return discards_; }

 private:
  // `rows` descend by version.
  bool MatchesAfterExpiry(const std::vector<store::BlockSummary>& rows) const {
    uint64_t digest = 0;
    for (const store::BlockSummary& row : rows) {
      if (row.size > 0) digest ^= store::ComputeDigestTerm(row.range, row.version);
    }
    for (const store::BlockSummary& row : rows) {
      if (digest == damaged_.digest) return true;
      if (row.size == 0) digest ^= store::ComputeDigestTerm(row.range, row.version);
    }
    return digest == damaged_.digest;
  }

  store::DamagedRange damaged_;
  std::map<BlockNumber, Row> rows_;
  // The tombstones that were no row of the leaf: those of ranges, and those after its last row.
  std::set<std::pair<Version, BlockRange>> discards_;
};

// Returns a placeholder if the holder no longer has a valid copy of that version.
Task<Result<Block>> FetchRow(ServerContext& server, Row row) {
  if (row.summary.size == 0) co_return MakeTombstone(row.summary.range, row.summary.version);
  Result<Block> copy = co_await server.membership.Call(
      row.holder.node,
      ReadCopyRequest{row.summary.range.first, row.holder.disk, /*is_hidden=*/true}, kBackground);
  if (!copy && !IsCorrupt(copy)) co_return copy;
  if (copy && copy->version == row.summary.version && copy->HasValidChecksums()) co_return copy;
  co_return store::MakeCorruptBlock(row.summary);
}

}  // namespace

Task<Result<bool>> ReconstructLostRows(ServerContext& server, SyncContext context,
                                       store::DamagedRange damaged) {
  const std::vector<BlockRange> ranges{damaged.range};
  MergedRows merged(damaged);
  merged.AddListing(CO_TRY(co_await ListRanges(server.store, ranges, 0, nullptr)),
                    {.disk = server.disk});
  if (merged.GetRows().empty()) co_return false;
  const std::vector<cluster::Replica> write_set =
      server.membership.GetMap().groups[context.group].write_set;
  for (const cluster::Replica& replica : write_set) {
    if (!replica.is_complete) continue;
    context.source = replica.disk;
    ListRangesRequest request{context, ranges};
    const RangeListing listing =
        CO_TRY(co_await server.membership.Call(replica.node, std::move(request), kBackground));
    // An unlisted row may be the latest one.
    if (listing.resume_number) co_return false;
    merged.AddListing(listing, replica);
  }
  if (!merged.MayHaveDigest()) co_return false;

  // The blocks come first, so that a repetition after a crash finds the same rows.
  for (const auto& [number, row] : merged.GetRows()) {
    if (row.holder.disk == server.disk) continue;
    std::vector<Block> blocks{CO_TRY(co_await FetchRow(server, row))};
    server.replicas.RecordTombstones(blocks);
    CO_TRY(co_await server.store.Write(std::move(blocks), {store::Durability::kVisible}));
  }
  for (const auto& [version, range] : merged.GetDiscards()) {
    std::vector<Block> blocks{MakeTombstone(range, version)};
    server.replicas.RecordTombstones(blocks);
    CO_TRY(co_await server.store.Write(std::move(blocks), {store::Durability::kVisible}));
  }
  CO_TRY(co_await server.replicas.DrainGroup(context.group));
  Log(LogLevel::kWarning, "reconstructed the lost range first={:#x} count={}", damaged.range.first,
      damaged.range.count);
  co_return true;
}

}  // namespace wutong::block
