#pragma once

#include <future>

#include "fuse/handover/crash_recovery.h"
#include "fuse_linux/connection/crash_state_file.h"
#include "fuse_linux/connection/device.h"
#include "fuse_linux/connection/exit_confirmation.h"

namespace wutong::fuse {

// Runs in the watchdog of a node that has crashed, and keeps the connection for the node's next
// process. Each method that returns a bool fails once the mount's timeout has passed, and the mount
// must then end. See docs/restarts.md#crashes.
class MountKeeper {
 public:
  struct Descriptors {
    int node_device = -1;  // Only it can answer the requests that the node has read.
    int notification_device = -1;
    int node_pidfd = -1;
    int listener = -1;     // See keeper_protocol.h.
    int file_socket = -1;  // See FileReport.
    SavedWatchdog watchdog;
  };

  // Call it after the node's event loop has stopped. Requires CrashMemory::IsUsable.
  MountKeeper(const CrashMemory& memory, CrashSettings settings, pid_t node_pid,
              Descriptors descriptors);

  // Fails the requests that keep a thread of the node from exiting.
  bool WaitForNodeExit();
  // Waits up to 1 ms for a request, and takes all that are queued.
  void ReadRequests();
  // Drops each page of `nodes` that has data. The others stay locked until their READ is answered.
  bool DropPages(std::vector<FuseNodeId> nodes);
  // Call it after DropPages. The files with lost writes are reported as they become known.
  void ReportUnusedMarks();
  // Succeeds once the next process has the connection.
  bool WaitForSuccessor();
  // The mount is about to end. Reports the losses that HandleTable::IsNewFile describes, and
  // waits for a bounded time until the peers have them.
  void ReportNewFiles();
  // Fails the held and the queued requests with ENOTCONN.
  void FailRequests();

 private:
  struct HeldRequest {
    DeviceMessage message;
    uint32_t crash_count = 0;
  };

  void AddRecordedRequest(const RequestRecord& record);
  void RecordLoss(fs::InodeNumber inode);
  void SendReports();
  // Fails the held writes to each file whose loss the reporter has confirmed, or not in time.
  void FailHeldWrites();
  // Answers or holds it.
  void AddRequest(HeldRequest request);
  // Whether the `handle` of a request on `inode` could write, and fails in the next process.
  bool IsFailedWriter(fs::HandleId handle, fs::InodeNumber inode) const;
  // Returns 0 if `message` may wait for the next process.
  int ChooseErrno(const DeviceMessage& message) const;
  void AnswerRequest(const DeviceMessage& message, int posix_errno) const;
  bool IsUnanswered(uint64_t unique) const;
  bool HasNodeExited() const;
  std::set<ThreadId> ListBlockedWorkers() const;
  // Fails the requests that may block `worker_ids`, the least harmful ones first. Some worker has
  // been blocked at each of the last `check_count` checks.
  void UnblockWorkers(const std::set<ThreadId>& worker_ids, int check_count);
  void FailPageFills(const std::function<bool(FuseNodeId)>& is_selected);
  void FailOtherRequests();
  bool MayExtendDrop() const;
  // Reads requests meanwhile. Returns false after `deadline`, or once the connection has ended.
  bool WaitForInput(int fd, TimePoint deadline);
  CrashedMount MakeCrashedMount() const;

  const CrashMemory& memory_;
  const CrashSettings settings_;
  const pid_t node_pid_;
  const Descriptors descriptors_;
  const TimePoint deadline_;
  Device device_;
  bool has_node_exited_ = false;
  bool are_pages_dropped_ = false;
  std::set<fs::HandleId> writer_handles_;
  std::set<FuseNodeId> written_nodes_;  // Of those handles.
  std::set<fs::HandleId> diagnostic_log_handles_;
  const std::set<fs::InodeNumber> resumable_inodes_ = ListResumableFiles(memory_);
  std::set<fs::InodeNumber> lost_inodes_;  // A write to each has been refused or dropped.
  std::vector<FileReport> unsent_reports_;
  // The lost inodes that a peer could still rename, each with the deadline of its confirmation.
  std::map<fs::InodeNumber, TimePoint> unconfirmed_losses_;
  std::set<std::pair<fs::HandleId, uint64_t>> closers_;  // The `fh` and `lock_owner` of each FLUSH.
  std::set<uint64_t> unanswered_uniques_;                // Of the requests that the node has read.
  std::vector<HeldRequest> requests_;                    // In the order of their arrival.
  size_t page_fill_count_ = 0;
  std::shared_future<std::set<std::string>> mount_names_;  // See Device::FailRequest.
  TimePoint mount_scan_deadline_;
  std::vector<std::future<void>> drops_;  // Their destructors wait for the replies to the fills.
  real_runtime::OwnedDescriptor client_;  // It waits for the end of this process.
};

}  // namespace wutong::fuse
