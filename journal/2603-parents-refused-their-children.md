# A parent in the cooperative cache refused its children

**Found by** restoring a loosened test. `ColdReadTest.ParentsSupplyBlocksAfterTheirOwnReadsHaveEnded` had been given twice the memory. With its former budget, it failed in 9 of 40 seeds.

**Cause.** A block that a parent fetched for a child counted as its own read-ahead, which may fill half of the cache. Nobody on that node read it, so it kept that space for 1 s. The child then asked a replica about each further block of its segment.

**Fix.** Such a fetch may use the whole cache, and its block counts as consumed once it has arrived.

| Variant | Failing seeds of 40 | 24 readers of 128 MiB, budget 256 MiB, two seeds: time; misses |
| --- | --- | --- |
| Before | 9 | 2.15 and 2.32 s; 79 and 125 |
| Only counted as consumed | 7 | 2.09 and 2.46 s; 29 and 138 |
| Also without any bound | 0 | 2.06 and 2.11 s; 25 and 70 |

The last variant could exceed the memory budget, so the fix bounds it by the cache's size. Only the test was run with that bound, and no real nodes were measured.

**Test.** That one, with its former budget and 12 seeds, of which 1, 9 and 12 failed before.
