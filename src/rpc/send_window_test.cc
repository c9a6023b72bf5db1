#include "rpc/send_window.h"

#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

// Returns how many frames of 1 MiB may be sent after `acknowledged_count` have been acknowledged.
int CountPermittedFrames(int acknowledged_count) {
  Simulator simulator(1);
  SendWindow window(simulator.AddMachine());
  for (int i = 0; i < acknowledged_count; ++i)
    window.RecordAcknowledgement(window.RecordSend(kMiB));
  int count = 0;
  for (; window.IsOpen(); ++count) window.RecordSend(kMiB);
  return count;
}

TEST(SendWindowTest, GrowsWithAcknowledgementsUpToMaximum) {
  EXPECT_EQ(CountPermittedFrames(0), 3);
  EXPECT_EQ(CountPermittedFrames(5), 8);
  EXPECT_EQ(CountPermittedFrames(200), 16);
}

}  // namespace
}  // namespace wutong
