# A full substitute keeps its tombstones of file data

**Problem.** At 100% of its capacity, a substitute dropped its tombstones of file data (entry 471). If the primary's disk was then lost, the merge with the absent disk revived the deleted blocks.
They used space for good, and `fsck` reported them. `FullSubstituteTest` in `block_test` shows it.

| Option | Outcome |
| --- | --- |
| Mark the group, and free its orphans after a merge | Not built. Only a scan of the whole file system finds the owner of a data block, so a node would run `fsck` and discard blocks without an operator. |
| **Do not drop them** | Chosen. The drop predates entry 690, which joins runs of tombstones, replaces a full substitute and paces the discards. |

`leads_deletion_fails_substitute_disk`, for which the drop was added, deletes 6,400 files of 22 runs each. In alternating runs on 4 cores, that took 20, 12 and 40 s without the drop, and 33, 27 and 19 s in the previous release.
The programs also differ in the fill limit of repairs.

**Cost.** If deleted files alternate with kept ones and no other disk has room, deletion waits for the absent node after fewer files, since their data tombstones stay too.
