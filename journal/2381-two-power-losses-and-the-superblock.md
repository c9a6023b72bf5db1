# Two power losses could garble every copy of the superblock

**Found by** reading, in [entry 1342](1342-superblock-copies-take-two-flushes.md).

**Cause.** One power loss garbles the second and third copy. The next opening began by rewriting the first, which was the only valid one.

**Fix.** If the second copy is not current, it is written first. During each flush, one of the first two copies is then valid and is not being written. The check before each checkpoint sets the same flag, which covers bad sectors beside one power loss.

**Cost.** One read of 4 KiB at an opening.

**Test.** `DamageTest.TwoPowerLossesThatGarble*` in `store_test`.
