# Calls and round trips of the remote open

**Problem.** A peer's open and read of a new frame was 32% of a publish on 430 machines. These are simulated counts on 48 nodes, for a reader that calls the writer for nothing else. The calls omit the one for the bucket.

| Frame | Round trips: before | After | Calls: before | After |
| --- | --- | --- | --- | --- |
| 4 KiB | 2 | 2 | 2 | 1 |
| 64 KiB | 2 | 2 | 2 | 1 |
| 64 KiB in four extents | 3 to 5 | 2 | 5 or more | 1 |
| 256 KiB to 1 MiB | 3; 5 with a new bulk connection | Not changed | 2 | |
| 2 MiB; 8 MiB; 32 MiB, in reads of 128 KiB | 7; 9; 20 | Not changed | 4; 10; 34 | |

**Several extents.** They travel encoded in the one attachment, which has the inode's number. So no message changed. A reader of 0.3.0 caches that block and fetches the data as before, which a mixed cluster confirmed.

**The second call** was an acknowledgement, 1 s later, so that the master could free the grant. A benchmark whose reader always has the same writer shares it, and so never showed it.
A sender now drops an attachment once it has sent it, and a master may retain 10 KiB instead of 4 for each peer.

**The later release.** A node whose cache of locks is full releases one for each open. Such a release now waits up to 6 s for another call to its master, and a revoke sends it at once.
With 64 masters and a call to each every 2.5 s, the calls per acquired lock fell from 1.90 to 1.06. A larger cluster already deferred them for longer, so it gains less. A release that the master has asked for does not wait so.

**Tests.** `RemoteOpenCostTest`, also with a reset connection and a crash of the writer during the grant; `EvictedLocksTest`.

## Why it stays at two round trips

A reader knows only the name, so its first message goes to the name's bucket. The inode and the data are at the writer.

| Option, all on paper | Verdict |
| --- | --- |
| The bucket's master forwards the request to the writer | Three one-way trips instead of four, but one more call, and calls are what a loaded machine spends its core on. |
| The writer hands the inode and the data to the bucket's master | The data then moves once more, also for frames that nobody reads at once. The reader still needs the inode's lock before its `open` returns. |
| Allocate the inode in the bucket's group | The final name is unknown at the create, and inodes would no longer go home in runs. |
| Ask the node that published the reader's last frames, which still holds the bucket | One round trip, and exact. But it helps only fixed pairs of nodes, as benchmarks have them, and costs all others a call. |
| Attach more than 128 KiB | It would delay the lock messages on the foreground connection, which is why such reads use the bulk one. |

## The rest of a publish

An exclusive create, a `close` and a `rename` are each promised to be durable, and each waits for the previous one. So three records, and six flushes, are the minimum; the simulation counts 3.01 and 6.8.
A publish without a rename has 1.3 records, because the removal of its write mark leaves after 50 ms. A later timer would list more complete files after a crash ([1621](1621-primaries-relay-home-writes.md)).

A CPU profile of `end-to-end` on four nodes is flat: wake-ups and context switches take 21% of the samples, copies 3%, and no function of the node over 1.1%. Nothing was changed for it.
