// Shows that the checker accepts what the promises allow, and rejects each kind of violation.
#include "sim/history_checker.h"

#include <gmock/gmock.h>

#include "sim/slot_format.h"

namespace wutong {
namespace {

using enum OperationType;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr InodeNumber kFile = 10;

class HistoryCheckerTest : public testing::Test {
 protected:
  // Node 0 has created the file, whose handle has the index 1, and has flushed the value 5 to it.
  void SetUp() override {
    Add(0, {.type = kLookup, .name = name_});
    Add(0, {.type = kCreate, .name = name_, .inode = kFile});
    Write(5);
    Flush();
  }

  Instant CreateInstant(size_t node) {
    return {++history_.last_order, time_, incarnations_.at(node)};
  }
  Operation& Begin(size_t node, Operation operation) {
    operation.node = node;
    operation.start = CreateInstant(node);
    return history_.operations.emplace_back(std::move(operation));
  }
  void End(Operation& operation) { operation.end = CreateInstant(operation.node); }
  void Add(size_t node, Operation operation) { End(Begin(node, std::move(operation))); }

  void Write(SlotValue value, OperationType type = kWrite) {
    Add(0, {.type = type, .inode = kFile, .open_index = 1, .first_slot = 0, .values = {value}});
  }
  void Flush(int error = 0) {
    Add(0, {.type = kFlush, .inode = kFile, .open_index = 1, .error = error});
  }
  void Read(SlotValue value) {
    Add(1, {.type = kRead, .inode = kFile, .first_slot = 0, .values = {value}});
  }
  void Lookup(InodeNumber inode) { Add(1, {.type = kLookup, .name = name_, .inode = inode}); }

  void ExpectValid() { EXPECT_THAT(CheckHistory(history_, final_inodes_), IsEmpty()); }
  void ExpectViolation(const std::string& text) {
    EXPECT_THAT(CheckHistory(history_, final_inodes_), Contains(HasSubstr(text)));
  }

