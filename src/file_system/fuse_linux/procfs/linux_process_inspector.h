#pragma once

#include <atomic>
#include <memory>

#include "fuse/process_inspector.h"
#include "fuse_linux/connection/worker_pool.h"

namespace wutong::fuse {

// Completes when `step_count` has not changed for kDescriptorScanTimeout.
Task<> WaitForStall(std::shared_ptr<const std::atomic<uint64_t>> step_count);

// Inspects the processes of a real machine.
class LinuxProcessInspector final : public ProcessInspector {
 public:
  // `workers` are those of the connection, which recognizes their requests. Their work may outlive
  // this object, so it must not refer to it. `mount_device` is the "MAJOR:MINOR" of the mount.
  LinuxProcessInspector(WorkerPool& workers, std::string mount_device,
                        bool supports_direct_mappings);

  Task<std::set<FuseNodeId>> ListWorkingDirectories() override;
  Task<std::set<FuseNodeId>> ListWorkingDirectoriesInBackground() override;
  Task<std::vector<ThreadId>> ListRunnableThreads() override;
  Task<UsedNodes> ListUsedNodes() override;
  Task<std::vector<FileUsers>> SelectFileUsers(std::vector<FileUsers> users,
                                               std::vector<ThreadId> candidate_ids) override;
  Task<std::vector<FileWriter>> FindFileWriters(std::set<FileIdentity> files) override;
  Task<std::vector<ThreadId>> ListAncestors(ThreadId thread_id) override;
  void TagLockHolder(ThreadId process_id) override;
  bool IsGateway(ThreadId process_id) const override;
  bool IsKernelThread(ThreadId thread_id) const override;
  ThreadId GetThreadId(uint32_t pid) const override { return ThreadId{pid}; }
  ThreadId FindProcessId(ThreadId thread_id) const override;
  bool IsThreadExiting(uint32_t pid) const override;
  bool IsThreadOfProcess(uint32_t pid, uint32_t process_id) const override;
  Task<std::vector<ThreadState>> ReadThreadStates(std::vector<ThreadId> thread_ids) override;
  Task<std::vector<ThreadState>> ReadReaderStates(std::vector<ThreadId> thread_ids,
                                                  uint64_t serial_number) override;
  Task<> BoostThreads(std::vector<ThreadId> thread_ids) override;
  Task<SystemCall> ReadSystemCall(ThreadId thread_id) override;
  Task<bool> IsRemovingUnmountedName(ThreadId thread_id, std::string name) override;
  Task<std::string> ReadCreatedPath(ThreadId thread_id) override;
  Task<std::string> ReadRemovedPath(ThreadId thread_id) override;
  Task<std::optional<std::vector<MappedBuffer>>> FindMappedBuffers(ThreadId thread_id,
                                                                   uint64_t serial_number,
                                                                   uint64_t offset,
                                                                   size_t size) override;
  Task<bool> WriteMappedBuffers(ThreadId thread_id, std::vector<MappedBuffer> buffers,
                                Buffer data) override;
  Task<Buffer> ReadWrittenBytes(ThreadId thread_id, uint64_t serial_number, uint64_t offset,
                                size_t size) override;
  Task<WriteCall> ReadWriteCall(ThreadId thread_id) override;
  Task<WriteSize> ReadWriteSize(ThreadId thread_id) override;
  Task<std::optional<fs::Privileges>> ReadPrivileges(ThreadId thread_id) override;
  Task<std::optional<uint64_t>> CountReadCalls(ThreadId thread_id,
                                               bool includes_other_threads) override;
  Task<ExitFailure> ReadExitFailure(uint32_t pid) override;
  Task<std::vector<ThreadId>> SelectKilledThreads(std::vector<ThreadId> thread_ids) override;

 private:
  WorkerPool& workers_;
  const std::string mount_device_;
  const bool supports_direct_mappings_;
};

}  // namespace wutong::fuse
