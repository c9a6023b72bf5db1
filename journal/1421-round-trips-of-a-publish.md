# Round trips of a publish, an open and a job's start

**Problem.** No test counted round trips. `FarmCostTest` now does, on the kernel model with a round trip of 10 ms. All figures are simulated counts, on 16; 64 nodes.
The changes were built together. Each row depends on only the change that it names, except the last two.

| Median, unless stated | Before | After | Change |
| --- | --- | --- | --- |
| Publish by rename | 4; 4 | 3; 3 | The `close` locks the predicted target. |
| Remote open and first read of 64 KiB | 4; 4 | 2; 2 | One each: the writer hands over the bucket, and the grant carries the data. |
| The slowest `mkdir` of one name by all nodes | 20; 71 | 7; 10 | The losers fall back to S on the bucket. |
| Revokes per node, with markers in an inline parent | 18.9; 6.0 | 4.4; 4.1 | A polled directory is striped. |
| First publish in a new directory, with cold locks of the path | 14; 13 | 13; 12 | A group header comes with its grant. |
| The same, in the next directory | 14; 9 | 10; 8 | |

## The rename's target

| Option | Verdict |
| --- | --- |
| Hash `NAME.tmp` into the bucket of `NAME` | On paper: it also saves a message, but needs a flag in each directory, and covers only listed suffixes. |
| Lock the target at the create | On paper: an idle bucket is released after 0.5 s, and a frame takes longer to write. |
| Learn the rule from the last rename, and lock both buckets during the flush | Chosen. No format changes. Each rename pays for two predictions, which bounds the waste. |

A temporary name that is unrelated to the final one still takes four.

## The bucket

Releasing every bucket at once costs a call per publish that batching otherwise hides; a prototype that did so lost a third of its unlink rate.
So a writer does it only for the 32 publishes after a peer has made the master collect one bucket. That collection cost a call too.

## The data

The block travels with the release and then the grant, as an extension that an older node skips. The writer keeps at most 64 such blocks, and offers each once, for 0.5 s.
A `stat` within that time also receives it, because the node cannot tell it from an `open`. The blocks are not in the writer's read cache, so its own reads still reach the replicas.

## The target of six round trips for a first publish is missed

By reading, with a cached path: the directory's lock (1), X for the first writer (2), the stripes' headers (1), the striping's log record (1), its staging (1), IX (1), the bucket (1) and the `close` (1).
Six needs a directory that is striped before the writers arrive. Striping at each `mkdir` would make the listing of every small directory 16 scans, and a lookup does not say that a create follows.

**Wrong guess.** The race of `mkdir` was expected to cost a constant. It was linear in the nodes, because each loser took X on the bucket only to find the name.
