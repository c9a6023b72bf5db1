# After a restore of the whole cluster, old file handles open other files

**Found by** an independent, model-run test of the runbook: appends through 40 of 40 handles changed unrelated frames.

**Cause.** A handle holds only the inode's number. Counters skip a fixed amount after each merge. If the cluster was started once after its backup, the restored cluster skips the same amount, and issues the same numbers.

**Options.** I worked these through against the code, and built none. [Entry 2220](2220-generation-of-file-handles.md) has the fix.

| Option | Obstacle |
| --- | --- |
| A random generation in each inode | The node opens the kernel's inodes by node id, to refresh sizes and write back mappings, and would need every generation, also after a crash. A wrong one silently skips that step. |
| A random generation for each mount | Exact, but every reboot of a gateway would make all its clients' handles stale. |
| A random skip | In half of the cases the new counter starts lower, and later runs through the lost numbers. |
| A skip that grows with the time since the last reservation | No margin for a group that had no header at the backup, or after further starts. |
| A random value in the header of group 0, renewed at each merge, which a mount takes as its generation | Exact, and keeps handles across a gateway's reboot. It must be read before a mount's first entry, outlast restarts and crashes, and stay 0 below feature level 4. **This is the one to build.** |

Until then, the runbook has the operator unmount NFS clients.

**Test.** `RestoredSnapshotTest.InodeNumbersAfterAnEarlierStartAreNotIssuedAgain` is an expected failure.
