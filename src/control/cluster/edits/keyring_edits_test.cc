#include "cluster/edits/keyring_edits.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/edits/map_edits.h"
#include "cluster/map/map_delta.h"

namespace wutong::cluster {
namespace {

KeyRegistration MakeRegistration(const std::string& name, const Address& address, char key_byte) {
  const std::string key(32, key_byte);
  return {name, {address, /*is_controller=*/false, key, key}, /*has_default_role=*/true};
}

KeyRegistration MakeEphemeralRegistration(const std::string& name, const Address& address,
                                          char key_byte) {
  const std::string key(32, key_byte);
  return {name, {address, /*is_controller=*/false, key, key, /*is_ephemeral=*/true}};
}

TEST(KeyringTest, FirstThreeNodesBecomeControllers) {
  ClusterMap map;
  for (const std::string name : {"a", "b", "c", "d"}) {
    ASSERT_TRUE(RegisterNodeKey(map, MakeRegistration(name, name + ":1", name[0])));
    EXPECT_EQ(map.keyring.records[name].is_controller, name != "d");
    EXPECT_EQ(map.keyring.records[name].etcd_key.empty(), name == "d");
  }
  EXPECT_EQ(DecodeSnapshot(EncodeSnapshot(map)).value().keyring, map.keyring);

  NodeIdentity identity{.name = "d", .address = "e:1", .link_key = std::string(32, 'c')};
  EXPECT_FALSE(AdmitNodeKey(map.keyring, identity));
  identity.link_key = std::string(32, 'd');
  EXPECT_TRUE(AdmitNodeKey(map.keyring, identity));
  EXPECT_EQ(map.keyring.records["d"].address, "e:1");
  identity.is_controller = true;
  EXPECT_FALSE(AdmitNodeKey(map.keyring, identity));

  const DiskReports reports;
  EXPECT_TRUE(ApplyOperatorChange(map, RemoveNode{"d"}, {reports}));
  EXPECT_FALSE(map.keyring.records.contains("d"));
}

TEST(KeyringTest, OnlyNodeThatIsDownGivesUpItsNameOrAddress) {
  ClusterMap map;
  ASSERT_TRUE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '1')));
  EXPECT_FALSE(RegisterNodeKey(map, MakeRegistration("a", "b:1", '2')));
  EXPECT_TRUE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '2')));
  map.nodes[0] = {.name = "a", .incarnation = 1};
  EXPECT_TRUE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '2')));
  EXPECT_FALSE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '3')));
  EXPECT_FALSE(RegisterNodeKey(map, MakeRegistration("b", "a:1", '3')));
  map.nodes[0].incarnation = 0;
  EXPECT_TRUE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '3')));
  EXPECT_TRUE(RegisterNodeKey(map, MakeRegistration("b", "a:1", '4')));
  EXPECT_EQ(map.keyring.records["a"].address, "");
}

TEST(KeyringTest, EphemeralKeyReplacesOnlyEphemeralKeys) {
  ClusterMap map;
  ASSERT_TRUE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '1')));
  EXPECT_FALSE(RegisterNodeKey(map, MakeEphemeralRegistration("a", "a:1", '2')));
  map.nodes[0] = {.name = "a"};
  const Keyring expected_keyring = map.keyring;
  EXPECT_FALSE(RegisterNodeKey(map, MakeEphemeralRegistration("a", "b:1", '3')));
  EXPECT_FALSE(RegisterNodeKey(map, MakeEphemeralRegistration("b", "a:1", '4')));
  EXPECT_EQ(map.keyring, expected_keyring);

  // None of these nodes starts.
  EXPECT_TRUE(RegisterNodeKey(map, MakeEphemeralRegistration("c", "c:1", '5')));
  EXPECT_TRUE(RegisterNodeKey(map, MakeEphemeralRegistration("c", "d:1", '6')));
  EXPECT_TRUE(RegisterNodeKey(map, MakeEphemeralRegistration("d", "d:1", '7')));
}

TEST(KeyringTest, EphemeralKeyAdmitsNoPermanentNode) {
  ClusterMap map;
  ASSERT_TRUE(RegisterNodeKey(map, MakeEphemeralRegistration("a", "a:1", '1')));
  NodeIdentity identity{.name = "a", .address = "a:1", .link_key = std::string(32, '1')};
  EXPECT_FALSE(AdmitNodeKey(map.keyring, identity));
  identity.is_ephemeral = true;
  EXPECT_TRUE(AdmitNodeKey(map.keyring, identity));
}

// An open bug: a token names no node, so a re-imaged machine sends the same request.
TEST(KeyringTest, TokenForNewMachineDoesNotReplaceNodeThatIsDown) {
  ClusterMap map;
  ASSERT_TRUE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '1')));
  map.nodes[0] = {.name = "a"};
  const bool is_replaced = RegisterNodeKey(map, MakeRegistration("a", "b:1", '2')).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_replaced), "is_replaced");
}

// An open bug: the shared key of release 0.1 is all that a node can show for its first own key.
TEST(KeyringTest, OtherHolderOfSharedKeyDoesNotDisplaceNode) {
  const KeyRecord other = MakeRegistration("a", "b:1", '1').record;
  const KeyRecord own = MakeRegistration("a", "a:1", '2').record;
  Keyring keyring{.records = {{"a", {.address = own.address}}}};
  for (const KeyRecord& record : {other, own})
    FillMissingKeys(keyring, {.records = {{"a", record}}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(keyring.records["a"].link_key, own.link_key), "link_key");
}

TEST(KeyringTest, RefusesKeyOfAnotherNode) {
  ClusterMap map;
  ASSERT_TRUE(RegisterNodeKey(map, MakeRegistration("b", "b:1", '1')));
  EXPECT_FALSE(RegisterNodeKey(map, MakeRegistration("a", "a:1", '1')));
  EXPECT_EQ(map.keyring.records.size(), 1);
}

}  // namespace
}  // namespace wutong::cluster
