# File data in a damaged range is served

**Problem.** A disk lost an index leaf while the other replica's disk was removed. When that disk returned, its rows counted only if their digest equalled the lost leaf's. After one change, all 32 blocks of the test's leaf gave `EIO`, and `accept-loss` deleted them.

**Fix.** File data is written once, and its numbers are never reused. A data block that is present can therefore be deleted, but never out of date, and nothing reads a deleted one. A damaged range no longer hides such blocks, and `accept-loss` keeps them; it frees the unreferenced ones as orphans.

Unexpectedly, this often repairs the whole range: the substitute's later blocks are now copied too, and the digests then match.

**Not built: salvage of inodes and entries.** Nothing proves that those rows are current, so they may only go to `/lost+found`.

| Option | Why not |
| --- | --- |
| Count the range as a loss of its group, whose survivors are moved | It moves every file with a block in the group, to save about 30. |
| Serve the rows, and then move their files | An interrupted command leaves old contents under the original paths, unless the map records the ranges. |
| Read the hidden inodes, and write them back after the discard | Sound. It needs a request for hidden rows, a further kind of repair, and a feature level. |

**Tests.** `RemovedDiskTest` in `block_test`. [1520](1520-salvage-of-hidden-inodes.md) adds the salvage.
