# Unlinks of a frame sequence

**Problem.** Without a listing, an unlink in a shared directory waited for its bucket, its inode, the revoke at a reader and its flush: four round trips, all under the kernel's lock of the directory.
The node cannot see the threads that wait for that lock.

| Option | Verdict |
| --- | --- |
| Prefetch the inodes with the next numbers, and take their names from them | On paper: numbers change their group after 32, and the next ones belong to any directory, or to files being written. |
| Take the step between the last two names | On paper: the threads of one node interleave, so it would lock the frames of other nodes. |
| Take the step with the longest run among the unlinks of the last 0.5 s | Chosen. It needs a run of eight, and looks at most as far ahead as the run is long. |

**Wrong guess.** The first history lasted 250 ms. With a round trip of 10 ms, nine unlinks never fitted into it, so the slowest links got no prefetch.

`FarmCostTest.UnlinksOfSequence` has a median of one round trip instead of four. With eight nodes on four cores of a loaded machine, in one run each of `hot-directory`:

| | Before | After |
| --- | --- | --- |
| Unlinks/s | 2,974 | 4,615 |
| Remote calls for a publish, a read and an unlink | 9.0 | 5.8 |

Names without a constant step gain nothing. Each unlink still waits for its own flush.

On a quiet machine of 32 cores with 16 nodes, three alternating runs of 3 s gave 10,538, 11,179 and 11,094 unlinks/s before, and 12,282, 13,084 and 12,703 after. That is 15% more.
MooseFS was not run beside them. Its earlier figure is 15,076, so the target of its rate is probably still missed. The publishes were unchanged, at about 16,500/s.
