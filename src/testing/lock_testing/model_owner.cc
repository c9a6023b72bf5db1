#include "lock_testing/model_owner.h"

namespace wutong::lock {

ModelOwner::ModelOwner(cluster::Membership& membership, ModelStorage& storage, LockChecker& checker,
                       BlockMap& log, LockClientOptions options)
    : membership_(membership),
      storage_(storage),
      checker_(checker),
      log_(log),
      client_(CreateLockClient(membership, *this, options)) {
  checker_.owners[membership.GetIncarnation()] = this;
}

ModelOwner::~ModelOwner() { checker_.owners.erase(membership_.GetIncarnation()); }

void ModelOwner::AddViolation(BlockNumber name, std::string_view description) {
  checker_.violations.push_back(fmt::format("{}: block={:#x} incarnation={}", description, name,
                                            membership_.GetIncarnation()));
}

void ModelOwner::CheckVersion(BlockNumber name, Version actual, Version expected) {
  if (actual < expected) AddViolation(name, "stale block");
}

Task<LockPin> ModelOwner::Lock(LockRequest request) {
  const BlockNumber name = request.name;
  Result<LockPin> pin = co_await client_->Acquire(request);
  CHECK(pin.has_value());
  const LockRights rights = pin->GetRights();
  if (!membership_.HasLease()) AddViolation(name, "pin without a lease");
  if (!HasAllRights(rights, request.minimum) &&
      (request.fallback == 0 || !HasAllRights(rights, request.fallback))) {
    AddViolation(name, "pin below the minimum");
  }
  for (const auto& [incarnation, other] : checker_.owners) {
    if (other != this && other->membership_.HasLease() &&
        (other->client_->GetRights(name) & GetConflictingRights(rights))) {
      AddViolation(name, "conflicting holders");
    }
  }
  if ((rights & kIntentRead) && !cached_versions_.contains(name)) {
    AddViolation(name, "grant without a block");
  } else if (rights & kIntentRead) {
    CheckVersion(name, cached_versions_[name], checker_.latest.Get(name).version);
  }
  co_return *std::move(pin);
}

void ModelOwner::Write(BlockNumber name, std::string_view contents) {
  if (!membership_.HasLease()) return;
  const Version version = membership_.GetVersionClock().IssueVersion();
  if (version <= checker_.latest.Get(name).version) AddViolation(name, "write at an old version");
  const Block block = contents.empty() ? MakeTombstone({name}, version)
                                       : MakeBlock(name, version, Buffer::CopyFrom(contents));
  log_.Apply(block);
  checker_.latest.Apply(block);
  if (cached_versions_.contains(name)) cached_versions_[name] = version;
}

Task<> ModelOwner::LockAndWrite(BlockNumber name, std::string contents) {
  const LockPin pin = co_await Lock({name, kModeX});
  Write(name, contents);
}

Task<Block> ModelOwner::Read(BlockNumber name, bool acquires_if_absent) {
  const Version expected = checker_.latest.Get(name).version;
  ReferenceRead request{name};
  if (acquires_if_absent) request.absent_lock_tag = 0;
  const Block block = std::get<Block>((co_await client_->ReadReferences(request)).value());
  CheckVersion(name, std::max(block.version, log_.Get(name).version), expected);
  co_return block;
}

Task<size_t> ModelOwner::Scan(BlockRange range) {
  const std::vector<Block> expected_blocks = checker_.latest.List(range);
  const Result<ScanPage> page = co_await client_->Scan({range}, /*collects_from_holders=*/true);
  CHECK(page.has_value());
  BlockMap scanned;
  for (const Block& block : page->blocks) scanned.Apply(block);
  for (const Block& expected : expected_blocks) {
    const BlockNumber name = expected.range.first;
    const Block actual = scanned.Get(name);
    if (checker_.latest.Get(name).version == expected.version &&
        log_.Get(name).version != expected.version && actual.data != expected.data) {
      AddViolation(name, "stale scan");
    }
  }
  co_return page->blocks.size();
}

void ModelOwner::OnBlockGranted(uint64_t /*tag*/, const Block& block) {
  const BlockNumber name = block.range.first;
  if (releasing_.contains(name)) AddViolation(name, "grant during PrepareRelease");
  if (!cached_versions_.emplace(name, block.version).second) AddViolation(name, "repeated grant");
}

Task<> ModelOwner::DelayRandomly() {
  co_await Sleep(extra_delay +
                 std::chrono::microseconds(membership_.GetLoop().GenerateRandom() % 1000));
}

Task<std::optional<Block>> ModelOwner::PrepareRelease(LockRelease release) {
  const BlockNumber name = release.name;
  releases.push_back(release);
  if (!releasing_.insert(name).second) AddViolation(name, "concurrent PrepareRelease");
  if (client_->GetRights(name) & release.dropped) AddViolation(name, "dropped rights are usable");
  co_await DelayRandomly();
  releasing_.erase(name);
  if (release.dropped & kIntentRead) cached_versions_.erase(name);
  const Block logged = log_.Get(name);
  if (!(release.dropped & kWrite) || logged.version <= storage_.home.Get(name).version) {
    co_return std::nullopt;
  }
  co_return logged;
}

Task<std::vector<Block>> ModelOwner::CollectBlocks(BlockRange range) {
  ++collect_count;
  const std::vector<Block> blocks = log_.List(range);
  co_await DelayRandomly();
  co_return blocks;
}

Task<> ModelOwner::WriteGroupHome(GroupId group) {
  const std::vector<Block> blocks = log_.List(GetGroupRange(group));
  co_await DelayRandomly();
  co_await membership_.WaitForLease();
  for (const Block& block : blocks) storage_.home.Apply(block);
}

}  // namespace wutong::lock
