#include "lock/master_router.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "cluster/cluster_scale.h"
#include "cluster/member/footprint_tracker.h"
#include "lock/report_collection.h"

namespace wutong::lock {
namespace {

constexpr size_t kMaxLocksPerReport = 8192;
// An early release prevents the collection that would show its use, so one in this many is omitted.
constexpr int kReaderCreditPerCollection = 32;
// In a smaller cluster, no primary relays home writes, and most releases share a call anyway.
constexpr size_t kMinPiggybackNodeCount = 40;
// At this mean interval, 40% of the piggybacked messages find a call.
constexpr Duration kMaxCallIntervalPerMaster = 2 * block::kMaxPiggybackDelay;
constexpr Duration kPublishRetryInterval = 500ms;
constexpr Epoch kUnknownEpoch = std::numeric_limits<Epoch>::max();

// More than a single publish makes, and few enough to notice the start of a job within a second.
size_t GetSampledCallCount(const cluster::ClusterMap& map) {
  constexpr size_t kMaxCount = 64;
  return std::min(map.nodes.size() / 2, kMaxCount);
}

rpc::ResponseTask<ProbeRequest> AnswerProbe(rpc::CallHeader /*header*/, ProbeRequest /*request*/) {
  if (!IsRuleEnabled("busy_replies")) co_await Sleep(1h);
  co_return rpc::EmptyResponse{};
}

}  // namespace

MasterRouter::MasterRouter(cluster::Membership& membership, LockOwner& owner, Listener& listener)
    : membership_(membership), owner_(owner), listener_(listener) {
  membership_.Serve<ProbeRequest>(AnswerProbe);
  membership_.Serve<StreamToMaster::IncomingRequest>([this](rpc::CallHeader header, auto request) {
    return GetStream(header.sender_node, header.sender).HandleExchange(std::move(request));
  });
  membership_.AddMapObserver([this](const auto& groups) { HandleMapChange(groups); });
  std::vector<GroupId> all_groups(membership_.GetMap().groups.size());
  std::iota(all_groups.begin(), all_groups.end(), 0);
  HandleMapChange(all_groups);
}

StreamToMaster& MasterRouter::GetStream(NodeId node, Incarnation incarnation) {
  std::shared_ptr<StreamToMaster>& stream = streams_[incarnation];
  if (!stream) {
    stream = std::make_shared<StreamToMaster>(
        membership_, node, [this](MasterMessage&& message) { HandleMessage(std::move(message)); },
        std::bind_front(&MasterRouter::TakeRelayMessages, this, node));
  }
  return *stream;
}

bool MasterRouter::ExpectsSharedCalls() const {
  const cluster::ClusterMap& map = membership_.GetMap();
  if (cluster::ScaleNodeCount(map.nodes.size()) < kMinPiggybackNodeCount ||
      map.feature_level < RelayMessage::kFeatureLevel ||
      call_times_.size() < GetSampledCallCount(map)) {
    return false;
  }
  const Duration mean_interval =
      (membership_.GetLoop().GetTime() - call_times_.front()) / std::ssize(call_times_);
  return mean_interval * std::ssize(map.nodes) < kMaxCallIntervalPerMaster;
}

std::vector<ClientMessage> MasterRouter::TakeRelayMessages(NodeId master) {
  std::vector<ClientMessage> messages;
  if (master == membership_.GetNodeId()) return messages;
  call_times_.push_back(membership_.GetLoop().GetTime());
  while (call_times_.size() > GetSampledCallCount(membership_.GetMap())) call_times_.pop_front();
  if (!ExpectsSharedCalls()) return messages;
  for (Block& block : owner_.TakePiggybackedBlocks(master)) {
    const GroupId group = GetGroupId(block.range.first);
    if (messages.empty() || messages.back().group != group) {
      messages.push_back({group, primary_epochs_.at(group), RelayMessage{}});
    }
    std::get<RelayMessage>(messages.back().body).blocks.push_back(std::move(block));
  }
  return messages;
}

StreamToMaster* MasterRouter::FindMasterStream(GroupId group) {
  const cluster::ClusterMap& map = membership_.GetMap();
  if (group >= map.groups.size()) return nullptr;
  const std::optional<NodeId> primary = map.groups[group].GetPrimary();
  return primary ? &GetStream(*primary, map.nodes.at(*primary).incarnation) : nullptr;
}

bool MasterRouter::IsCurrent(GroupId group, Epoch primary_epoch) const {
  return group < primary_epochs_.size() && primary_epochs_[group] == primary_epoch;
}

void MasterRouter::Send(GroupId group, ClientBody body, Urgency urgency) {
  // A map observer that precedes this one may send before the new epoch is recorded here. Its
  // message then names the old epoch, so the master drops it and it is not applied twice.
  if (group >= primary_epochs_.size()) return;
  // The declaration shares the request's round trip.
  if (const auto* read = std::get_if<ReadMessage>(&body);
      read != nullptr ? !read->acquires_if_absent : std::holds_alternative<ScanMessage>(body)) {
    footprint_.AddGroupForRead(group);
  } else if (!std::holds_alternative<ReportMessage>(body)) {
    footprint_.AddGroup(group);
  }
  if (StreamToMaster* stream = FindMasterStream(group)) {
    ++message_count_;
    stream->Send({group, primary_epochs_[group], std::move(body)}, urgency);
  }
}

void MasterRouter::Flush(GroupId group) {
  if (StreamToMaster* stream = FindMasterStream(group)) stream->Flush();
}

std::shared_ptr<MasterRouter::PendingRead> MasterRouter::StartRead(RequestId id, GroupId group,
                                                                   ClientBody request) {
  auto read = std::make_shared<PendingRead>();
  read->group = group;
  read->request = request;
  pending_reads_.emplace_hint(pending_reads_.end(), id, read);
  Send(group, std::move(request), Urgency::kExpectsReply);
  return read;
}

Task<Result<BlockOrHint>> MasterRouter::Read(ReferenceRead request) {
  const RequestId id = IssueRequestId();
  const auto read = StartRead(id, GetGroupId(request.name),
                              ReadMessage{id, request.name, request.absent_lock_tag.has_value(),
                                          request.accepts_hint, request.hint});
  read->tag = request.absent_lock_tag;
  co_await read->completed.Wait();
  if (request.accepts_hint && read->hint != 0) co_return read->hint;
  co_return std::move(CO_TRY(std::move(*read->result)).blocks.at(0));
}

Task<Result<ScanPage>> MasterRouter::Scan(ScanMessage scan) {
  scan.id = IssueRequestId();
  const auto read = StartRead(scan.id, GetGroupId(scan.request.range.first), scan);
  co_await read->completed.Wait();
  co_return std::move(*read->result);
}

void MasterRouter::HandleMessage(MasterMessage&& message) {
  const GroupId group = message.group;
  if ((footprint_.IsGroupDeclared(group) && !postponed_messages_.contains(group)) ||
      !IsRuleEnabled("group_is_declared_before_use")) {
    return DispatchMessage(std::move(message));
  }
  const auto [messages, is_first] = postponed_messages_.try_emplace(group);
  messages->second.push_back(std::move(message));
  if (is_first) membership_.GetScope().Spawn(DispatchWhenDeclared(group));
}

// If a new master has skipped this node's report, this node knows that master by then, and so drops
// the messages of the former one.
Task<> MasterRouter::DispatchWhenDeclared(GroupId group) {
  co_await footprint_.WaitUntilGroupIsDeclared(group);
  for (auto& messages = postponed_messages_.at(group); !messages.empty(); messages.pop_front()) {
    DispatchMessage(std::move(messages.front()));
  }
  postponed_messages_.erase(group);
}

void MasterRouter::DispatchMessage(MasterMessage&& message) {
  if (!IsCurrent(message.group, message.primary_epoch) && IsRuleEnabled("mastership_epoch")) return;
  if (auto* grant = std::get_if<GrantMessage>(&message.body)) {
    listener_.OnGrant(std::move(*grant), std::nullopt);
  } else if (const auto* revoke = std::get_if<RevokeMessage>(&message.body)) {
    listener_.OnRevoke(*revoke);
  } else if (auto* result = std::get_if<ReadResultMessage>(&message.body)) {
    HandleReadResult(std::move(*result));
  } else if (std::holds_alternative<RequestReportMessage>(message.body)) {
    ResendRelayedReport(message.group);
  } else if (const auto* relayed = std::get_if<RelayResultMessage>(&message.body)) {
    for (const auto& [number, version] : relayed->blocks) {
      if (GetGroupId(number) == message.group) {
        owner_.FinishPiggybackedWrite(number, version, relayed->is_home);
      }
    }
  } else {
    membership_.GetScope().Spawn(AnswerCollect(message.group, message.primary_epoch,
                                               std::get<CollectMessage>(message.body)));
  }
}

void MasterRouter::HandleReadResult(ReadResultMessage result) {
  const auto node = pending_reads_.extract(result.id);
  if (node.empty()) return;
  PendingRead& read = *node.mapped();
  if (result.grants_lock) {
    listener_.OnGrant({.name = std::get<ReadMessage>(read.request).name,
                       .rights = kModeX,
                       .block = result.page.blocks.at(0)},
                      read.tag);
  }
  if (result.error) {
    read.result.emplace(std::unexpect, *std::move(result.error));
  } else {
    read.result.emplace(std::move(result.page));
  }
  read.hint = result.hint;
  read.completed.NotifyAll();
}

Task<> MasterRouter::AnswerCollect(GroupId group, Epoch primary_epoch, CollectMessage collect) {
  if (collect.range.count == 1) reader_credit_ = kReaderCreditPerCollection;
  std::vector<Block> blocks = co_await owner_.CollectBlocks(collect.range);
  // Staging is valid at any master, and the owner may rely on it having been requested.
  for (Block& block : blocks) Send(group, StageMessage{std::move(block)}, Urgency::kImmediate);
  if (IsCurrent(group, primary_epoch)) {
    Send(group, CollectedMessage{collect.round_id}, Urgency::kImmediate);
  }
}

void MasterRouter::HandleMapChange(const std::vector<GroupId>& changed_groups) {
  const cluster::ClusterMap& map = membership_.GetMap();
  boost::unordered::erase_if(streams_, [&](const auto& entry) {
    if (map.IsLive(entry.first)) return false;
    entry.second->Close();
    return true;
  });
  if (!map.IsLive(membership_.GetIncarnation())) return;

  const cluster::IncarnationRecord& self = map.incarnations.at(membership_.GetIncarnation());
  primary_epochs_.resize(map.groups.size(), kUnknownEpoch);
  is_relayed_.resize(map.groups.size());
  const Epoch previous_epoch = std::exchange(last_epoch_, map.epoch);
  std::vector<GroupId> moved_groups;
  std::vector<GroupId> reported_groups;
  for (const GroupId group : changed_groups) {
    const cluster::GroupRecord& record = map.groups[group];
    if (std::exchange(primary_epochs_[group], record.primary_epoch) == record.primary_epoch) {
      continue;
    }
    moved_groups.push_back(group);
    is_relayed_[group] = false;
    if (record.GetPrimary() && IsReportRequired(record, self)) reported_groups.push_back(group);
  }
  if (!reported_groups.empty()) {
    std::ranges::sort(reported_groups);
    membership_.GetScope().Spawn(
        ReportToNewMasters(std::move(reported_groups), {previous_epoch + 1, map.epoch}));
  }
  if (moved_groups.empty()) return;
  std::ranges::sort(moved_groups);
  for (const auto& [id, read] : pending_reads_) {
    if (std::ranges::binary_search(moved_groups, read->group)) {
      Send(read->group, read->request, Urgency::kExpectsReply);
    }
  }
  listener_.OnMastersChanged(moved_groups);
}

// Most nodes have nothing to report on most groups. If each opened a connection to say so, one
// failure would open 16 on every node, which would delay the few that the recovery needs.
Task<> MasterRouter::ReportToNewMasters(std::vector<GroupId> groups, cluster::EmptyReport report) {
  co_await Sleep(0ns);
  const auto has_same_master = [&](GroupId group) {
    return primary_epochs_[group] <= report.last_epoch;
  };
  is_starting_reports_ = true;
  for (const GroupId group : groups) {
    if (has_same_master(group))
      membership_.GetScope().Spawn(ReportGroup(group, primary_epochs_[group]));
    if (!has_same_master(group) || !is_relayed_[group]) report.excluded_groups.push_back(group);
  }
  is_starting_reports_ = false;
  report.highest_version = membership_.GetVersionClock().GetHighest();
  EventLoop& loop = membership_.GetLoop();
  const TimePoint last_retry_time = loop.GetTime() +
                                    ComputeRelayTimeout(membership_.GetMap(), report.first_epoch) -
                                    cluster::kMinRelayTimeout;
  for (;; co_await Sleep(kPublishRetryInterval)) {
    if (co_await membership_.PublishEmptyReport(report)) co_return;
    if (loop.GetTime() >= last_retry_time) break;
  }
  for (const GroupId group : groups) {
    if (has_same_master(group)) ResendRelayedReport(group);
  }
}

// A block that was released before the master changed was durable in the log by then, so it is home
// before the report. One that is released later is staged at the new master.
Task<> MasterRouter::ReportGroup(GroupId group, Epoch primary_epoch) {
  if (IsRuleEnabled("write_home_before_report")) co_await owner_.WriteGroupHome(group);
  if (!IsCurrent(group, primary_epoch)) co_return;
  const std::vector<HeldLock> locks = listener_.ListHeldLocks(group);
  is_relayed_[group] = locks.empty() && is_starting_reports_;
  if (!is_relayed_[group]) SendReport(group, locks);
}

// The master has granted nothing yet, or else it ignores the report.
void MasterRouter::ResendRelayedReport(GroupId group) {
  if (!is_relayed_.at(group)) return;
  is_relayed_[group] = false;
  SendReport(group, {});
}

void MasterRouter::SendReport(GroupId group, const std::vector<HeldLock>& locks) {
  ReportMessage report;
  for (const HeldLock& lock : locks) {
    report.locks.push_back(lock);
    if (report.locks.size() == kMaxLocksPerReport) {
      Send(group, std::exchange(report, {}), Urgency::kImmediate);
    }
  }
  report.is_last = true;
  Send(group, std::move(report), Urgency::kImmediate);
}

}  // namespace wutong::lock
