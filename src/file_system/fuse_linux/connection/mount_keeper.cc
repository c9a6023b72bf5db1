#include "fuse_linux/connection/mount_keeper.h"

#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "cluster/controller/exit_reports.h"
#include "fuse/handover/crash_recovery.h"
#include "fuse/handover/request_drain.h"
#include "fuse_linux/connection/keeper_protocol.h"
#include "fuse_linux/connection/page_dropper.h"
#include "fuse_linux/connection/worker_pool.h"
#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/procfs/process_files.h"
#include "fuse_linux/procfs/process_status.h"

namespace wutong::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// From the connection of a starting node until it takes the mount.
constexpr Duration kStartTimeout = 60s;
constexpr Duration kBlockedThreadInterval = 10ms;
// The steps of MountKeeper::UnblockWorkers start after these numbers of that interval.
constexpr int kAwaitedFillCheckCount = 2;
constexpr int kOtherRequestCheckCount = 4;
constexpr int kWrittenFillCheckCount = 20;
constexpr int kAnyFillCheckCount = 200;  // Well after kMountScanTimeout.
// A scan of /proc can wait for a process that waits for the mount.
constexpr Duration kMountScanTimeout = 1s;
// Exceeds a lease, because a confirmation waits for the fence of a silent peer.
constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kConfirmationPollInterval = 10ms;
// The request itself may cause the crashes.
constexpr uint32_t kMaxCrashCount = 2;

bool IsRelease(uint32_t opcode) { return opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR; }

// Whether its effects, if any, end with the process. A WRITE or FLUSH fails by itself.
bool IsRepeatable(uint32_t opcode) {
  constexpr auto kOpcodes = std::to_array<uint32_t>(
      {FUSE_LOOKUP, FUSE_GETATTR, FUSE_READLINK, FUSE_GETXATTR, FUSE_LISTXATTR, FUSE_STATFS,
       FUSE_OPEN, FUSE_OPENDIR, FUSE_READ, FUSE_READDIR, FUSE_LSEEK, FUSE_FLUSH, FUSE_FSYNC,
       FUSE_GETLK, FUSE_SETLK, FUSE_SETLKW, FUSE_WRITE});
  return IsRelease(opcode) || std::ranges::count(kOpcodes, opcode) > 0;
}

struct PageRange {
  FuseNodeId node{};
  uint64_t offset = 0;
  uint64_t end = fs::kMaxFileSize;
};

// The first and end offsets of the locked pages of each file.
using LockedPages = std::map<FuseNodeId, std::set<std::pair<uint64_t, uint64_t>>>;

std::vector<PageRange> OmitLockedPages(std::span<const PageRange> ranges, LockedPages locked) {
  std::vector<PageRange> unlocked;
  for (auto [node, offset, end] : ranges) {
    for (const auto& [locked_offset, locked_end] : locked[node]) {
      if (locked_offset >= end) break;
      if (offset < locked_offset) unlocked.emplace_back(node, offset, locked_offset);
      offset = std::max(offset, locked_end);
    }
    if (offset < end) unlocked.emplace_back(node, offset, end);
  }
  return unlocked;
}

// The work of one thread, which a page that is locked later can block.
struct PageDrop {
  void Run(int device_fd) {
    for (; !is_replaced && done_count < ranges.size(); ++done_count) {
      const auto [node, offset, end] = ranges[done_count];
      InvalidateInode(device_fd, node, static_cast<int64_t>(offset),
                      static_cast<int64_t>(end - offset));
    }
  }

  const std::vector<PageRange> ranges;
  std::atomic<size_t> done_count = 0;
  std::atomic<bool> is_replaced = false;
};

}  // namespace

MountKeeper::MountKeeper(const CrashMemory& memory, CrashSettings settings, pid_t node_pid,
                         Descriptors descriptors)
    : memory_(memory),
      settings_(std::move(settings)),
      node_pid_(node_pid),
      descriptors_(descriptors),
      deadline_(Clock::now() + std::chrono::milliseconds(settings_.timeout_ms)),
      device_(descriptors.node_device) {
  for (const HandleRecord& handle : memory.handles.ListRecords()) {
    if (!handle.needs_flush) continue;
    writer_handles_.insert(handle.key);
    written_nodes_.insert(FuseNodeId{handle.inode});
    if (handle.is_diagnostic_log) diagnostic_log_handles_.insert(handle.key);
  }
  std::vector<RequestRecord> records = memory.requests.ListRecords();
  std::ranges::sort(records, {}, &RequestRecord::key);
  for (const RequestRecord& record : records) {
    if (NeedsReply(record.opcode) && IsUnanswered(record.key)) AddRecordedRequest(record);
  }
}

