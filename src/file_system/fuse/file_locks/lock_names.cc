#include "fuse/file_locks/lock_names.h"

#include <algorithm>
#include <array>

#include "base/bit_mixing.h"
#include "fuse/handover/saved_state.h"

namespace wutong::fuse {
namespace {

constexpr size_t kMaxRecentNameCount = LockNameRecord::kCapacity / 2;
constexpr size_t kFilterBitCount = LockNameMemory::kFilterBitCount;
constexpr size_t kBitsPerName = 4;

uint64_t ComputeKey(fs::InodeNumber directory, const std::string& name) {
  return EntryKey{FuseNodeId{directory}, name}.ComputeHash();
}

std::array<size_t, kBitsPerName> ComputeBitIndexes(uint64_t key, ThreadId process_id) {
  uint64_t hash = MixBits(key) + std::to_underlying(process_id);
  std::array<size_t, kBitsPerName> indexes{};
  for (size_t& index : indexes) {
    hash += kGoldenRatio;
    index = MixBits(hash) % kFilterBitCount;
  }
  return indexes;
}

void AddNameToFilter(std::span<char> bits, uint64_t key, ThreadId creator_id) {
  for (const ThreadId process_id : {ThreadId::kInvisible, creator_id}) {
    for (const size_t index : ComputeBitIndexes(key, process_id)) {
      char& byte = bits[index / CHAR_BIT];
      byte = static_cast<char>(byte | (1 << (index % CHAR_BIT)));
    }
  }
}

}  // namespace

void LockNames::RecordExclusiveName(const Request& request, fs::InodeNumber directory,
                                    const std::string& name, fs::InodeNumber inode) {
  RecordRemovedName(directory, name);  // A peer may have removed an earlier one.
  InsertCreation(ComputeKey(directory, name),
                 {.inode = inode,
                  .time = request.start_time,
                  .process_id = context_.processes.FindProcessId(request.call->thread_id),
                  .is_exclusive = true});
}

void LockNames::RecordRenamedName(const Request& request, fs::InodeNumber directory,
                                  const std::string& name, fs::InodeNumber inode) {
  std::optional<Creation> creation = ExtractCreation(ComputeKey(directory, name));
  if (!creation) {
    creation = {.time = request.start_time,
                .process_id = context_.processes.FindProcessId(request.call->thread_id)};
  }
  creation->inode = inode;
  InsertCreation(ComputeKey(directory, name), *creation);
}

void LockNames::RecordRemovedName(fs::InodeNumber directory, const std::string& name) {
  std::ignore = ExtractCreation(ComputeKey(directory, name));
}

Task<bool> LockNames::AppendBeforeRemoval(const Removal& removal) {
  TimePoint time = TimePoint::max();
  for (const std::string& name : removal.names) {
    time = std::min(time, FindCreationTime(ComputeKey(removal.directory, name)));
  }
  if (time == TimePoint::max()) co_return false;
  std::set<fs::InodeNumber> inodes = guarded_writes_.ListChangedFiles(time);
  inodes.erase(removal.omitted_inode);
  if (inodes.empty()) co_return false;

  std::vector<std::shared_ptr<void>> kernel_locks;
  kernel_locks.reserve(removal.kernel_locked_inodes.size());
  for (const fs::InodeNumber inode : removal.kernel_locked_inodes) {
    kernel_locks.push_back(guarded_writes_.RecordKernelLock(inode));
  }
  co_await guarded_writes_.CommitFiles(std::move(inodes), GuardedWrites::Completion::kAppended);
  co_return true;
}

Task<> LockNames::CommitBeforeRemovalByPeer(fs::InodeNumber inode) {
  std::set<fs::InodeNumber> inodes;
  for (const Creation& creation :
       std::ranges::subrange(creations_by_inode_.lower_bound({inode}),
                             creations_by_inode_.lower_bound({inode + 1}))) {
    inodes.merge(guarded_writes_.ListChangedFiles(creation.time));
  }
  inodes.erase(inode);
  // A commit can need a lock that the peer has pinned.
  co_await guarded_writes_.TryCommitFiles(std::move(inodes));
}

// Every write of this process follows these creations, so they need no time.
void LockNames::AttachMemory(std::shared_ptr<LockNameMemory> memory, bool is_new_mount) {
  CHECK(recent_names_.empty() && older_names_.empty());
  memory->names.slot_count = std::min<size_t>(memory->names.slot_count, LockNameRecord::kCapacity);
  SharedTable records(memory->names);
  for (const LockNameRecord& record : memory->names.ListRecords()) {
    InsertCreation(record.key, {.inode = record.inode, .process_id = record.process_id});
  }
  if (memory->has_evicted_names) {
    evicted_bits_.assign(memory->evicted_bits.begin(), memory->evicted_bits.end());
  }
  if (is_new_mount) memory->has_unknown_names = false;
  has_unknown_names_ = memory->has_unknown_names;
  has_loaded_names_ = std::exchange(memory->is_initialized, true);
  records_ = std::move(records);
  memory_ = std::move(memory);
}

void LockNames::DetachMemory() {
  records_ = {};
  memory_.reset();
}

// The filter serves a program that cannot read the memory, such as release 0.3.0.
SavedLockNames LockNames::SaveState() const {
  SavedLockNames saved{.evicted_bits = evicted_bits_, .is_stored = memory_ != nullptr};
  for (const std::map<Key, Creation>* names : {&older_names_, &recent_names_}) {
    for (const auto& [key, creation] : *names) {
      saved.evicted_bits.resize(kFilterBitCount / CHAR_BIT);
      AddNameToFilter(saved.evicted_bits, key, creation.process_id);
    }
  }
  return saved;
}

void LockNames::RestoreState(const SavedLockNames& saved) {
  if (saved.is_stored && has_loaded_names_) return;
  AddEvictedBits(saved.evicted_bits);
  for (const SavedLockNames::Name& name : saved.names) {
    RecordRemovedName(name.directory, name.name);
    InsertCreation(ComputeKey(name.directory, name.name),
                   {.inode = name.inode, .process_id = name.process_id});
  }
}

void LockNames::RecordCrash(bool has_stored_names) {
  if (has_stored_names && has_loaded_names_) return;
  has_unknown_names_ = true;
  if (memory_) memory_->has_unknown_names = true;
}

void LockNames::AddEvictedBits(std::string_view bits) {
  if (bits.size() != kFilterBitCount / CHAR_BIT) return;
  evicted_bits_.resize(bits.size());
  std::ranges::transform(evicted_bits_, bits, evicted_bits_.begin(), std::bit_or());
  if (!memory_) return;
  memory_->has_evicted_names = true;
  std::ranges::copy(evicted_bits_, memory_->evicted_bits.begin());
}

void LockNames::InsertCreation(Key key, const Creation& creation) {
  if (recent_names_.size() == kMaxRecentNameCount) {
    for (const auto& [old_key, old] :
         std::exchange(older_names_, std::exchange(recent_names_, {}))) {
      evicted_bits_.resize(kFilterBitCount / CHAR_BIT);
      if (old.inode != 0) creations_by_inode_.erase(creations_by_inode_.find(old));
      AddNameToFilter(evicted_bits_, old_key, old.process_id);
      if (!memory_) continue;
      memory_->has_evicted_names = true;
      AddNameToFilter(memory_->evicted_bits, old_key, old.process_id);
      records_.EraseRecord(old_key);
    }
  }
  if (creation.inode != 0) creations_by_inode_.insert(creation);
  recent_names_.emplace(key, creation);
  records_.StoreRecord({key, creation.inode, creation.process_id});
}

std::optional<LockNames::Creation> LockNames::ExtractCreation(Key key) {
  auto entry = recent_names_.extract(key);
  if (!entry) entry = older_names_.extract(key);
  if (!entry) return std::nullopt;
  records_.EraseRecord(key);
  const Creation& creation = entry.mapped();
  if (creation.inode != 0) creations_by_inode_.erase(creations_by_inode_.find(creation));
  return creation;
}

TimePoint LockNames::FindCreationTime(Key key) const {
  Creation creation{.time = TimePoint::max()};
  for (const std::map<Key, Creation>* names : {&recent_names_, &older_names_}) {
    if (const auto found = names->find(key); found != names->end()) creation = found->second;
  }
  // A rename can have refreshed an evicted name.
  const bool may_be_older = !creation.is_exclusive && (has_unknown_names_ || MayBeEvicted(key));
  return may_be_older ? TimePoint::min() : creation.time;
}

bool LockNames::MayBeEvicted(Key key) const {
  return !evicted_bits_.empty() &&
         std::ranges::all_of(ComputeBitIndexes(key, ThreadId::kInvisible), [this](size_t index) {
           return ((evicted_bits_[index / CHAR_BIT] >> (index % CHAR_BIT)) & 1) != 0;
         });
}

}  // namespace wutong::fuse
