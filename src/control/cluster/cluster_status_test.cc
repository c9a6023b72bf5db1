#include "cluster/cluster_status.h"

#include <gtest/gtest.h>

namespace wutong::cluster {
namespace {

TEST(ClusterStatusTest, VotesInReplacedStoreDoNotCount) {
  const NodeStatus controller{.record = {.incarnation = 1, .is_controller = true},
                              .is_voting = true};
  ClusterStatus status{.nodes = std::vector(3, controller), .voter_count = 1};
  EXPECT_TRUE(IsVoterMissing(status));
  status.voter_count = 3;
  EXPECT_FALSE(IsVoterMissing(status));
}

}  // namespace
}  // namespace wutong::cluster
