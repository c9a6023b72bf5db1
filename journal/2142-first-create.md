# A node's first create in a directory

**Problem.** 15% of the main job's publishes are a node's first in their directory, and they had about half of all create time.

`CreateCostTest` has the median round trips of an `open` with `O_EXCL`, for 16 writers among 48 simulated nodes:

| Each row adds | A shared directory | Its declarations, of all writers | A new directory, all at once |
| --- | --- | --- | --- |
| Before | 7 | 49 | 13 |
| The bucket and the whole footprint are requested together with IX | 5 | 17 | 12 |
| [The record](2141-round-trips-under-the-directory-lock.md) is awaited without a pinned lock | 5 | | 11 |
| The bucket is requested during the query of the time, with the name from the caller | 4 | | 11 |

[Entry 1812](1812-time-queries-and-first-publishes.md) rejected the early request for the bucket as a second path into the lock order. It is now a separate task that pins IS and then the bucket, which is that order, and keeps neither.

| Not built | Why |
| --- | --- |
| The time's permit in the grant of IS | It would make 3, but couples the lock table to the time master. A query in parallel with that request is unsafe: a permit from before the grant can have been ended by X. |
| IX on the hint | It would make 3, but an `open` of an existing file would change the directory's time. |
| Stripe a contended directory before its first entry | By reading, 2 of the 11, once for each directory. |

That column is from one seed. Of 16 seeds, ten later gave 12 for its last row, one 11 and five 9.6.

**A new directory stays far above the target.** By reading, it takes S (1); X for the first writer (2); the stripes' group headers, their footprint, record and staging (4); IX (1); the bucket (1); and the record (1).
One more was not traced. Only striping before the writers arrive would remove most of that.
