#include "fuse_testing/model_kernel.h"

#include <sys/stat.h>

namespace wutong::fuse {
namespace {

// truncate_pagecache, which takes no lock of the inode. To keep the model's files small, each page
// costs the CPU time that Linux needs for 25 MiB.
Task<> TruncatePages(ModelKernel& kernel, ModelKernel::Thread& thread, ModelInode& inode,
                     uint64_t size) {
  constexpr Duration kCpuTimePerPage = 1ms;
  while (inode.pages.lower_bound(size) != inode.pages.end()) {
    const auto [offset, page] = *inode.pages.lower_bound(size);
    co_await ModelKernel::DropInodePages(inode, offset, Buffer::kPageSize);
    thread.state.cpu_time += kCpuTimePerPage;
    co_await kernel.PreemptThread(thread);
  }
  const uint64_t tail_size = size % Buffer::kPageSize;
  if (const auto last = inode.pages.find(size - tail_size);
      last != inode.pages.end() && tail_size > 0) {
    const std::shared_ptr<ModelPage> page = last->second;
    co_await page->filled.Wait();
    std::fill(page->bytes.begin() + static_cast<int>(tail_size), page->bytes.end(), '\0');
    co_await kernel.PreemptThread(thread);
  }
}

}  // namespace

ModelKernel::ModelKernel(EventLoop& loop, KernelFeatures features)
    : loop_(loop), features_(features), tasks_(loop) {
  root_ = AcquireInode(FuseNodeId::kRoot, {.mode = S_IFDIR});
  tasks_.Spawn(DeliverRequests());
  tasks_.Spawn(EvictEntries());
}

ModelKernel::~ModelKernel() = default;

ModelKernel::Thread& ModelKernel::AddThread(uint32_t uid) {
  const uint32_t pid = kWorkerPid + 1 + threads_.size();
  return threads_[pid] = {pid, uid};
}

Duration ModelKernel::DrawDelay(bool may_starve) {
  if (is_quiet_) return 10us;
  const uint64_t choice = loop_.GenerateRandom() % 1000;
  Duration limit = 20us;
  if (choice < 150) limit = 4ms;
  if (choice < 4 && may_starve) limit = choice == 0 ? Duration(3s) : 200ms;
  return Duration(loop_.GenerateRandom() % limit.count());
}

Task<> ModelKernel::PreemptThread(Thread& thread) {
  thread.state.is_runnable = true;
  co_await Sleep(DrawDelay(/*may_starve=*/thread.pid != kWorkerPid));
  thread.state.is_runnable = false;  // Every other suspension is a sleep.
}

Task<Result<std::string>> ModelKernel::SendRequest(Thread& thread, uint32_t opcode, FuseNodeId node,
                                                   std::string arguments, std::string data) {
  co_await PreemptThread(thread);
  const auto pending = std::make_shared<PendingRequest>(thread);
  pending_requests_[++last_unique_] = pending;
  queue_.push_back({{.opcode = opcode,
                     .unique = last_unique_,
                     .nodeid = std::to_underlying(node),
                     .uid = thread.uid,
                     .gid = thread.uid,
                     .pid = thread.pid},
                    std::move(arguments),
                    std::move(data)});
  request_queued_.NotifyAll();
  co_await pending->answered.Wait();
  co_return std::move(pending->reply);
}

void ModelKernel::QueueRequest(uint32_t opcode, FuseNodeId node, std::string arguments,
                               std::string data) {
  pending_requests_[++last_unique_] = {};
  queue_.push_back({{.opcode = opcode, .unique = last_unique_, .nodeid = std::to_underlying(node)},
                    std::move(arguments),
                    std::move(data)});
  request_queued_.NotifyAll();
}

// The model returns no cached bytes.
bool ModelKernel::QueueMarker(FuseNodeId node, uint64_t marker, uint64_t offset,
                              uint32_t /*size*/) {
  if (!HasInode(node)) return false;
  queue_.push_back({{.opcode = FUSE_NOTIFY_REPLY, .unique = marker},
                    EncodeArguments(fuse_notify_retrieve_in{.offset = offset})});
  request_queued_.NotifyAll();
  return true;
}

void ModelKernel::SetDeliveryLimit(uint64_t request_count) {
  delivery_limit_ = request_count;
  request_queued_.NotifyAll();
}

Task<> ModelKernel::DeliverRequests() {
  while (true) {
    while (queue_.empty() || delivery_limit_ == 0) co_await request_queued_.Wait();
    --delivery_limit_;
    co_await Sleep(DrawDelay() / 8);
    const QueuedRequest request = std::move(queue_.front());
    queue_.pop_front();
    receiver_({request.header, ArgumentBytes(request.arguments.begin(), request.arguments.end()),
               Buffer::CopyFrom(request.data)});
  }
}

bool ModelKernel::SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments) {
  const auto pending = pending_requests_.extract(unique).mapped().lock();
  if (!pending) return false;
  for (const iovec& segment : segments) {
    pending->reply->append(static_cast<const char*>(segment.iov_base), segment.iov_len);
  }
  if (posix_errno != 0) pending->reply = MakePosixError(posix_errno);
  pending->thread.state.is_runnable = true;
  pending->answered.Set();
  return true;
}

