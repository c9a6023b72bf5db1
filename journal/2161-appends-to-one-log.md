# All nodes append to one log

**Found by** independent, model-run testing: 41 appends a second on 392 machines, and 81 calls for each on 64 nodes.

**Causes, and each change's gain.** Counted by `HotNameCostTest` on 64 simulated nodes, for one `open`, append and `close`:

| Change | Serial round trips | Calls |
| --- | --- | --- |
| Before | 3.48 | 75 |
| Waiting readers share one turn, and a write that a peer waits for needs no buffer mark (measured together) | 2.18 | 75 |
| A `close` skips the peers whose kernels need no refresh | 2.19 | 13.3 |

With 16 and 200 nodes, it now makes 10.3 and 15.6 calls. The limit of a design that moves the lock is 2 round trips: half for the grant, one for the log record, and half for the release.

1. **Readers.** Each `open` and `fstat` needs S, so readers and writers alternated in the queue. A reader behind a writer also got only IS, and queued again for S.
   Now the first reader's turn serves all waiting readers. Later ones wait behind the writers, so neither side starves.
2. **The mark.** A write waited for the record of its buffer mark, and the release then waited for the record of the data. If the lock is already revoked, the write now stores its data at once.
3. **The refresh.** [Each `close` called every holder of OPEN](1951-close-waits-for-the-readers-kernels.md), and nodes that wait for the lock are holders. A release of S now carries the smallest file size for which that node needs the call:
   none without a readable handle, any with cached pages, and otherwise one above its kernel's size. That stays true until the node gets S again, and no peer changes the file before it has released that too.
   A master without the value, such as a new one or one of release 0.3.0, lists the node.

| Option for the refresh | Verdict, on paper |
| --- | --- |
| A lock right for readable handles | All eight bits are in use, and each first `open` would need a further request. It would not help nodes that wait for a file lock with `O_RDWR`. |
| A right for write-only handles | Nodes between their lookup and their `open`, and for 2 s after a `close`, would still be called. |

**Real processes,** with a round trip of 4 ms, in calls per operation on 16 and 64 nodes: appends went from 31.6 and 77.3 to 11.4 and 16.1.
130 one-core machines made 94 appends a second before the third change, in one run. That change was not timed.

**Increments under `flock`** went from 39.3 and 69.8 calls to 24.8 and 31.9. Their handoff still takes 8.1 round trips. Requesting X instead of S with the file lock, if the node lacks S, gave 6.2, and was dropped:
for a lock file that nobody writes, each such request revokes the S of all others, so every later handoff would pay two round trips that it does not pay now.

**Cost.** 8 bytes for each holder at a master, and up to 15 in a release. An idle peer no longer gives up OPEN at a refresh, so each `fsync` of a file that a peer has had open asks the master.
Nodes that follow a growing file are still all called.

**Tests.** `HotNameCostTest`, `LockStateTest`, and `HotNameFaultTest.ClosedAppendsAreStoredOnce`, with a crash and a fence at each step.
