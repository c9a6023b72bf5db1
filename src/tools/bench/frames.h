// The names, directories and contents of published files, which any host can recompute.
#pragma once

#include <sys/stat.h>

#include <cmath>

#include "bench/distributions.h"
#include "bench/workloads.h"

namespace wutong::bench {

struct PublishedFile {
  size_t directory_index = 0;
  std::string name;
  FileContent content;
};

// Each of `worker_count` workers, over all hosts, publishes its own sequence of files.
class FrameSequences {
 public:
  FrameSequences(const WorkloadOptions& options, size_t worker_count)
      : options_(options),
        directory_distribution_(options.directory_count),
        worker_count_(worker_count) {}

  std::string GetDirectory(size_t mount_index, size_t directory_index) const {
    return fmt::format("{}/shot{}/", GetParent(mount_index, options_.parent_count),
                       directory_index);
  }

  std::string GetPath(size_t mount_index, const PublishedFile& file) const {
    return GetDirectory(mount_index, file.directory_index) + file.name;
  }

  Result<> MakeDirectories() const {
    for (size_t depth = 1; depth <= options_.parent_count; ++depth)
      TRY(MakeDirectory(GetParent(0, depth)));
    for (size_t i = 0; i < options_.directory_count; ++i) {
      TRY(MakeDirectory(GetDirectory(0, i)));
      if (options_.uid != 0) chmod(GetDirectory(0, i).c_str(), ACCESSPERMS);
    }
    return {};
  }

  uint64_t GetFrameNumber(size_t worker_index, uint64_t file_index) const {
    return file_index * worker_count_ + worker_index;
  }

  PublishedFile DescribeFile(size_t worker_index, uint64_t file_index) const {
    const uint64_t key = HashWords(HashWords(options_.seed, worker_index), file_index);
    return {directory_distribution_.SampleIndex(key),
            fmt::format("beauty.{}.exr", GetFrameNumber(worker_index, file_index)),
            {key, SampleSize(key)}};
  }

 private:
  std::string GetParent(size_t mount_index, size_t depth) const {
    std::string path = options_.GetRoot(mount_index);
    for (size_t index = 0; index < depth; ++index) path += fmt::format("/level{}", index);
    return path;
  }

  size_t SampleSize(uint64_t key) const {
    if (const std::optional<SizeRange>& range = options_.file_size) {
      return range->minimum + HashWords(key, 1) % (range->maximum - range->minimum + 1);
    }
    // Log-uniform within each class: 60% 4-64 KiB, 35% 64 KiB-1 MiB, 5% 1-16 MiB.
    const double size_class = ToUnitInterval(HashWords(key, 1));
    const double exponent = size_class < 0.6 ? 12 : size_class < 0.95 ? 16 : 20;
    return std::exp2(exponent + 4 * ToUnitInterval(HashWords(key, 2)));
  }

  const WorkloadOptions& options_;
  const ZipfDistribution directory_distribution_;
  const size_t worker_count_;
};

}  // namespace wutong::bench