void MountKeeper::AddRecordedRequest(const RequestRecord& record) {
  unanswered_uniques_.insert(record.key);
  const size_t size = std::min<size_t>(record.size, RequestRecord::kMessageSize);
  DeviceMessage message = RestoreRequest({{reinterpret_cast<const char*>(&record), size}});
  if (IsRepeatable(record.opcode) &&
      (record.crash_count < kMaxCrashCount || IsRelease(record.opcode))) {
    return AddRequest({std::move(message), record.crash_count + 1});
  }
  AnswerRequest(message, ECONNABORTED);
}

void MountKeeper::RecordLoss(fs::InodeNumber inode) {
  if (!lost_inodes_.insert(inode).second) return;
  unconfirmed_losses_[inode] = Clock::now() + kConfirmationTimeout;
  if (lost_inodes_.size() <= cluster::kMaxLostInodeCount) {
    unsent_reports_.push_back({.inode = inode, .has_lost_writes = 1});
    SendReports();
  }
}

// The reporter may have exited, or may read only after the pages have been dropped. The socket
// takes a few hundred messages, and does not split one of this size.
void MountKeeper::SendReports() {
  constexpr size_t kMaxReportCount = 1024;
  while (!unsent_reports_.empty()) {
    const size_t count = std::min(unsent_reports_.size(), kMaxReportCount);
    const auto reports = std::span(unsent_reports_).last(count);
    if (send(descriptors_.file_socket, reports.data(), reports.size_bytes(),
             MSG_NOSIGNAL | MSG_DONTWAIT) < 0) {
      return;
    }
    unsent_reports_.resize(unsent_reports_.size() - count);
  }
}

void MountKeeper::FailHeldWrites() {
  SendReports();
  FileReport report;
  ssize_t size = 0;
  while ((size = recv(descriptors_.file_socket, &report, sizeof(report), MSG_DONTWAIT)) > 0) {
    unconfirmed_losses_.erase(report.inode);
  }
  if (size == 0) unconfirmed_losses_.clear();  // The reporter has exited.
  std::erase_if(unconfirmed_losses_,
                [now = Clock::now()](const auto& loss) { return now >= loss.second; });
  std::erase_if(requests_, [this](const HeldRequest& request) {
    const fuse_in_header& header = request.message.header;
    if (header.opcode != FUSE_WRITE || unconfirmed_losses_.contains(header.nodeid)) return false;
    AnswerRequest(request.message, ENOTCONN);
    return true;
  });
}

void MountKeeper::ReportUnusedMarks() {
  const size_t max_count = unsent_reports_.size() + cluster::ReportedFiles::kMaxInodeCount;
  for (const FlushedFileRecord& file : memory_.unused_marks.ListRecords()) {
    if (unsent_reports_.size() == max_count) break;
    if (!lost_inodes_.contains(file.key)) unsent_reports_.push_back({.inode = file.key});
  }
  SendReports();
}

void MountKeeper::ReportNewFiles() {
  ReadRequests();
  std::set<fs::HandleId> released_handles;
  for (const auto& [message, crash_count] : requests_) {
    if (message.header.opcode != FUSE_RELEASE) continue;
    released_handles.insert(message.GetArguments().ReadStruct<fuse_release_in>().fh);
  }
  for (const SavedOpenFile& file : RecoverHandlers(memory_, unanswered_uniques_).open_files) {
    if (file.is_writable && file.is_new_file && !released_handles.contains(file.handle) &&
        !IsGateway(file.opener_process_id)) {
      RecordLoss(file.inode);
    }
  }
  const TimePoint deadline = Clock::now() + kConfirmationTimeout;
  while (are_pages_dropped_ && !unconfirmed_losses_.empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kConfirmationPollInterval);
    ReadRequests();
    FailHeldWrites();
  }
}

