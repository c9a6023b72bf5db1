#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "lock/lock_client.h"
#include "lock_testing/model_storage.h"

namespace wutong::lock {

class ModelOwner;

// What the owners of all nodes share: the expected state, and the violations that they have found.
struct LockChecker {
  BlockMap latest;  // Every write that has been made.
  std::map<Incarnation, ModelOwner*> owners;
  std::vector<std::string> violations;
};

// A LockOwner with a cache and a log, and operations that check what they observe. It writes blocks
// home only in WriteGroupHome, so nearly every transfer depends on staging.
class ModelOwner final : public LockOwner {
 public:
  // `log` outlives the process; recovery applies it to the home copy.
  ModelOwner(cluster::Membership& membership, ModelStorage& storage, LockChecker& checker,
             BlockMap& log, LockClientOptions options);
  ~ModelOwner() override;

  LockClient& GetClient() { return *client_; }

  // Acquires a lock, and checks mutual exclusion and, under kRead, the cached block.
  Task<LockPin> Lock(LockRequest request);
  // Logs new contents, or a tombstone if `contents` is empty. The caller pins a lock that covers
  // `name`. Checks that the new version is the highest.
  void Write(BlockNumber name, std::string_view contents);
  Task<> LockAndWrite(BlockNumber name, std::string contents);
  // These check that the result includes every write that preceded the call.
  Task<Block> Read(BlockNumber name, bool acquires_if_absent = false);
  Task<size_t> Scan(BlockRange range);

  void OnBlockGranted(uint64_t tag, const Block& block) override;
  Task<std::optional<Block>> PrepareRelease(LockRelease release) override;
  TimePoint GetOpenDeadline(BlockNumber /*name*/) override { return open_deadline; }
  Task<std::vector<Block>> CollectBlocks(BlockRange range) override;
  Task<> WriteGroupHome(GroupId group) override;

  Duration extra_delay{};  // Of PrepareRelease, CollectBlocks and WriteGroupHome.
  TimePoint open_deadline;
  std::vector<LockRelease> releases;
  int collect_count = 0;

 private:
  Task<> DelayRandomly();
  void CheckVersion(BlockNumber name, Version actual, Version expected);
  void AddViolation(BlockNumber name, std::string_view description);

  cluster::Membership& membership_;
  ModelStorage& storage_;
  LockChecker& checker_;
  BlockMap& log_;
  std::map<BlockNumber, Version> cached_versions_;
  std::set<BlockNumber> releasing_;
  std::unique_ptr<LockClient> client_;
};

}  // namespace wutong::lock
