#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>

#include "base/block.h"
#include "base/checksum.h"

namespace wutong {
namespace {

struct Sample {
  static constexpr uint8_t kFormatTag = 7;
  int64_t signed_value = 0;
  std::map<std::string, std::optional<uint16_t>> table;
  std::variant<bool, std::string> choice;
  std::vector<Block> blocks;
};

Sample MakeSample() {
  return {-5,
          {{"absent", std::nullopt}, {"present", 65535}},
          "text",
          {MakeBlock(1, 2, Buffer::CopyFrom(std::string(kZeroCopyThreshold, 'x'))),
           MakeTombstone({3, 4}, 5)}};
}

TEST(CodecTest, DecodesWhatItEncodes) {
  const Sample expected = MakeSample();
  const Result<Sample> actual = DecodeTagged<Sample>(EncodeTagged(expected));
  ASSERT_TRUE(actual.has_value());
  EXPECT_EQ(actual->signed_value, expected.signed_value);
  EXPECT_EQ(actual->table, expected.table);
  EXPECT_EQ(actual->choice, expected.choice);
  EXPECT_EQ(actual->blocks.at(0).data, expected.blocks[0].data);
  EXPECT_TRUE(actual->blocks.at(0).HasValidChecksums());
  EXPECT_EQ(actual->blocks.at(1).range, expected.blocks[1].range);
}

TEST(CodecTest, RejectsEveryTruncation) {
  const Buffer encoding = Encode(MakeSample());
  for (size_t size = 0; size < encoding.size(); ++size) {
    EXPECT_FALSE(Decode<Sample>(encoding.Slice(0, size)).has_value()) << size;
  }
}

TEST(CodecTest, RejectsOverflowOversizedCountAndUnknownTag) {
  EXPECT_FALSE(Decode<uint8_t>(Encode(256U)).has_value());
  EXPECT_FALSE(Decode<std::vector<int>>(Encode(uint64_t{1} << 60)).has_value());
  EXPECT_FALSE(DecodeTagged<Sample>(Encode(uint8_t{8}, MakeSample())).has_value());
}

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xe3069283);
}

}  // namespace
}  // namespace wutong
