// Shows that the checker accepts what the promises allow, and rejects each kind of violation.
#include "sim/history_checker.h"

#include <gmock/gmock.h>

#include "sim/slot_format.h"

namespace wutong::sim {
namespace {

using enum OperationType;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr fs::InodeNumber kFile = 10;

class HistoryCheckerTest : public testing::Test {
 protected:
  // Node 0 has created the file, whose handle has the index 1, and has flushed the value 5 to it.
  void SetUp() override {
    AddOperation(0, {.type = kLookup, .name = name_});
    AddOperation(0, {.type = kCreate, .name = name_, .inode = kFile});
    AddWrite(5);
    AddFlush();
  }

  Instant CreateInstant(size_t node) {
    return {++history_.last_order, time_, incarnations_.at(node)};
  }
  Operation& BeginOperation(size_t node, Operation operation) {
    operation.node = node;
    operation.start = CreateInstant(node);
    return history_.operations.emplace_back(std::move(operation));
  }
  void EndOperation(Operation& operation) { operation.end = CreateInstant(operation.node); }
  void AddOperation(size_t node, Operation operation) {
    EndOperation(BeginOperation(node, std::move(operation)));
  }

  void AddWrite(SlotValue value, OperationType type = kWrite) {
    AddOperation(
        0, {.type = type, .inode = kFile, .open_index = 1, .first_slot = 0, .values = {value}});
  }
  void AddFlush(int error = 0) {
    AddOperation(0, {.type = kFlush, .inode = kFile, .open_index = 1, .error = error});
  }
  void AddRead(SlotValue value) {
    AddOperation(1, {.type = kRead, .inode = kFile, .first_slot = 0, .values = {value}});
  }
  void AddLookup(fs::InodeNumber inode) {
    AddOperation(1, {.type = kLookup, .name = name_, .inode = inode});
  }

  void ExpectValid() { EXPECT_THAT(CheckHistory(history_, final_inodes_), IsEmpty()); }
  void ExpectViolation(const std::string& text) {
    EXPECT_THAT(CheckHistory(history_, final_inodes_), Contains(HasSubstr(text)));
  }

