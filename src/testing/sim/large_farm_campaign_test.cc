#include <gtest/gtest.h>

#include "base/log.h"
#include "sim/fault_campaign.h"
#include "sim/fault_injector.h"

namespace wutong::sim {
namespace {

TEST(LargeFarmCampaignTest, FixedSeedsKeepPromisesAndReachEachMode) {
  SetLogLevel(LogLevel::kOff);
  std::map<std::string, int64_t> counters;
  for (uint64_t seed = kFirstLargeFarmSeed; seed < kFirstLargeFarmSeed + 30; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_TRUE(result.violations.empty()) << DescribeFailure(seed, result);
    for (const auto& [name, value] : result.counters) counters[name] += value;
  }
  SetLogLevel(LogLevel::kWarning);
  for (const char* name : {"block_busy_refusals_total", "block_piggybacked_blocks_total",
                           "block_relayed_blocks_total", "checked_command_sets",
                           "footprint_declarations_total", "footprint_dismissed_witnesses_total",
                           "footprint_group_declarations_total", "fs_directories_striped_total",
                           "fs_hinted_lookups_total", "granted_departures", "terminations"}) {
    EXPECT_GT(counters[name], 0) << name;
    RecordProperty(name, counters[name]);
  }
}

}  // namespace
}  // namespace wutong::sim
