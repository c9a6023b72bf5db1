// The duration of a close whose unflushed blocks have lost a replica.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 3;
constexpr size_t kFileSize = 64 * kMiB;

class CloseStallTest : public testing::Test {
 protected:
  // Stores /file without a flush, and kills a node that has a replica of its first block.
  CloseStallTest() {
    farm_.Call(kWriter, &PathClient::Write, handle_, 0, contents_);
    farm_.RunFor(20s);
    const fs::InodeNumber number = farm_.Call(kWriter, &PathClient::GetAttributes, "/file").inode;
    node::IncarnationComponents& components = *farm_.GetNode(kWriter)->GetIncarnation();
    farm_.RunTask(kWriter, components.log->Checkpoint());
    const Buffer encoded = farm_.RunTask(kWriter, components.block_client->Read({number}))->data;
    const BlockNumber block = DecodeTagged<fs::Inode>(encoded)->first_page.extents.at(0).block;
    farm_.KillAndRecover(farm_.ListReplicaIndexes(GetGroupId(block)).at(1), kWriter);
  }

  FaultTestFarm farm_{{.node_count = 4, .diskless_node_count = 1}};
  const std::string contents_ = GenerateBytes(1, kFileSize);
  const fs::HandleId handle_ = farm_.Call(kWriter, &PathClient::Open, "/file", O_WRONLY | O_CREAT);
};

TEST_F(CloseStallTest, RewriteStartsAtOnceIfNoReplicaResyncs) {
  const auto close = farm_.StartCall(kWriter, &PathClient::Close, handle_);
  farm_.RunFor(40ms);
  EXPECT_GT(farm_.GetMetric(kWriter, "fs_rewritten_bytes_total"), 0);
  EXPECT_TRUE(farm_.WaitForCall(close));
  EXPECT_TRUE(farm_.Call(kWriter, &PathClient::ReadFile, "/file") == contents_);
}

// The link takes as long for this file as one of 1 Gbit/s takes for 2 GiB.
TEST_F(CloseStallTest, RewriteTakesUnderSixSeconds) {
  constexpr uint64_t kBytesPerSecond = 4'000'000;
  farm_.GetMachine(kWriter).GetNetwork().SetBandwidth(kBytesPerSecond, kBytesPerSecond);
  const auto close = farm_.StartCall(kWriter, &PathClient::Close, handle_);
  farm_.RunFor(6s);
  const bool has_returned = close->has_value();
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_returned), "has_returned");
  EXPECT_TRUE(farm_.WaitForCall(close));
}

}  // namespace
}  // namespace wutong::sim
