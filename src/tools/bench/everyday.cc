// One thread makes the calls of everyday programs. The first mount changes files, and the second
// reads them: first cold, and then warm.
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "base/buffer.h"
#include "bench/distributions.h"
#include "bench/workloads.h"

namespace wutong::bench {
namespace {

constexpr size_t kDefaultFileCount = 1000;
constexpr size_t kFilesPerDirectory = 125;
constexpr std::array<size_t, 6> kFileSizes = {300, 900, 2 * kKiB, 5 * kKiB, 12 * kKiB, 40 * kKiB};
constexpr size_t kTextureBytesPerTile = 64 * kKiB;
constexpr size_t kTileSize = 12000;
constexpr size_t kLogLineSize = 300;
constexpr mode_t kChangedMode = 0770;

class EverydayRun {
 public:
  EverydayRun(const WorkloadOptions& options, FileVerifier& verifier)
      : options_(options),
        verifier_(verifier),
        count_(options.file_count > 0 ? options.file_count : kDefaultFileCount) {}

  Report MeasureOperations() {
    // Each cold operation needs files that the second mount has not used.
    for (const char* tree : {"listed", "sized", "read"}) {
      for (size_t index = 0; index < count_; index += kFilesPerDirectory) {
        verifier_.MakeDirectories(GetDirectory(0, tree, index));
      }
    }
    MeasureCalls("extract", [this](size_t index) { ExtractFile("read", index); });
    MeasureCalls("create", [this](size_t index) { CreateFile("listed", index); });
    for (size_t index = 0; index < count_; ++index) CreateFile("sized", index);
    // The contents of a file whose write failed are unknown, so they cannot be verified.
    if (verifier_.GetErrorCount() == 0) MeasureReads();
    if (verifier_.GetErrorCount() == 0) MeasureTextures();
    if (verifier_.GetErrorCount() == 0) MeasureChanges();
    if (verifier_.GetErrorCount() == 0) MeasureLogs();
    return report_;
  }

 private:
  std::string GetDirectory(size_t mount_index, const char* tree, size_t index) const {
    return fmt::format("{}/{}/part{}", options_.GetRoot(mount_index), tree,
                       index / kFilesPerDirectory);
  }
  std::string GetPath(size_t mount_index, const char* tree, size_t index) const {
    return fmt::format("{}/layer{}.usda", GetDirectory(mount_index, tree, index), index);
  }
  FileContent GetContent(size_t index) const {
    return {HashWords(options_.seed, index), kFileSizes[index % kFileSizes.size()]};
  }

  void MeasureCalls(const std::string& name, const std::function<void(size_t)>& call) {
    const Clock::time_point start = Clock::now();
    for (size_t index = 0; index < count_; ++index) call(index);
    report_.AddValue(name + "_per_second", count_ / GetSecondsSince(start));
  }

  // Calls `visit` for each file of `tree` on the second mount, after the listing of its directory.
  void MeasureWalks(const std::string& name, const char* tree,
                    const std::function<void(const std::string&, size_t)>& visit) {
    for (const char* state : {"_cold", "_warm"}) {
      MeasureCalls(name + state, [&](size_t index) {
        if (index % kFilesPerDirectory == 0) {
          const std::string directory = GetDirectory(1, tree, index);
          if (verifier_.ListDirectory(directory).size() !=
              std::min(kFilesPerDirectory, count_ - index)) {
            verifier_.ReportWrongAnswer("wrong entry count", directory);
          }
        }
        visit(GetPath(1, tree, index), index);
      });
    }
  }

  void CheckCall(int result, std::string_view operation, const std::string& path) {
    if (result < 0) verifier_.ReportError(operation, path, errno);
  }

  void VerifyStatus(const std::string& path, size_t index, std::optional<mode_t> mode = {}) {
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0) {
      verifier_.ReportWrongAnswer("the file is missing", path);
    } else if (std::cmp_not_equal(status.st_size, GetContent(index).size) ||
               (mode && (status.st_mode & ALLPERMS) != *mode)) {
      verifier_.ReportWrongAnswer("wrong size or mode", path);
    }
  }

  void CreateFile(const char* tree, size_t index) {
    verifier_.WriteFile(GetPath(0, tree, index), GetContent(index));
  }

