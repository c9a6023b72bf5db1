# Resync without snapshots

The store has no snapshots, and the source keeps taking writes while it lists. Three things can go
wrong. Each has a test that fails without its rule.

| Problem | Options | Chosen |
| --- | --- | --- |
| The target must tell a deleted block from one written after the listing. | The horizon when it compares; the source's stored floor; the source's horizon when the resync begins | The last (`snapshot_floor`). The first deletes acknowledged writes. The stored floor is safe but old, because idle nodes do not raise it, so abandoned writes would stay on one replica. |
| The source drops a tombstone above that floor before listing it, and the target keeps the block. | Return a floor with each page, and retry if it moved; keep the floor still | The floor stays still while a member resyncs (`pinned_floor`). Tombstones accumulate for that long. A substitute does not hold it. |
| A dead writer's record and data reach only the source, after the target has passed the data. The target copies the record alone. | Wait until the horizon passes every copied version; have the source track recent atomic writes; order the copy | List the record range first and copy it last (`commit_records_last`). Waiting would let one stalled recovery block every resync. Tracking misses writes from before the join. The price is that the block layer knows one index boundary. |

A node that returns after its group was merged without it is resynced like any other, which deletes
the blocks that only it has. Keeping them would make reads depend on the replica that answers.
Merging them back would mix two histories of the same metadata.

If the only copy of a block is corrupt, the target stores a block with a wrong checksum at the same
version. Refusing to finish would leave the whole group with one copy, and skipping the block would
make it read as absent.

## Measurements

- With 100,000 blocks in a group, an absence with 0, 10 and 100 overwritten blocks (and as many
  discards) copied exactly those blocks' bytes, and listed at most one digest leaf per change.
- Cold start after a power loss of all nodes, in simulated time, which charges nothing for CPU:
  3.3 s for 16 and 100 nodes, 3.5 s for 600, with one block per group.
- 16 real processes after SIGKILL, on one shared 32-core machine at a load average of 65: 4.7, 4.0
  and 3.8 s until `wutong local up` reported a healthy cluster.
- Of 100 random fault seeds, 6 fail without `merge_floor`, 6 without
  `merge_covers_past_write_sets`, and none without `write_set_epoch`, which only its directed test
  covers.
