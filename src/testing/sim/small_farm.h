#pragma once

#include <fcntl.h>

#include "cluster/member/operator_client.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {

inline constexpr uint64_t kSmallDiskSize = 128 * kMiB;

// A farm that a test can fill.
class SmallFarm : public FaultTestFarm {
 public:
  explicit SmallFarm(FarmOptions options = {.node_count = 3, .disk_size = kSmallDiskSize})
      : FaultTestFarm(std::move(options)) {}

  fs::SpaceUsage GetUsage(size_t index) {
    return RunTask(index, GetFileSystem(index).GetSpaceUsage()).value();
  }

  // Appends until `max_size` or ENOSPC. Returns the accepted bytes, or the error of the close.
  PendingCall<uint64_t> StartFilling(size_t index, const std::string& path, size_t write_size,
                                     uint64_t max_size = UINT64_MAX) {
    return StartTask(index,
                     AppendUntilFull(PathClient(GetFileSystem(index)), path, write_size, max_size));
  }
  Result<> RequestDrain(size_t sender, size_t index) {
    node::Node& node = *GetNode(sender);
    return RunTask(sender,
                   cluster::RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(),
                                                  cluster::DrainNode{GetMachine(index).GetName()}));
  }
  uint64_t FillFile(size_t index, const std::string& path, size_t write_size = kMiB,
                    uint64_t max_size = UINT64_MAX) {
    return WaitForCall(StartFilling(index, path, write_size, max_size)).value();
  }

 private:
  static Task<Result<uint64_t>> AppendUntilFull(PathClient client, std::string path,
                                                size_t write_size, uint64_t max_size) {
    const Result<fs::HandleId> handle = co_await client.Open(path, O_WRONLY | O_CREAT);
    if (GetErrno(handle) == ENOSPC) co_return 0;
    uint64_t size = 0;
    for (; size < max_size; size += write_size) {
      const Result<> result =
          co_await client.Write(handle.value(), size, std::string(write_size, 'x'));
      if (GetErrno(result) == ENOSPC) break;
      CO_TRY(result);
    }
    CO_TRY(co_await client.Close(handle.value()));
    co_return size;
  }
};

}  // namespace wutong::sim
