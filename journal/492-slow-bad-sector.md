# A sector that failed slowly was never repaired

**Found by** the independent test of the storage layer. A read that failed after 7 s took the disk offline each time,
was not counted, and left the file with one copy while health was `ok`.

**Cause.** The end of the disk's service cancelled the read before its error arrived. It also cancelled the scrub pass.

**Fix.** `DeviceQueue` completes a cancelled read. It remembers a failure that took over 1.25 s for 10 s, doubling to 10 minutes, or until the range is written,
and fails the reads that include the range at once. The block layer repairs those blocks as soon as the replica is complete again.
The delay starts short because the independent test of this fix found that one transient error otherwise hid a last copy for 10 minutes.
A stalled read that has not failed is no damage. After an attachment, scrub starts in 30 s if the store has seen any damage.

**Cost.** One more task for each read of the device.

**Tests.** `tests/reproductions/disks/storage_slow_bad_sector_never_repaired.py`, `SlowDiskTest.CancelledReadOfBadSectorIsRecordedAndNotRepeated`
and `DamageTest.SlowBadSectorIsRepairedAfterTheDiskReturns`.
