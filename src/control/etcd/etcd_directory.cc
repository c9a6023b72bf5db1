#include "etcd/etcd_directory.h"

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "base/checksum.h"
#include "base/codec.h"

namespace wutong::etcd {
namespace {

using host::Path;
using host::SocketAddress;

constexpr const char* kBootstrapFile = "bootstrap";
constexpr const char* kTakeoverFile = "takeover";
constexpr const char* kRejoinFile = "rejoining";
constexpr const char* kArchiveDirectory = "data-before-takeover";
constexpr const char* kMembersFile = "members";
constexpr const char* kClusterIdFile = "cluster-id";

struct ControllerList {
  static constexpr uint8_t kFormatTag = 0xe0;
  std::vector<SocketAddress> controllers;
};

Result<> WriteControllerList(const Path& path, std::vector<SocketAddress> controllers) {
  return host::ReplaceFile(path, EncodeTagged(ControllerList{std::move(controllers)}).GetView());
}

std::vector<SocketAddress> ReadControllerList(const Path& path) {
  return DecodeTagged<ControllerList>(Buffer::CopyFrom(host::ReadWholeFile(path).value_or("")))
      .value_or(ControllerList())
      .controllers;
}

Result<uint32_t> ComputeFileChecksum(const Path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string chunk(256 * kKiB, '\0');
  uint32_t checksum = 0;
  while (file.read(chunk.data(), std::ssize(chunk)).gcount() > 0) {
    checksum = ComputeCrc32c(std::string_view(chunk).substr(0, file.gcount()), checksum);
  }
  if (file.bad() || !file.eof()) return host::MakeSystemError("read", path);
  return checksum;
}

}  // namespace

Result<> EtcdDirectory::PrepareBootstrap(const std::vector<SocketAddress>& founders) const {
  TRY(host::CreateDirectories(path_, 0700));
  return WriteControllerList(path_ / kBootstrapFile, founders);
}

std::vector<SocketAddress> EtcdDirectory::ReadFounders() const {
  return ReadControllerList(path_ / kBootstrapFile);
}

Result<> EtcdDirectory::EndBootstrap() const {
  return host::RemoveRecursively(path_ / kBootstrapFile);
}

Result<> EtcdDirectory::PrepareTakeover() const {
  TRY(host::CreateDirectories(path_, 0700));
  return host::ReplaceFile(path_ / kTakeoverFile, "");
}

bool EtcdDirectory::IsTakeoverPrepared() const {
  return host::IsPathPresent(path_ / kTakeoverFile);
}

Result<> EtcdDirectory::EndTakeover() const {
  return host::RemoveRecursively(path_ / kTakeoverFile);
}

Result<> EtcdDirectory::BeginRejoin() const {
  return IsRejoining() ? Result<>() : host::ReplaceFile(path_ / kRejoinFile, "1");
}

bool EtcdDirectory::IsRejoining() const {
  return !host::ReadWholeFile(path_ / kRejoinFile).value_or("").empty();
}

// Unlike a deletion, the replacement is durable.
Result<> EtcdDirectory::EndRejoin() const {
  return IsRejoining() ? host::ReplaceFile(path_ / kRejoinFile, "") : Result<>();
}

std::vector<SocketAddress> EtcdDirectory::ReadMembers() const {
  return ReadControllerList(path_ / kMembersFile);
}

Result<> EtcdDirectory::WriteMembers(const std::vector<SocketAddress>& members) const {
  return WriteControllerList(path_ / kMembersFile, members);
}

std::string EtcdDirectory::ReadClusterId() const {
  return host::ReadWholeFile(path_ / kClusterIdFile).value_or("");
}

Result<> EtcdDirectory::WriteClusterId(const std::string& id) const {
  return id == ReadClusterId() ? Result<>() : host::ReplaceFile(path_ / kClusterIdFile, id);
}

bool EtcdDirectory::HasData() const { return host::IsPathPresent(GetDataPath() / "member/wal"); }

Result<std::string> EtcdDirectory::ComputeDataDigest() const {
  std::set<Path> paths = {GetDataPath() / "member/snap/db"};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(GetDataPath() / "member/wal", error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().extension() == ".wal") paths.insert(entry->path());
  }
  if (error) {
    return MakeError(ErrorCode::kIo, "cannot list {:?}: {}", GetDataPath().string(),
                     error.message());
  }
  std::string digest;
  for (const Path& path : paths) {
    digest += fmt::format("{}={:08x} ", path.filename().string(), TRY(ComputeFileChecksum(path)));
  }
  return digest;
}

// The rename is atomic, so a crash leaves no part of the data to start from.
Result<> EtcdDirectory::DeleteData() const {
  const Path deleted = path_ / "data-deleted";
  TRY(host::RemoveRecursively(deleted));
  if (rename(GetDataPath().c_str(), deleted.c_str()) != 0 && errno != ENOENT) {
    return host::MakeSystemError("rename", GetDataPath());
  }
  return host::RemoveRecursively(deleted);
}

Result<> EtcdDirectory::ArchiveData() const {
  if (!HasData()) return DeleteData();
  TRY(host::RemoveRecursively(path_ / kArchiveDirectory));
  if (rename(GetDataPath().c_str(), (path_ / kArchiveDirectory).c_str()) != 0) {
    return host::MakeSystemError("rename", GetDataPath());
  }
  return {};
}

}  // namespace wutong::etcd
