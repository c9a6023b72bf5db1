// A change starts on a node that is cut off, its caller is killed, and a fence rolls it back. No
// other call on that node may observe the change meanwhile.
#include <fcntl.h>
#include <unistd.h>

#include "sim/fault_test_fixture.h"

namespace wutong {
namespace {

constexpr size_t kCutOffNode = 3;
constexpr uint32_t kChangedMode = 0600;

// "/directory/file" has four bytes, and "/directory/empty" is an empty directory.
struct Operands {
  FileSystem& file_system;
  InodeNumber directory = 0;
  InodeNumber file = 0;
  HandleId handle = 0;
  const CallStatus* status = nullptr;
};

using ChangeFunction = Task<Result<>> (*)(Operands);
// Returns whether it saw the state before the change.
using ObserverFunction = Task<Result<bool>> (*)(Operands);

Task<Result<>> ChangeMode(Operands call) {
  CO_TRY(co_await call.file_system.SetAttributes(call.file, {.mode = kChangedMode}, call.status));
  co_return {};
}
Task<Result<>> TruncateFile(Operands call) {
  CO_TRY(co_await call.file_system.SetAttributes(call.file, {.size = 1}, call.status));
  co_return {};
}
Task<Result<>> SetExtendedAttribute(Operands call) {
  return call.file_system.SetExtendedAttribute(call.file, "user.name", "value", 0, call.status);
}
Task<Result<>> UnlinkInBatch(Operands call) {
  const std::vector<Result<InodeNumber>> results =
      co_await call.file_system.UnlinkNames(call.directory, {"file"}, call.status);
  std::ignore = CO_TRY(results.front());
  co_return {};
}
Task<Result<>> RenameFile(Operands call) {
  CO_TRY(co_await call.file_system.Rename({call.directory, "file", call.directory, "renamed"},
                                          call.status));
  co_return {};
}
Task<Result<>> RemoveDirectory(Operands call) {
  return call.file_system.RemoveDirectory(call.directory, "empty", call.status);
}

bool IsUnchanged(const Attributes& attributes) {
  const InodeStatus& status = attributes.status;
  return status.size == 4 && status.link_count == 1 && (status.mode & ALLPERMS) != kChangedMode;
}
Task<Result<bool>> GetAttributes(Operands call) {
  co_return IsUnchanged(CO_TRY(co_await call.file_system.GetAttributes(call.file)));
}
Task<Result<bool>> LookUpFile(Operands call) {
  co_return IsUnchanged(
      CO_TRY(co_await call.file_system.Lookup(call.directory, "file")).attributes);
}
Task<Result<bool>> LookUpDirectory(Operands call) {
  co_return CO_TRY(co_await call.file_system.Lookup(call.directory, "empty")).attributes.inode != 0;
}
Task<Result<bool>> ListDirectory(Operands call) {
  const std::vector<std::string> names =
      CO_TRY(co_await PathClient(call.file_system).ListDirectory("/directory"));
  co_return std::ranges::binary_search(names, "file");
}
Task<Result<bool>> ReadFile(Operands call) {
  co_return CO_TRY(co_await PathClient(call.file_system).Read(call.handle, 0, 10)) == "data";
}
Task<Result<bool>> SeekHole(Operands call) {
  co_return CO_TRY(co_await call.file_system.Seek(call.handle, 0, SEEK_HOLE)) == 4;
}
Task<Result<bool>> AppendToFile(Operands call) {
  co_return CO_TRY(co_await call.file_system.Write({call.handle, {}, Buffer::CopyFrom("x")})) == 4;
}
Task<Result<bool>> GetExtendedAttributes(Operands call) {
  co_return CO_TRY(co_await call.file_system.GetExtendedAttributes(call.file)).empty();
}
Task<Result<bool>> CreateFile(Operands call) {
  co_return GetErrno(co_await call.file_system.Create(call.directory, "file", {S_IFREG})) == EEXIST;
}
Task<Result<bool>> UnlinkFile(Operands call) {
  co_return (co_await call.file_system.Unlink(call.directory, "file")).has_value();
}

struct ObservationCase {
  std::string name;
  ChangeFunction change = nullptr;
  ObserverFunction observe = nullptr;
};

Operands CreateOperands(FaultTestFarm& farm, bool is_striped) {
  const auto call = [&](auto... arguments) { return farm.Call(kCutOffNode, arguments...); };
  call(&PathClient::MakeDirectory, "/directory");
  call(&PathClient::MakeDirectory, "/directory/empty");
  call(&PathClient::WriteFile, "/directory/file", "data");
  for (size_t i = 0; is_striped && i < kMaxInlineEntryCount; ++i) {
    call(&PathClient::WriteFile, fmt::format("/directory/{}", i), "");
  }
  // Caches every lock that the change and the observer need.
  call(&PathClient::ListDirectory, "/directory");
  return {farm.GetFileSystem(kCutOffNode), call(&PathClient::GetAttributes, "/directory").inode,
          call(&PathClient::GetAttributes, "/directory/file").inode,
          call(&PathClient::Open, "/directory/file", O_RDWR)};
}

bool ObservesOnlyDurableState(const ObservationCase& test_case, bool is_striped) {
  CallStatus status;
  FaultTestFarm farm;
  Operands operands = CreateOperands(farm, is_striped);
  operands.status = &status;
  const Incarnation incarnation = farm.GetMembership(kCutOffNode).GetIncarnation();
  farm.SetIsolated(kCutOffNode, true);
  const PendingCall<void> change = farm.StartTask(kCutOffNode, test_case.change(operands));
  farm.RunFor(20ms);
  status.is_abandoned = true;
  const PendingCall<bool> observation = farm.StartTask(kCutOffNode, test_case.observe(operands));
  farm.WaitForRecovery(incarnation, 0);
  farm.SetIsolated(kCutOffNode, false);
  EXPECT_FALSE(farm.WaitForCall(change));
  return farm.WaitForCall(observation).value_or(false);
}

class ProvisionalChangeTest : public testing::TestWithParam<ObservationCase> {};

TEST_P(ProvisionalChangeTest, IsNotObserved) {
  for (const bool is_striped : {false, true}) {
    SCOPED_TRACE(fmt::format("is_striped={}", is_striped));
    EXPECT_TRUE(ObservesOnlyDurableState(GetParam(), is_striped));
    const ScopedRuleRemoval removal("durable_observations");
    EXPECT_FALSE(ObservesOnlyDurableState(GetParam(), is_striped));
  }
}

INSTANTIATE_TEST_SUITE_P(Calls, ProvisionalChangeTest,
                         testing::ValuesIn(std::vector<ObservationCase>{
                             {"ModeByGetAttributes", ChangeMode, GetAttributes},
                             {"ModeByLookup", ChangeMode, LookUpFile},
                             {"SizeByRead", TruncateFile, ReadFile},
                             {"SizeBySeek", TruncateFile, SeekHole},
                             {"SizeByAppend", TruncateFile, AppendToFile},
                             {"ExtendedAttribute", SetExtendedAttribute, GetExtendedAttributes},
                             {"UnlinkByLookup", UnlinkInBatch, LookUpFile},
                             {"UnlinkByLinkCount", UnlinkInBatch, GetAttributes},
                             {"UnlinkByListing", UnlinkInBatch, ListDirectory},
                             {"UnlinkByError", UnlinkInBatch, UnlinkFile},
                             {"RenameByCreate", RenameFile, CreateFile},
                             {"RemovalOfDirectoryByLookup", RemoveDirectory, LookUpDirectory}}),
                         [](const auto& info) { return info.param.name; });

// Otherwise a fence would restore the written data in a file that has its set-user-id bit again.
TEST(SetIdBitsTest, StayClearedWhenWriteIsRestored) {
  ExpectRuleIsNeeded("durable_observations", [] {
    FaultTestFarm farm;
    const Operands operands = CreateOperands(farm, false);
    FileSystem& file_system = operands.file_system;
    EXPECT_TRUE(
        farm.RunTask(kCutOffNode, file_system.SetAttributes(operands.file, {.mode = 04755})));
    const Incarnation incarnation = farm.GetMembership(kCutOffNode).GetIncarnation();
    farm.SetIsolated(kCutOffNode, true);
    const PendingCall<uint64_t> write = farm.StartTask(
        kCutOffNode, file_system.Write({operands.handle, 0, Buffer::CopyFrom("code"), true}));
    farm.WaitForRecovery(incarnation, 0);
    farm.SetIsolated(kCutOffNode, false);
    EXPECT_TRUE(farm.WaitForCall(write));
    farm.Call(kCutOffNode, &PathClient::Close, operands.handle);
    EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/directory/file"), "code");
    return (farm.Call(0, &PathClient::GetAttributes, "/directory/file").status.mode & S_ISUID) == 0;
  });
}

}  // namespace
}  // namespace wutong
