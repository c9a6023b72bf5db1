// Runs seeded random operations and crashes against a store, and compares it with an array.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <set>

#include "base/safety_rules.h"
#include "sim_runtime/simulator.h"
#include "sim_runtime/test_settings.h"
#include "store/store_test_fixture.h"

namespace wutong::store {
namespace {

constexpr uint64_t kBlockCount = 96;
// The blocks straddle two digest leaves, in the last group.
constexpr BlockRange kRange{MakeBlockNumber(0xffff, (1 << 21) - 40), kBlockCount};

// A size of 0 is a tombstone.
struct State {
  Version version = 0;
  uint32_t size = 0;
  friend bool operator==(const State&, const State&) = default;
};
using Model = std::array<State, kBlockCount>;

struct Change {
  uint64_t first = 0;
  uint64_t count = 1;
  State state;
};

Buffer MakeData(State state) {
  Buffer data = Buffer::Allocate(state.size);
  for (size_t offset = 0; offset < state.size; offset += 1024) {
    std::fill_n(data.GetMutableData() + offset, std::min<size_t>(1024, state.size - offset),
                static_cast<char>(1 + (state.version * 31 + offset / 1024) % 251));
  }
  return data;
}

void ApplyChanges(Model& model, const std::vector<Change>& changes) {
  for (const Change& change : changes) {
    for (uint64_t i = change.first; i < change.first + change.count; ++i) {
      if (change.state.version > model[i].version) model[i] = change.state;
    }
  }
}

class ModelRun {
 public:
  explicit ModelRun(uint64_t seed)
      : simulator_(seed),
        random_(seed),
        machine_(simulator_.AddMachine()),
        disk_(machine_.AddDisk(seed % 2 == 0 ? 6 * kMiB : 32 * kMiB)),
        upgrade_round_(static_cast<int>(seed % 11)) {
    // A slow disk makes the batches large.
    if (seed % 3 == 0) disk_.GetOptions().max_latency = 3ms;
  }
  ~ModelRun() { machine_.Kill(); }

  // Returns the first violation.
  Result<> Run() {
    for (int round = 0; round < 8; ++round) {
      may_stamp_batches_ = round >= upgrade_round_;
      // Some crashes interrupt recovery.
      while (GenerateBelow(3) == 0) {
        simulator_.TryRunTask(machine_, Open(), GenerateBelow(3000) * 1us);
        Crash();
      }
      TRY(simulator_.RunTask(machine_, Open()));
      TRY(simulator_.RunTask(machine_, CheckRecovery()));
      for (uint64_t count = 1 + GenerateBelow(6); count > 0; --count)
        machine_.GetScope().Spawn(RunClient());
      for (uint64_t count = GenerateBelow(1500); count > 0 && violation_; --count)
        simulator_.Step();
      TRY(violation_);
      Crash();
    }
    TRY(simulator_.RunTask(machine_, Open()));
    TRY(simulator_.RunTask(machine_, CheckRecovery()));
    return simulator_.RunTask(machine_, CheckNoLeak());
  }

 private:
  uint64_t GenerateBelow(uint64_t limit) { return random_() % limit; }

  void Crash() {
    store_ = nullptr;
    GenerateBelow(4) == 0 ? machine_.Kill() : machine_.LosePower();
  }

  Task<Result<>> Open() {
    const StoreOptions options{.memory_budget_bytes = 256 * kKiB,
                               .journal_bytes = 512 * kKiB,
                               .may_stamp_batches = [this] { return may_stamp_batches_; }};
    store_ = &machine_.Adopt(CO_TRY(co_await OpenBlockStore(machine_, disk_, options)));
    co_return {};
  }

  // Versions are unique, arrive out of order, and are at or above the floor.
  Change GenerateChange() {
    static constexpr std::array<uint32_t, 8> kMaxSizes{0, 0, 60, 512, 9000, 40000, 70000, 300000};
    Change change{.first = GenerateBelow(kBlockCount)};
    ++version_count_;
    change.state.version =
        std::max(floor_ >> 20, version_count_ + GenerateBelow(60)) << 20 | version_count_;
    const uint32_t max_size = kMaxSizes[GenerateBelow(kMaxSizes.size())];
    if (max_size > 0) change.state.size = 1 + GenerateBelow(max_size);
    if (max_size == 0 && GenerateBelow(3) == 0) {
      change.count = 1 + GenerateBelow(std::min<uint64_t>(20, kBlockCount - change.first));
    }
    return change;
  }

