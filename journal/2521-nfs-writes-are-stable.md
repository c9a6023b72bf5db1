# Two NFS clients shared one report of lost writes

**Found by** reading the fix of [entry 2365](2365-lost-writes-through-nfs.md). After a crash, only the gateway's first COMMIT failed, so a second client could confirm lost data.

**Cause.** Ganesha acknowledged writes that the node had only buffered, and a COMMIT does not show its client.

| Option | Verdict |
| --- | --- |
| Fail every COMMIT until a release | A recovered database would be unusable. Not built. |
| Change the server's write verifier, so that clients send their data again | Ganesha derives it from its own start. Not built. |
| **`NFS_Commit = true` in the shipped export** | Ganesha calls `fsync` on the writing descriptor before each reply, so no acknowledged write can be lost. The Samba share already [does the same](2400-smb-close-confirmed-a-lost-file.md). |

**Cost.** Three alternating runs of `nfs-cp` on one loaded machine, in seconds. That client sends one write at a time, which is the worst case; Linux's client was not measured.

| | Before | Stable writes |
| --- | --- | --- |
| One file of 200 MiB | 0.58, 0.52, 0.56 | 1.56, 1.43, 1.63 |
| 50 files of 20 KiB | 0.52, 0.84, 0.78 | 0.54, 1.07, 0.78 |

An existing gateway needs the new line, because the node does not enforce it.

**Test.** `test_acknowledged_nfs_write_survives_crash`.
