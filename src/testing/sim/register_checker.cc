#include "sim/register_checker.h"

#include <algorithm>
#include <bitset>
#include <boost/unordered/unordered_flat_set.hpp>
#include <tuple>
#include <vector>

#include "base/log.h"

namespace wutong::sim {
namespace {

constexpr size_t kMaxPendingCount = 256;

// One way to have linearized the history so far.
struct State {
  uint64_t value = 0;
  std::bitset<kMaxPendingCount> applied;  // By position in `pending_`.
  friend bool operator==(const State&, const State&) = default;
};

struct StateHash {
  size_t operator()(const State& state) const {
    return state.value ^ std::hash<decltype(state.applied)>()(state.applied);
  }
};

using StateSet = boost::unordered_flat_set<State, StateHash>;

// Returns the register's value after `access`, or nullopt if `access` cannot follow `value`.
std::optional<uint64_t> ApplyAccess(const RegisterAccess& access, uint64_t value) {
  if (const std::optional<uint64_t> expected = access.expected_value;
      expected && *expected != value) {
    if (*expected == 0 || value == 0) return std::nullopt;
    if (value == kAnyNonzeroValue) return access.new_value.value_or(*expected);
    if (*expected != kAnyNonzeroValue) return std::nullopt;
  }
  return access.new_value.value_or(value);
}

// Follows every possible state through the starts and ends of the accesses.
class Linearizer {
 public:
  explicit Linearizer(uint64_t initial_value) { states_.insert({initial_value}); }

  void StartAccess(const RegisterAccess& access) {
    const auto position = std::ranges::find(pending_, nullptr);
    if (position != pending_.end()) {
      *position = &access;
    } else {
      CHECK(pending_.size() < kMaxPendingCount);
      pending_.push_back(&access);
    }
  }

  // Returns whether a state remains.
  bool EndAccess(const RegisterAccess& access) {
    const size_t position = std::ranges::find(pending_, &access) - pending_.begin();
    std::vector<State> stack(states_.begin(), states_.end());
    states_.clear();
    visited_.clear();
    while (!stack.empty()) {
      State state = stack.back();
      stack.pop_back();
      ApplyReads(state);
      if (!visited_.insert(state).second) continue;
      if (!state.applied[position]) PushSuccessors(state, stack);
      if (state.applied[position] || access.is_optional) {
        state.applied.reset(position);
        states_.insert(state);
      }
    }
    pending_[position] = nullptr;
    return !states_.empty();
  }

 private:
  // Delaying a read that matches allows no additional history.
  void ApplyReads(State& state) const {
    for (size_t i = 0; i < pending_.size(); ++i) {
      if (pending_[i] != nullptr && !pending_[i]->new_value &&
          ApplyAccess(*pending_[i], state.value) == state.value) {
        state.applied.set(i);
      }
    }
  }

  void PushSuccessors(const State& state, std::vector<State>& stack) const {
    for (size_t i = 0; i < pending_.size(); ++i) {
      if (pending_[i] == nullptr || state.applied[i]) continue;
      if (const std::optional<uint64_t> value = ApplyAccess(*pending_[i], state.value)) {
        stack.emplace_back(*value, state.applied).applied.set(i);
      }
    }
  }

  std::vector<const RegisterAccess*> pending_;
  StateSet states_;
  StateSet visited_;
};

}  // namespace

std::optional<size_t> FindNonlinearizableAccess(std::span<const RegisterAccess> accesses,
                                                uint64_t initial_value) {
  std::vector<std::tuple<uint64_t, bool, size_t>> events;  // The time, whether an end, the index.
  for (size_t i = 0; i < accesses.size(); ++i) {
    events.emplace_back(accesses[i].start, false, i);
    events.emplace_back(accesses[i].end, true, i);
  }
  std::ranges::sort(events);
  Linearizer linearizer(initial_value);
  for (const auto& [time, is_end, index] : events) {
    if (!is_end) {
      linearizer.StartAccess(accesses[index]);
    } else if (!linearizer.EndAccess(accesses[index])) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace wutong::sim
