#include "lock/group_master.h"

#include "cluster/member/footprint_tracker.h"
#include "cluster/member/footprint_witness.h"
#include "lock/stored_locks.h"

namespace wutong::lock {
namespace {

// The acknowledgement of a smaller page is not worth a call.
constexpr size_t kMinLargePageSize = 8 * kKiB;
// Most logs are replayed by then.
constexpr Duration kFootprintDelay = 250ms;
constexpr Duration kMaxFootprintRetryDelay = 1min;

cluster::BarrierState ListRequiredReports(const Mastership& mastership) {
  const cluster::ClusterMap& map = mastership.membership.GetMap();
  return cluster::BarrierState::SelectIncarnations(
      map, cluster::EndState::kReplayed, [&](const cluster::IncarnationRecord& record) {
        return IsReportRequired(map.groups[mastership.group], record) &&
               IsRuleEnabled("rebuild_waits_for_reports");
      });
}

}  // namespace

GroupMaster::GroupMaster(std::shared_ptr<Mastership> mastership, block::BlockClient& block_client,
                         Duration stalled_recovery_timeout)
    : mastership_(std::move(mastership)),
      block_client_(block_client),
      stalled_recovery_timeout_(stalled_recovery_timeout),
      table_(std::make_shared<LockTable>(mastership_)),
      collector_(std::make_shared<BlockCollector>(mastership_, table_)),
      reports_(ListRequiredReports(*mastership_)) {}

void GroupMaster::Start() {
  const cluster::ClusterMap& map = mastership_->membership.GetMap();
  const cluster::GroupRecord& group = map.groups[mastership_->group];
  may_have_stored_locks_ = group.primary_epoch != group.creation_epoch;
  ActivateIfRebuilt();
  HandleDepartures();
}

void GroupMaster::Stop() {
  mastership_->has_ended = true;
  rebuilt_.Set();
  activated_.Set();
  report_completed_.NotifyAll();
  departed_.NotifyAll();
  collector_->AbandonRounds();
}

void GroupMaster::HandleDepartures() {
  const cluster::ClusterMap& map = mastership_->membership.GetMap();
  table_->RemoveDepartedClients();
  collector_->RemoveDepartedClients();
  departed_.NotifyAll();
  for (const Incarnation client : std::set(GetUnreported())) {
    if (reports_.HasEnded(map, client)) CompleteReport(client);
  }
  std::erase_if(fenced_, [&](Incarnation fenced) { return !map.MayHoldLocks(fenced); });
  // One task for each list, because a restart of the cluster fences every node at once.
  std::vector<Incarnation> unreported_fenced;
  std::vector<Incarnation> reported_fenced;
  for (const auto& [incarnation, record] : map.incarnations) {
    if (record.state == cluster::IncarnationState::kFenced && !record.IsReplayed() &&
        fenced_.insert(incarnation).second && IsRuleEnabled("stored_locks")) {
      (IsUnreported(incarnation) ? unreported_fenced : reported_fenced).push_back(incarnation);
    }
  }
  if (!unreported_fenced.empty())
    Spawn(LoadFencedLocks(shared_from_this(), std::move(unreported_fenced)));
  if (!reported_fenced.empty())
    Spawn(StoreFencedLocks(shared_from_this(), std::move(reported_fenced)));
  if (may_have_stored_locks_ && fenced_.empty()) Spawn(CleanUpStoredLocks(shared_from_this()));
}

void GroupMaster::CompleteReport(Incarnation client) {
  if (!reports_.RecordAnswer(client)) return;
  if (has_requested_reports_) mastership_->EndWait(client);
  if (auto entry = pending_reports_.extract(client)) {
    PendingReport& report = entry.mapped();
    const cluster::ClusterMap& map = mastership_->membership.GetMap();
    if (map.MayHoldLocks(client)) table_->ApplyReport(client, report.locks, report.inherited_names);
    if (!map.IsLive(client)) report.postponed_requests.clear();
    for (ClientBody& request : report.postponed_requests) CHECK(!HandleMessage(client, request));
  }
  report_completed_.NotifyAll();
  ActivateIfRebuilt();
}

void GroupMaster::InheritTable(const std::vector<LockHolder>& holders) {
  if (has_table_ || mastership_->has_ended) return;
  for (const LockHolder& holder : holders) {
    if (!IsUnreported(holder.client)) continue;
    table_->AddHolder(holder);
    pending_reports_[holder.client].inherited_names.push_back(holder.lock.name);
  }
  // The controller relays no empty report while it waits for that of a silent client.
  for (const auto& [client, report] : pending_reports_) {
    mastership_->Send(client, RequestReportMessage{});
  }
  ++mastership_->membership.GetLoop().GetMetrics().GetValue("lock_inherited_tables_total");
  Activate();
}

bool GroupMaster::RequestReports() {
  if (mastership_->has_ended) return false;
  bool has_live_client = false;
  for (const Incarnation client : GetUnreported()) {
    if (!has_requested_reports_) mastership_->BeginWait(client);
    mastership_->Send(client, RequestReportMessage{});
    has_live_client |= mastership_->membership.GetMap().IsLive(client);
  }
  has_requested_reports_ = true;
  return has_live_client;
}

void GroupMaster::ActivateIfRebuilt() {
  if (!GetUnreported().empty()) return;
  rebuilt_.Set();
  Activate();
}

void GroupMaster::Activate() {
  if (mastership_->has_ended || std::exchange(has_table_, true)) return;
  activated_.Set();
  table_->Activate();
}

// Uses the locks that an earlier master stored for each of `incarnations` in place of its report.
Task<> GroupMaster::LoadFencedLocks(Self /*self*/, std::vector<Incarnation> incarnations) {
  for (const Incarnation fenced : incarnations) {
    if (!IsUnreported(fenced)) continue;
    const auto locks = co_await LoadStoredLocks(*mastership_, fenced);
    if (mastership_->has_ended) co_return;
    if (!locks || !IsUnreported(fenced)) continue;
    pending_reports_[fenced].locks = *locks;
    CompleteReport(fenced);
  }
  if (mastership_->membership.GetFootprint().MayHaveDeclarations(
          mastership_->membership.GetMap())) {
    co_await LoadFencedFootprints(std::move(incarnations));
  }
}

// Uses the footprint of each of `incarnations` in place of its report, if it is known.
Task<> GroupMaster::LoadFencedFootprints(std::vector<Incarnation> incarnations) {
  const auto is_awaited = [this](Incarnation fenced) {
    return !mastership_->has_ended && !has_table_ && IsUnreported(fenced);
  };
  cluster::Membership& membership = mastership_->membership;
  // This node may have just joined, and the controller or the witnesses may not answer at first.
  for (Duration delay = kFootprintDelay;; delay = std::min(2 * delay, kMaxFootprintRetryDelay)) {
    co_await Sleep(delay);
    if (std::ranges::none_of(incarnations, is_awaited)) co_return;
    if (!membership.GetFootprint().IsStarted()) continue;
    const auto footprints =
        co_await membership.GetFootprint().ListFencedFootprints(mastership_->group);
    if (!footprints) continue;
    for (const cluster::FencedFootprint& entry : *footprints) {
      const Incarnation fenced = entry.incarnation;
      if (!std::ranges::binary_search(incarnations, fenced) || !is_awaited(fenced) ||
          membership.GetMap().incarnations.at(fenced).join_id != entry.join_id) {
        continue;
      }
      const std::optional<cluster::Footprint> footprint =
          co_await cluster::ReadFencedFootprint(membership, entry, mastership_->group);
      if (!footprint || !is_awaited(fenced)) continue;
      const auto& [ranges, intent_locks] = *footprint;
      if (IsRuleEnabled("footprint_blocks_ranges")) table_->BlockRanges(fenced, ranges);
      std::vector<HeldLock>& locks = pending_reports_[fenced].locks;
      for (const BlockNumber name : intent_locks) locks.push_back({name, kModeIX});
      ++membership.GetLoop().GetMetrics().GetValue("lock_loaded_footprints_total");
      CompleteReport(fenced);
    }
  }
}

// Stores the locks of those of `incarnations` whose recovery stalls.
Task<> GroupMaster::StoreFencedLocks(Self /*self*/, std::vector<Incarnation> incarnations) {
  co_await Sleep(stalled_recovery_timeout_);
  if (mastership_->has_ended || fenced_.empty()) co_return;
  // The next master then needs this node's report; see CleanUpStoredLocks.
  cluster::FootprintTracker& footprint = mastership_->membership.GetFootprint();
  footprint.AddGroup(mastership_->group);
  co_await footprint.WaitUntilGroupIsDeclared(mastership_->group);
  for (const Incarnation fenced : incarnations) {
    if (mastership_->has_ended || !fenced_.contains(fenced)) continue;
    co_await StoreLocks(*mastership_, block_client_, fenced, table_->ListHeldLocks(fenced));
    may_have_stored_locks_ = true;
    if (fenced_.empty()) co_await CleanUpStoredLocks(shared_from_this());
  }
}

// The previous master's report makes the tombstone's version exceed those of the stored locks.
Task<> GroupMaster::CleanUpStoredLocks(Self /*self*/) {
  may_have_stored_locks_ = false;
  if (IsRuleEnabled("discard_after_rebuild")) co_await rebuilt_.Wait();
  may_have_stored_locks_ |= !fenced_.empty();
  if (!mastership_->has_ended && fenced_.empty()) {
    co_await DiscardStoredLocks(*mastership_, block_client_);
  }
}

std::optional<Task<>> GroupMaster::HandleMessage(Incarnation client, ClientBody& body) {
  if (auto* stage = std::get_if<StageMessage>(&body)) {
    return StageBlock(shared_from_this(), client, std::move(stage->block));
  }
  if (IsUnreported(client)) {
    HandleMessageBeforeReport(client, body);
  } else if (const auto* request = std::get_if<AcquireMessage>(&body)) {
    table_->Acquire(client, *request);
  } else if (const auto* release = std::get_if<ReleaseMessage>(&body)) {
    table_->Release(client, *release);
  } else if (const auto* read = std::get_if<ReadMessage>(&body)) {
    if (read->accepts_hint && table_->TrySendHint(client, *read)) return std::nullopt;
    if (!read->acquires_if_absent || !has_table_ || !table_->TryAcquireAbsent(client, *read)) {
      Spawn(ServeRead(shared_from_this(), client, *read));
    }
  } else if (const auto* scan = std::get_if<ScanMessage>(&body)) {
    Spawn(ServeScan(shared_from_this(), client, *scan));
  } else if (const auto* collected = std::get_if<CollectedMessage>(&body)) {
    collector_->HandleAnswer(client, collected->round_id);
  } else if (const auto* cancel = std::get_if<CancelMessage>(&body)) {
    table_->Cancel(client, *cancel);
  }
  return std::nullopt;
}

// The report supersedes the releases that precede it.
void GroupMaster::HandleMessageBeforeReport(Incarnation client, ClientBody& body) {
  if (const auto* report = std::get_if<ReportMessage>(&body)) {
    std::ranges::copy(report->locks, std::back_inserter(pending_reports_[client].locks));
    if (report->is_last) CompleteReport(client);
  } else if (!std::holds_alternative<ReleaseMessage>(body)) {
    std::vector<ClientBody>& requests = pending_reports_[client].postponed_requests;
    if (has_table_ && requests.empty()) mastership_->Send(client, RequestReportMessage{});
    requests.push_back(std::move(body));
  }
}

// Such a client may not know this master yet, and would drop its CollectMessage.
Task<> GroupMaster::WaitForReportsOfWriters(BlockRange range) {
  const auto is_unreported = [this](Incarnation client) { return IsUnreported(client); };
  while (!mastership_->has_ended &&
         std::ranges::any_of(table_->ListWriters(range, /*excluded=*/0), is_unreported)) {
    co_await report_completed_.Wait();
  }
}

Task<> GroupMaster::WaitUntilUnblocked(BlockRange range) {
  while (!mastership_->has_ended && table_->FindBlocker(range) != 0) co_await departed_.Wait();
}

// The release that follows must not be handled unless the block is staged, so this returns only on
// success, or when that release will be dropped.
Task<> GroupMaster::StageBlock(Self /*self*/, Incarnation writer, Block block) {
  while (!mastership_->has_ended && mastership_->membership.GetMap().IsLive(writer)) {
    const Result<> staged = co_await mastership_->CallWithRetry(
        [&] { return mastership_->block_server.Stage(writer, {block}); });
    if (staged || mastership_->has_ended || staged.error().code == ErrorCode::kFenced) co_return;
    Log(LogLevel::kError, "cannot stage block {:#x} of incarnation {}: {}", block.range.first,
        writer, staged.error().message);
    co_await Sleep(1s);
  }
}

Task<> GroupMaster::ServeRead(Self /*self*/, Incarnation client, ReadMessage read) {
  if (!rebuilt_.IsSet()) {
    co_await activated_.Wait();
    co_await WaitForReportsOfWriters({read.name});
    if (read.acquires_if_absent && table_->TryAcquireAbsent(client, read)) co_return;
  }
  if (table_->HasBlockedRanges()) co_await WaitUntilUnblocked({read.name});
  co_await collector_->Collect({read.name}, client);
  Result<Block> block = co_await mastership_->ReadBlock(read.name);
  if (!block) co_return SendPage(client, read.id, std::unexpected(std::move(block).error()));
  ScanPage page;
  page.blocks.push_back(*std::move(block));
  SendPage(client, read.id, std::move(page));
}

Task<> GroupMaster::ServeScan(Self /*self*/, Incarnation client, ScanMessage scan) {
  co_await activated_.Wait();
  if (table_->HasBlockedRanges()) co_await WaitUntilUnblocked(scan.request.range);
  if (scan.collects_from_holders && !rebuilt_.IsSet()) {
    co_await WaitForReportsOfWriters(scan.request.range);
  }
  if (scan.collects_from_holders) co_await collector_->Collect(scan.request.range, client);
  std::optional<SharedScans::Request> request(std::in_place, mastership_->scans,
                                              mastership_->primary_epoch, scan.request);
  ClientSessions::PagePermit permit;
  // Path walks wait for the latest block, and its reply is small.
  if (!scan.keeps_only_latest) permit = co_await mastership_->AcquirePagePermit(client);
  if (!mastership_->membership.GetMap().IsLive(client)) co_return;
  Result<ScanPage> page = co_await request->GetPage(
      mastership_->CallWithRetry([&] { return mastership_->block_server.Scan(scan.request); }));
  request.reset();
  if (scan.keeps_only_latest && page && !page->blocks.empty()) {
    page->blocks = std::vector{*std::ranges::max_element(page->blocks, {}, &Block::version)};
  }
  const bool is_large = page && EstimateSize(*page) >= kMinLargePageSize;
  SendPage(client, scan.id, std::move(page));
  if (is_large && permit.session) co_await permit.session->stream->WaitUntilAcknowledged();
}

void GroupMaster::SendPage(Incarnation client, RequestId id, Result<ScanPage> page) {
  if (!page) return mastership_->Send(client, ReadResultMessage{.id = id, .error = page.error()});
  for (const Block& block : page->blocks) mastership_->ObserveVersion(block);
  mastership_->Send(client, ReadResultMessage{id, *std::move(page)});
}

LockStatus GroupMaster::GetStatus(BlockNumber name, std::optional<uint64_t> refresh_size) const {
  LockStatus status = table_->GetStatus(name, refresh_size);
  if (!has_table_) status.unreported.assign(GetUnreported().begin(), GetUnreported().end());
  if (const Incarnation blocker = table_->FindBlocker({name})) status.unreported.push_back(blocker);
  return status;
}

}  // namespace wutong::lock
