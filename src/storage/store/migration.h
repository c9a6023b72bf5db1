#pragma once

#include "store/format.h"
#include "store/open_store.h"

namespace wutong::store {

// Copies `options.format1_index` into free pages of `disk`, and then replaces the superblock. A
// crash before that leaves the format-1 store as it was. The journal has the same format, and stays
// for the caller to replay. Returns the new superblock.
Task<Result<Superblock>> MigrateFromFormat1(EventLoop& loop, Disk& disk, DiskLayout layout,
                                            StoreOptions options);

// Fails as the migration of `disk` would. Writes only free pages, so the disk keeps format 1.
// Succeeds for any other disk.
Task<Result<>> CheckMigration(EventLoop& loop, Disk& disk, StoreOptions options);

// Deletes `index` if it belongs to the migrated disk `disk_id`.
Task<> DeleteFormat1Index(std::shared_ptr<Format1Index> index, uint64_t disk_id);

}  // namespace wutong::store
