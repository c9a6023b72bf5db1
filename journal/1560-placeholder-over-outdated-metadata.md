# A placeholder replaced an outdated inode

**Problem.** Seed 250001042 reported that a placeholder had deleted the last valid copy of an inode, at version `4f`. Its history and `fsck` were clean.

A power loss had interrupted the home write of version `7c`, which reached one disk. That copy was then corrupted, and a merge copied it as a placeholder over `4f` on another disk.
The log still had `7c`, and its replay replaced the placeholder.

| Option | Outcome |
| --- | --- |
| Keep the older copy | It is valid, but outdated: a durable record has replaced it, so serving it would be a wrong answer. |
| **Let the checker accept this for metadata** | Chosen. A placeholder of the acknowledged version, a tombstone, and any replacement of file data or of a log block still count. |
