#include "lock/lock_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace wutong::lock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Client 1 holds X.
class LockStateTest : public testing::Test {
 protected:
  LockStateTest() { state_.AddRights(1, kModeX); }

  void AddReader(Incarnation client) { state_.AddRequest({client, client, kModeIS, kModeS}); }
  void AddWriter(Incarnation client) { state_.AddRequest({client, client, kModeX}); }
  // Returns the clients and rights of the grants that follow the releases.
  std::vector<std::pair<Incarnation, LockRights>> ReleaseAndGrant(
      const std::vector<Incarnation>& clients) {
    for (const Incarnation client : clients) state_.RemoveRights(client, kModeX, TimePoint());
    std::vector<std::pair<Incarnation, LockRights>> grants;
    for (const LockState::Grant& grant : state_.TakeGrants(/*name=*/1, TimePoint())) {
      grants.emplace_back(grant.client, grant.message.rights);
    }
    return grants;
  }

  LockState state_;
};

TEST_F(LockStateTest, WaitingReadersShareOneTurn) {
  AddReader(2);
  AddWriter(3);
  AddReader(4);
  AddWriter(5);
  EXPECT_THAT(ReleaseAndGrant({1}), ElementsAre(Pair(2, kModeS), Pair(4, kModeS)));
  AddReader(6);
  EXPECT_THAT(ReleaseAndGrant({}), IsEmpty());
  EXPECT_THAT(ReleaseAndGrant({2, 4}), ElementsAre(Pair(3, kModeX)));
  EXPECT_THAT(ReleaseAndGrant({3}), ElementsAre(Pair(5, kModeX)));
  EXPECT_THAT(ReleaseAndGrant({5}), ElementsAre(Pair(6, kModeS)));
}

TEST_F(LockStateTest, ReadersDoNotPassWriterThatMayFallBack) {
  AddReader(2);
  state_.AddRequest({.client = 3, .id = 3, .minimum = kModeX, .fallback = kModeIX});
  state_.AddRequest({.client = 4, .id = 4, .minimum = kModeS});
  EXPECT_THAT(ReleaseAndGrant({1}), ElementsAre(Pair(2, kModeIS), Pair(3, kModeIX)));
}

TEST_F(LockStateTest, ReadersDoNotPassConflictInOtherFamily) {
  AddReader(2);
  state_.AddRequest({.client = 3, .id = 3, .minimum = kModeX | kModeNameX});
  state_.AddRequest({.client = 4, .id = 4, .minimum = kModeS | kNameRead});
  EXPECT_THAT(ReleaseAndGrant({1}), ElementsAre(Pair(2, kModeS)));
}

}  // namespace
}  // namespace wutong::lock
