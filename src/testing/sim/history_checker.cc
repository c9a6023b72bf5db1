#include "sim/history_checker.h"

#include <algorithm>
#include <ranges>

#include "sim/lost_write_checker.h"
#include "sim/register_checker.h"

namespace wutong::sim {
namespace {

using enum OperationType;

// The file system promises 2 s on the node's clock, which may be fast.
constexpr Duration kInodeRetentionTime = 1900ms;
constexpr size_t kMaxReportedAccessCount = 14;

// When an operation can have taken effect.
struct Interval {
  uint64_t end = 0;
  bool is_optional = false;
  bool is_interrupted = false;
  Incarnation final_incarnation = 0;  // That in which its outcome was decided; 0 after a crash.
};

struct Access {
  RegisterAccess access;
  const Operation* operation = nullptr;
  Interval interval;
};

using Register = std::vector<Access>;

bool IsDurableByFlush(OperationType type) {
  return type == kCreate || type == kOpenTruncating || type == kWrite || type == kAppend;
}

// A flush needs none, because each write has reserved its space.
bool MayNeedSpace(OperationType type) {
  constexpr std::array kTypes{kCreate,
                              kMakeDirectory,
                              kMakeSymbolicLink,
                              kLink,
                              kRename,
                              kSetMode,
                              kSetExtendedAttribute,
                              kWrite,
                              kAppend,
                              kExtend,
                              kTruncate,
                              kPunchHole};
  return std::ranges::count(kTypes, type) > 0;
}

bool HasChangedIncarnation(const Instant& first, const Instant& second) {
  return first.incarnation == 0 || first.incarnation != second.incarnation;
}

class HistoryChecker {
 public:
  HistoryChecker(const History& history, const std::set<fs::InodeNumber>& final_inodes)
      : history_(history), final_inodes_(final_inodes) {}

  std::vector<std::string> Run() {
    for (const Operation& operation : history_.operations) DeclareRegisters(operation);
    for (size_t i = 0; i < history_.operations.size(); ++i)
      intervals_.push_back(ComputeInterval(i));
    for (size_t i = 0; i < history_.operations.size(); ++i) {
      operation_ = &history_.operations[i];
      interval_ = intervals_[i];
      if (operation_->error == 0) {
        AddEffects();
      } else {
        AddFailure();
      }
    }
    for (auto& [parent, registers] : names_) {
      for (auto& [name, accesses] : registers) {
        // Only an empty directory can be removed.
        if (!final_inodes_.contains(parent)) {
          accesses.push_back({{history_.last_order + 1, history_.last_order + 1, 0}});
        }
        CheckRegister(accesses, 0, [&] { return fmt::format("name {:#x}/{}", parent, name); });
      }
    }
    for (const auto& [inode, registers] : slots_) {
      for (const auto& [slot, accesses] : registers) {
        CheckRegister(accesses, 0, [&] { return fmt::format("slot {} of {:#x}", slot, inode); });
      }
    }
    for (const auto& [inode, accesses] : modes_) {
      CheckRegister(accesses, kInitialMode, [&] { return fmt::format("mode of {:#x}", inode); });
    }
    for (const auto& [inode, accesses] : extended_attributes_) {
      CheckRegister(accesses, 0, [&] { return fmt::format("extended attribute of {:#x}", inode); });
    }
    std::ranges::move(CheckLostWrites(history_), std::back_inserter(violations_));
    return std::move(violations_);
  }

 private:
  // Listings, sizes and truncations concern every register of their inode.
  void DeclareRegisters(const Operation& operation) {
    for (const Name& name : {operation.name, operation.target}) {
      if (name.parent != 0) GetRegister(name);
    }
    for (const auto& [name, inode] : operation.entries) GetRegister({operation.inode, name});
    if (operation.type == kTruncate || operation.type == kExtend) {
      sizes_with_last_hole_.emplace(operation.inode, *operation.first_slot);
    }
    // Only a size may show the slot of an append that has not returned.
    if (operation.attributes && operation.attributes->slot_count > 0) {
      slots_[operation.inode][operation.attributes->slot_count - 1];
    }
    if (!operation.first_slot) return;
    for (size_t i = 0; i < operation.values.size(); ++i) {
      const uint64_t slot = *operation.first_slot + i;
      if (operation.values[i] != 0) slots_[operation.inode][slot];
      if (operation.type == kPunchHole) sizes_with_last_hole_.emplace(operation.inode, slot + 1);
    }
  }

  Register& GetRegister(const Name& name) { return names_[name.parent][name.name]; }

