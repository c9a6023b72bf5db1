# Removing hard links with a node down hung every mount

**Found by** an independent test of storage faults. On disks that were 77% full of 7 KB files, removing each file's second link, or truncating each by a byte, blocked `unlink` on all nodes.

**Cause.** Those calls store the inode anew on the substitute, with its inline data, and had no space check. A stalled home write then repeated its old blocks, and never sent the later tombstones that would have freed the space.

**Fix.** A truncation, a hole or the removal of a link that leaves over 512 B in the inode fails with `ENOSPC` while an incomplete replica is overfull and has under 4 MiB left.
A writer counts a disk as full from its first refusal. A stalled group gets its later tombstones every second, and its write then restarts with the current blocks.

**Cost.** `unlink` and `truncate` can fail on a full, degraded cluster. The change must be on two machines, and the second has no room for it. Removing a last link, or truncating to 0, never fails, and frees that room.

**Test.** `FullClusterTest.RemovalsThatKeepInlineDataEndWithEnospcOnAFullSubstitute`.
