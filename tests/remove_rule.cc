// Linked into build/tests/wutong_without_rule only, and never into the product. Removes the safety
// rules in the comma-separated WUTONG_REMOVED_RULE from the main thread, which runs a node's event
// loop.

#include <cstdlib>
#include <list>
#include <ranges>

#include "base/safety_rules.h"

namespace {

[[maybe_unused]] const bool kAreRulesRemoved = [] {
  const char* const rules = std::getenv("WUTONG_REMOVED_RULE");
  static std::list<wutong::ScopedRuleRemoval> removals;
  for (const auto rule : std::views::split(std::string_view(rules == nullptr ? "" : rules), ',')) {
    removals.emplace_front(std::string_view(rule.begin(), rule.end()));
  }
  return true;
}();

}  // namespace