  Interval ComputeInterval(size_t index) const {
    const Operation& operation = history_.operations[index];
    const bool needs_flush = operation.IsSuccessful() && IsDurableByFlush(operation.type);
    if (operation.end && !needs_flush) {
      return {operation.end->order, false, HasChangedIncarnation(operation.start, *operation.end),
              operation.end->incarnation};
    }
    const size_t open_index = operation.open_index != 0 ? operation.open_index : index;
    for (const Operation& later : history_.operations | std::views::drop(index + 1)) {
      if (later.type == kCrash && later.node == operation.node) {
        return {later.start.order, true, true};
      }
      if (!needs_flush || later.type != kFlush || later.open_index != open_index || !later.end) {
        continue;
      }
      // The buffered writes were dropped, as in a crash.
      if (later.error == EIO && operation.type != kCreate &&
          OverlapsUnreadablePeriod(history_.operations[open_index].start, *later.end)) {
        return {later.end->order, true, true};
      }
      if (!HasChangedIncarnation(operation.start, *later.end)) return {operation.end->order};
      return {later.end->order, later.error != 0, true, later.end->incarnation};
    }
    return {history_.last_order, true, true};
  }

  void AddAccess(Register& accesses, std::optional<uint64_t> expected_value,
                 std::optional<uint64_t> new_value) {
    accesses.push_back(
        {{operation_->start.order, interval_.end, expected_value, new_value, interval_.is_optional},
         operation_,
         interval_});
  }

  void AddRead(Register& accesses, uint64_t value) {
    if (!operation_->end) return;
    accesses.push_back({{operation_->start.order, operation_->end->order, value}, operation_});
  }

  void AddEffects() {
    const Operation& operation = *operation_;
    const fs::InodeNumber inode = operation.inode;
    switch (operation.type) {
      case kLookup:
        AddRead(GetRegister(operation.name), inode);
        break;
      case kList:
        for (auto& [name, accesses] : names_[inode]) {
          const auto entry = operation.entries.find(name);
          AddRead(accesses, entry == operation.entries.end() ? 0 : entry->second);
        }
        break;
      case kCreate:
      case kMakeDirectory:
      case kMakeSymbolicLink:
      case kLink:
        AddAccess(GetRegister(operation.name), 0, inode != 0 ? inode : kAnyNonzeroValue);
        break;
      case kUnlink:
      case kRemoveDirectory:
        AddAccess(GetRegister(operation.name), kAnyNonzeroValue, 0);
        break;
      case kRename:
        AddRename();
        break;
      case kSetMode:
        AddAccess(modes_[inode], std::nullopt, operation.mode);
        break;
      case kTruncate:
      case kOpenTruncating:
        for (auto& [slot, accesses] : slots_[inode]) {
          if (slot >= operation.first_slot.value_or(0)) AddAccess(accesses, std::nullopt, 0);
        }
        break;
      case kRead:
      case kWrite:
      case kAppend:
      case kPunchHole:
        AddTransfer();
        break;
      case kSetExtendedAttribute:
        AddAccess(extended_attributes_[inode], std::nullopt, operation.values.front());
        break;
      case kGetExtendedAttribute:
        if (operation.IsSuccessful()) {
          AddRead(extended_attributes_[inode], operation.values.front());
        }
        break;
      case kReadLink:
        if (operation.IsSuccessful()) CheckLinkTarget();
        break;
      default:
        break;
    }
    if (operation.attributes) AddAttributes(*operation.attributes);
  }

  // A target is the index of the operation that made the link.
  void CheckLinkTarget() {
    const SlotValue index = operation_->values.front();
    if (index < history_.operations.size()) {
      const Operation& creation = history_.operations[index];
      const bool may_be_same_inode = !creation.IsSuccessful() ||
                                     creation.inode == operation_->inode ||
                                     HasChangedIncarnation(creation.start, *creation.end);
      if (creation.type == kMakeSymbolicLink && may_be_same_inode) return;
    }
    violations_.push_back("wrong link target: " + DescribeOperation(*operation_));
  }

  void AddRename() {
    const Operation& operation = *operation_;
    Register& source = GetRegister(operation.name);
    Register& target = GetRegister(operation.target);
    const bool is_exchange = operation.rename_mode == fs::RenameMode::kExchange;
    if (!operation.IsSuccessful()) {
      AddAccess(source, kAnyNonzeroValue, is_exchange ? kAnyNonzeroValue : 0);
      AddAccess(target, std::nullopt, kAnyNonzeroValue);
    } else if (operation.inode == operation.replaced_inode) {
      AddRead(source, operation.inode);
      AddRead(target, operation.inode);
    } else {
      AddAccess(source, operation.inode, is_exchange ? operation.replaced_inode : 0);
      AddAccess(target,
                operation.rename_mode == fs::RenameMode::kNoReplace ? 0 : operation.replaced_inode,
                operation.inode);
    }
  }