  const Name name_{fs::kRootInode, "file"};
  History history_;
  std::set<fs::InodeNumber> final_inodes_{fs::kRootInode, kFile};
  std::vector<Incarnation> incarnations_{1, 2};
  Duration time_{};
};

TEST_F(HistoryCheckerTest, RejectsStaleRead) {
  AddWrite(6);
  AddFlush();
  AddRead(6);
  ExpectValid();
  AddRead(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, CrashMayLoseOnlyUnflushedWrite) {
  AddWrite(6);
  AddOperation(0, {.type = kCrash});
  AddRead(5);
  ExpectValid();
  history_.operations.back().values = {0};
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsLossOfWriteThatPeerHasRead) {
  AddWrite(6);
  AddRead(6);
  AddOperation(0, {.type = kCrash});
  AddRead(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, WriteOfFencedNodeTakesEffectByItsFlush) {
  AddWrite(6);
  incarnations_[0] = 3;
  AddRead(5);
  AddFlush();
  ExpectValid();
  AddRead(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsAppendThatOverwrites) {
  AddWrite(6, kAppend);
  AddFlush();
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, AcceptsSizeOfAppendThatACrashHasInterrupted) {
  BeginOperation(0, {.type = kAppend, .inode = kFile, .open_index = 1, .values = {6}});
  AddOperation(0, {.type = kCrash});
  AddOperation(1, {.type = kGetAttributes, .inode = kFile, .attributes = {{kInitialMode, 2}}});
  ExpectValid();
  AddOperation(1, {.type = kGetAttributes, .inode = kFile, .attributes = {{kInitialMode, 1}}});
  ExpectViolation("slot 1");
}

TEST_F(HistoryCheckerTest, RejectsWrongSizeAndMode) {
  AddOperation(1, {.type = kGetAttributes, .inode = kFile, .attributes = {{kInitialMode, 1}}});
  ExpectValid();
  history_.operations.back().attributes = {kInitialMode, 0};
  ExpectViolation("slot 0");
  history_.operations.back().attributes = {kInitialMode, 2};
  ExpectViolation("slot 1");
  history_.operations.back().attributes = {0600, 1};
  ExpectViolation("mode");
}

TEST_F(HistoryCheckerTest, RejectsFalseAbsence) {
  AddLookup(0);
  ExpectViolation("name 0x1/file");
  history_.operations.pop_back();
  AddOperation(1, {.type = kUnlink, .name = name_, .error = ENOENT});
  ExpectViolation("name 0x1/file");
  history_.operations.pop_back();
  AddOperation(1, {.type = kList, .inode = fs::kRootInode});
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsSecondExclusiveCreate) {
  AddOperation(1, {.type = kMakeDirectory, .name = name_, .inode = kFile + 1});
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, ConcurrentUnlinkTakesEffectOnce) {
  Operation& unlink = BeginOperation(0, {.type = kUnlink, .name = name_});
  AddLookup(kFile);
  AddLookup(0);
  EndOperation(unlink);
  ExpectValid();
  AddLookup(kFile);
  EndOperation(unlink);
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsRollbackOfUnlinkThatItsOwnNodeHasSeen) {
  Operation& unlink = BeginOperation(0, {.type = kUnlink, .name = name_});
  AddOperation(0, {.type = kLookup, .name = name_});
  ExpectValid();
  incarnations_[0] = 3;
  AddLookup(kFile);
  EndOperation(unlink);
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsAbsenceOfTargetDuringRename) {
  const Name temporary{fs::kRootInode, "temporary"};
  AddOperation(0, {.type = kLink, .name = temporary, .inode = kFile + 1});
  BeginOperation(0, {.type = kRename, .name = temporary, .target = name_});
  AddOperation(0, {.type = kCrash});
  AddLookup(kFile + 1);
  ExpectValid();
  history_.operations.back().inode = 0;
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsRemovalOfDirectoryWithEntry) {
  final_inodes_.erase(fs::kRootInode);
  ExpectViolation("the directory is gone");
}

TEST_F(HistoryCheckerTest, WriteMayFailOnlyAfterFenceAndChangeByPeer) {
  AddWrite(6);
  incarnations_[0] = 3;
  AddFlush(EIO);
  ExpectViolation("unexpected error");
  history_.operations.pop_back();
  AddOperation(1, {.type = kTruncate, .inode = kFile, .first_slot = 0});
  AddFlush(EIO);
  ExpectValid();
  history_.operations.back().end->incarnation = 1;
  ExpectViolation("unexpected error");
}

TEST_F(HistoryCheckerTest, LinkMayFailOnlyWhileAWriterHasLostChanges) {
  const Operation link{
      .type = kLink, .name = {fs::kRootInode, "link"}, .inode = kFile, .error = EIO};
  AddWrite(6);
  incarnations_[0] = 3;
  AddOperation(0, link);
  ExpectViolation("unexpected error");
  history_.operations.pop_back();
  AddOperation(1, {.type = kTruncate, .inode = kFile, .first_slot = 0});
  AddOperation(0, link);
  AddFlush(EIO);
  ExpectValid();
  AddOperation(0, {.type = kClose, .inode = kFile, .open_index = 1});
  AddOperation(0, link);
  ExpectViolation("unexpected error");
}

TEST_F(HistoryCheckerTest, LinkMayFailOnAnyNodeFromALossUntilATruncation) {
  const Operation link{
      .type = kLink, .name = {fs::kRootInode, "link"}, .inode = kFile, .error = EIO};
  AddOperation(0, {.type = kCrash});
  AddOperation(1, link);
  ExpectViolation("unexpected error");
  history_.operations.resize(history_.operations.size() - 2);
  AddWrite(6);
  AddOperation(0, {.type = kCrash});
  AddOperation(1, link);
  ExpectValid();
  AddOperation(1, {.type = kTruncate, .inode = kFile, .first_slot = 0});
  AddOperation(1, link);
  ExpectViolation("unexpected error");
}

TEST_F(HistoryCheckerTest, LinkMustFailIfAReadShowsALostWrite) {
  AddWrite(6);
  AddOperation(0, {.type = kCrash});
  AddOperation(1, {.type = kLink, .name = {fs::kRootInode, "link"}, .inode = kFile});
  AddRead(6);
  ExpectValid();
  history_.operations.back().values = {5};
  ExpectViolation("a file with a lost write has got a name");
}

TEST_F(HistoryCheckerTest, LinkMaySucceedAfterALostWriteAndATruncation) {
  AddWrite(6);
  AddOperation(0, {.type = kCrash});
  AddRead(5);
  AddOperation(1, {.type = kTruncate, .inode = kFile, .first_slot = 0});
  AddOperation(1, {.type = kLink, .name = {fs::kRootInode, "link"}, .inode = kFile});
  ExpectValid();
}

TEST_F(HistoryCheckerTest, RenameOfADirectoryMayFailOnlyAboveALoss) {
  constexpr fs::InodeNumber kDirectory = 11;
  const Name name{fs::kRootInode, "directory"};
  const Operation rename{
      .type = kRename, .name = name, .target = {fs::kRootInode, "moved"}, .error = EIO};
  final_inodes_.insert(kDirectory);
  AddOperation(1, {.type = kMakeDirectory, .name = name, .inode = kDirectory});
  AddWrite(6);
  AddOperation(0, {.type = kCrash});
  AddOperation(1, rename);
  ExpectViolation("unexpected error");
  history_.operations.resize(history_.operations.size() - 2);
  AddOperation(1, {.type = kLink, .name = {kDirectory, "link"}, .inode = kFile});
  AddOperation(0, {.type = kCrash});
  AddOperation(1, rename);
  ExpectValid();
  AddOperation(1, {.type = kUnlink, .name = {kDirectory, "link"}});
  AddOperation(1, rename);
  ExpectViolation("unexpected error");
}

TEST_F(HistoryCheckerTest, UnlinkedFileStaysOpenUnlessFenced) {
  AddOperation(1, {.type = kUnlink, .name = name_});
  final_inodes_.erase(kFile);
  AddOperation(0, {.type = kRead, .inode = kFile, .open_index = 1, .error = ESTALE});
  ExpectViolation("unexpected error");
  history_.operations.back().end->incarnation = 3;
  ExpectValid();
}

TEST_F(HistoryCheckerTest, InodeOutlivesItsLookup) {
  AddLookup(kFile);
  const Instant lookup_end = *history_.operations.back().end;
  AddOperation(0, {.type = kUnlink, .name = name_});
  final_inodes_.erase(kFile);
  AddOperation(1, {.type = kOpen, .inode = kFile, .lookup_end = lookup_end, .error = ESTALE});
  ExpectViolation("unexpected error");
  history_.operations.back().end->time = 3s;
  ExpectValid();
}

TEST(SlotFormatTest, DetectsChangedAndPartialSlots) {
  const std::vector<SlotValue> values{7, 0, 9};
  Buffer bytes = EncodeSlots(values, 32);
  EXPECT_EQ(DecodeSlots({&bytes, 1}, 32), values);
  bytes.GetMutableData()[31] ^= 1;
  bytes = bytes.Slice(0, 95);
  EXPECT_THAT(DecodeSlots({&bytes, 1}, 32), testing::ElementsAre(kCorruptSlot, 0, kCorruptSlot));
}

TEST_F(HistoryCheckerTest, RejectsDataInPunchedHole) {
  AddWrite(0, kPunchHole);
  AddRead(0);
  ExpectValid();
  AddRead(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsStaleExtendedAttribute) {
  AddOperation(0, {.type = kSetExtendedAttribute, .inode = kFile, .values = {7}});
  AddOperation(1, {.type = kGetExtendedAttribute, .inode = kFile, .values = {7}});
  ExpectValid();
  AddOperation(1, {.type = kGetExtendedAttribute, .inode = kFile, .values = {0}});
  ExpectViolation("extended attribute");
}

TEST_F(HistoryCheckerTest, RejectsTargetOfOtherLink) {
  const SlotValue target = history_.operations.size();
  AddOperation(0, {.type = kMakeSymbolicLink,
                   .name = {fs::kRootInode, "link"},
                   .inode = 11,
                   .values = {target}});
  AddOperation(1, {.type = kReadLink, .inode = 11, .values = {target}});
  ExpectValid();
  AddOperation(1, {.type = kReadLink, .inode = 12, .values = {target}});
  ExpectViolation("wrong link target");
}

TEST_F(HistoryCheckerTest, FullDiskMayRefuseWriteButNotFlush) {
  AddWrite(6);
  history_.operations.back().error = ENOSPC;
  ExpectViolation("unexpected error");
  history_.first_full_order = 0;
  ExpectValid();
  AddWrite(7);
  AddFlush(ENOSPC);
  ExpectViolation("unexpected error");
}

TEST_F(HistoryCheckerTest, UnreadableBlockMayDropOnlyUnflushedWrites) {
  AddWrite(6);
  AddFlush(EIO);
  AddRead(5);
  ExpectViolation("unexpected error");
  history_.first_unreadable_order = 0;
  ExpectValid();
  AddRead(0);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsCorruptBlockAfterEveryDiskHasReturned) {
  const Operation lookup{.type = kLookup, .name = name_, .is_corrupt = true, .error = EIO};
  history_.first_unreadable_order = history_.last_order;
  AddOperation(1, lookup);
  history_.last_unreadable_order = history_.last_order;
  ExpectValid();
  AddOperation(1, lookup);
  ExpectViolation("unexpected error");
}

}  // namespace
}  // namespace wutong::sim
