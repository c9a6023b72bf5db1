# Can a merge without one replica lose an acknowledged write?

**Problem.** A node that returns after its group was merged without it is resynced, which deletes the
blocks that only it has. A merge covers every past write set, so such a block is an acknowledged write
only if a disk that the merge relied on was old and not recognized. Two executions did that; each is
now a test that reads the old value without its rule.

| Execution | Why the write counter missed it | Rule |
| --- | --- | --- |
| A disk is copied while its node is down. The node starts, acknowledges a write, and loses power. It boots from the copy. | The controller stored counters every 2 s. | `join_raises_write_counter`: the first join of a process raises the counter to 2^20 times the tick, and the controller stores it before the first lease. |
| The consensus store and one disk are both restored. | The stored counters are as old as the disk. | `restore_distrusts_write_counters`: after a restore, a merge needs two nodes of each write set, or the operator. |

Adding 1 at each start was rejected: an old copy reaches the stored value by being started, and two
copies of one disk that have both run cannot be ordered.

**Merging the latecomer instead**, as first designed, does not close the gap. The newest writes are
log records, and the log's end has been committed in the map by then. Blocks that do merge would
change under locks, and would compete with numbers that the rolled-back counters have reissued.

**What remains.** A disk that loses writes of its *running* incarnation, and only those of its last
2.5 s (a snapshot of a running machine, or a drive that ignores flushes), while the other replica stays
away for over 30 s. No live node then knows that the writes existed. Closing that needs either a
consensus round per write, or no automatic merge after a power loss that kills one node.