void MountKeeper::AddRequest(HeldRequest request) {
  const DeviceMessage& message = request.message;
  // The next process numbers its own markers.
  if (message.header.opcode == FUSE_NOTIFY_REPLY) return;
  if (message.header.opcode == FUSE_WRITE && message.header.nodeid < kFirstSentinelNode &&
      !diagnostic_log_handles_.contains(message.GetArguments().ReadStruct<fuse_write_in>().fh)) {
    RecordLoss(message.header.nodeid);
  }
  // The kernel would report an error to any later user of the file. Its writable handles fail.
  if (IsWriteBack(message) && message.header.nodeid < kFirstSentinelNode) {
    const fuse_write_out reply{.size = message.GetArguments().ReadStruct<fuse_write_in>().size};
    WriteMessage(descriptors_.node_device, message.header.unique, 0, {{MakeSegment(reply)}});
  } else if (message.header.opcode == FUSE_FLUSH) {
    // A child closes the descriptors that it has inherited, and may be about to start the node.
    const auto flush = message.GetArguments().ReadStruct<fuse_flush_in>();
    if (writer_handles_.contains(flush.fh)) closers_.emplace(flush.fh, flush.lock_owner);
    AnswerRequest(message, IsFailedWriter(flush.fh, message.header.nodeid) ? ENOTCONN : 0);
  } else if (const int posix_errno = ChooseErrno(message)) {
    AnswerRequest(message, posix_errno);
  } else {
    page_fill_count_ += FindLockedPages(message).has_value();
    requests_.push_back(std::move(request));
  }
}

bool MountKeeper::IsFailedWriter(fs::HandleId handle, fs::InodeNumber inode) const {
  return writer_handles_.contains(handle) &&
         (!resumable_inodes_.contains(inode) || lost_inodes_.contains(inode));
}

int MountKeeper::ChooseErrno(const DeviceMessage& message) const {
  const fuse_in_header& header = message.header;
  if (!NeedsReply(header.opcode) || IsRelease(header.opcode)) return 0;
  if (header.nodeid >= kFirstSentinelNode) return EIO;  // A later syncfs(2) reports it.
  // Its job may go on to have a peer publish the file. But no report precedes the drop of pages,
  // which the caller's locks could block. The next process stores the loss before it fails a write.
  if (header.opcode == FUSE_WRITE) {
    return are_pages_dropped_ && unconfirmed_losses_.contains(header.nodeid) ? 0 : ENOTCONN;
  }
  // It would fail later, and its caller holds the inode's lock, for which a worker may wait.
  if (header.opcode == FUSE_FSYNC &&
      IsFailedWriter(message.GetArguments().ReadStruct<fuse_fsync_in>().fh, header.nodeid)) {
    return ENOTCONN;
  }
  if (!has_node_exited_ && tgkill(node_pid_, static_cast<pid_t>(header.pid), 0) == 0) {
    return ENOTCONN;
  }
  // A truncation blocks the write-back that a drop of pages waits for.
  if (header.opcode == FUSE_SETATTR && !are_pages_dropped_) {
    const uint32_t flags = message.GetArguments().ReadStruct<fuse_setattr_in>().valid;
    if ((flags & FATTR_SIZE) != 0) return ENOTCONN;
  }
  return 0;
}

// Any other error of a lookup would detach the mounts on and below its name.
void MountKeeper::AnswerRequest(const DeviceMessage& message, int posix_errno) const {
  WriteMessage(descriptors_.node_device, message.header.unique,
               message.header.opcode == FUSE_LOOKUP ? -EINTR : -posix_errno, {});
}

// This replies to an INTERRUPT of the request, which has no effect.
bool MountKeeper::IsUnanswered(uint64_t unique) const {
  constexpr uint64_t kInterruptBit = 1;
  return WriteMessage(descriptors_.node_device, unique | kInterruptBit, 0, {}) == 0;
}

void MountKeeper::ReadRequests() {
  pollfd device{.fd = descriptors_.node_device, .events = POLLIN};
  poll(&device, 1, /*timeout=*/1);
  // A caller whose request has failed can send the next one at once.
  constexpr int kMaxAnsweredCount = 64;
  for (int answered_count = 0; answered_count < kMaxAnsweredCount;) {
    Result<DeviceMessage> message = device_.ReadMessage();
    if (!message) return;
    const size_t held_count = requests_.size();
    AddRequest({*std::move(message)});
    answered_count += requests_.size() == held_count;
  }
}

bool MountKeeper::HasNodeExited() const {
  pollfd node_exit{.fd = descriptors_.node_pidfd, .events = POLLIN};
  return poll(&node_exit, 1, /*timeout=*/0) > 0;
}

