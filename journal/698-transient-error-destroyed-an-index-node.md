# A transient read error destroyed the last copy of an index node

**Found by** an independent test of storage faults. With one machine lost, reads of some index pages failed for a few seconds on another. Their files stayed unreadable for good, although no byte was damaged.

**Cause.** A node whose two copies had failed once was never read again, and the next edit on its path freed its pages.

**Fix.** The edit only detaches the node: the manifest keeps its pointer, and its pages stay in use. A complete replica reads it again every 5 s unless another replica has supplied the range, and so does each opening.
The rows of a readable node return to the tree, and its range is no longer damaged.

**Why it is safe.** Rows return by version, and tombstones do not expire in a damaged range. A block can vanish without a tombstone only by a prune, or while the disk is out of the write set.
A prune in the range, and the end of a resync, therefore give the detached nodes up. A rebuild of the space map would free the pages below an unreadable node,
as a second test found. The opening therefore keeps the stored map then, and gives the nodes up only if that is damaged too.

**Cost.** An extension of the manifest. While a range is lost on every replica, each has a checkpoint and two failed reads per node every 5 s.

**Tests.** `TransientDamageTest`, `tests/reproductions/disks/load_transient_read_error_destroys_last_copy.py`.
