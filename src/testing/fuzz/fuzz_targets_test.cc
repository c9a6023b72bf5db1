// A short, deterministic run of each target. scripts/fuzz.sh runs them with coverage guidance.
// With --gtest_shuffle, each repetition has new inputs.
#include "fuzz/fuzz_targets.h"

#include <gtest/gtest.h>

#include <random>

#include "base/log.h"

namespace wutong::fuzz {
namespace {

// Most choices of an input must be 0 for a structure to stay nearly valid, so the share varies.
std::string GenerateInput(uint64_t seed) {
  std::mt19937_64 random(seed);
  const uint64_t sparsity = uint64_t{1} << (random() % 6);
  std::string bytes(random() % 600, '\0');
  for (size_t i = 0; i < bytes.size(); ++i) {
    if (i < 3 || random() % sparsity == 0) bytes[i] = static_cast<char>(random());
  }
  return bytes;
}

class FuzzTargetTest : public testing::TestWithParam<FuzzTarget> {};

TEST_P(FuzzTargetTest, SurvivesGeneratedInputs) {
  SetLogLevel(LogLevel::kOff);
  const FuzzTarget& target = GetParam();
  int accepted_count = 0;
  const uint64_t run_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (int index = 0; index < target.test_input_count; ++index) {
    const std::string bytes = GenerateInput((run_seed << 32) + index);
    FuzzInput input(bytes);
    accepted_count += target.run(input);
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, target.test_input_count);
}

INSTANTIATE_TEST_SUITE_P(Targets, FuzzTargetTest, testing::ValuesIn(kFuzzTargets),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace wutong::fuzz
