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

// The inodes that each name may ever have had.
std::map<Name, std::set<fs::InodeNumber>> ListInodesByName(const History& history) {
  std::map<Name, std::set<fs::InodeNumber>> inodes;
  std::vector<std::pair<Name, Name>> unanswered_moves;
  for (const Operation& operation : history.operations) {
    for (const auto& [name, inode] : operation.entries)
      inodes[{operation.inode, name}].insert(inode);
    if (operation.name.parent == 0 || operation.error != 0) continue;
    inodes[operation.name].insert(operation.inode);
    if (operation.type != kRename) continue;
    inodes[operation.target].insert({operation.inode, operation.replaced_inode});
    if (IsExchange(operation)) inodes[operation.name].insert(operation.replaced_inode);
    if (operation.end) continue;
    unanswered_moves.emplace_back(operation.name, operation.target);
    if (IsExchange(operation)) unanswered_moves.emplace_back(operation.target, operation.name);
  }
  for (size_t pass = 0; pass < unanswered_moves.size(); ++pass) {
    for (const auto& [source, target] : unanswered_moves)
      inodes[target].merge(auto(inodes[source]));
  }
  return inodes;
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
  std::map<Name, std::set<fs::InodeNumber>> inodes_by_name = ListInodesByName(history);
  std::set<fs::InodeNumber> inodes = inodes_by_name[rename.name];
  if (IsExchange(rename)) inodes.merge(auto(inodes_by_name[rename.target]));
  for (size_t count = 0; std::exchange(count, inodes.size()) != inodes.size();) {
    for (const auto& [name, children] : inodes_by_name) {
      if (inodes.contains(name.parent)) inodes.insert(children.begin(), children.end());
    }
  }
  inodes.erase(0);
  return inodes;
}

}  // namespace wutong::sim