void ModelKernel::GuardTimeouts(TimePoint cutoff, TimeoutFields attribute_timeout,
                                TimeoutFields entry_timeout) {
  for (const auto& [seconds, nanoseconds] : {attribute_timeout, entry_timeout}) {
    if (seconds != nullptr && loop_.GetTime() >= cutoff) *seconds = *nanoseconds = 0;
  }
}

ModelKernel::InodePointer ModelKernel::FindInode(FuseNodeId node) const {
  const auto found = inodes_.find(node);
  return found == inodes_.end() ? nullptr : found->second.lock();
}

ModelKernel::InodePointer ModelKernel::AcquireInode(FuseNodeId node, const fuse_attr& attributes) {
  InodePointer inode = FindInode(node);
  if (!inode) {
    inodes_[node] = inode =
        InodePointer(new ModelInode{node, attributes}, [this](ModelInode* evicted) {
          inodes_.erase(evicted->node);
          QueueForget(evicted->node, evicted->lookup_count);
          delete evicted;
        });
  }
  ++inode->lookup_count;
  return inode;
}

void ModelKernel::QueueForget(FuseNodeId node, uint64_t lookup_count) {
  queue_.push_back({{.opcode = FUSE_FORGET, .nodeid = std::to_underlying(node)},
                    EncodeArguments(fuse_forget_in{lookup_count})});
  request_queued_.NotifyAll();
}

// Like memory pressure, frees entries that nothing uses.
Task<> ModelKernel::EvictEntries() {
  while (!is_quiet_) {
    co_await Sleep(50ms);
    const InodePointer directory =
        std::next(inodes_.begin(), static_cast<int>(loop_.GenerateRandom() % inodes_.size()))
            ->second.lock();
    std::erase_if(directory->children, [](const auto& child) {
      const InodePointer& inode = child.second->inode;
      return child.second.use_count() == 1 &&
             (!inode || (inode.use_count() == 1 && inode->children.empty()));
    });
  }
}

TimePoint ModelKernel::ComputeExpiry(Duration timeout) const {
  constexpr Duration kTick = 4ms;
  return timeout == 0ns ? TimePoint::min() : loop_.GetTime() + timeout + 2 * kTick;
}

Task<> ModelKernel::ApplyAttributes(Thread& thread, ModelInode& inode, fuse_attr attributes,
                                    Duration timeout, uint64_t version) {
  if ((version != 0 && inode.version > version) || inode.is_truncating) co_return;
  AdvanceVersion(inode);
  inode.expiry = ComputeExpiry(timeout);
  inode.has_invalid_size = false;
  const fuse_attr old = std::exchange(inode.attributes, attributes);
  if (!S_ISREG(old.mode) || (old.size == attributes.size && old.mtime == attributes.mtime &&
                             old.mtimensec == attributes.mtimensec)) {
    co_return;
  }
  co_await PreemptThread(thread);
  if (old.size != attributes.size) co_await TruncatePages(*this, thread, inode, attributes.size);
  co_await DropInodePages(inode);
}

Task<Result<fuse_attr>> ModelKernel::RequestAttributes(Thread& thread, ModelInode& inode,
                                                       fuse_getattr_in arguments) {
  const uint64_t version = version_;
  const auto reply = DecodeReply<fuse_attr_out>(
      CO_TRY(co_await SendRequest(thread, FUSE_GETATTR, inode.node, EncodeArguments(arguments))));
  co_await PreemptThread(thread);
  co_await ApplyAttributes(thread, inode, reply.attr,
                           reply.attr_valid * 1s + reply.attr_valid_nsec * 1ns, version);
  co_return reply.attr;
}