  Task<Result<>> WriteRandomly() {
    std::vector<Change> changes;
    if (!recent_changes_.empty() && GenerateBelow(5) == 0) {
      changes = recent_changes_;
      std::erase_if(changes, [&](const Change& change) { return change.state.version < floor_; });
    }
    if (changes.empty()) {
      for (uint64_t count = 1 + GenerateBelow(4); count > 0; --count)
        changes.push_back(GenerateChange());
    }
    if (GenerateBelow(3) == 0) recent_changes_ = changes;
    std::vector<Block> blocks;
    for (const auto& [first, count, state] : changes) {
      for (uint64_t i = first; i < first + count && state.size == 0; ++i) {
        tombstone_versions_[i].insert(state.version);
      }
      blocks.push_back(state.size > 0
                           ? MakeBlock(kRange.first + first, state.version, MakeData(state))
                           : MakeTombstone({kRange.first + first, count}, state.version));
    }
    const StoreWriteOptions options{static_cast<Durability>(GenerateBelow(3)),
                                    GenerateBelow(2) == 0, GenerateBelow(8) == 0};
    const uint64_t id = next_write_id_++;
    unacknowledged_[id] = changes;
    const Duration timeout = GenerateBelow(10) == 0 ? GenerateBelow(500) * 1us : 1h;
    const auto result = co_await RunWithTimeout(store_->Write(std::move(blocks), options), timeout);
    if (!result) co_return {};
    if (!*result && result->error().code != ErrorCode::kNoSpace) co_return *result;
    if (*result) ApplyChanges(visible_, changes);
    if (*result && options.durability == Durability::kVisible) co_return {};
    if (*result) ApplyChanges(durable_, changes);
    unacknowledged_.erase(id);
    co_return {};
  }

  // Whether `actual` is `expected` or newer. A tombstone below the floor may have been dropped.
  bool Covers(uint64_t index, State actual, State expected) const {
    const auto tombstone = tombstone_versions_[index].lower_bound(expected.version);
    return actual.version >= expected.version ||
           (actual.size == 0 && tombstone != tombstone_versions_[index].end() &&
            *tombstone < floor_);
  }

  Task<Result<State>> ReadState(uint64_t index) {
    const Block block = CO_TRY(co_await store_->Read({kRange.first + index}));
    const State state{block.version, static_cast<uint32_t>(block.data.size())};
    if (block.data != MakeData(state)) co_return MakeError(ErrorCode::kCorrupt, "wrong data");
    co_return state;
  }

  Task<Result<>> ReadRandomly() {
    const uint64_t index = GenerateBelow(kBlockCount);
    const State expected = visible_[index];
    const State actual = CO_TRY(co_await ReadState(index));
    if (Covers(index, actual, expected)) co_return {};
    co_return MakeError(ErrorCode::kCorrupt, "stale read: index={} version={} expected={}", index,
                        actual.version, expected.version);
  }

  Task<Result<Model>> ScanAll() {
    Model model;
    ScanRequest request{kRange, static_cast<uint32_t>(1 + GenerateBelow(40))};
    while (request.range.count > 0) {
      const ScanPage page = CO_TRY(co_await store_->Scan(request));
      for (const Block& block : page.blocks) {
        const State state{block.version, static_cast<uint32_t>(block.data.size())};
        if (block.data != MakeData(state)) co_return MakeError(ErrorCode::kCorrupt, "wrong data");
        model.at(block.range.first - kRange.first) = state;
      }
      request.range = page.remainder;
    }
    co_return model;
  }

  Task<Result<Model>> SummarizeAll() {
    Model model;
    for (BlockRange range = kRange; range.count > 0;) {
      const SummaryPage page = CO_TRY(co_await store_->ListSummaries(range, 1 + GenerateBelow(40)));
      for (const auto& [blocks, version, size, checksum] : page.summaries) {
        ApplyChanges(model, {{blocks.first - kRange.first, blocks.count, {version, size}}});
      }
      range = page.remainder;
    }
    co_return model;
  }

  Task<Result<>> SummarizeConcurrently() {
    const Model expected = visible_;
    const Model actual = CO_TRY(co_await SummarizeAll());
    for (uint64_t i = 0; i < kBlockCount; ++i) {
      if (!Covers(i, actual[i], expected[i])) {
        co_return MakeError(ErrorCode::kCorrupt, "stale summary: index={}", i);
      }
    }
    co_return {};
  }

  Task<Result<>> RunRandomOperation() {
    const uint64_t choice = GenerateBelow(100);
    if (choice < 60) co_return co_await WriteRandomly();
    if (choice < 85) co_return co_await ReadRandomly();
    if (choice < 88) co_return co_await SummarizeConcurrently();
    if (choice < 90) co_return co_await store_->RefreshDigests();
    if (choice < 95) {
      floor_ = std::max(floor_, (version_count_ + GenerateBelow(30)) << 20);
      co_return co_await store_->RaiseFloor({GetGroupId(kRange.first)}, floor_);
    }
    const Model visible = visible_;
    CO_TRY(co_await store_->Drain());
    for (uint64_t i = 0; i < kBlockCount; ++i) ApplyChanges(durable_, {{i, 1, visible[i]}});
    if (choice == 99) co_await Sleep(GenerateBelow(6000) * 1ms);
    co_return {};
  }

  Task<> RunClient() {
    while (violation_) {
      if (const Result<> result = co_await RunRandomOperation(); !result) violation_ = result;
      co_await Sleep(GenerateBelow(100) * 1us);
    }
  }

