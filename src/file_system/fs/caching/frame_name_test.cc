#include "fs/caching/frame_name.h"

#include <gtest/gtest.h>

namespace wutong::fs {
namespace {

std::string FormatSuccessor(std::string_view name) {
  const std::optional<FrameName> frame = FrameName::Parse(name);
  return frame ? frame->MakeSuccessor().Format() : "";
}

TEST(FrameNameTest, SuccessorHasNextNumberWithSamePadding) {
  EXPECT_EQ(FormatSuccessor("beauty_v003.1001.exr"), "beauty_v003.1002.exr");
  EXPECT_EQ(FormatSuccessor("plate_0099.jp2"), "plate_0100.jp2");
  EXPECT_EQ(FormatSuccessor("cache.7.bgeo.sc"), "cache.8.bgeo.sc");
  EXPECT_EQ(FormatSuccessor("image.0009"), "image.0010");
  EXPECT_EQ(FormatSuccessor("99"), "100");
}

TEST(FrameNameTest, NameWithoutNumberIsNoFrame) {
  for (const char* name : {"", ".", "texture", "movie.mp4"}) EXPECT_EQ(FormatSuccessor(name), "");
}

}  // namespace
}  // namespace wutong::fs
