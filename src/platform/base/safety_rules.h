#pragma once

#include <string_view>
#include <utility>

namespace wutong {

// Disables one safety rule on this thread, so that a test can show the failure that the rule
// prevents. Only tests construct it; no option of the product does. Removals nest, and an empty
// name suspends the outer ones.
class ScopedRuleRemoval {
 public:
  explicit ScopedRuleRemoval(std::string_view rule)
      : rule_(rule), outer_(std::exchange(innermost_, this)) {}
  ScopedRuleRemoval(const ScopedRuleRemoval&) = delete;
  ~ScopedRuleRemoval() { innermost_ = outer_; }

  static bool IsRemoved(std::string_view rule) {
    for (const ScopedRuleRemoval* removal = innermost_; removal != nullptr;
         removal = removal->outer_) {
      if (removal->rule_.empty()) break;
      if (removal->rule_ == rule) return true;
    }
    return false;
  }

 private:
  static inline thread_local const ScopedRuleRemoval* innermost_ = nullptr;
  std::string_view rule_;
  const ScopedRuleRemoval* outer_;
};

inline bool IsRuleEnabled(std::string_view rule) { return !ScopedRuleRemoval::IsRemoved(rule); }

}  // namespace wutong
