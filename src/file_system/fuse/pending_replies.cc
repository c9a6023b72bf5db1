#include "fuse/pending_replies.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "fuse/cache_policy.h"

namespace wutong::fuse {

// The write of the reply has made the thread runnable.
bool HasAppliedReply(Notifier& notifier, const ThreadState& state, fs::InodeNumber new_inode,
                     ThreadProgress& progress) {
  const bool is_blocked = state.activity == ThreadActivity::kBlocked ||
                          state.activity == ThreadActivity::kWaitingForPage;
  // A blocked thread that has its inode may need a lock whose holder waits for this check.
  if (is_blocked && new_inode != 0) {
    return notifier.HasInode(new_inode);
  }
  return progress.HasRun(state);
}

void PendingReplies::RecordReply(uint32_t thread_id, PendingReply reply) {
  if (!IsRuleEnabled("late_callers")) return;
  const fs::InodeNumber inode = reply.inode;
  records_.insert_or_assign(thread_id, Record{std::move(reply), loop_.GetTime(), inode});
  reply_added_.NotifyAll();
}

void PendingReplies::RecordRequest(uint32_t thread_id) {
  const auto found = records_.find(thread_id);
  if (found == records_.end()) return;
  ExtendIfLate(found->second);
  records_.erase(found);
}

void PendingReplies::RecordForget(fs::InodeNumber inode, uint64_t lookup_count) {
  kernel_inodes_.RecordForget(inode, lookup_count);
  for (auto& [thread_id, record] : records_) {
    if (record.new_inode == inode) record.new_inode = 0;
  }
}

void PendingReplies::RecordRename(const fs::RenameRequest& request) {
  const EntryKey source{request.source_parent, request.source_name};
  const EntryKey target{request.target_parent, request.target_name};
  for (auto& [thread_id, record] : records_) {
    EntryKey& key = record.reply.key;
    if (key == source) {
      key = target;
    } else if (key == target && request.mode == fs::RenameMode::kExchange) {
      key = source;
    }
  }
}

bool PendingReplies::HasReply(fs::InodeNumber inode) const {
  return std::ranges::any_of(
      records_, [inode](const auto& item) { return item.second.reply.inode == inode; });
}

bool PendingReplies::CheckReplies(const Filter& filter) {
  bool has_pending_reply = false;
  erase_if(records_, [&](auto& item) {
    auto& [thread_id, record] = item;
    if (!filter(record.reply)) return false;
    const ThreadState state = options_.read_thread_state(thread_id);
    const bool is_applied = HasAppliedReply(notifier_, state, record.new_inode, record.progress);
    ExtendIfLate(record);
    has_pending_reply = has_pending_reply || !is_applied;
    if (!is_applied || state.activity != ThreadActivity::kWaitingForPage) return is_applied;
    record.reply = {.inode = record.reply.inode};
    return false;
  });
  return has_pending_reply;
}

void PendingReplies::ExtendTimeouts() {
  for (auto& [thread_id, record] : records_) ExtendIfLate(record);
}

Task<> PendingReplies::WaitForEntries(Filter filter) {
  const Filter entry_filter = [&filter](const PendingReply& reply) {
    return reply.entry_timeout > 0ns && filter(reply);
  };
  const TimePoint start_time = loop_.GetTime();
  for (Duration interval = kFirstCallerPollInterval; CheckReplies(entry_filter);
       interval = GetNextPollInterval(interval)) {
    const Duration elapsed = loop_.GetTime() - start_time;
    if (elapsed >= kMaxCallerWait && InvalidateAllEntries(elapsed)) break;
    co_await Sleep(interval);
  }
}

// The kernel reads its epoch before it sends a request, so this covers every earlier reply.
bool PendingReplies::InvalidateAllEntries(Duration max_duration) {
  // The next lookup of a directory drops its whole subtree, while other callers spin.
  constexpr Duration kInodeDropDuration = 10us;
  if (kInodeDropDuration * static_cast<int64_t>(kernel_inodes_.GetCount()) > max_duration ||
      !notifier_.InvalidateAllEntries()) {
    return false;
  }
  ++loop_.GetMetrics().GetValue("fuse_mount_invalidations_total");
  for (auto& [thread_id, record] : records_) record.reply.entry_timeout = 0ns;
  return true;
}

Task<> PendingReplies::RunChecks() {
  while (true) {
    if (records_.empty()) co_await reply_added_.Wait();
    co_await Sleep(kCallerCheckInterval);
    CheckReplies([](const PendingReply&) { return true; });
  }
}

void PendingReplies::ExtendIfLate(Record& record) const {
  if (loop_.GetTime() > record.send_time + kReplyDeliveryMargin) {
    options_.extend_timeouts(record.reply);
  }
}

}  // namespace wutong::fuse