bool ModelKernel::InvalidateAttributes(FuseNodeId node) {
  const InodePointer inode = FindInode(node);
  if (!inode) return false;
  AdvanceVersion(*inode);
  inode->expiry = TimePoint::min();
  return true;
}

Task<> ModelKernel::DropInodePages(ModelInode& inode, uint64_t offset, uint64_t size) {
  for (const auto& [page_offset, page] : auto(inode.pages)) {
    if (page_offset + Buffer::kPageSize <= offset || (size > 0 && page_offset >= offset + size)) {
      continue;
    }
    co_await page->filled.Wait();
    std::erase_if(inode.pages, [&page](const auto& item) { return item.second == page; });
  }
}

Task<> ModelKernel::DropPages(FuseNodeId node, uint64_t offset, uint64_t size) {
  co_await Sleep(DrawDelay());
  if (InvalidateAttributes(node)) {
    const InodePointer inode = FindInode(node);
    co_await DropInodePages(*inode, offset, size);
  }
  co_await Sleep(DrawDelay());
}

Task<> ModelKernel::ExpireEntries(FuseNodeId directory, std::vector<std::string> names) {
  for (const std::string& name : names) {
    co_await Sleep(DrawDelay());
    const InodePointer parent = FindInode(directory);
    if (!parent) break;
    const Semaphore::Permit lock = co_await parent->lock.Acquire(ModelInode::kExclusive);
    const auto entry = parent->children.find(name);
    if (entry == parent->children.end()) continue;
    entry->second->expiry = TimePoint::min();
    if (!features_.supports_entry_expiry) parent->children.erase(entry);
  }
  co_await Sleep(DrawDelay());
}

Task<std::optional<fs::InodeStatus>> ModelKernel::RefreshAttributes(RefreshTarget target) {
  Thread worker{kWorkerPid};
  if (root_->expiry < loop_.GetTime()) std::ignore = co_await RequestAttributes(worker, *root_);
  const InodePointer inode = FindInode(target.node);
  if (!inode || !co_await RequestAttributes(worker, *inode)) co_return std::nullopt;
  const fuse_attr copy = inode->attributes;
  co_await Sleep(DrawDelay());
  co_return fs::InodeStatus{.mode = copy.mode,
                            .uid = copy.uid,
                            .gid = copy.gid,
                            .link_count = copy.nlink,
                            .size = copy.size};
}

Task<> ModelKernel::ProbeInodeLock(FuseNodeId node, ThreadId /*thread_id*/,
                                   uint64_t /*serial_number*/) {
  Thread worker{kWorkerPid};
  const InodePointer inode = FindInode(node);
  if (!inode) co_return;
  const Semaphore::Permit lock = co_await inode->lock.Acquire(ModelInode::kExclusive);
  std::ignore = co_await SendRequest(worker, FUSE_REMOVEXATTR, node, "");
}

Task<> ModelKernel::RefreshSize(RefreshTarget target) {
  co_await RefreshAttributes(std::move(target));
}

Task<std::optional<uint64_t>> ModelKernel::ReadCachedSize(RefreshTarget target) {
  co_await Sleep(DrawDelay());
  const InodePointer inode = FindInode(target.node);
  if (!inode) co_return std::nullopt;
  const uint64_t size = inode->attributes.size;
  co_await Sleep(DrawDelay());
  co_return size;
}

Task<std::vector<ThreadId>> ModelKernel::ListRunnableThreads() {
  std::vector<ThreadId> thread_ids;
  for (const auto& [pid, thread] : threads_) {
    if (thread.state.is_runnable) thread_ids.push_back(ThreadId{pid});
  }
  co_return thread_ids;
}

Task<std::vector<ThreadState>> ModelKernel::ReadThreadStates(std::vector<ThreadId> thread_ids) {
  co_await Sleep(DrawDelay());
  std::vector<ThreadState> states(thread_ids.size());
  std::ranges::transform(thread_ids, states.begin(),
                         [this](ThreadId id) { return threads_.at(std::to_underlying(id)).state; });
  co_await Sleep(DrawDelay());
  co_return states;
}

Task<SystemCall> ModelKernel::ReadSystemCall(ThreadId thread_id) {
  co_await Sleep(DrawDelay());
  if (thread_id == ThreadId::kInvisible) co_return SystemCall::kUnknown;
  co_return threads_.at(std::to_underlying(thread_id)).system_call;
}

}  // namespace wutong::fuse
