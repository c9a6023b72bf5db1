#pragma once

#include <string_view>
#include <utility>

namespace wutong {

// Disables one safety rule on this thread, so that a test can show the failure that the rule
// prevents. Only tests construct it; no option of the product does.
class ScopedRuleRemoval {
 public:
  explicit ScopedRuleRemoval(std::string_view rule) : previous_(std::exchange(removed_, rule)) {}
  ScopedRuleRemoval(const ScopedRuleRemoval&) = delete;
  ~ScopedRuleRemoval() { removed_ = previous_; }

  static std::string_view GetRemovedRule() { return removed_; }

 private:
  static inline thread_local std::string_view removed_;
  std::string_view previous_;
};

inline bool IsRuleEnabled(std::string_view rule) {
  return ScopedRuleRemoval::GetRemovedRule() != rule;
}

}  // namespace wutong
