#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

namespace wutong::store {

struct IndexKey {
  uint8_t table = 0;
  uint64_t high = 0;
  uint64_t low = 0;

  friend auto operator<=>(const IndexKey&, const IndexKey&) = default;
};

// New values by key. An empty value deletes its key.
using IndexChanges = std::map<IndexKey, Buffer>;

struct IndexPage {
  std::vector<std::pair<IndexKey, Buffer>> rows;
  std::optional<IndexKey> resume_key;  // Set if the scan stopped early, possibly with no rows.
};

// The ordered key-value store that locates the blocks of one disk. An absent key reads as an empty
// value. Every call except GetIfCached may block, and is made through EventLoop::Offload.
class Index {
 public:
  virtual ~Index() = default;

  // Returns nullopt if the answer requires disk I/O.
  virtual std::optional<Buffer> GetIfCached(IndexKey key) = 0;
  virtual Result<Buffer> Get(IndexKey key) = 0;
  // Lists the keys in [first, last] from one snapshot, with a bounded amount of work.
  virtual Result<IndexPage> Scan(IndexKey first, IndexKey last, size_t max_row_count) = 0;
  // Atomic. A crash keeps a prefix of the calls made since the last Sync.
  virtual Result<> Apply(const IndexChanges& changes) = 0;
  virtual Result<> Sync() = 0;

  // Returns when the device under the index has answered one small read, even with an error. Waits
  // for no cache, lock or compaction of the index.
  virtual void ProbeDevice() = 0;
};

// Opens or creates the RocksDB database in `directory`, whose parent must exist. Blocks.
Result<std::shared_ptr<Index>> OpenRocksDbIndex(const std::string& directory,
                                                size_t memory_budget_bytes);

// What a memory index keeps across a simulated crash. Copy it together with the simulated disk.
struct MemoryIndexState {
  std::map<IndexKey, Buffer> rows;
  uint64_t open_count = 0;
};

// A deterministic, single-threaded index for simulation. Opening `state` again discards the
// unsynced changes, and makes every call on the earlier instance fail.
std::shared_ptr<Index> OpenMemoryIndex(std::shared_ptr<MemoryIndexState> state);

}  // namespace wutong::store
