#include "fuse_linux/procfs/mapped_buffers.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "fuse_linux/connection/device.h"
#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/procfs/blocked_call.h"
#include "fuse_linux/procfs/proc_parsers.h"
#include "fuse_linux/procfs/proc_reader.h"

namespace wutong::fuse {
namespace {

constexpr size_t kPageSize = Buffer::kPageSize;
constexpr uint64_t kDescriptorOffset = UINT64_MAX;  // As for preadv2(2).

// No number of one column reads a file in the ABI of the other.
constexpr CallNumbers kReadCallNumbers[] = {
    {CallKind::kBuffer, SYS_read, 3},      {CallKind::kBuffer, SYS_pread64, 180},
    {CallKind::kVector, SYS_readv, 145},   {CallKind::kVector, SYS_preadv, 333},
    {CallKind::kVector, SYS_preadv2, 378}, {CallKind::kSubmit, SYS_io_submit, 248},
};

constexpr CallNumbers kWriteCallNumbers[] = {
    {CallKind::kBuffer, SYS_write, 4},      {CallKind::kBuffer, SYS_pwrite64, 181},
    {CallKind::kVector, SYS_writev, 146},   {CallKind::kVector, SYS_pwritev, 334},
    {CallKind::kVector, SYS_pwritev2, 379},
};
constexpr int kCallsWithoutOffset[] = {SYS_read, SYS_readv, SYS_write, SYS_writev};

struct Transfer {
  uint32_t descriptor = 0;
  uint64_t address = 0;
  uint64_t count = 0;  // Of bytes, or with `is_vector` of segments.
  uint64_t offset = 0;
  bool is_vector = false;
};

std::vector<Transfer> ListTransfers(ThreadId thread_id, const BlockedCall& call) {
  const auto& arguments = call.arguments;
  std::vector<Transfer> transfers;
  if (call.kind == CallKind::kBuffer || call.kind == CallKind::kVector) {
    uint64_t offset = call.word_size == 8 ? arguments[3] : arguments[3] | (arguments[4] << 32);
    if (std::ranges::count(kCallsWithoutOffset, call.native_number) > 0) offset = kDescriptorOffset;
    transfers.push_back({static_cast<uint32_t>(arguments[0]), arguments[1], arguments[2], offset,
                         call.kind == CallKind::kVector});
  }
  for (uint64_t index = 0; call.kind == CallKind::kSubmit && index < arguments[1]; ++index) {
    const std::optional<iocb> request = ReadSubmittedRequest(thread_id, call, index);
    if (!request) break;
    const bool is_vector = request->aio_lio_opcode == IOCB_CMD_PREADV;
    if (!is_vector && request->aio_lio_opcode != IOCB_CMD_PREAD) continue;
    transfers.push_back({request->aio_fildes, request->aio_buf, request->aio_nbytes,
                         static_cast<uint64_t>(request->aio_offset), is_vector});
  }
  return transfers;
}

// Returns the parts of the buffer of `transfer` for the `size` bytes at `offset`.
std::vector<MappedBuffer> ListBufferParts(ThreadId thread_id, Transfer transfer, size_t word_size,
                                          uint64_t offset, size_t size) {
  // The kernel advances a descriptor's offset only at the end of the call.
  if (transfer.offset == kDescriptorOffset) {
    const auto info = ParseDescriptorInfo(ReadDescriptorInfo(thread_id, transfer.descriptor));
    if (!info) return {};
    transfer.offset = info->offset;
  }
  const auto read_word = [&](uint64_t index) {
    return ReadThreadMemory<uint64_t>(thread_id, transfer.address + (index * word_size), word_size)
        .value_or(0);
  };
  std::vector<MappedBuffer> parts;
  uint64_t position = transfer.offset;
  const uint64_t segment_count =
      transfer.is_vector ? std::min<uint64_t>(transfer.count, IOV_MAX) : 1;
  for (uint64_t index = 0; index < segment_count && position < offset + size; ++index) {
    const uint64_t address = transfer.is_vector ? read_word(2 * index) : transfer.address;
    const uint64_t length = transfer.is_vector ? read_word((2 * index) + 1) : transfer.count;
    const uint64_t begin = std::max(position, offset);
    const uint64_t end = std::min(position + length, offset + size);
    if (begin < end) parts.push_back({address + begin - position, begin - offset, end - begin});
    position += length;
  }
  if (transfer.offset > offset || position < offset + size) parts.clear();
  return parts;
}

std::vector<MappedBuffer> FindBufferParts(ThreadId thread_id, const BlockedCall& call,
                                          const MountedFile& file, uint64_t offset, size_t size) {
  std::vector<MappedBuffer> parts;
  for (const Transfer& transfer : ListTransfers(thread_id, call)) {
    std::vector<MappedBuffer> candidate =
        ListBufferParts(thread_id, transfer, call.word_size, offset, size);
    if (candidate.empty() || !IsSameFile(GetDescriptorPath(thread_id, transfer.descriptor), file)) {
      continue;
    }
    // Nothing shows which request of io_submit(2) is running.
    if (!parts.empty()) return {};
    parts = std::move(candidate);
  }
  return parts;
}

// Spares most calls the listing of all mappings.
bool IsPrivateMemory(ThreadId thread_id, const MappedBuffer& buffer) {
  constexpr uint64_t kIsPresent = uint64_t{1} << 63;
  constexpr uint64_t kIsFileOrShared = uint64_t{1} << 61;
  const real_runtime::OwnedDescriptor file(
      open(GetThreadPath(thread_id, "pagemap").c_str(), O_RDONLY | O_CLOEXEC));
  const uint64_t page_size = getpagesize();
  const uint64_t first_page = buffer.address / page_size;
  std::vector<uint64_t> entries(((buffer.address + buffer.size - 1) / page_size) - first_page + 1);
  return pread(file.Get(), entries.data(), entries.size() * sizeof(uint64_t),
               static_cast<off_t>(first_page * sizeof(uint64_t))) > 0 &&
         std::ranges::all_of(entries, [](uint64_t entry) {
           return (entry & (kIsPresent | kIsFileOrShared)) == kIsPresent;
         });
}

std::vector<MappedBuffer> SelectMappedParts(ThreadId thread_id,
                                            const std::vector<MappedBuffer>& parts,
                                            const std::string& mount_device) {
  std::vector<MappedBuffer> mapped_parts;
  if (std::ranges::all_of(parts, std::bind_front(IsPrivateMemory, thread_id))) return mapped_parts;
  const uint64_t device = ParseDeviceNumber(mount_device);
  for (const Mapping& mapping : ParseMappings(ReadThreadFile(thread_id, "maps"))) {
    if (mapping.device != device) continue;
    for (const MappedBuffer& part : parts) {
      const uint64_t begin = std::max(mapping.first_address, part.address);
      const uint64_t end = std::min(mapping.end_address, part.address + part.size);
      if (begin < end)
        mapped_parts.push_back({begin, part.data_offset + begin - part.address, end - begin});
    }
  }
  return mapped_parts;
}

// process_vm_writev(2) pins its page too, so only reading it back shows that the page cache has the
// bytes.
bool WriteMappedPage(ThreadId thread_id, int memory_fd, uint64_t address, std::string_view bytes) {
  constexpr int kMaxAttemptCount = 100;
  std::string copy(bytes.size(), '\0');
  const iovec source = MakeByteSegment(bytes);
  const iovec remote{std::bit_cast<void*>(address), bytes.size()};
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    if (process_vm_writev(static_cast<pid_t>(thread_id), &source, 1, &remote, 1, 0) < 0) {
      return errno != EFAULT;  // Otherwise this node may not access the thread.
    }
    if (pread(memory_fd, copy.data(), copy.size(), static_cast<off_t>(address)) <= 0 ||
        copy == bytes) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<std::vector<MappedBuffer>> FindMappedBuffers(ThreadId thread_id,
                                                           const MountedFile& file, uint64_t offset,
                                                           size_t size) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id, kReadCallNumbers);
  if (!call) return std::nullopt;
  return SelectMappedParts(thread_id, FindBufferParts(thread_id, *call, file, offset, size),
                           file.mount_device);
}

std::optional<Buffer> ReadWrittenBytes(ThreadId thread_id, const MountedFile& file, uint64_t offset,
                                       size_t size) {
  const std::optional<BlockedCall> call = ReadBlockedCall(thread_id, kWriteCallNumbers);
  if (!call) return std::nullopt;
  // With RWF_APPEND, the call's offset does not locate the bytes in its buffer.
  if (call->native_number == SYS_pwritev2 && (call->arguments[5] & RWF_APPEND) != 0)
    return Buffer();
  const std::vector<MappedBuffer> parts = FindBufferParts(thread_id, *call, file, offset, size);
  // A page fault could need the page that the thread has locked.
  if (parts.empty() || !SelectMappedParts(thread_id, parts, file.mount_device).empty())
    return Buffer();
  Buffer data = Buffer::Allocate(size);
  for (const MappedBuffer& part : parts) {
    const iovec local{data.GetMutableData() + part.data_offset, part.size};
    const iovec remote{std::bit_cast<void*>(part.address), part.size};
    const ssize_t count = process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
    if (std::cmp_not_equal(count, part.size)) return Buffer();
  }
  return data;
}

bool WriteMappedBuffers(ThreadId thread_id, const std::vector<MappedBuffer>& buffers,
                        const Buffer& data) {
  // Unlike process_vm_readv(2), this can read a mapping without PROT_READ.
  const real_runtime::OwnedDescriptor memory(
      open(GetThreadPath(thread_id, "mem").c_str(), O_RDONLY | O_CLOEXEC));
  for (const MappedBuffer& buffer : buffers) {
    const std::string_view bytes = data.GetView().substr(buffer.data_offset, buffer.size);
    for (size_t position = 0; position < bytes.size();) {
      const uint64_t address = buffer.address + position;
      const std::string_view page = bytes.substr(position, kPageSize - (address % kPageSize));
      if (!WriteMappedPage(thread_id, memory.Get(), address, page)) return false;
      position += page.size();
    }
  }
  return true;
}

}  // namespace wutong::fuse
