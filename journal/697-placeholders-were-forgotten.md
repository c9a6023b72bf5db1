# Read errors during a repair left blocks with one copy

**Found by** an independent test of storage faults. Reads of a source failed during a repair, and worked again afterwards. `status` showed nothing, and the later loss of that source lost 368 closed files.

**Cause.** The target stores a placeholder for a block that its source cannot read. It kept no record of them, so only its next scrub pass or a read would have asked again.

**Fix.** The manifest lists each group's placeholders. A complete replica asks the others for those blocks every 10 s, and `status` shows `DISK_DAMAGED` while any remains.
Keeping the replica incomplete instead would leave a group with one truly lost block degraded for good, and `accept-loss` needs it healthy.

**Cost.** An extension of the manifest, of 9 B for each placeholder. Those that an earlier release wrote are still left to scrub.

**Tests.** `DamageTest.BlockThatWasUnreadableDuringAResyncIsCopiedLater`, `tests/reproductions/disks/load_transient_read_error_leaves_one_copy.py`.
