// What a store of format 1 keeps outside its journal and data pages. Only the migration reads it.
#pragma once

#include <compare>
#include <filesystem>
#include <memory>

#include "store/range_tombstones.h"

namespace wutong::store {
namespace format1 {

inline constexpr uint64_t kMarkerOffset = kPageSize;
inline constexpr std::string_view kMarkerMagic = "WUTONGCM";

// Bounds the `checkpoint_number` of an index that matches the disk.
struct CheckpointMarker {
  uint64_t completed_number = 0;
  uint64_t started_number = 0;
};

// The other tables are derived from these.
enum class Table : uint8_t {
  kHeader = 0,  // One IndexHeader.
  kGroups = 1,  // A GroupRow by group id.
  kBlocks = 6,  // An Entry by block number.
};

struct IndexHeader {
  uint64_t disk_id = 0;
  uint64_t checkpoint_number = 0;
  uint64_t replay_sequence = 0;
  uint64_t replay_offset = 0;
  uint64_t write_counter_offset = 0;
  uint64_t inline_bytes = 0;
};

struct GroupRow {
  Version floor = 0;
  std::vector<RangeTombstone> range_tombstones;
  std::optional<std::array<uint64_t, 3>> first_expiry_key;
  bool is_partly_dropped = false;
  std::vector<RangeTombstone> unswept_ranges;
};

}  // namespace format1

// The index of a format-1 store. Its calls block, and are thread-safe.
class Format1Index {
 public:
  using Rows = std::vector<std::pair<uint64_t, Buffer>>;

  virtual ~Format1Index() = default;

  // Returns the rows from `first_key` on in ascending order; fewer than `max_row_count` only at the
  // end of the table. A missing index has no rows.
  virtual Result<Rows> ListRows(format1::Table table, uint64_t first_key, size_t max_row_count) = 0;
  // If a crash interrupts it, the next ListRows completes it.
  virtual Result<> Delete() = 0;
};

// Opens the RocksDB database in `directory` when it is first used, and only for reading.
std::shared_ptr<Format1Index> MakeFormat1Index(std::filesystem::path directory);

}  // namespace wutong::store
