#include "fs/caching/rename_predictor.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace wutong::fs {
namespace {

TEST(RenamePredictorTest, LearnsCommonTemporaryNames) {
  for (const char* format : {"{}.exr.tmp", "{}.part", "{}.tmp.exr", ".{}.exr.aZ09bY"}) {
    RenamePredictor predictor;
    for (const char* frame : {"8", "9"}) {
      predictor.RecordRename(fmt::format(fmt::runtime(format), frame), std::string(frame) + ".exr");
    }
    EXPECT_EQ(predictor.PredictTarget(fmt::format(fmt::runtime(format), "10")), "10.exr") << format;
  }
}

TEST(RenamePredictorTest, PredictsNothingForUnrelatedNames) {
  RenamePredictor predictor;
  predictor.RecordRename("tmp-ab12", "1.exr");
  predictor.RecordRename("tmp-cd34", "2.exr");
  EXPECT_EQ(predictor.PredictTarget("tmp-ef56"), std::nullopt);
}

TEST(RenamePredictorTest, PredictsRenamesWithoutTheirTargets) {
  RenamePredictor predictor;
  EXPECT_FALSE(predictor.PredictRename());
  predictor.RecordRename("tmp-ab12", "1.exr");
  predictor.RecordUnpredictableRename();
  for (const bool expects_rename : {true, true, true, true, false}) {
    EXPECT_EQ(predictor.PredictRename(), expects_rename);
  }
}

TEST(RenamePredictorTest, StopsWhenRenamesStop) {
  RenamePredictor predictor;
  predictor.RecordRename("1.exr.tmp", "1.exr");
  for (const bool expects_target : {true, true, false}) {
    EXPECT_EQ(predictor.PredictTarget("beauty.2.exr").has_value(), expects_target);
  }
}

}  // namespace
}  // namespace wutong::fs
