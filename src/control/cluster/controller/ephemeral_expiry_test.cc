#include "cluster/controller/ephemeral_expiry.h"

#include <gtest/gtest.h>

#include "cluster/edits/keyring_edits.h"
#include "cluster/edits/map_edits.h"
#include "cluster/map/map_delta.h"

namespace wutong::cluster {
namespace {

class EphemeralExpiryTest : public testing::Test {
 protected:
  void RegisterKey(const std::string& name) {
    const std::string key = fmt::format("{:032}", ++key_count_);
    ASSERT_TRUE(RegisterNodeKey(
        map_, {name, {.address = name, .link_key = key, .etcd_key = key, .is_ephemeral = true}}));
    expiry_.RecordRegistration(name);
  }
  Incarnation Join(const std::string& name) {
    ++map_.epoch;
    return AddIncarnation(map_, {.identity = {.name = name, .is_ephemeral = true}}, reports_)
        .value();
  }
  void AdvanceTime(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 100ms) {
      expiry_.RemoveExpiredNodes(map_, now_);
    }
  }

  ClusterMap map_;
  DiskReports reports_;
  EphemeralExpiry expiry_{20s};
  TimePoint now_;
  size_t key_count_ = 0;
};

TEST_F(EphemeralExpiryTest, TwentyThousandLifetimesLeaveNoRecord) {
  for (int i = 0; i < 20'000; ++i) {
    const std::string name = fmt::format("cloud{}", i);
    RegisterKey(name);
    FenceIncarnation(map_, Join(name), reports_);
    AdvanceTime(300ms);
  }
  AdvanceTime(30s);
  EXPECT_FALSE(ComputeDelta({}, map_).HasRecords());
}

TEST_F(EphemeralExpiryTest, KeepsANodeWithAnUnrecoveredLog) {
  RegisterKey("cloud");
  const Incarnation incarnation = Join("cloud");
  map_.incarnations.at(incarnation).log_group = 0;
  FenceIncarnation(map_, incarnation, reports_);
  AdvanceTime(2h);
  EXPECT_EQ(map_.nodes.size() + map_.keyring.records.size(), 2);
}

TEST_F(EphemeralExpiryTest, NewKeyOrIncarnationRestartsTheRetention) {
  RegisterKey("cloud");
  FenceIncarnation(map_, Join("cloud"), reports_);
  AdvanceTime(16s);
  RegisterKey("cloud");
  AdvanceTime(16s);
  FenceIncarnation(map_, Join("cloud"), reports_);
  AdvanceTime(16s);
  EXPECT_EQ(map_.nodes.size() + map_.keyring.records.size(), 2);
}

TEST_F(EphemeralExpiryTest, KeepsAPermanentKeyThatHasTakenTheName) {
  RegisterKey("cloud");
  FenceIncarnation(map_, Join("cloud"), reports_);
  const std::string key(32, 'p');
  ASSERT_TRUE(RegisterNodeKey(map_, {"cloud", {.address = "a", .link_key = key, .etcd_key = key}}));
  AdvanceTime(2h);
  EXPECT_TRUE(map_.nodes.empty());
  EXPECT_EQ(map_.keyring.records.size(), 1);
}

TEST_F(EphemeralExpiryTest, RevokesAKeyThatIsNeverUsed) {
  RegisterKey("cloud");
  AdvanceTime(59min);
  EXPECT_EQ(map_.keyring.records.size(), 1);
  AdvanceTime(2min);
  EXPECT_EQ(map_.keyring.records.size(), 0);
}

}  // namespace
}  // namespace wutong::cluster
