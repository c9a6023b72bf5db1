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

struct OldInner {
  uint32_t original = 0;
};
struct NewInner {
  static constexpr size_t kBaseFieldCount = 1;
  uint32_t original = 0;
  uint32_t added = 7;
};
struct NewestInner {
  static constexpr size_t kBaseFieldCount = 1;
  uint32_t original = 0;
  uint32_t added = 7;
  Buffer data;
  NewInner nested;
};
struct OldEmpty {};
struct NewEmpty {
  static constexpr size_t kBaseFieldCount = 0;
  uint32_t added = 0;
};
template <typename Inner>
struct OldOuter {
  Inner first;
  std::vector<Inner> others;
};
template <typename Inner>
struct NewOuter {
  static constexpr size_t kBaseFieldCount = 2;
  Inner first;
  std::vector<Inner> others;
  std::string added;
};

TEST(CodecExtensionTest, DefaultAddedFieldsLeaveTheEncodingUnchanged) {
  const Buffer expected = Buffer::CopyFrom("\x01\x01\x80\x01");
  EXPECT_EQ(Encode(OldOuter<OldInner>{{1}, {{128}}}), expected);
  EXPECT_EQ(Encode(NewOuter<NewestInner>{{1}, {{128}}}), expected);
  const auto decoded = Decode<NewOuter<NewInner>>(expected).value();
  EXPECT_EQ(decoded.others.at(0).original, 128);
  EXPECT_EQ(decoded.others.at(0).added, 7);
}

TEST(CodecExtensionTest, EachReaderGetsTheFieldsThatItKnows) {
  const Buffer data = Buffer::CopyFrom(std::string(200, '\x80'));
  const Buffer encoding =
      Encode(NewOuter<NewestInner>{{1, 2, data, {3, 4}}, {{5, 0}, {6}}, "added"});
  EXPECT_EQ(Encode(Decode<NewOuter<NewestInner>>(encoding).value()), encoding);
  EXPECT_EQ(Encode(Decode<OldOuter<OldInner>>(encoding).value()),
            Encode(OldOuter<OldInner>{{1}, {{5}, {6}}}));
  EXPECT_EQ(Decode<NewOuter<OldInner>>(encoding).value().added, "added");
  const auto partial = Decode<OldOuter<NewInner>>(encoding).value();
  EXPECT_EQ(partial.first.added, 2);
  EXPECT_EQ(partial.others.at(0).added, 0);
  EXPECT_EQ(partial.others.at(1).added, 7);
  const auto newest = Decode<NewOuter<NewestInner>>(Encode(partial)).value();
  EXPECT_EQ(newest.added, "");
  EXPECT_EQ(newest.first.added, 2);
  EXPECT_EQ(newest.first.nested.added, 7);
}

TEST(CodecExtensionTest, AggregateWithoutFieldsTakesFields) {
  EXPECT_EQ((Decode<std::pair<OldEmpty, NewInner>>(Encode(NewEmpty{1}, NewInner{2}))
                 .value()
                 .second.added),
            7);
  EXPECT_EQ((Decode<std::pair<NewEmpty, NewInner>>(Encode(OldEmpty{}, NewInner{2, 3}))
                 .value()
                 .first.added),
            0);
  EXPECT_EQ(Decode<NewEmpty>(Encode(NewEmpty{1})).value().added, 1);
}

TEST(CodecExtensionTest, LargeAddedBufferIsNotCopied) {
  const Buffer data = Buffer::CopyFrom(std::string(kZeroCopyThreshold, 'x'));
  Encoder encoder;
  encoder.Write(std::pair(data, NewestInner{1, 2, data, {3, 4}}));
  const auto shared = Decoder(encoder).ReadLastValue<std::pair<Buffer, NewestInner>>().value();
  EXPECT_EQ(shared.second.data.data(), data.data());
  EXPECT_EQ(shared.second.nested.added, 4);
  EXPECT_EQ((Decode<std::pair<Buffer, OldInner>>(encoder.Finish()).value().second.original), 1);
}

TEST(CodecExtensionTest, RejectsMalformedExtensions) {
  const auto make_input = [](uint64_t nesting_level, uint64_t size) {
    return Buffer::CopyFrom(std::string(codec_internal::kExtensionMarker)
                                .append(Encode(nesting_level, size, 300U, 1U).GetView()));
  };
  EXPECT_EQ(Decode<NewInner>(make_input(1, 2)).value().added, 300);
  for (const Buffer& input :
       {make_input(0, 2), make_input(1, 1), make_input(1, 4), make_input(1, UINT64_MAX)}) {
    EXPECT_FALSE(Decode<NewInner>(input).has_value());
    EXPECT_FALSE(Decode<OldInner>(input).has_value());
  }
}

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xe3069283);
}

}  // namespace
}  // namespace wutong
