#include "bench/assets.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <filesystem>

#include "bench/distributions.h"

namespace wutong::bench {
namespace {

constexpr size_t kAssetCount = 2000;
constexpr size_t kCategoryCount = 20;
constexpr std::array kSearchPath = {"/shot", "/sequence", "/show", "/library"};

std::string GetAssetDirectory(size_t asset_index) {
  return fmt::format("/assets/group{}/textures", asset_index % kCategoryCount);
}

std::string GetAssetPath(size_t asset_index) {
  return fmt::format("{}/map{}.tx", GetAssetDirectory(asset_index), asset_index);
}

// Sizes are log-uniform from 1 KiB to 1 MiB, and independent of the seed so that runs compare.
FileContent GetAssetContent(uint64_t seed, size_t asset_index) {
  return {HashWords(seed, asset_index),
          static_cast<size_t>(std::exp2(10 + 10 * ToUnitInterval(HashWords(asset_index))))};
}

}  // namespace

Result<> CreateAssets(const WorkloadOptions& options, FileVerifier& verifier) {
  const std::string root = options.GetRoot(0);
  for (const char* prefix : kSearchPath) {
    for (size_t category = 0; category < kCategoryCount; ++category) {
      const std::string path = root + prefix + GetAssetDirectory(category);
      std::error_code error;
      std::filesystem::create_directories(path, error);
      if (error) return MakeError(ErrorCode::kIo, "mkdir {:?}: {}", path, error.message());
    }
  }
  RunPhase(kCategoryCount, [&](size_t category, Histogram&) {
    for (size_t index = category; index < kAssetCount; index += kCategoryCount) {
      verifier.WriteFile(root + kSearchPath.back() + GetAssetPath(index),
                         GetAssetContent(options.seed, index));
    }
  });
  if (verifier.GetErrorCount() == 0) return {};
  return MakeError(ErrorCode::kIo, "{} assets could not be written", verifier.GetErrorCount());
}

bool LoadAsset(const WorkloadOptions& options, size_t mount_index, uint64_t key,
               FileVerifier& verifier) {
  static const ZipfDistribution distribution(kAssetCount);
  const std::string root = options.GetRoot(mount_index);
  const size_t index = distribution.SampleIndex(key);
  for (size_t i = 0; i + 1 < kSearchPath.size(); ++i) {
    verifier.VerifyStatFails(root + kSearchPath[i] + GetAssetPath(index));
  }
  return verifier.VerifyFile(root + kSearchPath.back() + GetAssetPath(index),
                             GetAssetContent(options.seed, index));
}

Result<Report> RunAssets(const WorkloadOptions& options, FileVerifier& verifier) {
  TRY(MakeRunDirectory(options));
  TRY(CreateAssets(options, verifier));
  const auto load_assets = [&](size_t thread_index, Histogram& latency) {
    const Clock::time_point start = Clock::now();
    for (uint64_t round = 0; GetSecondsSince(start) < options.seconds; ++round) {
      const uint64_t key = HashWords(HashWords(options.seed, thread_index), round);
      const Clock::time_point load_start = Clock::now();
      if (LoadAsset(options, thread_index / options.threads_per_mount, key, verifier)) {
        latency.RecordSince(load_start);
      }
    }
  };
  Report report;
  report.AddMainPhase(RunPhase(options.mounts.size() * options.threads_per_mount, load_assets));
  RemoveTree(options.GetRoot(0));
  return report;
}

}  // namespace wutong::bench
