#include "fs/caching/sequence_removal_predictor.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

namespace wutong::fs {
namespace {

std::string FormatName(int frame) { return fmt::format("beauty.{:04}.exr", frame); }

TEST(SequenceRemovalPredictorTest, PredictsEachFrameOfInterleavedTasksOnce) {
  constexpr int kStep = 50;
  SequenceRemovalPredictor predictor;
  std::set<std::string> predicted_names;
  for (int round = 0; round < 300; ++round) {
    for (int task = 0; task < 3; ++task) {
      const std::string name = FormatName((round * kStep) + task);
      EXPECT_EQ(predicted_names.erase(name) == 1, round > 8) << name;
      for (const std::string& next : predictor.RecordUnlink(1, name, TimePoint() + round * 1ms)) {
        EXPECT_TRUE(predicted_names.insert(next).second) << next;
      }
    }
  }
  EXPECT_LE(predicted_names.size(), 3 * 32U);
}

TEST(SequenceRemovalPredictorTest, PredictsNothingForSlowUnlinksOrOtherDirectories) {
  SequenceRemovalPredictor predictor;
  for (int frame = 0; frame < 100; ++frame) {
    EXPECT_TRUE(predictor.RecordUnlink(1, FormatName(frame), TimePoint() + frame * 1s).empty());
  }
  for (int frame = 0; frame < 100; ++frame) {
    EXPECT_TRUE(predictor.RecordUnlink(frame, FormatName(frame), TimePoint() + 1h).empty());
  }
  EXPECT_TRUE(predictor.RecordUnlink(1, std::string(255, '9'), TimePoint() + 1h).empty());
}

}  // namespace
}  // namespace wutong::fs
