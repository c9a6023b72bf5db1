#pragma once

#include <map>
#include <set>

#include "fuse/process_inspector.h"
#include "fuse/request.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Keeps a peer from writing between the WRITE requests of one system call. No request says that it
// is the last, so the node keeps the file's lock until it has proof that the call has ended: its
// thread makes another call, its handle is released, or a request arrives whose sender holds the
// kernel's inode lock as a write does. When a peer waits, the node causes one itself.
class AppendCalls {
 public:
  // What the kernel has made of one WRITE.
  struct WritePart {
    uint64_t kernel_offset = 0;
    uint64_t serial_number = 0;
    bool is_direct = false;
  };

  AppendCalls(EventLoop& loop, fs::FileSystem& file_system, KernelConnection& kernel,
              ProcessInspector& processes)
      : loop_(loop),
        file_system_(file_system),
        kernel_(kernel),
        processes_(processes),
        tasks_(loop) {}

  // Call for each request before its handler. `is_synchronous` is as in CallTable::BeginCall.
  void RecordRequest(const Request& request, bool is_synchronous);
  // Whether a WRITE at `kernel_offset` may be the next part of an append.
  bool MayContinueAppend(const Request& request, uint64_t kernel_offset) const;
  // Calls FileSystem::Write. Fails with EINTR if a peer may have changed the file within the call.
  Task<Result<uint64_t>> WriteRequestData(Request& request, WritePart part, fs::WriteRequest write);
  // Call before a truncation with AttributeChanges::defers_release. Until its end, the kernel
  // discards every other size and waits for the page fills, so those could not show a peer's.
  void BeginTruncation(const Request& request, uint64_t serial_number);
  // Call just before the reply to that truncation to `size`. Locks the file again if the lock was
  // given up meanwhile. Returns the size for the reply, which a peer may then have lowered.
  Task<uint64_t> PrepareTruncationReply(Request& request, uint64_t serial_number, uint64_t size);
  bool MayBeTruncating(fs::InodeNumber inode) const;
  // Whether the kernel may be applying the reply to a truncation that no longer has the lock.
  bool MayApplyUnlockedTruncation(fs::InodeNumber inode) const;
  // Implements KernelCache::RequestAppendEnd.
  void RequestEnd(fs::InodeNumber inode);
  // Does the same for each call that may send another request. Returns whether there is one.
  bool EndAllCalls();
  // Whether that waits for the requests of a call on `inode`.
  bool IsEnding(fs::InodeNumber inode) const { return ending_inodes_.contains(inode); }

 private:
  // The request that a positioned WRITE may continue.
  struct Predecessor {
    Version peer_version = 0;
    bool is_full = false;
  };
  // A system call that may send further requests.
  struct Append {
    FuseNodeId node{};
    fs::HandleId handle = 0;
    ThreadId thread_id = ThreadId::kInvisible;
    uint64_t serial_number = 0;
    bool is_append = false;
    bool is_full = false;  // The request has the size at which the kernel splits one buffer.
    std::optional<uint64_t> next_kernel_offset;  // Set if the request may be continued.
    std::optional<uint64_t> end_offset;
    std::optional<TimePoint> reply_time;  // Unset while the file system has one of its requests.
    bool has_timed_out = false;           // The lock was given up without proof.
    bool is_truncation = false;
    bool is_ending = false;             // Set by EndTruncationAfterDelay.
    uint64_t remaining_byte_count = 0;  // That an append is known to send after this request.
    uint64_t request_id = 0;
    std::optional<Predecessor> predecessor;
    Version peer_version = 0;  // Of fs::ChangeVersions, after the request.
    CallList name_changes;     // The renames, links and unlinks that have arrived since then.
  };

  // Returns the call that a WRITE at `kernel_offset` may continue, or null.
  const Append* FindContinuedCall(const Request& request, uint64_t kernel_offset) const;
  std::optional<Predecessor> FindPredecessor(const Request& request, uint64_t kernel_offset) const;
  Append& BeginCall(fs::InodeNumber inode, const Append& call);
  // Call these around FileSystem::Write. `end_offset` is unset after a failure.
  void BeginWrite(const Request& request, const WritePart& part, fs::WriteRequest& write);
  void EndWrite(fs::InodeNumber inode, std::optional<uint64_t> end_offset);
  Task<> ProbeInodeLock(fs::InodeNumber inode, std::shared_ptr<Append> append,
                        bool has_waiting_peer);
  Task<> RunUntilCallEnds(fs::InodeNumber inode, std::shared_ptr<Append> append);
  Task<> EndTruncationAfterDelay(fs::InodeNumber inode, std::shared_ptr<Append> append);
  Task<> ProbeAfterDelay(fs::InodeNumber inode, Duration delay);
  Task<> ReleaseAfterTimeout(fs::InodeNumber inode, Append& append);
  Task<> ReleaseForStalledNameChange(fs::InodeNumber inode, Append& append);
  void ReleaseWithoutProof(fs::InodeNumber inode, Append& append);
  bool IsCurrent(fs::InodeNumber inode, const Append& append) const;
  void EndCall(fs::InodeNumber inode);

  EventLoop& loop_;
  fs::FileSystem& file_system_;
  KernelConnection& kernel_;
  ProcessInspector& processes_;
  std::map<fs::InodeNumber, std::shared_ptr<Append>> appends_;
  std::map<ThreadId, fs::InodeNumber> inodes_by_thread_;  // Of `appends_`.
  std::set<fs::InodeNumber> delayed_probes_;
  std::set<fs::InodeNumber> ending_inodes_;  // Of RunUntilCallEnds.
  Condition write_ended_;
  TaskScope tasks_;
};

}  // namespace wutong::fuse