  // Like tar -x.
  void ExtractFile(const char* tree, size_t index) {
    const std::string path = GetPath(0, tree, index);
    const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
    if (descriptor < 0) return verifier_.ReportError("create", path, errno);
    verifier_.WriteRange(descriptor, path, GetContent(index), 0, GetContent(index).size);
    const std::array<timespec, 2> times{{{.tv_nsec = UTIME_OMIT}, {.tv_sec = 1'000'000'000}}};
    CheckCall(futimens(descriptor, times.data()), "futimens", path);
    CloseFile(descriptor, path);
  }

  void CloseFile(int descriptor, const std::string& path) {
    if (options_.uses_fsync) CheckCall(fsync(descriptor), "fsync", path);
    CheckCall(close(descriptor), "close", path);
  }

  void MeasureReads() {
    MeasureWalks("stat", "sized",
                 [this](const std::string& path, size_t index) { VerifyStatus(path, index); });
    MeasureWalks("long_listing", "listed", [this](const std::string& path, size_t index) {
      VerifyStatus(path, index);
      for (const char* name : {"security.selinux", "system.posix_acl_access"}) {
        lgetxattr(path.c_str(), name, nullptr, 0);
      }
    });
    MeasureWalks("read", "read", [this](const std::string& path, size_t index) {
      verifier_.VerifyFile(path, GetContent(index));
    });
    MeasureWalks("miss", "read", [this](const std::string& path, size_t /*index*/) {
      verifier_.VerifyStatFails(path + ".absent");
    });
  }

  void MeasureTextures() {
    const FileContent content{options_.seed, count_ * kTextureBytesPerTile};
    if (!verifier_.WriteFile(options_.GetRoot(0) + "/texture.tx", content)) return;
    const std::string path = options_.GetRoot(1) + "/texture.tx";
    const int descriptor = open(path.c_str(), O_RDONLY);
    if (descriptor < 0) return verifier_.ReportError("open", path, errno);
    for (const char* name : {"tile_cold", "tile_warm"}) {
      MeasureCalls(name, [&](size_t index) {
        const size_t offset = HashWords(options_.seed, index) % (content.size - kTileSize);
        verifier_.VerifyRange(descriptor, path, content, offset, kTileSize);
      });
    }
    close(descriptor);
  }

  void MeasureChanges() {
    const auto get_path = [this](size_t index) { return GetPath(0, "read", index); };
    MeasureCalls("chmod", [&](size_t index) {
      CheckCall(chmod(get_path(index).c_str(), kChangedMode), "chmod", get_path(index));
    });
    MeasureCalls("link", [&](size_t index) {
      const std::string path = get_path(index);
      CheckCall(link(path.c_str(), (path + ".link").c_str()), "link", path);
    });
    MeasureCalls("rename", [&](size_t index) {
      verifier_.RenameFile(get_path(index) + ".link", get_path(index) + ".new");
    });
    MeasureCalls("unlink", [&](size_t index) { verifier_.UnlinkFile(get_path(index)); });
    for (size_t index = 0; index < count_ && verifier_.GetErrorCount() == 0; ++index) {
      VerifyStatus(GetPath(1, "read", index) + ".new", index, kChangedMode);
      verifier_.VerifyStatFails(GetPath(1, "read", index));
    }
  }

  // Appends `count_` lines through one descriptor, and as many through one descriptor each.
  void MeasureLogs() {
    const std::string path = options_.GetRoot(0) + "/render.log";
    const FileContent content{options_.seed, 2 * count_ * kLogLineSize};
    const auto open_log = [&] { return open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644); };
    const int descriptor = open_log();
    if (descriptor < 0) return verifier_.ReportError("create", path, errno);
    MeasureCalls("append", [&](size_t index) {
      verifier_.WriteRange(descriptor, path, content, index * kLogLineSize, kLogLineSize);
    });
    CloseFile(descriptor, path);
    MeasureCalls("open_append_close", [&](size_t index) {
      const int line_descriptor = open_log();
      if (line_descriptor < 0) return verifier_.ReportError("open", path, errno);
      verifier_.WriteRange(line_descriptor, path, content, (count_ + index) * kLogLineSize,
                           kLogLineSize);
      CloseFile(line_descriptor, path);
    });
    if (verifier_.GetErrorCount() == 0) {
      verifier_.VerifyFile(options_.GetRoot(1) + "/render.log", content);
    }
  }

  const WorkloadOptions& options_;
  FileVerifier& verifier_;
  const size_t count_;
  Report report_;
};

}  // namespace

Result<Report> RunEveryday(const WorkloadOptions& options, FileVerifier& verifier) {
  if (options.uid != 0 && geteuid() != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "--uid {} needs root", options.uid);
  }
  TRY(MakeRunDirectory(options));
  const std::string root = options.GetRoot(0);
  if (options.uid != 0 && chown(root.c_str(), options.uid, options.uid) != 0) {
    verifier.ReportError("chown", root, errno);
  }
  Report report;
  std::jthread([&] {
    // Unlike setuid(2), these apply only to the thread.
    if (options.uid != 0) {
      setfsgid(options.uid);
      setfsuid(options.uid);
    }
    report = EverydayRun(options, verifier).MeasureOperations();
  }).join();
  RemoveTree(root);
  return report;
}

}  // namespace wutong::bench
