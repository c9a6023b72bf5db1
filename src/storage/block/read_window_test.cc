#include "block/read_window.h"

#include <gtest/gtest.h>

#include "runtime/task_scope.h"
#include "sim_runtime/simulator.h"

namespace wutong::block {
namespace {

// Always has more reads waiting than the window admits.
class ReadWindowTest : public testing::Test {
 protected:
  ReadWindowTest() {
    for (int i = 0; i < 1000; ++i) reads_.Spawn(BeginRead());
  }
  Task<> BeginRead() {
    co_await window_.BeginRead();
    ++in_flight_count_;
  }
  void EndReads(int read_count, Duration latency) {
    for (int i = 0; i < read_count; ++i) {
      window_.EndRead(latency);
      --in_flight_count_;
      simulator_.RunFor(1ms);
    }
  }

  sim_runtime::Simulator simulator_;
  ReadWindow window_;
  int in_flight_count_ = 0;
  TaskScope reads_{simulator_.AddMachine()};
};

TEST_F(ReadWindowTest, GrowsOnlyWhileLatencyIsLow) {
  EXPECT_EQ(in_flight_count_, 2);
  EndReads(10, 200ms);
  EXPECT_EQ(in_flight_count_, 2);
  EndReads(10, 10ms);
  EXPECT_EQ(in_flight_count_, 12);
}

TEST_F(ReadWindowTest, HighLatencyHalvesWindowDownToOneRead) {
  EndReads(14, 10ms);
  EndReads(1, 300ms);
  EndReads(20, 200ms);
  EXPECT_EQ(in_flight_count_, 8);
  EndReads(20, 300ms);
  EXPECT_EQ(in_flight_count_, 1);
}

}  // namespace
}  // namespace wutong::block
