#include "security/key_files.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "security/join_token.h"

namespace wutong::security {
namespace {

using ::testing::HasSubstr;

class KeyFilesTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(host::CreateDirectories(files_.data_directory));
    ASSERT_TRUE(files_.WriteKeys(keys_.credentials[0], keys_.keyring));
  }
  void TearDown() override { std::filesystem::remove_all(root_); }

  const host::Path root_ = testing::TempDir() + "wutong-keys-" + std::to_string(getpid());
  const KeyFiles files_{root_ / "credentials", root_ / "data"};
  const ClusterKeys keys_ = GenerateClusterKeys({{"a", "a:1", /*is_controller=*/true}});
};

TEST_F(KeyFilesTest, RefusesCredentialsThatOtherUsersCanRead) {
  EXPECT_EQ(ReadCredentials(files_.credentials_file).value().seed, keys_.credentials[0].seed);
  ASSERT_EQ(chmod(files_.credentials_file.c_str(), 0640), 0);
  EXPECT_THAT(files_.LoadKeyStore().error().message, HasSubstr("0640"));
}

TEST_F(KeyFilesTest, NeedsOneIntactCopyOfTheKeyring) {
  ASSERT_TRUE(host::ReplaceFile(root_ / "credentials.keyring", "damaged"));
  EXPECT_EQ(files_.LoadKeyStore().value()->GetKeyring(), keys_.keyring);
  ASSERT_TRUE(host::RemoveRecursively(files_.data_directory));
  EXPECT_THAT(files_.LoadKeyStore().error().message, HasSubstr("is damaged"));
  ASSERT_TRUE(files_.WriteKeyring(keys_.credentials[0].cluster_id, keys_.keyring));
  EXPECT_EQ(files_.LoadKeyStore().value()->GetKeyring(), keys_.keyring);
}

TEST_F(KeyFilesTest, RefusesEveryTruncationOfToken) {
  const JoinToken token = IssueJoinToken(*files_.LoadKeyStore().value(), GetUnixTime()).value();
  const std::string text = FormatJoinToken(token);
  EXPECT_EQ(ParseJoinToken(text + "\r\n").value().secrets, token.secrets);
  for (size_t size = 0; size < text.size(); ++size) {
    EXPECT_FALSE(ParseJoinToken(text.substr(0, size))) << size;
  }
}

TEST(KeyStoreTest, ReportedKeyOnlyFillsRecordThatHasNone) {
  ClusterKeys keys = GenerateClusterKeys({{"a", "a:1", /*is_controller=*/true}, {"b", "b:1"}});
  keys.keyring.records["b"].link_key.clear();
  KeyStore store(keys.credentials[0], keys.keyring);
  const cluster::KeyRecord reported =
      GenerateCredentials(1).MakeKeyRecord("c:1", /*is_controller=*/true);
  store.MergeKeyring({.records = {{"a", reported}, {"b", reported}, {"c", reported}}});
  keys.keyring.records["b"].link_key = reported.link_key;
  EXPECT_EQ(store.GetKeyring(), keys.keyring);
}

}  // namespace
}  // namespace wutong::security
