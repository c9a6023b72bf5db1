// The libFuzzer entry point. The variable WUTONG_FUZZ_TARGET selects the target.
#include <algorithm>
#include <cstdlib>

#include "base/log.h"
#include "fuzz/fuzz_targets.h"

namespace wutong::fuzz {
namespace {

const FuzzTarget& SelectTarget() {
  const char* name = std::getenv("WUTONG_FUZZ_TARGET");
  const auto* target = std::ranges::find(kFuzzTargets, name ? name : "", &FuzzTarget::name);
  if (target == kFuzzTargets.end()) {
    AbortWithMessage("WUTONG_FUZZ_TARGET must name a target of src/testing/fuzz/fuzz_targets.h");
  }
  SetLogLevel(LogLevel::kOff);
  return *target;
}

}  // namespace
}  // namespace wutong::fuzz

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  static const wutong::fuzz::FuzzTarget& target = wutong::fuzz::SelectTarget();
  wutong::fuzz::FuzzInput input({data, size});
  target.run(input);
  return 0;
}