  void AddTransfer() {
    const Operation& operation = *operation_;
    std::map<uint64_t, Register>& slots = slots_[operation.inode];
    for (size_t i = 0; i < operation.values.size(); ++i) {
      const SlotValue value = operation.values[i];
      if (!operation.first_slot) {
        for (auto& [slot, accesses] : slots) AddAccess(accesses, 0, value);
        continue;
      }
      const auto slot = slots.find(*operation.first_slot + i);
      if (slot == slots.end()) continue;
      if (operation.type == kRead) {
        AddRead(slot->second, value);
      } else if (operation.type == kAppend) {
        AddAccess(slot->second, 0, value);
      } else {
        AddAccess(slot->second, std::nullopt, value);
      }
    }
  }

  void AddAttributes(const ObservedAttributes& attributes) {
    const fs::InodeNumber inode = operation_->inode;
    AddRead(modes_[inode], attributes.mode);
    std::map<uint64_t, Register>& slots = slots_[inode];
    for (auto& [slot, accesses] : slots) {
      if (slot >= attributes.slot_count) AddRead(accesses, 0);
    }
    if (attributes.slot_count > 0 &&
        !sizes_with_last_hole_.contains({inode, attributes.slot_count})) {
      AddRead(slots[attributes.slot_count - 1], kAnyNonzeroValue);
    }
  }

  void AddFailure() {
    if (!AddExpectedFailure()) {
      violations_.push_back("unexpected error: " + DescribeOperation(*operation_));
    }
  }

  // Returns false if no state of the file system justifies the error.
  bool AddExpectedFailure() {
    const Operation& operation = *operation_;
    const OperationType type = operation.type;
    const bool adds_name =
        type == kCreate || type == kMakeDirectory || type == kLink || type == kMakeSymbolicLink;
    switch (operation.error) {
      case EEXIST:
        if (!adds_name && operation.rename_mode != fs::RenameMode::kNoReplace) return false;
        AddRead(GetRegister(adds_name ? operation.name : operation.target), kAnyNonzeroValue);
        return true;
      case ENOENT:
        if (adds_name) return HasRemovedOperand();
        if (type != kUnlink && type != kRemoveDirectory && type != kRename) return false;
        if (operation.rename_mode != fs::RenameMode::kExchange &&
            !IsRemoved(operation.target.parent)) {
          AddRead(GetRegister(operation.name), 0);
        }
        return true;
      case ENOTEMPTY:
      case EINVAL:
        if (type != kRename && (type != kRemoveDirectory || operation.error == EINVAL)) {
          return false;
        }
        AddRead(GetRegister(operation.name), kAnyNonzeroValue);
        return true;
      case ESTALE:
        if (operation.open_index != 0) return HasRemovedOperand() && WasFencedSinceOpen();
        return HasRemovedOperand() && !IsRetained();
      case EIO:
        if (operation.is_corrupt) return OverlapsUnreadablePeriod(operation.start, *operation.end);
        if (!operation.error_message.empty()) return false;
        // A write-back that needs a corrupt block drops the file's writes.
        if (operation.open_index != 0 &&
            OverlapsUnreadablePeriod(history_.operations[operation.open_index].start,
                                     *operation.end)) {
          return true;
        }
        if (type == kLink || type == kRename) {
          return HasWriterWithDroppedChanges() || MayHaveLostWrites();
        }
        return operation.open_index != 0 && WasFencedSinceOpen() &&
               HasConflictingChange(history_.operations[operation.open_index]);
      case EINTR:
        return operation.status.is_abandoned;
      case ENOSPC:
        return MayNeedSpace(type) && history_.first_full_order &&
               operation.end->order > *history_.first_full_order;
      default:
        return false;
    }
  }

  bool OverlapsUnreadablePeriod(const Instant& start, const Instant& end) const {
    return history_.first_unreadable_order && end.order > *history_.first_unreadable_order &&
           start.order <= history_.last_unreadable_order;
  }

  bool IsRemoved(fs::InodeNumber inode) const {
    return inode != 0 && !final_inodes_.contains(inode);
  }

