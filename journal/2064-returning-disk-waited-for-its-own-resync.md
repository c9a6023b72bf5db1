# A returning disk with a lost index leaf never ended its resync

**Found by** an independent, model-run test of [entry 2383](2383-returning-disk-verifies-its-copy.md). Health stayed `ok`, and nothing was lost. No release has it.

**Cause.** The verification before the resync met a journalled row in the leaf's range, and waited for that range's repair. On an incomplete replica, only the resync repairs it.

**Fix.** The verification skips such a block. It costs nothing.

**Test.** `DamageTest.ReturningDiskWithLostLeafDisplacesItsReplacement`.
