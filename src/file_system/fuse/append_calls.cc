#include "fuse/append_calls.h"

#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

// The kernel splits a call when a request is out of pages, each of which has at least one byte.
constexpr size_t kMinSplitRequestSize = kMaxTransferSize / Buffer::kPageSize;
// The probe also waits for a caller that gets no CPU, and for a rename that holds the inode lock
// and needs a lock of the waiting peer.
constexpr Duration kProbeTimeout = 1s;

}  // namespace

void AppendCalls::RecordRequest(const Request& request, bool is_synchronous) {
  if (appends_.empty()) return;
  const uint32_t opcode = request.header.opcode;
  if (const auto append = appends_.find(request.inode); append != appends_.end()) {
    const bool is_released =
        opcode == FUSE_RELEASE &&
        auto(request.arguments).ReadStruct<fuse_release_in>().fh == append->second->handle;
    if (is_released || opcode == FUSE_REMOVEXATTR) EndCall(request.inode);
  }
  const auto previous = inodes_by_thread_.find(request.call->thread_id);
  if (previous == inodes_by_thread_.end()) return;
  const bool may_continue = opcode == FUSE_WRITE && previous->second == request.inode;
  // A page fault on the source of the append can send a GETATTR.
  if (is_synchronous && !may_continue && opcode != FUSE_GETATTR) EndCall(previous->second);
}

void AppendCalls::BeginWrite(const Request& request, fs::WriteRequest& write) {
  const ThreadId thread_id = request.call->thread_id;
  std::shared_ptr<Append>& append = appends_[request.inode];
  if (append) inodes_by_thread_.erase(append->thread_id);
  // A short write is allowed, and a torn one is not.
  if (append && append->has_timed_out && append->thread_id == thread_id) {
    write.expected_append_offset = append->end_offset;
  }
  if (!append || append->has_timed_out) append = std::make_shared<Append>();
  *append = {request.node, write.handle, thread_id};
  if (thread_id != ThreadId::kInvisible) inodes_by_thread_[thread_id] = request.inode;
  write.may_be_continued =
      write.data.size() >= kMinSplitRequestSize && IsRuleEnabled("split_appends");
}

void AppendCalls::EndWrite(fs::InodeNumber inode, std::optional<uint64_t> end_offset) {
  const auto append = appends_.find(inode);
  if (append == appends_.end()) return;  // The caller was killed.
  append->second->end_offset = end_offset;
  append->second->reply_time = loop_.GetTime();
}

void AppendCalls::RequestEnd(fs::InodeNumber inode) {
  const auto append = appends_.find(inode);
  if (append == appends_.end()) return file_system_.EndAppend(inode);
  tasks_.Spawn(ProbeInodeLock(inode, append->second));
}

Task<> AppendCalls::ProbeInodeLock(fs::InodeNumber inode, std::shared_ptr<Append> append) {
  TaskScope timer(loop_);
  timer.Spawn(ReleaseAfterTimeout(inode, *append));
  co_await kernel_.ProbeInodeLock(append->node);
  // The probe's request has ended the call, unless this node cannot send one.
  if (IsCurrent(inode, *append)) EndCall(inode);
}

Task<> AppendCalls::ReleaseAfterTimeout(fs::InodeNumber inode, Append& append) {
  do {
    co_await Sleep(kProbeTimeout);
  } while (!append.reply_time || loop_.GetTime() < *append.reply_time + kProbeTimeout);
  if (!IsCurrent(inode, append)) co_return;
  append.has_timed_out = true;
  file_system_.EndAppend(inode);
}

bool AppendCalls::IsCurrent(fs::InodeNumber inode, const Append& append) const {
  const auto current = appends_.find(inode);
  return current != appends_.end() && current->second.get() == &append;
}

void AppendCalls::EndCall(fs::InodeNumber inode) {
  const auto append = appends_.extract(inode);
  CHECK(!append.empty());
  inodes_by_thread_.erase(append.mapped()->thread_id);
  file_system_.EndAppend(inode);
}

}  // namespace wutong::fuse
