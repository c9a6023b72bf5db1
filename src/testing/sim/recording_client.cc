#include "sim/recording_client.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <numeric>

#include "base/posix_errno.h"
#include "runtime/random.h"
#include "sim/path_client.h"
#include "sim/slot_format.h"

namespace wutong::sim {
namespace {

using enum OperationType;

constexpr size_t kMaxSlotsPerWrite = 10;
constexpr const char* kAttributeName = "user.value";

// The text of a link's target or an attribute's value. Its size depends on `value`.
std::string EncodeText(SlotValue value) {
  return std::string(EncodeSlots({&value, 1}, value % 3 == 0 ? 1024 : 16).GetView());
}

std::vector<SlotValue> DecodeText(const std::string& text) {
  if (text.empty()) return {0};
  return DecodeSlots({{Buffer::CopyFrom(text)}}, text.size());
}

}  // namespace

RecordingClient::RecordingClient(SimulatedFarm& farm, size_t node, History& history,
                                 std::vector<size_t> slot_sizes)
    : simulator_(farm.GetSimulator()),
      node_(*farm.GetNode(node)),
      node_index_(node),
      disk_size_(farm.GetDiskSize()),
      file_system_(node_.GetFileSystem()),
      history_(history),
      slot_sizes_(std::move(slot_sizes)),
      cache_(farm.GetMachine(node), file_system_) {
  file_system_.SetKernelCache(&cache_);
}

RecordingClient::~RecordingClient() {
  EndOperation(BeginOperation({.type = kCrash}), Result<>());
  file_system_.SetKernelCache(nullptr);
}

size_t RecordingClient::GetSlotSize(fs::InodeNumber inode) const {
  return slot_sizes_[Random(inode).GenerateIndex(slot_sizes_.size())];
}

Instant RecordingClient::CreateInstant() {
  const node::IncarnationComponents* components = node_.GetIncarnation();
  return {++history_.last_order, simulator_.GetTime(),
          components == nullptr ? 0 : components->membership->GetIncarnation()};
}

Operation& RecordingClient::BeginOperation(Operation operation) {
  operation.node = node_index_;
  operation.start = CreateInstant();
  if (IsLogLevelEnabled(LogLevel::kDebug)) {
    Log(LogLevel::kDebug, "request {}", DescribeOperation(operation));
  }
  return history_.operations.emplace_back(std::move(operation));
}

Operation& RecordingClient::BeginChange(Operation operation) {
  Operation& recorded = BeginOperation(std::move(operation));
  cache_.BeginChange(recorded);
  return recorded;
}

template <typename T>
void RecordingClient::EndOperation(Operation& operation, const Result<T>& result,
                                   auto record_value) {
  cache_.EndChange(operation);
  // The cluster has deleted the node meanwhile, and with it the outcome of its log. The change
  // then counts as one without a reply.
  const node::NodeOptions& options = node_.GetOptions();
  if (!result && result.error().message == "this node's log was lost" && options.is_ephemeral &&
      simulator_.GetTime() - operation.start.time >= options.controller.ephemeral_retention) {
    return;
  }
  operation.end = CreateInstant();
  if (!result) {
    const Error& error = result.error();
    operation.error = GetPosixErrno(error);
    operation.is_corrupt = error.code == ErrorCode::kCorrupt;
    operation.error_message = error.message;
  } else if constexpr (!std::is_void_v<T>) {
    record_value(*result);
  }
  if (IsLogLevelEnabled(LogLevel::kInfo)) Log(LogLevel::kInfo, "{}", DescribeOperation(operation));
}

template <typename T>
void RecordingClient::EndOperation(Operation& operation, const Result<T>& result) {
  EndOperation(operation, result, [](const auto&) {});
}

void RecordingClient::RecordAttributes(Operation& operation,
                                       const fs::Attributes& attributes) const {
  operation.inode = attributes.inode;
  if (attributes.inode == 0) return;
  const size_t slot_size = GetSlotSize(attributes.inode);
  const uint64_t size = S_ISREG(attributes.status.mode) ? attributes.status.size : 0;
  operation.attributes = {attributes.status.mode & ALLPERMS,
                          size % slot_size == 0 ? size / slot_size : kCorruptSlot};
}

void RecordingClient::RecordEntry(Operation& operation, const fs::Entry& entry) {
  RecordAttributes(operation, entry.attributes);
  cache_.InsertEntry(operation, entry);
}

Task<InodeReference> RecordingClient::Lookup(Name name) {
  Operation& operation = BeginOperation({.type = kLookup, .name = name});
  if (const std::optional<fs::InodeNumber> cached = cache_.FindEntry(name)) {
    operation.is_cached = true;
    operation.inode = *cached;
    EndOperation(operation, Result<>());
    co_return InodeReference{*cached};
  }
  EndOperation(operation, co_await file_system_.Lookup(name.parent, name.name),
               [&](const fs::Entry& entry) { RecordEntry(operation, entry); });
  co_return InodeReference{operation.inode, operation.end};
}

Task<Result<std::vector<fs::DirectoryEntry>>> RecordingClient::ReadEntries(
    fs::InodeNumber directory, size_t page_size) {
  const fs::HandleId handle = CO_TRY(co_await file_system_.Open(directory, {})).handle;
  const std::vector<fs::DirectoryEntry> entries =
      CO_TRY(co_await ListAndCloseDirectory(file_system_, handle, page_size));
  const auto duplicate = std::ranges::adjacent_find(entries, {}, &fs::DirectoryEntry::name);
  if (duplicate == entries.end()) co_return entries;
  co_return MakeError(ErrorCode::kCorrupt, "{:?} is listed twice", duplicate->name);
}

Task<std::vector<fs::DirectoryEntry>> RecordingClient::ListDirectory(fs::InodeNumber directory,
                                                                     size_t page_size) {
  Operation& operation = BeginOperation({.type = kList, .inode = directory});
  const Result<std::vector<fs::DirectoryEntry>> result = co_await ReadEntries(directory, page_size);
  EndOperation(operation, result, [&](const std::vector<fs::DirectoryEntry>& entries) {
    for (const fs::DirectoryEntry& entry : entries) operation.entries[entry.name] = entry.inode;
  });
  co_return result.value_or(std::vector<fs::DirectoryEntry>());
}

Task<std::optional<RecordedHandle>> RecordingClient::Create(Name name) {
  const size_t index = history_.operations.size();
  Operation& operation = BeginChange({.type = kCreate, .name = name});
  std::optional<RecordedHandle> handle;
  EndOperation(operation,
               co_await file_system_.Create(name.parent, name.name, {S_IFREG | kInitialMode}),
               [&](const fs::OpenedFile& file) {
                 RecordEntry(operation, file.entry);
                 handle = {file.handle, operation.inode, index};
               });
  co_return handle;
}

Task<fs::InodeNumber> RecordingClient::MakeDirectory(Name name) {
  Operation& operation = BeginChange({.type = kMakeDirectory, .name = name});
  EndOperation(operation,
               co_await file_system_.MakeInode(name.parent, name.name, {S_IFDIR | kInitialMode}),
               [&](const fs::Entry& entry) { RecordEntry(operation, entry); });
  co_return operation.inode;
}

Task<> RecordingClient::Link(fs::InodeNumber inode, Name name) {
  Operation& operation = BeginChange({.type = kLink, .name = name, .inode = inode});
  EndOperation(operation, co_await file_system_.Link(inode, name.parent, name.name),
               [&](const fs::Entry& entry) { cache_.InsertEntry(operation, entry); });
}

Task<> RecordingClient::MakeSymbolicLink(Name name) {
  const SlotValue value = history_.operations.size();
  Operation& operation = BeginChange({.type = kMakeSymbolicLink, .name = name, .values = {value}});
  const fs::NewInode link{.mode = S_IFLNK | kInitialMode, .symlink_target = EncodeText(value)};
  EndOperation(operation, co_await file_system_.MakeInode(name.parent, name.name, link),
               [&](const fs::Entry& entry) { RecordEntry(operation, entry); });
}

Task<> RecordingClient::ReadLink(InodeReference reference) {
  Operation& operation = BeginOperation(
      {.type = kReadLink, .inode = reference.inode, .lookup_end = reference.lookup_end});
  EndOperation(operation, co_await file_system_.ReadLink(reference.inode),
               [&](const std::string& target) { operation.values = DecodeText(target); });
}

Task<> RecordingClient::Unlink(Name name) {
  Operation& operation = BeginChange({.type = kUnlink, .name = name});
  EndOperation(operation, co_await file_system_.Unlink(name.parent, name.name, &operation.status));
}

Task<> RecordingClient::UnlinkNames(fs::InodeNumber parent, std::vector<std::string> names) {
  std::vector<Operation*> operations;
  operations.reserve(names.size());
  for (const std::string& name : names) {
    operations.push_back(&BeginChange({.type = kUnlink, .name = {parent, name}}));
  }
  const auto results = co_await file_system_.UnlinkNames(parent, std::move(names));
  for (size_t i = 0; i < results.size(); ++i) EndOperation(*operations[i], results[i]);
}

Task<> RecordingClient::RemoveDirectory(Name name) {
  Operation& operation = BeginChange({.type = kRemoveDirectory, .name = name});
  EndOperation(operation, co_await file_system_.RemoveDirectory(name.parent, name.name));
}

Task<> RecordingClient::Rename(Name source, Name target, fs::RenameMode mode) {
  Operation& operation =
      BeginChange({.type = kRename, .name = source, .target = target, .rename_mode = mode});
  const Result<fs::RenameOutcome> result = co_await file_system_.Rename(
      {source.parent, source.name, target.parent, target.name, mode}, &operation.status);
  EndOperation(operation, result, [&](const fs::RenameOutcome& outcome) {
    operation.inode = outcome.moved_inode;
    operation.replaced_inode = outcome.other_inode;
  });
  if (result && result->needs_release)
    co_await file_system_.ReleaseRenamedFile(result->moved_inode);
}

Task<uint64_t> RecordingClient::GetAttributes(InodeReference reference) {
  Operation& operation = BeginOperation(
      {.type = kGetAttributes, .inode = reference.inode, .lookup_end = reference.lookup_end});
  const std::optional<fs::Attributes> cached = cache_.FindAttributes(reference.inode);
  operation.is_cached = cached.has_value();
  Result<fs::Attributes> result = cached.value_or(fs::Attributes());
  if (!cached) result = co_await file_system_.GetAttributes(reference.inode);
  EndOperation(operation, result, [&](const fs::Attributes& attributes) {
    RecordAttributes(operation, attributes);
    if (!cached) cache_.InsertAttributes(attributes);
  });
  co_return operation.attributes.value_or(ObservedAttributes()).slot_count;
}

Task<> RecordingClient::SetMode(InodeReference reference, uint32_t mode) {
  Operation& operation = BeginChange({.type = kSetMode,
                                      .inode = reference.inode,
                                      .mode = mode,
                                      .lookup_end = reference.lookup_end});
  EndOperation(
      operation,
      co_await file_system_.SetAttributes(reference.inode, {.mode = mode}, &operation.status),
      [&](const fs::Attributes& attributes) { cache_.InsertAttributes(attributes); });
}

Task<> RecordingClient::SetExtendedAttribute(InodeReference reference) {
  const SlotValue value = history_.operations.size();
  Operation& operation = BeginChange({.type = kSetExtendedAttribute,
                                      .inode = reference.inode,
                                      .values = {value},
                                      .lookup_end = reference.lookup_end});
  EndOperation(operation,
               co_await file_system_.SetExtendedAttribute(reference.inode, kAttributeName,
                                                          EncodeText(value), 0, &operation.status));
}

Task<> RecordingClient::GetExtendedAttribute(InodeReference reference) {
  Operation& operation = BeginOperation({.type = kGetExtendedAttribute,
                                         .inode = reference.inode,
                                         .lookup_end = reference.lookup_end});
  EndOperation(operation, co_await file_system_.GetExtendedAttributes(reference.inode),
               [&](std::map<std::string, std::string> attributes) {
                 operation.values = DecodeText(attributes[kAttributeName]);
               });
}

Task<> RecordingClient::Truncate(InodeReference reference, uint64_t slot_count) {
  Operation& operation = BeginChange({.type = kTruncate,
                                      .inode = reference.inode,
                                      .first_slot = slot_count,
                                      .lookup_end = reference.lookup_end});
  const fs::AttributeChanges changes{.size = slot_count * GetSlotSize(reference.inode)};
  EndOperation(operation,
               co_await file_system_.SetAttributes(reference.inode, changes, &operation.status),
               [&](const fs::Attributes& attributes) { cache_.InsertAttributes(attributes); });
}

Task<std::optional<RecordedHandle>> RecordingClient::Open(InodeReference reference,
                                                          fs::OpenOptions options) {
  const size_t index = history_.operations.size();
  Operation& operation =
      BeginOperation({.type = options.truncates ? kOpenTruncating : OperationType::kOpen,
                      .inode = reference.inode,
                      .lookup_end = reference.lookup_end});
  if (options.truncates) cache_.BeginChange(operation);
  std::optional<RecordedHandle> handle;
  EndOperation(operation, co_await file_system_.Open(reference.inode, options),
               [&](const fs::OpenedFile& file) {
                 RecordAttributes(operation, file.entry.attributes);
                 cache_.InsertAttributes(file.entry.attributes);
                 handle = {file.handle, reference.inode, index};
               });
  co_return handle;
}

Task<> RecordingClient::Read(RecordedHandle handle, uint64_t first_slot, size_t slot_count) {
  Operation& operation = BeginOperation({.type = OperationType::kRead,
                                         .inode = handle.inode,
                                         .open_index = handle.open_index,
                                         .first_slot = first_slot});
  const size_t slot_size = GetSlotSize(handle.inode);
  EndOperation(
      operation,
      co_await file_system_.Read(handle.id, first_slot * slot_size, slot_count * slot_size),
      [&](const std::vector<Buffer>& pieces) {
        operation.values = DecodeSlots(pieces, slot_size);
        operation.values.resize(std::max(slot_count, operation.values.size()));
      });
}

Task<> RecordingClient::Write(RecordedHandle handle, std::optional<uint64_t> first_slot,
                              size_t slot_count) {
  CHECK(slot_count <= kMaxSlotsPerWrite);
  std::vector<SlotValue> values(slot_count);
  std::iota(values.begin(), values.end(), history_.operations.size() * kMaxSlotsPerWrite);
  const size_t slot_size = GetSlotSize(handle.inode);
  fs::WriteRequest request{.handle = handle.id, .data = EncodeSlots(values, slot_size)};
  history_.written_bytes += request.data.size();
  if (history_.written_bytes > disk_size_ / 2 && !history_.first_full_order) {
    history_.first_full_order = history_.last_order;
  }
  if (first_slot) request.offset = *first_slot * slot_size;
  Operation& operation = BeginChange({.type = first_slot ? OperationType::kWrite : kAppend,
                                      .inode = handle.inode,
                                      .open_index = handle.open_index,
                                      .first_slot = first_slot,
                                      .values = std::move(values)});
  EndOperation(operation, co_await file_system_.Write(std::move(request)),
               [&](uint64_t offset) { operation.first_slot = offset / slot_size; });
}

Task<> RecordingClient::PunchHole(RecordedHandle handle, uint64_t first_slot, size_t slot_count) {
  Operation& operation = BeginChange({.type = kPunchHole,
                                      .inode = handle.inode,
                                      .open_index = handle.open_index,
                                      .first_slot = first_slot,
                                      .values = std::vector<SlotValue>(slot_count)});
  const size_t slot_size = GetSlotSize(handle.inode);
  EndOperation(operation,
               co_await file_system_.Allocate(handle.id, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                              first_slot * slot_size, slot_count * slot_size));
}

Task<> RecordingClient::Extend(RecordedHandle handle, uint64_t slot_count) {
  Operation& operation = BeginChange({.type = kExtend,
                                      .inode = handle.inode,
                                      .open_index = handle.open_index,
                                      .first_slot = slot_count});
  const size_t slot_size = GetSlotSize(handle.inode);
  EndOperation(operation, co_await file_system_.Allocate(handle.id, 0, (slot_count - 1) * slot_size,
                                                         slot_size));
}

Task<> RecordingClient::Flush(RecordedHandle handle) {
  Operation& operation =
      BeginOperation({.type = kFlush, .inode = handle.inode, .open_index = handle.open_index});
  EndOperation(operation, co_await file_system_.Flush(handle.id));
}

Task<> RecordingClient::Close(RecordedHandle handle) {
  co_await Flush(handle);
  Operation& operation =
      BeginOperation({.type = kClose, .inode = handle.inode, .open_index = handle.open_index});
  co_await file_system_.Close(handle.id);
  EndOperation(operation, Result<>());
}

}  // namespace wutong::sim
