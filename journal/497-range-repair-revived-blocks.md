# The repair of a damaged range revived deleted blocks

**Found by** the independent test of the storage layer, and the one that followed up its leads. Unlinked names returned, and `fsck` found orphaned blocks.

**Cause.** A returning disk cannot prune inside a range that its source has lost, and the source's tombstones there had expired. The source was then refilled from that disk.

**Fix.** Tombstones do not expire inside a damaged range, and a resync copies them also below the floor. The target does prune blocks that are later than every lost version, because the source knows their state.

**Cost.** Those tombstones stay until the range is repaired.

**Tests.** `storage_range_repair_revives_blocks.py` and `leads_range_repair_revives_names.py` in `tests/reproductions`, and `RandomDamageTest`.
