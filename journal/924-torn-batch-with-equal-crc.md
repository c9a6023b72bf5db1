# A torn journal batch passed its checksums

**Found by** an independent test of power losses.

**Symptom.** After one machine's power loss, a closed file on that replica contained records of a deleted file, and health was `ok`.

**Cause.** Both files consisted of records that end with their own CRC32C. All such data of one size has the same CRC32C, so the replay took the old sectors of a torn batch for the new ones.

**Fix.** A record carries the XXH3 hash of its data pages, and a batch that of its records. A replay verifies both for a batch without a successor.
Dropping every such batch instead would lose acknowledged writes of earlier releases, and those whose commit marker is damaged.

**Cost.** Each replica hashes each written byte once more. Both hashes are appended fields, and batches of earlier releases have none.
A later read still has only the CRC32C, so it cannot detect a disk that returns such old sectors despite a flush.

**Tests.** `DamageTest.TornLastBatchIsDroppedEvenIfItsOldBytesHaveTheSameCrc` in `store_test`, `tests/reproductions/disks/core_power_loss_accepts_old_crc_records.py`.