// A worker can wait uninterruptibly for a page or a directory that a caller has locked. The other
// threads wait only for disks.
std::set<ThreadId> MountKeeper::ListBlockedWorkers() const {
  std::set<ThreadId> worker_ids;
  for (const ThreadId id : ListThreads(ThreadId(node_pid_))) {
    if (ThreadStatus(ReadThreadFile(id, "status")).GetState() != 'D') continue;
    if (!ReadThreadFile(id, "comm").starts_with(WorkerPool::kThreadName)) continue;
    const std::optional<ThreadStat> stat = ParseThreadStat(ReadThreadFile(id, "stat"));
    if (stat && !stat->is_exiting) worker_ids.insert(id);
  }
  return worker_ids;
}

// A failed request only fails its call. But if the kernel's retry of a page fill fails too, a
// mapping gets SIGBUS and a read is short.
void MountKeeper::UnblockWorkers(const std::set<ThreadId>& worker_ids, int check_count) {
  if (check_count < kAwaitedFillCheckCount) return;
  std::set<FuseNodeId> awaited_nodes;
  for (const PageWaitRecord& record : memory_.page_waits) {
    if (worker_ids.contains(record.thread_id)) awaited_nodes.insert(record.node);
  }
  if (!mount_names_.valid()) {
    mount_names_ =
        std::async(std::launch::async, ListMountPathNames, settings_.crashed.mount.device_number);
    mount_scan_deadline_ = Clock::now() + kMountScanTimeout;
  }
  const bool may_fail_others = mount_names_.wait_for(0s) == std::future_status::ready ||
                               Clock::now() >= mount_scan_deadline_;
  if (check_count >= kOtherRequestCheckCount && may_fail_others) FailOtherRequests();
  // A worker can also wait for a lock whose holder waits for a page, as a truncation does.
  FailPageFills([&](FuseNodeId node) {
    return awaited_nodes.contains(node) ||
           (check_count >= kWrittenFillCheckCount && written_nodes_.contains(node)) ||
           check_count >= kAnyFillCheckCount;
  });
}

// The kernel repeats a read-ahead that has failed, and most programs repeat a read after EINTR.
void MountKeeper::FailPageFills(const std::function<bool(FuseNodeId)>& is_selected) {
  std::erase_if(requests_, [&](const HeldRequest& request) {
    const DeviceMessage& message = request.message;
    if (message.header.opcode != FUSE_READ || !is_selected(FuseNodeId{message.header.nodeid})) {
      return false;
    }
    AnswerRequest(message, EINTR);
    return true;
  });
}

void MountKeeper::FailOtherRequests() {
  std::erase_if(requests_, [this](const HeldRequest& request) {
    const uint32_t opcode = request.message.header.opcode;
    if (!NeedsReply(opcode) || IsRelease(opcode) || opcode == FUSE_READ) return false;
    if (opcode != FUSE_LOOKUP || mount_names_.wait_for(0s) != std::future_status::ready) {
      AnswerRequest(request.message, ECONNABORTED);
    } else {
      device_.FailRequest(request.message, mount_names_.get());
    }
    return true;
  });
}

bool MountKeeper::WaitForNodeExit() {
  TimePoint check_time = Clock::now() + kBlockedThreadInterval;
  for (int blocked_count = 0; !HasNodeExited(); ReadRequests()) {
    if (Clock::now() >= deadline_) return false;
    if (Clock::now() < check_time) continue;
    check_time = Clock::now() + kBlockedThreadInterval;
    const std::set<ThreadId> worker_ids = ListBlockedWorkers();
    blocked_count = worker_ids.empty() ? 0 : blocked_count + 1;
    UnblockWorkers(worker_ids, blocked_count);
  }
  has_node_exited_ = true;
  // Another thread of the node may have been writing a reply.
  std::erase_if(requests_, [this](const HeldRequest& request) {
    return request.message.header.opcode == FUSE_READ &&
           !IsUnanswered(request.message.header.unique);
  });
  // No marker of the node may remain in the queue, which failing callers can keep refilling.
  for (size_t count = 0; count < RequestRecord::kCapacity; ++count) {
    Result<DeviceMessage> message = device_.ReadMessage();
    if (!message) break;
    AddRequest({*std::move(message)});
  }
  return true;
}

// The node has started in time, and the end of the mount would need the same drop.
bool MountKeeper::MayExtendDrop() const {
  pollfd listener{.fd = descriptors_.listener, .events = POLLIN};
  return Clock::now() < deadline_ + kStartTimeout && poll(&listener, 1, /*timeout=*/0) > 0;
}

