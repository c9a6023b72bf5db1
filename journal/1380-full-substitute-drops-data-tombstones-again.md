# A full substitute drops its tombstones of file data again

**Problem.** After [entry 1345](1345-full-substitute-keeps-data-tombstones.md), `leads_deletion_fails_substitute_disk` once exceeded its 68 s.
In three more runs, the deletion took about 20, 18 and 55 s. In the failed run and the slow one, the small disk had started with 2 groups instead of 8 or 9.

**Probable cause.** From 99% on, discards are paced to about 1,700 a second, so the script's 141,000 runs take up to 80 s. In both slow runs, resyncs that could not finish kept filling the reserve.
Dropping tombstones is one way for the disk to return below 99%.

| Option | Outcome |
| --- | --- |
| Keep such resyncs out of the reserve | Not built. `MayUseReserve` trusts `remaining_bytes`, which covers only the current listing if the disk already has rows of the group. |
| **Revert entry 1345** | Chosen, because it restores the released behavior. Eleven runs on 4 overloaded cores took 7 to 50 s, and three of the release 13 to 61 s. None started with 2 groups, so they do not prove the cause. |

With entry 1345, the script failed in both whole CI runs. After the revert, 20 more runs beside other load passed within 38 s; one started with 2 groups, and one with 3.

**Cost.** A merge can revive data blocks that no file uses. `FullSubstituteTest` is an expected failure.
