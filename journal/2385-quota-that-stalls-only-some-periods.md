# A repair near a disk's quota kept stalling reads

**Found by** `RepairGetsLargerShareWithinLargerLatencyBound`, after an unrelated change of timing: a p99 of 38x. [Entry 1683](1683-paced-listings.md) had seen that number too.

**Cause.** Reads of 25 MiB/s and the repair's minimum of 24 MiB/s exceed a quota of 50 MiB/s only in some periods. The limiter required five stalls in consecutive periods, and reads suffered up to 16 until then.
That case passed with 6 of 12 seeds, so the test had passed by luck.

**Fix.** Stalls count if they are a multiple of the period apart, up to 5 s, within 2 ms. Three suffice for 20 s if the bytes before each agree within 5%.

| Rule | Seeds with a p99 over 1.5x |
| --- | --- |
| Five consecutive periods | 6 of 12 |
| Five at multiples of the period | 4 of 24; 11 of 32 after another change of timing |
| The same, and 80% of the free quota after three | 18 of 32. That rate still stalls, and postpones the fifth. |
| **The same, or three after equal bytes** | 3 of 32 |

**What remains.** Three stalls can exceed 1% of the test's reads, so a change of timing can still fail it. Two would mistake busy cores for a quota.

**Cost.** Ten random stalls a second pass for a quota about every 5 minutes, which then halves a repair's minimum rate for 20 s. This is computed, not measured.
