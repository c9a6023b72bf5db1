# `accept-loss` deleted files whose inodes a replica still had

**Problem.** A returning disk can have rows of an index range that every replica counts as damaged ([1344](1344-file-data-in-a-damaged-range.md)). Nothing proves that they are current.
`accept-loss` overwrote them with tombstones, and so deleted about 30 files for each leaf, although most rows had not changed.

| Option | Verdict |
| --- | --- |
| The command reads the hidden inodes, and writes them back after the discard | The plan of 1344. An interruption between the two loses them, and the next run frees their data. |
| The command copies them to new inodes in `/lost+found` first | The root may be in the same range, and a repeated run gives one data block two owners. |
| The replica that discards the range first stores each hidden block again, marked, with a version above the tombstone's | Chosen. Every step can be repeated, and the mark is in the block, so the map records nothing. |

A marked inode counts as a survivor of a loss, so the existing code refuses to read it and moves it. A map page can be hidden while its inode is intact. It gets another format tag,
which readers reject, and a repair then marks the inode and restores the page in one transaction. A check of `allocated_bytes` alone would not reveal a page from before a partial punch.

Old directories and buckets are not salvaged: they would give files their former paths outside `/lost+found`. Their children are reattached by number, as before.

**A wrong guess.** The search for survivors was skipped unless the map counted a lost group or log, so the first version left the files unreadable in place. It now always runs.

**Tests.** `HiddenBlockTest` in `sim_test`, and `RemovedDiskTest.SuppliesMetadata*`.