  bool HasRemovedOperand() const {
    return IsRemoved(operation_->inode) || IsRemoved(operation_->name.parent) ||
           IsRemoved(operation_->target.parent);
  }

  bool IsRetained() const {
    const std::optional<Instant>& lookup_end = operation_->lookup_end;
    return lookup_end && operation_->end->time < lookup_end->time + kInodeRetentionTime &&
           !HasChangedIncarnation(*lookup_end, *operation_->end);
  }

  bool WasFencedSinceOpen() const {
    return HasChangedIncarnation(history_.operations[operation_->open_index].start,
                                 *operation_->end);
  }

  // A failed rename does not record its inode, so any that has had one of its names may be it.
  bool MayBeOperand(fs::InodeNumber inode) const {
    if (operation_->type != kRename) return inode == operation_->inode;
    const std::set<Name> names = {operation_->name, operation_->target};
    return std::ranges::any_of(history_.operations, [&](const Operation& other) {
      return (names.contains(other.name) || names.contains(other.target)) &&
             (other.inode == inode || other.replaced_inode == inode ||
              (other.type == kRename && !other.end));
    });
  }

  // Whether the node had a handle open during the call whose changes a fence may have dropped.
  bool HasWriterWithDroppedChanges() const {
    std::set<size_t> open_indexes;
    for (size_t index = 0; index < history_.operations.size(); ++index) {
      const Operation& other = history_.operations[index];
      if (other.start.order > operation_->end->order) break;
      if (other.node != operation_->node) continue;
      if (other.type == kCrash) open_indexes.clear();
      if (IsDurableByFlush(other.type) && other.inode != 0) {
        open_indexes.insert(other.open_index != 0 ? other.open_index : index);
      }
      if (other.type == kClose && other.end && other.end->order < operation_->start.order) {
        open_indexes.erase(other.open_index);
      }
    }
    return std::ranges::any_of(open_indexes, [this](size_t index) {
      const Operation& open = history_.operations[index];
      return open.IsSuccessful() && MayBeOperand(open.inode) &&
             HasChangedIncarnation(open.start, *operation_->end) && HasConflictingChange(open);
    });
  }

  // Whether a crash, a fence or a failed commit has preceded the flush of a create or write of the
  // operand or of a file below it, on any node, and has been neither made good by that flush nor
  // followed by a truncation.
  bool MayHaveLostWrites() const {
    const std::set<fs::InodeNumber> moved_inodes =
        operation_->type == kRename ? ListPossiblyMovedInodes(history_, *operation_)
                                    : std::set<fs::InodeNumber>();
    for (size_t index = 0; index < history_.operations.size(); ++index) {
      const Operation& change = history_.operations[index];
      if (change.start.order > operation_->end->order) break;
      const Interval& interval = intervals_[index];
      // An interval ends with the history if neither a flush nor a crash has followed.
      if (!interval.is_interrupted || !IsDurableByFlush(change.type) ||
          interval.end == history_.last_order)
        continue;
      const uint64_t accepted_order = change.end ? change.end->order : interval.end;
      if (change.type == kCreate && !change.end &&
          (moved_inodes.contains(change.name.parent) ||
           MayHaveCreatedOperand(change, accepted_order))) {
        return true;
      }
      if (change.inode == 0 ||
          !(moved_inodes.contains(change.inode) || MayBeOperand(change.inode)) ||
          WasEmptiedAfter(change.inode, accepted_order))
        continue;
      const bool was_dropped = interval.is_optional && interval.end < operation_->end->order;
      // The node that has the buffer knows whether it can still store it.
      const bool is_in_doubt =
          change.node != operation_->node && interval.end > operation_->start.order;
      if (was_dropped || is_in_doubt || HasChangeByPeer(change, interval.end)) return true;
    }
    return false;
  }

  // For a create without a reply, whose inode no reply to a creation has named.
  bool MayHaveCreatedOperand(const Operation& create, uint64_t crash_order) const {
    const std::set<Name> names = {operation_->name, operation_->target};
    if (operation_->type == kRename && names.contains(create.name)) return true;
    std::set<fs::InodeNumber> inodes;
    for (const Operation& other : history_.operations)
      inodes.insert({other.inode, other.replaced_inode});
    inodes.erase(0);
    inodes.erase(fs::kRootInode);
    for (const Operation& other : history_.operations) {
      const bool is_creation =
          other.type == kCreate || other.type == kMakeDirectory || other.type == kMakeSymbolicLink;
      if (is_creation && other.IsSuccessful()) inodes.erase(other.inode);
    }
    return std::ranges::any_of(inodes, [&](fs::InodeNumber inode) {
      return MayBeOperand(inode) && !WasEmptiedAfter(inode, crash_order);
    });
  }

