// A change starts on a node that is isolated, its caller is killed, and a fence rolls it back. No
// other call on that node may observe the change meanwhile.
#include <fcntl.h>
#include <unistd.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kIsolatedNode = 3;
constexpr uint32_t kChangedMode = 0600;

// "/directory/file" has four bytes, and "/directory/empty" is an empty directory.
struct Operands {
  fs::FileSystem& file_system;
  fs::InodeNumber directory = 0;
  fs::InodeNumber file = 0;
  fs::HandleId handle = 0;
  const fs::CallStatus* status = nullptr;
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
  const std::vector<Result<fs::InodeNumber>> results =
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
  std::ignore =
      CO_TRY(co_await call.file_system.RemoveDirectory(call.directory, "empty", call.status));
  co_return {};
}

bool IsUnchanged(const fs::Attributes& attributes) {
  const fs::InodeStatus& status = attributes.status;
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
// The check of the offset precedes the wait for the buffer mark, which would hide the rule.
Task<Result<bool>> AppendToFile(Operands call) {
  const fs::WriteRequest append{
      .handle = call.handle, .data = Buffer::CopyFrom("x"), .expected_append_offset = 4};
  co_return CO_TRY(co_await call.file_system.Write(append)) == 4;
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
  const auto call = [&](auto... arguments) { return farm.Call(kIsolatedNode, arguments...); };
  call(&PathClient::MakeDirectory, "/directory");
  call(&PathClient::MakeDirectory, "/directory/empty");
  call(&PathClient::WriteFile, "/directory/file", "data");
  for (size_t i = 0; is_striped && i < fs::kMaxInlineEntryCount; ++i) {
    call(&PathClient::WriteFile, fmt::format("/directory/{}", i), "");
  }
  // Caches every lock that the change and the observer need.
  call(&PathClient::ListDirectory, "/directory");
  return {farm.GetFileSystem(kIsolatedNode), call(&PathClient::GetAttributes, "/directory").inode,
          call(&PathClient::GetAttributes, "/directory/file").inode,
          call(&PathClient::Open, "/directory/file", O_RDWR)};
}

bool ObservesOnlyDurableState(const ObservationCase& test_case, bool is_striped) {
  fs::CallStatus status;
  FaultTestFarm farm;
  Operands operands = CreateOperands(farm, is_striped);
  operands.status = &status;
  const Incarnation incarnation = farm.GetMembership(kIsolatedNode).GetIncarnation();
  farm.SetIsolated(kIsolatedNode, true);
  const PendingCall<void> change = farm.StartTask(kIsolatedNode, test_case.change(operands));
  farm.RunFor(20ms);
  status.is_abandoned = true;
  const PendingCall<bool> observation = farm.StartTask(kIsolatedNode, test_case.observe(operands));
  farm.WaitForRecovery(incarnation, 0);
  farm.SetIsolated(kIsolatedNode, false);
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

// Sets every attribute of an open file, as an archiver does.
Task<Result<>> SetAllAttributes(fs::FileSystem& file_system, fs::InodeNumber inode) {
  CO_TRY(co_await file_system.SetAttributes(inode, {.modify_time = fs::Timestamp{5, 6}}));
  CO_TRY(co_await file_system.SetAttributes(inode, {.mode = kChangedMode, .uid = 7}));
  co_return co_await file_system.SetExtendedAttribute(inode, "user.name", "value", 0);
}

// Returns whether node 0 sees what SetAllAttributes sets.
bool HasAllAttributes(FaultTestFarm& farm, const std::string& path) {
  const fs::Attributes attributes = farm.Call(0, &PathClient::GetAttributes, path);
  const fs::InodeStatus& status = attributes.status;
  return status.modify_time == fs::Timestamp{5, 6} && (status.mode & ALLPERMS) == kChangedMode &&
         status.uid == 7 &&
         farm.RunTask(0, farm.GetFileSystem(0).GetExtendedAttributes(attributes.inode))->size() ==
             1;
}

// Creates "/new" with `data`, and leaves it open.
fs::OpenedFile CreateOpenFile(FaultTestFarm& farm, const std::string& data) {
  const fs::OpenedFile file =
      farm.RunTask(kIsolatedNode,
                   farm.GetFileSystem(kIsolatedNode).Create(fs::kRootInode, "new", {S_IFREG}))
          .value();
  farm.Call(kIsolatedNode, &PathClient::Write, file.handle, 0, data);
  return file;
}

TEST(NewFileAttributesTest, NeedNoFlushAndAreRestoredAfterFence) {
  for (const size_t size : {size_t{0}, size_t{100}, 20 * kKiB}) {
    FaultTestFarm farm;
    const std::string data = GenerateBytes(1, size);
    farm.Call(kIsolatedNode, &PathClient::WriteFile, "/first", data);  // Reserves block numbers.
    farm.RunFor(1s);
    const Incarnation incarnation = farm.GetMembership(kIsolatedNode).GetIncarnation();
    const fs::OpenedFile file = CreateOpenFile(farm, data);
    farm.SetIsolated(kIsolatedNode, true);
    const PendingCall<void> call = farm.StartTask(
        kIsolatedNode,
        SetAllAttributes(farm.GetFileSystem(kIsolatedNode), file.entry.attributes.inode));
    farm.WaitForRecovery(incarnation, 0);
    ASSERT_TRUE(call->has_value() && **call) << "size=" << size;
    EXPECT_EQ(GetErrno(farm.TryCall(0, &PathClient::GetAttributes, "/new")), ENOENT);

    farm.SetIsolated(kIsolatedNode, false);
    farm.Call(kIsolatedNode, &PathClient::Close, file.handle);
    EXPECT_TRUE(HasAllAttributes(farm, "/new")) << "size=" << size;
    EXPECT_TRUE(farm.Call(0, &PathClient::ReadFile, "/new") == data) << "size=" << size;
    farm.ExpectClean();
  }
}

TEST(NewFileAttributesTest, SurviveCrashIfTheCreateDoes) {
  ExpectRuleIsNeeded("attributes_with_create", [] {
    FaultTestFarm farm;
    const fs::OpenedFile file = CreateOpenFile(farm, "");
    farm.RunFor(100ms);  // The create's record is sent after 50 ms.
    EXPECT_TRUE(farm.RunTask(kIsolatedNode, SetAllAttributes(farm.GetFileSystem(kIsolatedNode),
                                                             file.entry.attributes.inode)));
    farm.KillAndRecover(kIsolatedNode, 0);
    return HasAllAttributes(farm, "/new");
  });
}

// Otherwise a fence would restore the written data in a file that has its set-user-id bit again.
TEST(SetIdBitsTest, StayClearedWhenWriteIsRestored) {
  ExpectRuleIsNeeded("durable_observations", [] {
    FaultTestFarm farm;
    const Operands operands = CreateOperands(farm, false);
    fs::FileSystem& file_system = operands.file_system;
    EXPECT_TRUE(
        farm.RunTask(kIsolatedNode, file_system.SetAttributes(operands.file, {.mode = 04755})));
    // Only the first buffered write waits for the log by itself.
    farm.Call(kIsolatedNode, &PathClient::Write, operands.handle, 0, "c");
    const Incarnation incarnation = farm.GetMembership(kIsolatedNode).GetIncarnation();
    farm.SetIsolated(kIsolatedNode, true);
    const PendingCall<uint64_t> write = farm.StartTask(
        kIsolatedNode, file_system.Write({operands.handle, 0, Buffer::CopyFrom("code"), true}));
    farm.WaitForRecovery(incarnation, 0);
    farm.SetIsolated(kIsolatedNode, false);
    EXPECT_TRUE(farm.WaitForCall(write));
    farm.Call(kIsolatedNode, &PathClient::Close, operands.handle);
    EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/directory/file"), "code");
    return (farm.Call(0, &PathClient::GetAttributes, "/directory/file").status.mode & S_ISUID) == 0;
  });
}

}  // namespace
}  // namespace wutong::sim
