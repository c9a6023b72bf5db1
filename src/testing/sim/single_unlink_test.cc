#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kFileCount = 32;
constexpr size_t kReader = 1;
constexpr size_t kRemover = 2;

class SingleUnlinkTest : public testing::Test {
 protected:
  // Node 0 creates the files, and kReader keeps cached locks on them. The final wait lets the
  // stores raise their floors above the versions of the inodes.
  SingleUnlinkTest() {
    farm_.Call(0, &PathClient::MakeDirectory, "/shot");
    directory_ = farm_.Call(0, &PathClient::GetAttributes, "/shot").inode;
    for (size_t i = 0; i < kFileCount; ++i) {
      farm_.Call(0, &PathClient::WriteFile, fmt::format("/shot/{}", i), contents_);
      farm_.Call(kReader, &PathClient::ReadFile, fmt::format("/shot/{}", i));
    }
    farm_.Call(0, &PathClient::WriteFile, "/tombstone", "");
    farm_.Call(0, &PathClient::Unlink, "/tombstone");
    farm_.RunFor(60s);
  }

  fs::InodeNumber LookUpFile(size_t node_index, size_t file_index) {
    fs::FileSystem& file_system = farm_.GetFileSystem(node_index);
    return farm_.RunTask(node_index, file_system.Lookup(directory_, std::to_string(file_index)))
        .value()
        .attributes.inode;
  }

  // Makes the two calls of the kernel.
  void UnlinkFile(size_t file_index) {
    LookUpFile(kRemover, file_index);
    const fs::CallStatus call{.follows_own_lookup = true};
    EXPECT_TRUE(farm_.RunTask(kRemover, farm_.GetFileSystem(kRemover).Unlink(
                                            directory_, std::to_string(file_index), &call)));
  }

  FaultTestFarm farm_{{.node_count = 4}};
  const std::string contents_ = std::string(4 * kKiB, 'x');
  fs::InodeNumber directory_ = 0;
};

TEST_F(SingleUnlinkTest, NeedsOneTransactionAndNoDiskReadPerFile) {
  const int64_t transaction_count = farm_.SumMetric("wal_transactions_total");
  const int64_t read_bytes = farm_.SumMetric("block_read_bytes_total");
  for (size_t i = 0; i < kFileCount; ++i) UnlinkFile(i);
  farm_.RunFor(10s);
  EXPECT_LT(farm_.SumMetric("wal_transactions_total") - transaction_count, kFileCount + 8);
  EXPECT_LT(farm_.SumMetric("block_read_bytes_total") - read_bytes, 2 * contents_.size());
  farm_.ExpectClean();
}

TEST_F(SingleUnlinkTest, KeepsFileThatAnotherCallerHasLookedUp) {
  for (size_t i = 0; i < kFileCount; ++i) {
    const size_t opener = i % 2 == 0 ? kRemover : kReader;
    const fs::InodeNumber inode = i < kFileCount - 2 ? 0 : LookUpFile(opener, i);
    UnlinkFile(i);
    if (inode == 0) continue;
    fs::FileSystem& file_system = farm_.GetFileSystem(opener);
    const fs::HandleId handle = farm_.RunTask(opener, file_system.Open(inode, {})).value().handle;
    EXPECT_EQ(farm_.Call(opener, &PathClient::Read, handle, 0, SIZE_MAX), contents_);
    farm_.RunTask(opener, file_system.Close(handle));
  }
  farm_.ExpectClean();
}

}  // namespace
}  // namespace wutong::sim
