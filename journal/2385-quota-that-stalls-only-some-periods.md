# A repair near a disk's quota kept stalling reads

**Found by** `RepairGetsLargerShareWithinLargerLatencyBound`, after an unrelated change of timing: a p99 of 38x. [Entry 1683](1683-paced-listings.md) had seen that number too.

**Cause.** Reads of 25 MiB/s and the repair's minimum of 24 MiB/s exceed a quota of 50 MiB/s only in some periods. The limiter required five stalls in consecutive periods, and reads suffered up to 16 until then.
That case passed with 6 of 12 seeds, so the test had passed by luck.

**Fix.** Stalls count if they are a multiple of the period apart, up to 5 s, within 2 ms. The case passes with 20 of 24 seeds; the others have a p99 of 2x to 12x instead of about 40x.

**What remains.** The five stalls themselves can exceed 1% of the test's reads. Fewer would mistake busy cores for a quota.

**Cost.** Random stalls pass for a quota about as rarely as before; this is computed, not measured.