  // Whether a truncation to size 0 has started after `order`, and has ended before the call.
  bool WasEmptiedAfter(fs::InodeNumber inode, uint64_t order) const {
    for (size_t index = 0; index < history_.operations.size(); ++index) {
      const Operation& other = history_.operations[index];
      const bool empties_file = other.type == kTruncate ? other.first_slot == 0U
                                                        : other.type == kOpenTruncating &&
                                                              !intervals_[index].is_interrupted;
      if (empties_file && other.inode == inode && other.IsSuccessful() &&
          other.start.order > order && other.end->order < operation_->start.order) {
        return true;
      }
    }
    return false;
  }

  // A peer that writes while the node of `change` is fenced cannot know what that node has
  // buffered.
  bool HasChangeByPeer(const Operation& change, uint64_t end_order) const {
    return std::ranges::any_of(history_.operations, [&](const Operation& other) {
      return (other.type == kWrite || other.type == kAppend) && other.inode == change.inode &&
             other.node != change.node && other.start.order < end_order &&
             (!other.end || other.end->order > change.start.order);
    });
  }

  // Whether the file is gone, or another node may have changed it since the open.
  bool HasConflictingChange(const Operation& open) const {
    if (IsRemoved(open.inode)) return true;
    for (const Operation& other : history_.operations) {
      if (other.start.order > operation_->end->order) break;
      if (other.inode != open.inode || other.node == operation_->node) continue;
      const bool is_change = IsDurableByFlush(other.type) || other.type == kTruncate ||
                             other.type == kPunchHole || other.type == kExtend;
      if (is_change && (!other.end || other.end->order > open.start.order)) return true;
    }
    return false;
  }

  // Whether `read` may have seen a create, a write or an O_TRUNC of its own node that was
  // rolled back.
  static bool MayBeUncommitted(const Access& read, const Register& accesses) {
    if (read.access.new_value || read.operation == nullptr) return false;
    return std::ranges::any_of(accesses, [&](const Access& change) {
      return change.interval.is_interrupted && IsDurableByFlush(change.operation->type) &&
             change.operation->node == read.operation->node &&
             change.access.start < read.access.end && read.access.start < change.access.end &&
             (change.interval.final_incarnation == 0 ||
              read.operation->end->incarnation != change.interval.final_incarnation);
    });
  }

  void CheckRegister(const Register& accesses, uint64_t initial_value, auto describe_register) {
    std::vector<RegisterAccess> checked;
    std::vector<const Operation*> operations;
    for (const Access& access : accesses) {
      if (MayBeUncommitted(access, accesses)) continue;
      checked.push_back(access.access);
      operations.push_back(access.operation);
    }
    const std::optional<size_t> failed = FindNonlinearizableAccess(checked, initial_value);
    if (!failed) return;

    std::string text = describe_register() + " is not linearizable:";
    std::vector<size_t> indexes;
    for (size_t i = 0; i < checked.size(); ++i) {
      if (checked[i].start <= checked[*failed].end) indexes.push_back(i);
    }
    for (size_t i = 0; i < indexes.size(); ++i) {
      const size_t index = indexes[i];
      if (i + kMaxReportedAccessCount < indexes.size() && !checked[index].new_value &&
          index != *failed) {
        continue;
      }
      text += fmt::format("\n  {} {}", index == *failed ? '>' : ' ',
                          operations[index] != nullptr ? DescribeOperation(*operations[index])
                                                       : "the directory is gone at the end");
    }
    violations_.push_back(std::move(text));
  }

  const History& history_;
  const std::set<fs::InodeNumber>& final_inodes_;
  std::map<fs::InodeNumber, std::map<std::string, Register>> names_;
  std::map<fs::InodeNumber, std::map<uint64_t, Register>> slots_;
  std::map<fs::InodeNumber, Register> modes_;
  std::map<fs::InodeNumber, Register> extended_attributes_;
  std::set<std::pair<fs::InodeNumber, uint64_t>> sizes_with_last_hole_;
  std::vector<Interval> intervals_;  // Of each operation.
  std::vector<std::string> violations_;

  const Operation* operation_ = nullptr;  // The one that is being added.
  Interval interval_;
};

}  // namespace

std::vector<std::string> CheckHistory(const History& history,
                                      const std::set<fs::InodeNumber>& final_inodes) {
  return HistoryChecker(history, final_inodes).Run();
}

}  // namespace wutong::sim
