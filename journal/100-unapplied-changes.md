# Local changes that the kernel has not applied yet

**Problem.** The kernel updates its caches after a write, unlink or rename in the caller's thread. Until that thread runs, a peer
can see the change while other local processes get the old state. Giving up X for S invalidated nothing, and a peer reads the
buckets of a shared directory without taking any lock from this node. `wutong rm -r` had the same window for a whole batch.

| Option | Verdict |
| --- | --- |
| Invalidate before each reply, as was done for `SETATTR` | One system call per write. It cannot work for names, because the notification needs the directory lock that the caller holds. A truncation also makes the kernel ignore new sizes until it ends, so an open descriptor still read the old bytes. |
| Invalidate at every downgrade | The same gaps, and one `GETATTR` more after each. |
| Keep the locks pinned until the caller has run | Needs a `/proc` read per call, and pins do not stop reads without a lock. |
| **Record each change until its thread's next request; act only if a peer asks before that** | **Chosen.** |

Recording is a vector insertion. When a peer asks, attributes are invalidated, which never waits. The peer waits for the caller
only if a changed name had an unexpired timeout, or if a descriptor can read cached pages. A publish has neither: its names are in
a directory that has just changed, and its only descriptor bypasses the page cache. The `SETATTR` notification is gone again.

## What the tests showed

- **The first tests passed on the old code.** They ran their real-time hog on the last core, which on this machine handles the
  disk's interrupts. Every flush then waited for the hog, so the peer saw nothing until the caller had run. The older tests of
  starved callers used the same core. The hog now takes the core with the fewest device interrupts; 18 of 20 cases then failed
  on the old code. The other two are the `SETATTR` cases.
- The campaign had found only the `chmod` case, by luck. It now makes some changes from an idle-priority thread on a busy core,
  and all clients poll the file that is being changed. Starving the existing, rare changes of names found nothing in 198,474
  operations. With polling, the old code had 1,019 `stale` and 3,289 `missing` reads in 250,818.
- The wait for a caller ends with `INC_EPOCH` after 100 ms, which detached a tmpfs on a subdirectory. The node now reads its mount
  table first, and waits instead, as on older kernels.

## Cost

FUSE requests per operation on three nodes, one thread, three alternating runs. No peer waited for a caller in any of them, and the
count of invalidations did not change.

| Operation | Before | After |
| --- | --- | --- |
| Create, write, close and rename, from one node | 8.003 | 8.003 |
| The same from three nodes in one directory | 8.72 to 8.80 | 8.72 to 8.80 |
| A miss, then a read of an asset | 3.161 | 3.161 |
| Rewrite on one node, read on the next | 12.03 to 12.04 | 12.03 to 12.04 |

The campaign's starvation was unbounded at first. On a saturated machine, renames then took up to 8.5 s around single faults, and
were reported as stalls. With a bound of 0.2 s the longest was 3.6 s, and the old code still had 3,718 violations in 180,250
operations. The final code had none in 751,060 operations and 22 faults.
