# An unlock through a read-only descriptor ignored dropped writes

**Found by** a review of the client's code.

**Symptom.** A program held a `flock` through a read-only descriptor and wrote through another. The writes were dropped, and the unlock succeeded.

**Cause.** The unlock left a failed flush to be reported by the handle's state, and a drop fails only writable handles.

**Fix.** Releasing or downgrading an exclusive lock takes effect, and then reports the drop as `fsync` does.

**Cost.** None.

**Test.** `DurabilityPointTest.DroppedWritesFailAnUnlockThroughAReadOnlyHandle`.
