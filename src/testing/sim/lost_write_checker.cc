#include "sim/lost_write_checker.h"

#include <algorithm>
#include <ranges>

namespace wutong::sim {
namespace {

using enum OperationType;

bool IsExchange(const Operation& rename) { return rename.rename_mode == fs::RenameMode::kExchange; }

std::optional<SlotValue> FindSlotValue(const Operation& operation, uint64_t slot) {
  if (!operation.first_slot || slot < *operation.first_slot ||
      slot - *operation.first_slot >= operation.values.size()) {
    return std::nullopt;
  }
  return operation.values[slot - *operation.first_slot];
}

// The operations on one inode.
class FileChecker {
 public:
  FileChecker(const History& history, std::vector<size_t> indexes)
      : history_(history), indexes_(std::move(indexes)) {}

  void AddViolations(std::vector<std::string>& violations) const {
    for (const Operation& write : ListOperations()) {
      if ((write.type != kWrite && write.type != kAppend) || !write.IsSuccessful()) continue;
      const Operation* const read = FindProofOfLoss(write);
      if (read == nullptr) continue;
      for (const Operation& naming : ListOperations()) {
        if ((naming.type == kLink || naming.type == kRename) && naming.IsSuccessful() &&
            naming.start.order > write.end->order && !MayClear(write, naming, /*slot=*/{})) {
          violations.push_back(fmt::format(
              "a file with a lost write has got a name:\n  {}\n  {}\n  {}",
              DescribeOperation(write), DescribeOperation(*read), DescribeOperation(naming)));
          return;
        }
      }
    }
  }

 private:
  std::vector<std::reference_wrapper<const Operation>> ListOperations() const {
    std::vector<std::reference_wrapper<const Operation>> operations;
    operations.reserve(indexes_.size());
    for (const size_t index : indexes_) operations.emplace_back(history_.operations[index]);
    return operations;
  }

  struct FlushOutcome {
    uint64_t order = UINT64_MAX;  // From then on, the change is either durable or dropped.
    bool is_durable = false;
  };

  FlushOutcome FindFlushOutcome(const Operation& change, size_t open_index) const {
    const auto later_operations = std::ranges::subrange(
        std::ranges::upper_bound(history_.operations, change.end->order, {},
                                 [](const Operation& operation) { return operation.start.order; }),
        history_.operations.end());
    for (const Operation& later : later_operations) {
      if (later.type == kCrash && later.node == change.node) return {later.start.order};
      if (later.type == kFlush && later.open_index == open_index && later.end) {
        return {later.end->order, later.error == 0};
      }
    }
    return {};
  }

  // Returns a read that shows a slot as it was before `write`, which its node can no longer store.
  const Operation* FindProofOfLoss(const Operation& write) const {
    const FlushOutcome outcome = FindFlushOutcome(write, write.open_index);
    if (outcome.is_durable) return nullptr;
    for (const Operation& read : ListOperations()) {
      if (read.type != kRead || !read.IsSuccessful() || read.start.order < outcome.order) continue;
      for (size_t index = 0; index < write.values.size(); ++index) {
        const uint64_t slot = *write.first_slot + index;
        const std::optional<SlotValue> value = FindSlotValue(read, slot);
        if (value && (*value == 0 ? !MayClear(write, read, slot) : IsOlder(*value, slot, write))) {
          return &read;
        }
      }
    }
    return nullptr;
  }

  bool IsOlder(SlotValue value, uint64_t slot, const Operation& write) const {
    return std::ranges::any_of(ListOperations(), [&](const Operation& other) {
      return (other.type == kWrite || other.type == kAppend) && other.IsSuccessful() &&
             other.end->order < write.start.order && FindSlotValue(other, slot) == value;
    });
  }

  // Whether a call between `write` and `later` may have zeroed `slot`, or else emptied the file.
  bool MayClear(const Operation& write, const Operation& later,
                std::optional<uint64_t> slot) const {
    return std::ranges::any_of(indexes_, [&](size_t index) {
      const Operation& other = history_.operations[index];
      const bool clears = other.type == kOpenTruncating ||
                          (other.type == kTruncate && *other.first_slot <= slot.value_or(0)) ||
                          (other.type == kPunchHole && slot && FindSlotValue(other, *slot));
      if (!clears || other.start.order > later.end->order) return false;
      if (!other.end || other.end->order > write.start.order) return true;
      // A fenced node repeats the truncation of an open that it has not flushed.
      return other.type == kOpenTruncating && other.node != write.node &&
             FindFlushOutcome(other, index).order > write.start.order;
    });
  }

