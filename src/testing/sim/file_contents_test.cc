// Random operations on one file from several nodes, compared with a sparse in-memory model.
#include <fcntl.h>
#include <unistd.h>

#include <random>

#include "sim/farm_test_fixture.h"

namespace wutong::sim {
namespace {

class SparseFileModel {
 public:
  void Write(uint64_t offset, const std::string& data) {
    writes_.emplace_back(offset, data);
    size_ = std::max(size_, offset + data.size());
  }
  void ZeroRange(uint64_t begin, uint64_t end) {
    for (auto& [offset, data] : writes_) {
      const uint64_t first = std::max(begin, offset);
      const uint64_t last = std::min(end, offset + data.size());
      if (first < last) std::fill_n(&data[first - offset], last - first, '\0');
    }
  }
  void Truncate(uint64_t size) {
    ZeroRange(size, UINT64_MAX);
    size_ = size;
  }
  std::string Read(uint64_t begin, size_t size) const {
    std::string result(begin >= size_ ? 0 : std::min(size, size_ - begin), '\0');
    for (const auto& [offset, data] : writes_) {
      const uint64_t first = std::max(begin, offset);
      const uint64_t last = std::min(begin + result.size(), offset + data.size());
      if (first < last) data.copy(&result[first - begin], last - first, first - offset);
    }
    return result;
  }
  uint64_t GetSize() const { return size_; }

 private:
  std::vector<std::pair<uint64_t, std::string>> writes_;
  uint64_t size_ = 0;
};

// Returns the trace hash.
uint64_t RunRandomOperations(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  TestFarm farm({.seed = seed, .node_count = 4, .diskless_node_count = 1});
  std::mt19937_64 random(seed);
  const auto generate_size = [&] {
    return 1 + (random() % (uint64_t{1} << (4 + (random() % 19))));
  };
  // Around the inline limit, a window boundary and map page boundaries.
  const std::vector<uint64_t> anchors = {0, kMiB, fs::kPageSpan, 3 * fs::kPageSpan,
                                         uint64_t{1} << 40};
  const size_t anchor_count = 1 + (seed % anchors.size());
  const auto generate_offset = [&] {
    const uint64_t anchor = anchors[random() % anchor_count];
    return anchor == 0 || random() % 2 == 0 ? anchor + generate_size() - 1
                                            : anchor - (generate_size() % kMiB);
  };

  std::vector<fs::HandleId> handles;
  handles.reserve(farm.GetNodeCount());
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) {
    handles.push_back(farm.Call(i, &PathClient::Open, "/file", O_RDWR | O_CREAT));
  }
  const fs::InodeNumber inode = farm.Call(0, &PathClient::GetAttributes, "/file").inode;
  SparseFileModel model;
  size_t node = 0;
  for (int step = 0; step < 250 && !testing::Test::HasFailure(); ++step) {
    if (random() % 4 == 0) node = random() % farm.GetNodeCount();
    fs::FileSystem& file_system = farm.GetFileSystem(node);
    const fs::HandleId handle = handles[node];
    const uint64_t offset = generate_offset();
    const size_t size = generate_size();
    const uint64_t choice = random() % 20;
    if (choice < 8) {
      const std::string data = GenerateBytes(random(), size);
      const bool appends = choice == 0;
      farm.Call(node, &PathClient::Write, handle, appends ? std::nullopt : std::optional(offset),
                data);
      model.Write(appends ? model.GetSize() : offset, data);
    } else if (choice < 10) {
      EXPECT_TRUE(farm.RunTask(node, file_system.Flush(handle)));
    } else if (choice == 10) {
      EXPECT_TRUE(farm.RunTask(node, file_system.SetAttributes(inode, {.size = offset})));
      model.Truncate(offset);
    } else if (choice == 11) {
      const uint64_t length = random() % 4 == 0 ? 2 * fs::kPageSpan : size;
      EXPECT_TRUE(farm.RunTask(
          node, file_system.Allocate(handle, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                                     length)));
      model.ZeroRange(offset, offset + length);
    } else if (choice == 12) {
      const uint64_t data_offset =
          farm.RunTask(node, file_system.Seek(handle, offset, SEEK_DATA)).value_or(UINT64_MAX);
      const std::string hole = model.Read(offset, std::min(data_offset - offset, 4 * kMiB));
      EXPECT_EQ(hole.find_first_not_of('\0'), std::string::npos) << "step=" << step;
    } else {
      EXPECT_TRUE(farm.Call(node, &PathClient::Read, handle, offset, size) ==
                  model.Read(offset, size))
          << "step=" << step << " offset=" << offset << " size=" << size;
      EXPECT_EQ(farm.Call(node, &PathClient::GetAttributes, "/file").status.size, model.GetSize());
    }
  }
  for (size_t i = 0; i < handles.size(); ++i) farm.Call(i, &PathClient::Close, handles[i]);
  farm.ExpectClean();
  farm.Call(1, &PathClient::Unlink, "/file");
  farm.ExpectOnlyRootAfterFrees();
  return farm.GetSimulator().GetTraceHash();
}

TEST(FileContentsTest, RandomOperationsMatchTheModel) {
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) RunRandomOperations(seed);
}

// Each hole and each write adds a range of stale pages, until the inode's limit is reached.
TEST(FileContentsTest, WritesIntoManyLargeHolesExposeNoOldData) {
  constexpr uint64_t kHoleCount = 100;
  constexpr uint64_t kHoleSpacing = 32 * fs::kPageSpan;
  TestFarm farm;
  fs::FileSystem& file_system = farm.GetFileSystem(0);
  const fs::HandleId handle = farm.Call(0, &PathClient::Open, "/file", O_RDWR | O_CREAT);
  SparseFileModel model;
  const auto write = [&](uint64_t offset, const std::string& data) {
    farm.Call(0, &PathClient::Write, handle, offset, data);
    model.Write(offset, data);
  };
  for (uint64_t offset = 0; offset < kHoleCount * kHoleSpacing; offset += fs::kPageSpan) {
    write(offset, "old");
  }
  for (uint64_t begin = 1; begin < kHoleCount * kHoleSpacing; begin += kHoleSpacing) {
    const uint64_t size = 30 * fs::kPageSpan;
    ASSERT_TRUE(farm.RunTask(
        0, file_system.Allocate(handle, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, begin, size)));
    model.ZeroRange(begin, begin + size);
    write(begin + (25 * fs::kPageSpan), "n");
  }
  farm.Call(0, &PathClient::Close, handle);
  const fs::HandleId reader = farm.Call(1, &PathClient::Open, "/file", O_RDONLY);
  for (uint64_t offset = 0; offset < model.GetSize(); offset += fs::kPageSpan) {
    ASSERT_EQ(farm.Call(1, &PathClient::Read, reader, offset, 3), model.Read(offset, 3)) << offset;
  }
  farm.ExpectClean();
}

TEST(FileContentsTest, TraceDependsOnlyOnTheSeed) {
  const uint64_t trace_hash = RunRandomOperations(104);
  EXPECT_EQ(RunRandomOperations(104), trace_hash);
  EXPECT_NE(RunRandomOperations(109), trace_hash);
}

}  // namespace
}  // namespace wutong::sim
