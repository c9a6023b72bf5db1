#include "wal_testing/log_workload.h"

namespace wutong::wal {
namespace {

constexpr uint64_t kFirstDataIndex = uint64_t{1} << 28;
constexpr uint64_t kReservedCount = uint64_t{1} << 28;

}  // namespace

LogWorkload::LogWorkload(LogCluster& cluster, size_t writer_index)
    : cluster_(cluster),
      writer_index_(writer_index),
      log_group_(*cluster.GetLog(writer_index).GetGroup()),
      counter_group_(cluster.FindGroup(cluster.GetReplicas(log_group_), 0)),
      other_group_(cluster.FindGroup(cluster.GetReplicas(log_group_), 1)) {
  WriteAheadLog& log = cluster.GetLog(writer_index);
  const AppendResult result =
      log.Append({.reserved = {{MakeBlockNumber(log_group_, kFirstDataIndex), kReservedCount},
                               {MakeBlockNumber(other_group_, kFirstDataIndex), kReservedCount}}});
  cluster.GetCluster().RunTask(writer_index, log.WaitUntilDurable(result.sequence));
}

void LogWorkload::StartCommits(size_t count) {
  cluster_.GetCluster().GetMembership(writer_index_).GetScope().Spawn(RunCommits(count));
}

void LogWorkload::StartSwitch(GroupId group) {
  TaskScope& scope = cluster_.GetCluster().GetMembership(writer_index_).GetScope();
  scope.Spawn(cluster_.GetLog(writer_index_).SwitchGroup(group));
  scope.Spawn(cluster_.GetLog(writer_index_).Checkpoint());
}

bool LogWorkload::Commit(size_t count) {
  const size_t expected_count = appended_count_ + count;
  StartCommits(count);
  return cluster_.GetSimulator().RunUntil([&] { return acknowledged_count_ >= expected_count; },
                                          1min);
}

BlockNumber LogWorkload::GetAttachmentBlock(size_t number) const {
  return MakeBlockNumber(number % 4 == 0 ? other_group_ : log_group_, kFirstDataIndex + number);
}

Transaction LogWorkload::MakeTransaction(size_t number) const {
  const std::string text = std::to_string(number);
  Transaction transaction{
      .images = {{GetCounterBlock(), Buffer::CopyFrom(text)},
                 {MakeBlockNumber(other_group_, number), Buffer::CopyFrom("image " + text)}},
      .attachments = {{GetAttachmentBlock(number),
                       Buffer::CopyFrom(text + std::string(5000, 'd'))}},
      .claimed = {GetAttachmentBlock(number)},
      .added_orphans = {number},
      .open_files = {{1, "/file" + text}}};
  if (number > 3) {
    transaction.discards.push_back({MakeBlockNumber(other_group_, number - 3)});
    if (number % 2 == 0) transaction.discards.push_back({GetAttachmentBlock(number - 1)});
    transaction.removed_orphans.push_back(number - 2);
  }
  return transaction;
}

Task<> LogWorkload::RunCommits(size_t count) {
  WriteAheadLog& log = cluster_.GetLog(writer_index_);
  for (; count > 0; --count) {
    co_await log.WaitForCapacity();
    const size_t number = ++appended_count_;
    co_await log.WaitUntilDurable(log.Append(MakeTransaction(number)).sequence);
    acknowledged_count_ = std::max(acknowledged_count_, number);
  }
}

std::string LogWorkload::FindViolation() {
  if (!cluster_.RestartAndWaitUntilIdle()) return "the cluster did not recover";
  const std::map<BlockNumber, Buffer> contents = cluster_.ReadAllBlocks(0);
  if (contents != cluster_.ReadAllBlocks(1)) return "the replicas differ";
  const auto counter = contents.find(GetCounterBlock());
  const size_t prefix_count =
      counter == contents.end() ? 0 : std::stoull(std::string(counter->second.GetView()));
  if (prefix_count < acknowledged_count_) {
    return fmt::format("lost commit: {} transactions recovered, {} acknowledged", prefix_count,
                       acknowledged_count_);
  }
  return CompareWithPrefix(contents, prefix_count);
}

std::string LogWorkload::CompareWithPrefix(const std::map<BlockNumber, Buffer>& contents,
                                           size_t prefix_count) {
  std::map<BlockNumber, Buffer> expected;
  std::set<BlockNumber> expected_orphans;
  for (size_t number = 1; number <= prefix_count; ++number) {
    const Transaction transaction = MakeTransaction(number);
    for (const auto& [block, data] : transaction.images) expected[block] = data;
    for (const auto& [block, data] : transaction.attachments) expected[block] = data;
    for (const BlockRange range : transaction.discards) expected.erase(range.first);
    for (const BlockNumber orphan : transaction.added_orphans) expected_orphans.insert(orphan);
    for (const BlockNumber orphan : transaction.removed_orphans) expected_orphans.erase(orphan);
  }
  for (const auto& [block, data] : expected) {
    if (!contents.contains(block) || contents.at(block) != data) {
      return fmt::format("wrong block {:#x} after {} transactions", block, prefix_count);
    }
  }
  for (const auto& [block, data] : contents) {
    if (!expected.contains(block)) {
      return fmt::format("leaked block {:#x} after {} transactions", block, prefix_count);
    }
  }
  return cluster_.GetOrphans() == expected_orphans ? "" : "the orphans differ";
}

}  // namespace wutong::wal