  const History& history_;
  std::vector<size_t> indexes_;
};

// By name and inode: the latest order at which the name may have been given that inode.
using Entries = std::map<Name, std::map<fs::InodeNumber, uint64_t>>;

// A fence can repeat a create until its flush.
uint64_t FindEffectEnd(const History& history, size_t index) {
  const Operation& operation = history.operations[index];
  if (operation.type != kCreate) return operation.end ? operation.end->order : UINT64_MAX;
  for (const Operation& later : history.operations | std::views::drop(index + 1)) {
    if (later.type == kFlush && later.open_index == index && later.end) return later.end->order;
  }
  return UINT64_MAX;
}

// The entries that may have existed at some time before the end of `call`.
Entries ListEarlierEntries(const History& history, const Operation& call) {
  Entries entries;
  std::set<Name> unanswered_names;  // Only a later call can show the inode of such a name.
  std::vector<std::pair<Name, Name>> unanswered_moves;
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const Operation& operation = history.operations[index];
    if (operation.error != 0) continue;
    const bool is_earlier = operation.start.order < call.end->order;
    const uint64_t end_order = FindEffectEnd(history, index);
    const auto add_entry = [&](const Name& name, fs::InodeNumber inode) {
      if (name.parent == 0 || inode == 0 || !(is_earlier || unanswered_names.contains(name)))
        return;
      entries[name][inode] = std::max(entries[name][inode], end_order);
    };
    for (const auto& [name, inode] : operation.entries) add_entry({operation.inode, name}, inode);
    if (is_earlier && !operation.end) unanswered_names.insert({operation.name, operation.target});
    if (operation.type != kRename) {
      add_entry(operation.name, operation.inode);
    } else if (operation.end) {
      add_entry(operation.target, operation.inode);
      if (IsExchange(operation)) add_entry(operation.name, operation.replaced_inode);
      if (end_order < call.start.order) continue;
      add_entry(operation.name, operation.inode);
      add_entry(operation.target, operation.replaced_inode);
    } else if (is_earlier) {
      unanswered_moves.emplace_back(operation.name, operation.target);
      if (IsExchange(operation)) unanswered_moves.emplace_back(operation.target, operation.name);
    }
  }
  for (size_t pass = 0; pass < unanswered_moves.size(); ++pass) {
    for (const auto& [source, target] : unanswered_moves) {
      for (const auto& [inode, order] : auto(entries[source])) entries[target][inode] = UINT64_MAX;
    }
  }
  return entries;
}

// The entries that may have existed during `call`.
Entries ListPossibleEntries(const History& history, const Operation& call) {
  Entries entries = ListEarlierEntries(history, call);
  for (const Operation& removal : history.operations) {
    if (!removal.IsSuccessful() || removal.end->order > call.start.order) continue;
    const bool is_move = removal.type == kRename && removal.inode != removal.replaced_inode;
    if (!is_move && removal.type != kUnlink && removal.type != kRemoveDirectory) continue;
    for (const Name& name : {removal.name, removal.target}) {
      std::erase_if(entries[name],
                    [&](const auto& entry) { return entry.second < removal.start.order; });
    }
  }
  return entries;
}

}  // namespace

std::vector<std::string> CheckLostWrites(const History& history) {
  std::map<fs::InodeNumber, std::vector<size_t>> indexes_by_inode;
  for (size_t index = 0; index < history.operations.size(); ++index) {
    const Operation& operation = history.operations[index];
    // A rename onto another link of the same file has no effect.
    if (operation.inode == 0 || operation.inode == operation.replaced_inode) continue;
    indexes_by_inode[operation.inode].push_back(index);
    if (operation.type == kRename && IsExchange(operation)) {
      indexes_by_inode[operation.replaced_inode].push_back(index);
    }
  }
  std::vector<std::string> violations;
  for (auto& [inode, indexes] : indexes_by_inode) {
    FileChecker(history, std::move(indexes)).AddViolations(violations);
  }
  return violations;
}

std::set<fs::InodeNumber> ListPossiblyMovedInodes(const History& history, const Operation& rename) {
  const Entries entries = ListPossibleEntries(history, rename);
  std::set<fs::InodeNumber> inodes;
  for (size_t count = SIZE_MAX; std::exchange(count, inodes.size()) != inodes.size();) {
    for (const auto& [name, children] : entries) {
      if (name == rename.name || (IsExchange(rename) && name == rename.target) ||
          inodes.contains(name.parent)) {
        for (const auto& [inode, order] : children) inodes.insert(inode);
      }
    }
  }
  return inodes;
}

}  // namespace wutong::sim