  const Name name_{kRootInode, "file"};
  History history_;
  std::set<InodeNumber> final_inodes_{kRootInode, kFile};
  std::vector<Incarnation> incarnations_{1, 2};
  Duration time_{};
};

TEST_F(HistoryCheckerTest, RejectsStaleRead) {
  Write(6);
  Flush();
  Read(6);
  ExpectValid();
  Read(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, CrashMayLoseOnlyUnflushedWrite) {
  Write(6);
  Add(0, {.type = kCrash});
  Read(5);
  ExpectValid();
  history_.operations.back().values = {0};
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsLossOfWriteThatPeerHasRead) {
  Write(6);
  Read(6);
  Add(0, {.type = kCrash});
  Read(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, WriteOfFencedNodeTakesEffectByItsFlush) {
  Write(6);
  incarnations_[0] = 3;
  Read(5);
  Flush();
  ExpectValid();
  Read(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsAppendThatOverwrites) {
  Write(6, kAppend);
  Flush();
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsWrongSizeAndMode) {
  Add(1, {.type = kGetAttributes, .inode = kFile, .attributes = {{kInitialMode, 1}}});
  ExpectValid();
  history_.operations.back().attributes = {kInitialMode, 0};
  ExpectViolation("slot 0");
  history_.operations.back().attributes = {kInitialMode, 2};
  ExpectViolation("slot 1");
  history_.operations.back().attributes = {0600, 1};
  ExpectViolation("mode");
}

TEST_F(HistoryCheckerTest, RejectsFalseAbsence) {
  Lookup(0);
  ExpectViolation("name 0x1/file");
  history_.operations.pop_back();
  Add(1, {.type = kUnlink, .name = name_, .error = ENOENT});
  ExpectViolation("name 0x1/file");
  history_.operations.pop_back();
  Add(1, {.type = kList, .inode = kRootInode});
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsSecondExclusiveCreate) {
  Add(1, {.type = kMakeDirectory, .name = name_, .inode = kFile + 1});
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, ConcurrentUnlinkTakesEffectOnce) {
  Operation& unlink = Begin(0, {.type = kUnlink, .name = name_});
  Lookup(kFile);
  Lookup(0);
  End(unlink);
  ExpectValid();
  Lookup(kFile);
  End(unlink);
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsRollbackOfUnlinkThatItsOwnNodeHasSeen) {
  Operation& unlink = Begin(0, {.type = kUnlink, .name = name_});
  Add(0, {.type = kLookup, .name = name_});
  ExpectValid();
  incarnations_[0] = 3;
  Lookup(kFile);
  End(unlink);
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsAbsenceOfTargetDuringRename) {
  const Name temporary{kRootInode, "temporary"};
  Add(0, {.type = kLink, .name = temporary, .inode = kFile + 1});
  Begin(0, {.type = kRename, .name = temporary, .target = name_});
  Add(0, {.type = kCrash});
  Lookup(kFile + 1);
  ExpectValid();
  history_.operations.back().inode = 0;
  ExpectViolation("name 0x1/file");
}

TEST_F(HistoryCheckerTest, RejectsRemovalOfDirectoryWithEntry) {
  final_inodes_.erase(kRootInode);
  ExpectViolation("the directory is gone");
}

TEST_F(HistoryCheckerTest, WriteMayFailOnlyAfterFenceAndChangeByPeer) {
  Write(6);
  incarnations_[0] = 3;
  Flush(EIO);
  ExpectViolation("unexpected error");
  history_.operations.pop_back();
  Add(1, {.type = kTruncate, .inode = kFile, .first_slot = 0});
  Flush(EIO);
  ExpectValid();
  history_.operations.back().end->incarnation = 1;
  ExpectViolation("unexpected error");
}

TEST_F(HistoryCheckerTest, UnlinkedFileStaysOpenUnlessFenced) {
  Add(1, {.type = kUnlink, .name = name_});
  final_inodes_.erase(kFile);
  Add(0, {.type = kRead, .inode = kFile, .open_index = 1, .error = ESTALE});
  ExpectViolation("unexpected error");
  history_.operations.back().end->incarnation = 3;
  ExpectValid();
}

TEST_F(HistoryCheckerTest, InodeOutlivesItsLookup) {
  Lookup(kFile);
  const Instant lookup_end = *history_.operations.back().end;
  Add(0, {.type = kUnlink, .name = name_});
  final_inodes_.erase(kFile);
  Add(1, {.type = kOpen, .inode = kFile, .lookup_end = lookup_end, .error = ESTALE});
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
  Write(0, kPunchHole);
  Read(0);
  ExpectValid();
  Read(5);
  ExpectViolation("slot 0");
}

TEST_F(HistoryCheckerTest, RejectsStaleExtendedAttribute) {
  Add(0, {.type = kSetExtendedAttribute, .inode = kFile, .values = {7}});
  Add(1, {.type = kGetExtendedAttribute, .inode = kFile, .values = {7}});
  ExpectValid();
  Add(1, {.type = kGetExtendedAttribute, .inode = kFile, .values = {0}});
  ExpectViolation("extended attribute");
}

TEST_F(HistoryCheckerTest, RejectsTargetOfOtherLink) {
  const SlotValue target = history_.operations.size();
  Add(0,
      {.type = kMakeSymbolicLink, .name = {kRootInode, "link"}, .inode = 11, .values = {target}});
  Add(1, {.type = kReadLink, .inode = 11, .values = {target}});
  ExpectValid();
  Add(1, {.type = kReadLink, .inode = 12, .values = {target}});
  ExpectViolation("wrong link target");
}

TEST_F(HistoryCheckerTest, FullDiskMayDropOnlyUnflushedWrites) {
  Write(6);
  Flush(ENOSPC);
  Read(5);
  ExpectViolation("unexpected error");
  history_.first_full_order = 0;
  ExpectValid();
  Read(0);
  ExpectViolation("slot 0");
}

}  // namespace
}  // namespace wutong