bool MountKeeper::DropPages(std::vector<FuseNodeId> nodes) {
  for (uint64_t node = UINT64_MAX; node >= kFirstSentinelNode; --node) {
    nodes.push_back(FuseNodeId{node});
  }
  std::vector<PageRange> ranges;
  for (const FuseNodeId node : std::set(nodes.begin(), nodes.end())) ranges.push_back({node});
  while (!ranges.empty()) {
    LockedPages locked;
    for (const auto& [message, crash_count] : requests_) {
      const auto pages = FindLockedPages(message);
      if (pages) locked[FuseNodeId{message.header.nodeid}].insert(*pages);
    }
    const auto drop = std::make_shared<PageDrop>(OmitLockedPages(ranges, std::move(locked)));
    const int fd = descriptors_.notification_device;
    drops_.push_back(RunInDropThread(fd, std::bind_front(&PageDrop::Run, drop, fd)));
    for (const size_t fill_count = page_fill_count_;
         fill_count == page_fill_count_ && drop->done_count < drop->ranges.size();) {
      if (Clock::now() >= deadline_ && !MayExtendDrop()) return false;
      ReadRequests();
    }
    drop->is_replaced = true;
    ranges.assign(drop->ranges.begin() + static_cast<ptrdiff_t>(drop->done_count),
                  drop->ranges.end());
  }
  are_pages_dropped_ = true;
  return true;
}

bool MountKeeper::WaitForInput(int fd, TimePoint deadline) {
  std::array<pollfd, 2> events = {
      {{.fd = fd, .events = POLLIN}, {.fd = descriptors_.node_device, .events = POLLIN}}};
  do {
    if (!unconfirmed_losses_.empty()) FailHeldWrites();
    const int64_t timeout_ms = std::clamp<int64_t>(
        (deadline - Clock::now()) / 1ms + 1, 0,
        unconfirmed_losses_.empty() ? INT_MAX : kConfirmationPollInterval / 1ms);
    if (poll(events.data(), events.size(), static_cast<int>(timeout_ms)) <= 0) continue;
    if ((events[1].revents & POLLERR) != 0) return false;
    if (events[0].revents != 0) return true;
    ReadRequests();
  } while (Clock::now() < deadline);
  return false;
}

bool MountKeeper::WaitForSuccessor() {
  while (WaitForInput(descriptors_.listener, deadline_)) {
    client_ = real_runtime::OwnedDescriptor(accept(descriptors_.listener, nullptr, nullptr));
    if (!client_ || !WaitForInput(client_.Get(), Clock::now() + kStartTimeout)) return false;
    KeeperCommand command = KeeperCommand::kEndMount;
    if (recv(client_.Get(), &command, sizeof(command), 0) <= 0) continue;  // The start has failed.
    if (command != KeeperCommand::kTakeMount) return false;
    const Result<> result = SendCrashedMount(client_.Get(), MakeCrashedMount());
    if (result) return true;
    Log(LogLevel::kWarning, "{}", result.error().message);
  }
  return false;
}

CrashedMount MountKeeper::MakeCrashedMount() const {
  CrashedMount crashed = settings_.crashed;
  crashed.mount.device_fd = descriptors_.node_device;
  crashed.mount.watchdog = descriptors_.watchdog;
  crashed.mount.position = memory_.position;
  crashed.mount.handle_generation = memory_.handle_generation.GetValue();
  crashed.mount.handlers = RecoverHandlers(memory_, unanswered_uniques_);
  // A writer that has closed its descriptor meanwhile may have been killed.
  for (SavedOpenFile& file : crashed.mount.handlers.open_files) {
    file.writer.has_writer_failed |=
        closers_.contains({file.handle, file.writer.last_writer.value_or(0)});
  }
  crashed.files = RecoverFiles(memory_, unanswered_uniques_, lost_inodes_);
  for (const auto& [message, crash_count] : requests_) {
    crashed.mount.requests.push_back(SaveRequest(message));
    if (crash_count > 0) crashed.crash_counts[message.header.unique] = crash_count;
  }
  return crashed;
}

void MountKeeper::FailRequests() {
  for (const HeldRequest& request : std::exchange(requests_, {})) {
    if (NeedsReply(request.message.header.opcode)) device_.FailRequest(request.message);
  }
  const TimePoint deadline = Clock::now() + 20ms;
  for (Result<DeviceMessage> message;
       Clock::now() < deadline && (message = device_.ReadMessage());) {
    device_.FailRequest(*message);
  }
}

}  // namespace wutong::fuse
