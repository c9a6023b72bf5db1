# All nodes rename onto one name

**Found by** independent, model-run testing: 12 renames a second on 392 machines, with calls that grew with the nodes.

**Cause.** A rename found the target under its bucket's lock, and dropped that lock to take the target's inode first, as the lock order demands. By then the name had another inode.

**Fix.** In a shared directory, files are locked after the buckets. A timeout ends the deadlocks that this allows.

| Deadlock rule | Verdict |
| --- | --- |
| After a timeout, keep the file pinned and take the bucket in order | On paper: each node ahead in the bucket's queue then waits for that file and times out too, so one timeout costs one for every node. |
| After a timeout, wait for the file, unpin it, and start again | On paper: a file whose queue is longer than the timeout is never obtained. |
| **The same, with a timeout that doubles** | Chosen, until the doubling [livelocked](2057-exchange-of-file-and-directory-never-ended.md). |
| Drop the replaced file's link later, through an orphan record | Not tried. It saves one round trip, but changes the format, and a peer could see the old link count. |

The first version left `link` in the old order. Concurrent links and renames of one name then stalled for over two minutes in the simulation, because each link caused another, longer timeout.
So no call pins a file while it waits for a bucket. Release 0.3.0 does, which is why the new order needs feature level 4.

**Gain.** Each simulated node creates a file, renames it onto the name and reads that. The figures include the first create and the striping of the directory.

| Nodes | Serial round trips, before; after | Calls | The longest read, in round trips |
| --- | --- | --- | --- |
| 16 | 6.4; 5.1 | 51; 46 | 54; 42 |
| 64 | 7.9; 4.4 | 94; 65 | 290; 74 |

Real processes made 60.6 and 107.4 calls per rename on 16 and 64 nodes, and now make 59.1 and 62.9.

**The second bucket.** A trace of 200 simulated nodes showed handoffs of 3 to 5 round trips. The source's bucket had expired during the wait, and half of the nodes requested it after the target's.
A rename now pins it after 50 ms of waiting, until it is revoked. That took 200 nodes from 4.75 to 3.91 round trips, and from 71 to 78 calls.
Pinning it at once was rejected on paper: two nodes that swap names would deadlock until the next poll in each rename.

**What stands in the way of 100 a second.** Before that last step, 130 one-core machines made 52 renames a second, against 19 with release 0.3.0, in one run each. The last step was not timed.

- A handoff needs three round trips and a flush: half for the bucket's grant, one for the replaced inode, one for the record, and half for the release. At 3 ms each, that alone is the whole 10 ms.
- A reader that reaches the inode first adds one. One retry of a lookup instead of three saved only 0.1 round trips and 13 calls, and would show a link count of 0 more often, so it stays.
- The calls still rise from 46 on 16 nodes to 78 on 200, because more lookups use all their retries. That count has a bound.

**Cost.** A stalled file keeps its bucket pinned for 250 ms. The removal of a file whose lock takes longer than that needs several turns in its queue.

**Tests.** `HotNameCostTest.RenameAndRead`, `HotNameFaultTest.RenamesOutlastFailedHolderOfTarget` and `HotNameTest`.