  // The store must equal the durable state plus whole unacknowledged writes.
  Task<Result<>> CheckRecovery() {
    Model actual;
    for (uint64_t i = 0; i < kBlockCount; ++i) actual[i] = CO_TRY(co_await ReadState(i));
    Model expected = durable_;
    for (const auto& [id, changes] : std::exchange(unacknowledged_, {})) {
      const auto is_covered = [&](const Change& change) {
        for (uint64_t i = change.first; i < change.first + change.count; ++i) {
          if (!Covers(i, actual[i], change.state)) return false;
        }
        return true;
      };
      if (std::ranges::all_of(changes, is_covered)) ApplyChanges(expected, changes);
    }
    const Model scanned = CO_TRY(co_await ScanAll());
    const Model summarized = CO_TRY(co_await SummarizeAll());
    for (uint64_t i = 0; i < kBlockCount; ++i) {
      const bool has_expired = actual[i].size == 0 &&
                               (expected[i].size == 0 || durable_[i].size == 0) &&
                               expected[i].version < floor_;
      if ((actual[i] != expected[i] && !has_expired) || summarized[i] != actual[i] ||
          scanned[i] != (actual[i].size > 0 ? actual[i] : State{})) {
        co_return MakeError(
            ErrorCode::kCorrupt,
            "after recovery: index={} read={}/{} expected={}/{} scanned={} summarized={} floor={}",
            i, actual[i].version, actual[i].size, expected[i].version, expected[i].size,
            scanned[i].version, summarized[i].version, floor_);
      }
    }
    durable_ = visible_ = actual;
    recent_changes_.clear();
    for (uint64_t i = 0; i < kBlockCount; ++i) {
      tombstone_versions_[i].clear();
      if (actual[i].size == 0) tombstone_versions_[i].insert(actual[i].version);
    }
    co_return CheckUsage(actual);
  }

  // The allocator must count exactly the pages that the index refers to.
  Result<> CheckUsage(const Model& model) const {
    uint64_t data_bytes = 0;
    uint64_t max_row_bytes = 0;
    for (const State& state : model) {
      data_bytes += CountDataPages(state.size) * kPageSize;
      if (state.version > 0) max_row_bytes += 64 + std::min<size_t>(state.size, kMaxInlineSize);
    }
    const uint64_t max_index_bytes =
        max_row_bytes == 0 ? 0 : (3 + max_row_bytes / kKiB) * kNodeBytes;
    uint64_t group_bytes = 0;
    for (const auto& [group, byte_count] : store_->ListGroupUsage()) group_bytes += byte_count;
    const uint64_t used_bytes = std::max(store_->GetUsage().used_bytes, kFixedBytes);
    if (used_bytes == kFixedBytes + group_bytes && group_bytes - data_bytes <= max_index_bytes) {
      return {};
    }
    return MakeError(ErrorCode::kCorrupt, "used_bytes={} group_bytes={} data_bytes={}", used_bytes,
                     group_bytes, data_bytes);
  }

  // Once all blocks are discarded and the tombstones expire, the index is empty.
  Task<Result<>> CheckNoLeak() {
    const Version version = (version_count_ + 100) << 20;
    CO_TRY(co_await store_->Write({MakeTombstone(kRange, version)}, {}));
    CO_TRY(co_await store_->RaiseFloor({GetGroupId(kRange.first)}, version + 1));
    co_await Sleep(10s);
    co_return CheckUsage({});
  }

  sim_runtime::Simulator simulator_;
  std::mt19937_64 random_;
  sim_runtime::SimulatedMachine& machine_;
  sim_runtime::SimulatedDisk& disk_;
  int upgrade_round_;
  bool may_stamp_batches_ = false;
  BlockStore* store_ = nullptr;

  Model durable_;
  Model visible_;
  std::map<uint64_t, std::vector<Change>> unacknowledged_;
  std::array<std::set<Version>, kBlockCount> tombstone_versions_;
  std::vector<Change> recent_changes_;
  uint64_t next_write_id_ = 0;
  uint64_t version_count_ = 0;
  Version floor_ = 0;
  Result<> violation_;
};

TEST(StoreModelTest, MatchesModelAcrossCrashes) {
  const uint64_t seed_count = sim_runtime::GetEnvironmentNumber("WUTONG_STORE_SEED_COUNT", 100);
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    const Result<> result = ModelRun(seed).Run();
    EXPECT_TRUE(result) << "seed=" << seed << ": " << result.error().message;
  }
}

TEST(StoreModelTest, DetectsRemovedRules) {
  for (const char* rule : {"store_validates_last_batch", "store_flushes_before_checkpoint"}) {
    const ScopedRuleRemoval removal(rule);
    uint64_t seed = 1;
    while (seed <= 1000 && ModelRun(seed).Run()) ++seed;
    EXPECT_LE(seed, 1000) << "rule=" << rule;
  }
}

}  // namespace
}  // namespace wutong::store
