#include "fuse/kernel_notifier.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>

namespace wutong::fuse {
namespace {

constexpr int kBatchCount = 100;  // More than the notifier has threads.

// A full pipe replaces the connection, so that every notification blocks.
class KernelNotifierTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
    pipe_reader_ = real_runtime::OwnedDescriptor(descriptors[0]);
    const std::string bytes(fcntl(descriptors[1], F_GETPIPE_SZ), '\0');
    ASSERT_EQ(write(descriptors[1], bytes.data(), bytes.size()), bytes.size());
    notifier_ = std::make_unique<KernelNotifier>(
        real_runtime::OwnedDescriptor(descriptors[1]),
        real_runtime::OwnedDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), KernelFeatures(),
        /*mount_device=*/"", /*mount_point=*/"");
  }

  std::shared_ptr<NotificationBatch> SubmitBatch(bool has_name, bool refreshes = false) {
    auto batch = std::make_shared<NotificationBatch>();
    if (has_name) batch->names.push_back({"name"});
    batch->refreshes = refreshes;
    batch->is_awaited = true;
    notifier_->SubmitBatch(batch);
    return batch;
  }

  std::unique_ptr<KernelNotifier> notifier_;
  real_runtime::OwnedDescriptor pipe_reader_;  // Closing it ends the blocked notifications.
};

// The lookup that blocks a name's invalidation can be waiting for that refresh.
TEST_F(KernelNotifierTest, BlockedNamesDoNotBlockRefresh) {
  for (int i = 0; i < kBatchCount; ++i) SubmitBatch(/*has_name=*/true);
  const auto refresh = SubmitBatch(/*has_name=*/false, /*refreshes=*/true);
  pollfd completion{.fd = notifier_->GetCompletionDescriptor(), .events = POLLIN};
  ASSERT_EQ(poll(&completion, 1, /*timeout=*/20'000), 1);
  notifier_->CollectCompletions();
  EXPECT_TRUE(refresh->is_complete);
}

// A call that waits for a batch holds its handle, and with it the file's locks and buffered writes.
TEST_F(KernelNotifierTest, DisconnectCompletesAndReleasesEveryBatch) {
  std::vector<std::shared_ptr<NotificationBatch>> batches;
  batches.reserve(kBatchCount);
  for (int i = 0; i < kBatchCount; ++i) batches.push_back(SubmitBatch(/*has_name=*/i % 2 == 0));
  notifier_->TryStop();
  pipe_reader_ = real_runtime::OwnedDescriptor();
  notifier_->Disconnect();
  for (const auto& batch : batches) {
    ASSERT_TRUE(batch->is_complete);
    ASSERT_EQ(batch.use_count(), 1);
  }
}

}  // namespace
}  // namespace wutong::fuse
