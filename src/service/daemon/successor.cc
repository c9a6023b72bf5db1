#include "daemon/successor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>

#include "base/codec.h"
#include "cluster/map/feature_level.h"
#include "daemon/dependency_checks.h"
#include "daemon/start_checks.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "host/child_process.h"
#include "rpc/versions.h"
#include "runtime/combinators.h"
#include "security/credentials.h"

namespace wutong::daemon {
namespace {

constexpr Duration kCheckTimeout = 20s;
constexpr Duration kCheckPollInterval = 5ms;
constexpr char kCheckOutputFile[] = "handover-check";
// In HandoverRequest::settings, but not fixed.
constexpr char kAddressSetting[] = "address";
constexpr std::string_view kConfirmation = "the handover is possible";

struct HandoverRequest {
  uint8_t format_tag = 0;
  uint32_t feature_level = 0;
  std::map<std::string, std::string> settings;
};

// The settings that the mount and the saved state depend on.
std::map<std::string, std::string> ListFixedSettings(const config::NodeConfig& config,
                                                     uint64_t cluster_id) {
  return {{"name", config.name},
          {"the cluster of credentials_file", fmt::format("{:016x}", cluster_id)},
          {"runtime_directory", config.runtime_directory},
          {"data_directory", config.data_directory},
          {"mount_point", config.mount_point},
          {"allows_other_users", fmt::format("{}", config.allows_other_users)}};
}

void SetInheritance(const SavedNode& saved, bool is_inherited) {
  std::vector<int> descriptors = saved.mount ? saved.mount->ListDescriptors() : std::vector<int>();
  descriptors.push_back(saved.pid_file_fd);
  for (const int fd : descriptors) {
    CHECK(fd < 0 || fcntl(fd, F_SETFD, is_inherited ? 0 : FD_CLOEXEC) == 0);
  }
}

}  // namespace

Task<Result<>> CheckSuccessor(host::Path program, host::Path config_path,
                              const config::NodeConfig& config, uint64_t cluster_id,
                              uint32_t feature_level) {
  std::map<std::string, std::string> settings = ListFixedSettings(config, cluster_id);
  settings[kAddressSetting] = config.address.ToString();
  const Buffer request = Encode(HandoverRequest{SavedNode::kFormatTag, feature_level, settings});
  const host::Path output_path = config.runtime_directory / kCheckOutputFile;
  CO_TRY(host::RemoveRecursively(output_path));
  const pid_t pid = CO_TRY(host::StartChildProcess(
      {.arguments = {program, kHandoverCheckCommand, config_path,
                     absl::BytesToHexString(std::string(request.GetView()))},
       .log_path = output_path}));
  for (Duration delay{}; waitpid(pid, nullptr, WNOHANG) == 0; delay += kCheckPollInterval) {
    if (delay >= kCheckTimeout) kill(pid, SIGKILL);
    co_await Sleep(kCheckPollInterval);
  }
  std::string output = CO_TRY(host::ReadWholeFile(output_path));
  absl::StripAsciiWhitespace(&output);
  if (output.ends_with(kConfirmation)) co_return {};
  co_return MakeError(ErrorCode::kInvalidArgument, "{:?} cannot take over: {}", program.native(),
                      output.empty() ? "it has not answered" : output);
}

Result<> ConfirmHandover(const host::Path& config_path, const std::string& request) {
  const auto [format_tag, feature_level, settings] =
      TRY(Decode<HandoverRequest>(Buffer::CopyFrom(absl::HexStringToBytes(request))));
  if (format_tag != SavedNode::kFormatTag) {
    return MakeError(ErrorCode::kInvalidArgument, "the saved state has format {} instead of {}",
                     format_tag, SavedNode::kFormatTag);
  }
  // A node that has not joined sends 0.
  if (feature_level != 0) TRY(cluster::CheckMinFeatureLevel(feature_level));
  if (feature_level > rpc::SupportedVersions::feature_levels.max) {
    return MakeError(ErrorCode::kInvalidArgument, "feature level {} is not supported",
                     feature_level);
  }
  const config::NodeConfig config = TRY(config::LoadConfig(config_path));
  const uint64_t cluster_id = TRY(security::ReadCredentials(config.credentials_file)).cluster_id;
  for (const auto& [key, value] : ListFixedSettings(config, cluster_id)) {
    if (!settings.contains(key) || settings.at(key) == value) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has changed from {:?} to {:?}, which needs a stop and a start", key,
                     settings.at(key), value);
  }
  TRY(security::CheckCredentialsOwner(config.credentials_file));
  TRY(CheckDependencies(config));
  const auto address = settings.find(kAddressSetting);
  TRY(CheckNextStart(config,
                     address == settings.end() ? std::nullopt : std::optional(address->second)));
  fmt::print("{}\n", kConfirmation);
  return {};
}

Result<> ExecuteSuccessor(const host::Path& program, const host::Path& config_path,
                          const SavedNode& saved) {
  const real_runtime::OwnedDescriptor file(memfd_create("saved-state", /*flags=*/0));
  const Buffer bytes = EncodeTagged(saved);
  if (!file || write(file.Get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    return host::MakeSystemError("save the state for", program);
  }
  SetInheritance(saved, /*is_inherited=*/true);
  const std::string descriptor = std::to_string(file.Get());
  // The file can have been removed since the check, and the mount is worth more than the upgrade.
  for (const host::Path& path : {program, fuse::GetOwnProcessPath("exe")}) {
    execl(path.c_str(), program.c_str(), kContinueCommand, config_path.c_str(), descriptor.c_str(),
          nullptr);
    Log(LogLevel::kError, "cannot execute {:?}: {}", path.native(), std::strerror(errno));
  }
  return host::MakeSystemError("execute", program);
}

Result<SavedNode> LoadSavedNode(int fd) {
  const real_runtime::OwnedDescriptor file(fd);
  const std::string bytes = TRY(host::ReadWholeFile(fuse::GetOwnDescriptorPath(fd), SIZE_MAX));
  SavedNode saved = TRY(DecodeTagged<SavedNode>(Buffer::CopyFrom(bytes)));
  SetInheritance(saved, /*is_inherited=*/false);
  return saved;
}

}  // namespace wutong::daemon
