# Round trips under the kernel's directory lock

**Problem.** On 430 machines, the create was 88% of the burst. The kernel holds a directory's lock exclusively from the lookup of a new name until the reply to `CREATE`.
Both waited for a round trip, the bucket's lock and the record of [`O_EXCL`](479-exclusive-creates.md), so the threads of a node took turns.

`CreateCostTest` counts round trips for each file of a thread, on 48 simulated nodes. The limit is 3 with `O_EXCL` and 2 without, including the `close`.

| Variant | 1 thread | 4 threads | 4, without `O_EXCL` | 32 threads |
| --- | --- | --- | --- | --- |
| Before | 3.1 | 8.4 | 4.1 | 66 |
| Only the deferred record | 3.1 | 4.4 | 4.3 | 33 |
| Only the name's prefetch | 3.1 | 5.3 | 2.6 | 40 |
| Both | 3.1 | 3.7 | 2.7 | 10.5 |

On six real nodes of one machine, with 10 ms added to each round trip, the median publish of the burst fell from 86 to 34 ms, in one run each. Remote calls for each file fell from 4.1 to 3.3.

## The record waits in the permission check

`do_open` calls `may_open` for a created file too, after the directory's unlock. With `default_permissions`, `fuse_permission` sends a `GETATTR` if the attributes have expired, and returns its error.
A `CREATE` reply has no timeout, and every other reply with the file's attributes waits for the record. Without that option there is no such request, but the node always sets it.
This was read in the source of a recent kernel, and in patches from the time of 6.1. `test_exclusive_open_waits_for_record` checks it on both.

| Between the two requests | The `open` |
| --- | --- |
| A fence that keeps the record | Succeeds, or fails with `EIO` if a peer has [freed the file](1111-exclusive-create-ran-twice.md) |
| A fence that loses it | Gets `ESTALE`, so the kernel repeats it. The node drops the handle's mark, and lists nothing as interrupted. |
| The loss of the log | `EIO` |
| A crash | Succeeds with a failed descriptor if the file exists. Otherwise `EIO`, because the next process cannot tell a lost create from a freed file. |
| A restart | The drain flushes the file first. This has no test of its own. |

The `CREATE` itself still waits for a kernel thread, since knfsd may open without that check; for a call that the kernel may be repeating already, which has no retry left; and for Berkeley DB's regions.

Repeating the create inside the `GETATTR`, with the same inode number, would need no retry. It would need the permission check again, and the repair of entries that other threads have looked up meanwhile. It was not built.

## The name comes from the caller

A path walk's `GETATTR` of the directory precedes the lock. If another request for that directory is in progress then, a worker reads the caller's path from `/proc`, and the node requests the bucket as the lookup would.
A wrong name only locks an absent bucket. The hint takes no IX, because that would change the directory's time for an `open` that creates nothing.

**Cost.** The directory's attributes get no timeout, and each hint reads `/proc` once. So this runs only for a second after two threads have created files there and a lookup has taken 1 ms. Its cost on one saturated machine was not timed.

| Alternative | Why not |
| --- | --- |
| Predict the next frame number | It would also help one thread, but not `mkstemp` or changing directories. |
| Answer the lookup with "absent", and decide in the `GETATTR` | The result would depend on the flags that `/proc` shows. |

**What failed at first.** On 130 busy machines with 32 threads each, the longest publish still took 7.7 s. Callers waited 1 to 3 s for the lock, and an idle bucket is released after 0.5 s, so each requested its buckets again under the lock.
The node now keeps them while a hint has been waiting for 0.1 s. With 96 simulated threads that publish by rename, the lock is held for 1.55 round trips for each file instead of 5.92. That was not run on many machines.

**What remains under the lock:** the record of a rename, after which the kernel sends no request; and the lookup of a reader, whose result no hint may supply.
