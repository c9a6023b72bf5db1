#include "fuse/pages/append_calls.h"

#include "base/safety_rules.h"

namespace wutong::fuse {
namespace {

// The kernel splits a call when a request is out of pages, each of which has at least one byte.
constexpr size_t kMinSplitRequestSize = kMaxTransferSize / Buffer::kPageSize;
// The probe also waits for a caller that gets no CPU, and for a rename that holds the inode lock
// and needs a lock of the waiting peer.
constexpr Duration kProbeTimeout = 1s;
// Replaces it for a large positioned write that makes progress. Unlike an append, that can wait for
// space which only the waiting peer frees.
constexpr Duration kPositionedWriteTimeout = 30s;
// A flush waits for the probe that ends an append of unknown size.
constexpr Duration kUnknownSizeProbeDelay = 5ms;
// Replaces kProbeTimeout for a truncation, once a request may be that of such a rename.
constexpr Duration kTruncationEndDelay = 5ms;
// After that delay, no probe reports the truncation's end, and page fills may still block it.
constexpr Duration kUnlockedTruncationLifetime = 10s;

bool IsFullRequest(const AppendCalls::WritePart& part, size_t size) {
  return part.is_direct ? size > kMaxTransferSize - Buffer::kPageSize
                        : (part.kernel_offset + size) % Buffer::kPageSize == 0;
}

bool MayBeSplit(const AppendCalls::WritePart& part, size_t size) {
  return part.is_direct ? size >= kMinSplitRequestSize : IsFullRequest(part, size);
}

bool IsUnanswered(const CallPointer& call) { return call->state == Call::State::kUnanswered; }

bool HoldsInodeLock(uint32_t opcode) {
  return opcode == FUSE_REMOVEXATTR || opcode == FUSE_SETXATTR || opcode == FUSE_SETATTR ||
         opcode == FUSE_FSYNC || opcode == FUSE_FALLOCATE;
}

}  // namespace

void AppendCalls::RecordRequest(const Request& request, bool is_synchronous) {
  if (appends_.empty()) return;
  const uint32_t opcode = request.header.opcode;
  if (const auto append = appends_.find(request.inode); append != appends_.end()) {
    const bool is_released =
        opcode == FUSE_RELEASE &&
        auto(request.arguments).ReadStruct<fuse_release_in>().fh == append->second->handle;
    if (is_released || HoldsInodeLock(opcode)) EndCall(request.inode);
  }
  if (opcode == FUSE_RENAME || opcode == FUSE_RENAME2 || opcode == FUSE_LINK ||
      opcode == FUSE_UNLINK) {
    for (const auto& [inode, append] : appends_) {
      std::erase_if(append->name_changes, std::not_fn(IsUnanswered));
      append->name_changes.push_back(request.call);
      if (append->is_truncation && !append->is_ending)
        tasks_.Spawn(EndTruncationAfterDelay(inode, append));
    }
  }
  const auto previous = inodes_by_thread_.find(request.call->thread_id);
  if (previous == inodes_by_thread_.end()) return;
  const bool may_continue = opcode == FUSE_WRITE && previous->second == request.inode;
  // A page fault on the source of the append can send a GETATTR.
  if (is_synchronous && !may_continue && opcode != FUSE_GETATTR) EndCall(previous->second);
}

const AppendCalls::Append* AppendCalls::FindContinuedCall(const Request& request,
                                                          uint64_t kernel_offset) const {
  const auto found = appends_.find(request.inode);
  const bool may_continue = found != appends_.end() && found->second->end_offset &&
                            found->second->thread_id == request.call->thread_id &&
                            found->second->next_kernel_offset == kernel_offset;
  return may_continue ? found->second.get() : nullptr;
}

bool AppendCalls::MayContinueAppend(const Request& request, uint64_t kernel_offset) const {
  const Append* call = FindContinuedCall(request, kernel_offset);
  return call != nullptr && call->is_append;
}

std::optional<AppendCalls::Predecessor> AppendCalls::FindPredecessor(const Request& request,
                                                                     uint64_t kernel_offset) const {
  // One request can take several attempts.
  if (const auto found = appends_.find(request.inode);
      found != appends_.end() && found->second->request_id == request.header.unique) {
    return found->second->predecessor;
  }
  const Append* call = FindContinuedCall(request, kernel_offset);
  if (call == nullptr || call->is_append) return std::nullopt;
  return Predecessor{call->peer_version, call->is_full};
}

Task<Result<uint64_t>> AppendCalls::WriteRequestData(Request& request, WritePart part,
                                                     fs::WriteRequest write) {
  const size_t size = write.data.size();
  const bool may_continue = !write.offset && MayContinueAppend(request, part.kernel_offset);
  const std::optional<Predecessor> predecessor =
      write.offset ? FindPredecessor(request, part.kernel_offset) : std::nullopt;
  const bool follows_full_request =
      predecessor ? predecessor->is_full : may_continue && appends_.at(request.inode)->is_full;
  uint64_t call_byte_count = may_continue ? appends_.at(request.inode)->remaining_byte_count : 0;
  bool has_unknown_size = false;
  if (call_byte_count == 0 && !write.offset && MayBeSplit(part, size)) {
    call_byte_count = (co_await processes_.ReadWriteSize(request.call->thread_id)).byte_count;
    has_unknown_size = call_byte_count == 0;
  }
  fs::WriteRequest checked_write = write;
  checked_write.may_be_staged = call_byte_count > size || has_unknown_size;
  if (predecessor) checked_write.expected_peer_version = predecessor->peer_version;
  BeginWrite(request, part, checked_write);
  appends_.at(request.inode)->predecessor = predecessor;
  if (call_byte_count > size) {
    appends_.at(request.inode)->remaining_byte_count = call_byte_count - size;
  }
  if (!write.offset && checked_write.may_be_continued &&
      delayed_probes_.insert(request.inode).second) {
    tasks_.Spawn(
        ProbeAfterDelay(request.inode, has_unknown_size ? kUnknownSizeProbeDelay : kProbeTimeout));
  }
  const Result<uint64_t> offset =
      co_await file_system_.Write(std::move(checked_write), &request.status);
  EndWrite(request.inode, offset ? std::optional(*offset + size) : std::nullopt);
  if (offset || (!may_continue && !predecessor) || GetPosixErrno(offset.error()) != EINTR ||
      request.status.is_abandoned) {
    co_return offset;
  }
  // A peer has changed the file, so only the first request of a call may write.
  const WriteSize call = co_await processes_.ReadWriteSize(request.call->thread_id);
  if (call.byte_count != size && (call.segment_count != 1 || follows_full_request))
    co_return offset;
  if (appends_.contains(request.inode)) appends_.at(request.inode)->predecessor.reset();
  co_return co_await WriteRequestData(request, part, std::move(write));
}

void AppendCalls::BeginTruncation(const Request& request, uint64_t serial_number) {
  BeginCall(request.inode, {.node = request.node,
                            .thread_id = request.call->thread_id,
                            .serial_number = serial_number,
                            .is_truncation = true});
}

Task<> AppendCalls::EndTruncationAfterDelay(fs::InodeNumber inode, std::shared_ptr<Append> append) {
  append->is_ending = true;
  co_await Sleep(kTruncationEndDelay);
  if (!append->is_ending) co_return;
  ReleaseWithoutProof(inode, *append);
  co_await Sleep(kUnlockedTruncationLifetime);
  if (IsCurrent(inode, *append) && append->has_timed_out) EndCall(inode);
}

// The wait for the peers' kernels can outlast the deferral, as behind a peer's own truncation.
Task<uint64_t> AppendCalls::PrepareTruncationReply(Request& request, uint64_t serial_number,
                                                   uint64_t size) {
  const fs::InodeNumber inode = request.inode;
  if (size > 0 && !MayBeTruncating(inode)) {
    const Result<fs::Attributes> attributes =
        co_await file_system_.SetAttributes(inode, {.defers_release = true}, &request.status);
    if (request.status.is_abandoned) co_return size;  // The kernel has ended the call.
    if (attributes) size = std::min(size, attributes->status.size);
    if (!appends_.contains(inode)) BeginTruncation(request, serial_number);
    appends_.at(inode)->has_timed_out = !attributes;
    appends_.at(inode)->is_ending = false;
  }
  if (const auto found = appends_.find(inode);
      found != appends_.end() && found->second->is_truncation) {
    found->second->reply_time = loop_.GetTime();
  }
  co_return size;
}

bool AppendCalls::MayApplyUnlockedTruncation(fs::InodeNumber inode) const {
  const auto found = appends_.find(inode);
  return found != appends_.end() && found->second->is_truncation && found->second->has_timed_out &&
         found->second->reply_time;
}

bool AppendCalls::MayBeTruncating(fs::InodeNumber inode) const {
  const auto found = appends_.find(inode);
  return found != appends_.end() && found->second->is_truncation && !found->second->has_timed_out;
}

AppendCalls::Append& AppendCalls::BeginCall(fs::InodeNumber inode, const Append& call) {
  std::shared_ptr<Append>& append = appends_[inode];
  if (append) inodes_by_thread_.erase(append->thread_id);
  if (!append || append->has_timed_out) append = std::make_shared<Append>();
  if (call.thread_id != ThreadId::kInvisible) inodes_by_thread_[call.thread_id] = inode;
  return *append = call;
}

void AppendCalls::BeginWrite(const Request& request, const WritePart& part,
                             fs::WriteRequest& write) {
  const ThreadId thread_id = request.call->thread_id;
  const bool is_append = !write.offset;
  // A timeout or a fence may have ended the lock. A short write is allowed, and a torn one is not.
  if (is_append && MayContinueAppend(request, part.kernel_offset)) {
    write.expected_append_offset = appends_.at(request.inode)->end_offset;
  }
  const uint64_t kernel_end = part.kernel_offset + write.data.size();
  write.may_be_continued = MayBeSplit(part, write.data.size()) && IsRuleEnabled("split_appends");
  Append& append = BeginCall(
      request.inode, {request.node, write.handle, thread_id, part.serial_number, is_append});
  append.request_id = request.header.unique;
  append.is_full = IsFullRequest(part, write.data.size());
  if (write.may_be_continued) append.next_kernel_offset = kernel_end;
}

void AppendCalls::EndWrite(fs::InodeNumber inode, std::optional<uint64_t> end_offset) {
  write_ended_.NotifyAll();
  const auto append = appends_.find(inode);
  if (append == appends_.end()) return;  // The caller was killed.
  append->second->end_offset = end_offset;
  append->second->peer_version = file_system_.GetChangeVersions(inode).peer_version;
  append->second->reply_time = loop_.GetTime();
}

void AppendCalls::RequestEnd(fs::InodeNumber inode) {
  const auto append = appends_.find(inode);
  if (append == appends_.end()) return file_system_.EndAppend(inode);
  tasks_.Spawn(ProbeInodeLock(inode, append->second, /*has_waiting_peer=*/true));
}

bool AppendCalls::EndAllCalls() {
  for (const auto& [inode, append] : auto(appends_)) {
    if ((append->next_kernel_offset || append->is_truncation) && !append->has_timed_out &&
        ending_inodes_.insert(inode).second) {
      tasks_.Spawn(RunUntilCallEnds(inode, append));
    }
  }
  return !ending_inodes_.empty();
}

Task<> AppendCalls::RunUntilCallEnds(fs::InodeNumber inode, std::shared_ptr<Append> append) {
  co_await ProbeInodeLock(inode, std::move(append), /*has_waiting_peer=*/true);
  ending_inodes_.erase(inode);
}

Task<> AppendCalls::ProbeInodeLock(fs::InodeNumber inode, std::shared_ptr<Append> append,
                                   bool has_waiting_peer) {
  TaskScope timer(loop_);
  timer.Spawn(has_waiting_peer ? ReleaseAfterTimeout(inode, *append)
                               : ReleaseForStalledNameChange(inode, *append));
  co_await kernel_.ProbeInodeLock(append->node, append->thread_id, append->serial_number);
  // The probe's request has ended the call, unless this node cannot send one.
  ReleaseWithoutProof(inode, *append);
}

// An append becomes durable only once its call has ended.
Task<> AppendCalls::ProbeAfterDelay(fs::InodeNumber inode, Duration delay) {
  while (appends_.contains(inode) && !appends_.at(inode)->has_timed_out) {
    co_await Sleep(delay);
    // Behind a stalled request, the probe would occupy a worker.
    while (appends_.contains(inode) && !appends_.at(inode)->reply_time)
      co_await write_ended_.Wait();
    if (!appends_.contains(inode)) break;
    // So it would behind a call that is still sending requests.
    const std::shared_ptr<Append> append = appends_.at(inode);
    if (append->remaining_byte_count == 0 || append->reply_time < loop_.GetTime() - kProbeTimeout) {
      co_await ProbeInodeLock(inode, append, /*has_waiting_peer=*/false);
    }
  }
  delayed_probes_.erase(inode);
}

// The release can make the call short, so a call keeps the lock while it makes progress.
Task<> AppendCalls::ReleaseAfterTimeout(fs::InodeNumber inode, Append& append) {
  const TimePoint deadline = loop_.ComputeDeadline(kPositionedWriteTimeout);
  do {
    co_await Sleep(kProbeTimeout);
  } while ((append.is_append || (append.is_full && loop_.GetTime() < deadline)) &&
           (!append.reply_time || loop_.GetTime() < *append.reply_time + kProbeTimeout));
  // The timeout must not expire just as the kernel applies a truncation's reply.
  if (append.is_truncation && append.reply_time) {
    co_await Sleep(std::max<Duration>(*append.reply_time + kProbeTimeout - loop_.GetTime(), 0ns));
  }
  ReleaseWithoutProof(inode, append);
}

// The call may have ended, and the request may hold the inode's lock and wait for the file's flush.
Task<> AppendCalls::ReleaseForStalledNameChange(fs::InodeNumber inode, Append& append) {
  for (CallList calls; std::ranges::none_of(calls, IsUnanswered) || append.name_changes.empty();) {
    calls = append.name_changes;
    co_await Sleep(kProbeTimeout);
  }
  ReleaseWithoutProof(inode, append);
}

void AppendCalls::ReleaseWithoutProof(fs::InodeNumber inode, Append& append) {
  if (!IsCurrent(inode, append)) return;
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
