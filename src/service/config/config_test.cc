#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "config/node_config.h"

namespace wutong::config {
namespace {

using testing::HasSubstr;

constexpr std::string_view kMinimalConfig =
    "name = 'a'\naddress = '10.0.0.1:7400'\ncontrollers = ['10.0.0.2:7400']\n";

TEST(NodeConfigTest, AcceptsByteOrderMarkAndCarriageReturns) {
  EXPECT_EQ(ParseConfig("\xef\xbb\xbfname = 'a'\r\naddress = '10.0.0.1:7400'\r\n"
                        "controllers = ['10.0.0.2:7400']\r\n")
                .value(),
            ParseConfig(kMinimalConfig).value());
}

TEST(NodeConfigTest, ErrorNamesKeyOfBadValue) {
  for (const std::string setting :
       {"stripe_cuont=4", "stripe_count=3", "stripe_count=-1", "stripe_count=4294967312",
        "stripe_count=2.0", "has_disk=1", "memory_budget=1M", "memory_budget=99999999999P",
        "disk_size=2X", "address=0.0.0.0:1", "address=10.0.0.1:70000", "controllers=[]",
        "controllers=[7]", "name=a b", "replica_count=1", "log_level=loud"}) {
    NodeConfig config = ParseConfig(kMinimalConfig).value();
    Result<> result = ApplySetting(config, setting);
    if (result) result = ValidateConfig(config);
    ASSERT_FALSE(result) << setting;
    EXPECT_THAT(result.error().message, HasSubstr('"' + setting.substr(0, setting.find('='))));
  }
}

TEST(ByteSizeTest, AcceptsCommonSpellings) {
  for (const char* text :
       {"1536M", "1.5G", "1.5GB", "1.5 GiB", "1.5gb", " 1.5Gi ", "1610612736B"}) {
    EXPECT_EQ(ParseByteSize(text).value_or(ByteSize{}).bytes, 1536 * kMiB) << text;
  }
  EXPECT_EQ(ParseByteSize("9223372036854775807").value().bytes, INT64_MAX);
}

TEST(ByteSizeTest, RefusesOtherText) {
  for (const char* text : {"", "G", ".G", "1.5", "1,5G", "1.2.3G", "-1G", "1e3", "0x10", "1GG",
                           "1iB", "inf", "8192P"}) {
    EXPECT_FALSE(ParseByteSize(text)) << text;
  }
}

TEST(ByteSizeTest, ArgumentRefusesPointThatMaySeparateThousands) {
  for (const char* text : {"20.000", "1.000G", " 2.048 GiB", "1.500.000"}) {
    EXPECT_FALSE(ParseSizeArgument(text)) << text;
  }
  for (const char* text : {"1.5G", "1.25G", "0.125T", "1.1250G", "1000.125G"}) {
    EXPECT_TRUE(ParseSizeArgument(text)) << text;
  }
}

TEST(NodeConfigTest, SyntaxErrorNamesLine) {
  EXPECT_THAT(ParseConfig("name = 'a'\naddress 7\n").error().message, HasSubstr("line 2"));
}

TEST(NodeConfigTest, SyntaxErrorQuotesLine) {
  for (const std::string line :
       {"mount_point = /farm", "memory_budget = 2G", "has_disk = no", "mount_point = “/farm”"}) {
    EXPECT_THAT(ParseConfig("name = 'a'\n" + line + "\n").error().message,
                HasSubstr("line 2 (\"" + line + "\")"));
  }
}

TEST(NodeConfigTest, SyntaxErrorOmitsContentsOfCredentialsFile) {
  EXPECT_FALSE(ParseConfig("wutong-0123abcd-secret\n").error().message.contains("secret"));
}

TEST(NodeConfigTest, RefusesPathWithOuterWhiteSpaceOrTilde) {
  for (const std::string value :
       {"'/farm '", "' /farm'", "'~/farm'", "'/farm\t'", "'/farm\u00a0'"}) {
    for (const std::string key : {"mount_point", "disk_path", "data_directory"}) {
      const Result<NodeConfig> config = ParseConfig(fmt::format("{} = {}", key, value));
      ASSERT_FALSE(config) << key << " = " << value;
      EXPECT_THAT(config.error().message, HasSubstr(key));
    }
    EXPECT_FALSE(ParseConfig(fmt::format("additional_disk_paths = [{}]", value))) << value;
  }
  EXPECT_EQ(ParseConfig("mount_point = '/render farm/~a'").value().mount_point, "/render farm/~a");
}

TEST(NodeConfigTest, SyntaxErrorEscapesLoneCarriageReturn) {
  const std::string message = ParseConfig("name = \"a\"\rhas_disk = true\r").error().message;
  EXPECT_TRUE(message.contains("line 1") && !message.contains('\r')) << message;
}

TEST(NodeConfigTest, FormatRoundTripsSettings) {
  NodeConfig config = ParseConfig(kMinimalConfig).value();
  for (const char* setting : {"name=17", "memory_budget=1536MiB", "uses_name_locks=false",
                              "mount_point=/a 'b\"\n,c", "stripe_count=64"}) {
    ASSERT_TRUE(ApplySetting(config, setting)) << setting;
  }
  EXPECT_EQ(config.name, "17");
  EXPECT_EQ(config.memory_budget.bytes, 1536 * kMiB);
  EXPECT_EQ(config.mount_point, "/a 'b\"\n,c");
  EXPECT_EQ(ParseConfig(FormatConfig(config)).value(), config);
}

TEST(NodeConfigTest, ResolvesOnlyRelativePaths) {
  const NodeConfig config = ResolvePaths({}, "/etc/farm/wutong.toml");
  EXPECT_EQ(config.credentials_file, "/etc/farm/credentials");
  EXPECT_EQ(config.data_directory, "/var/lib/wutong");
  EXPECT_EQ(config.mount_point, "");
}

}  // namespace
}  // namespace wutong::config
