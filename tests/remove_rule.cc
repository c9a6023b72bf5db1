// Linked into build/tests/wutong_without_rule only, and never into the product. Removes the safety
// rule that WUTONG_REMOVED_RULE names from the main thread, which runs a node's event loop.

#include <cstdlib>

#include "base/safety_rules.h"

namespace {

const char* const kRemovedRule = std::getenv("WUTONG_REMOVED_RULE");
const wutong::ScopedRuleRemoval kRemoval(kRemovedRule == nullptr ? "" : kRemovedRule);

}  // namespace
