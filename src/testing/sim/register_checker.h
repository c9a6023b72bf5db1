// Checks that the accesses to one register are linearizable.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace wutong::sim {

// As an expected value, matches every value but 0. As a new value, stands for a nonzero value that
// the next access which expects one determines.
inline constexpr uint64_t kAnyNonzeroValue = UINT64_MAX;

// An atomic read, write or compare-and-swap at one instant of [start, end].
struct RegisterAccess {
  uint64_t start = 0;
  uint64_t end = 0;
  std::optional<uint64_t> expected_value;
  std::optional<uint64_t> new_value;
  bool is_optional = false;  // It may not have taken effect.
};

// Returns the index of the first access at whose end no linearization exists, if there is one.
std::optional<size_t> FindNonlinearizableAccess(std::span<const RegisterAccess> accesses,
                                                uint64_t initial_value);

}  // namespace wutong::sim
