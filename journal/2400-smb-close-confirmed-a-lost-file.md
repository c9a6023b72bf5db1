# `cp` through Samba exited with 0 for a file that a crash had emptied

**Found by** independent, model-run testing with Linux 6.1's SMB client. The gateway's node crashed between the last write and the `close`.

**Cause.** Samba acknowledged a write that the node had only buffered. The client sends no FLUSH at `close`, and discards the error of SMB's CLOSE, so no later reply can report the loss.

**Fix.** The shipped share has `strict sync = yes` and `sync always = yes`: Samba calls `fsync` before it acknowledges a write.

**Cost.** Seconds for `smbclient`, with three nodes on four cores and one disk, in three alternating runs:

| Load | Before | After |
| --- | --- | --- |
| One file of 128 MiB | 0.35, 0.36, 0.31 | 0.43, 0.43, 0.48 |
| One file of 32 MiB, with `iosize 65536` | 0.15, 0.14, 0.15 | 0.21, 0.20, 0.23 |
| 200 files of 60 kB | 1.49, 1.68, 1.72 | 1.65, 1.48, 2.28 |

`smbclient` has several writes in flight. A program that waits for each small write pays a whole commit for each, which was not measured, nor were slower disks.

**Not covered.** The option concerns writes. An `ftruncate` after the last write passes `test_successful_close_confirms_final_size`, but nothing shows that it is durable at its reply.

**Tests.** `test_acknowledged_smb_write_survives_crash`, and `test_successful_close_confirms_saved_file` with Linux's clients.
