# One owner for all dirty data

**Problem.** Each file buffered for itself, and only a call on that file ever flushed it. An idle log stayed in memory until its node
crashed. Idle files used up the budget, after which every other write was a synchronous commit. A commit took the whole buffer, so 256 bytes
on 256 large map pages exceeded a log slot and aborted the node.

| Question | Options | Choice |
| --- | --- | --- |
| Unit of ageing | Each piece; each file | The file. Committing newer bytes early costs nothing, and one list hook per file keeps `write` free of allocations and timers. |
| Admission | Reserve bytes before the lock; check and overshoot by one request | Check. The request's data is in memory either way, and a reservation would be held while a write waits for a dead peer's lock. |
| Stalled commits hold the budget | Wait; flush each write | Flush after 2 s. Two files in an unavailable group would otherwise stop all writers. Letting writes pass unflushed has no bound. |
| Transaction size | One map page each; a byte limit | A limit. A sparse file would pay a round trip per page. A page's size is known only after it is read, so a commit starts with 2 pages and doubles up to 8. |
| Hundreds of threads in `write` | Spill to disk; stop reading `/dev/fuse` | Stop reading. A strict stop can deadlock with a lock release that needs an unread request, so permits expire after 2 s. Reads, uploads and listings use the same semaphore. |
| Listings | A shared snapshot per version; droppable buffers | Buffers. Beside a writer, each lister would get its own snapshot. Offsets are hashes, so a dropped buffer costs one page. |

**Rewrite at close.** `close` rewrote every window whose group had *changed* its write set, all in one commit, from a list with an entry per write.
P1 asks only that two live replicas have the block: complete ones, or ones that were members when it was written. So the file keeps one entry per group and write
set, and a rolling restart rewrites nothing. If a replica is still missing, waiting as long as the rewrite would take is within a factor of 2 of the better choice.

**What failed.** The first version uploaded at 2 MiB only for sequential writers, and let scattered writes accumulate for the full 2 s. `test_fencing.py`
needs 2 MiB of scattered writes in flight, and failed. One rule replaced both: upload at 16 times the metadata of the previous commit, and at 2 MiB at least.

A slice keeps its whole buffer alive. Writing 1 MiB at offsets 0, 1, 2, ... would count one byte per write and hold 1 MiB, so a piece is copied once it
uses under half of its buffer.

Peak resident MiB of the busiest node with `memory_budget=128M`, one run each; an idle node has 32:

| Shape | MiB |
| --- | --- |
| A file of about 500 MiB | 48 |
| 30,000 random overwrites | 72 |
| 4,000 open files | 81 |
| 32,000 open files, through a fence | 129 |
| Over 300 threads that each write and read 1 MiB | 88 |
| 40 streams | 83 |
| Over 300 threads that list 4,000 names | 43 |

Publishing is as fast as before. `wutong bench suite` on 16 nodes of an idle 32-core virtual machine, as medians and ranges of three alternating runs. "After" includes the
bounded turns and the names in file inodes, and precedes the new kernel boundary, store format and encryption.

| Case, per second | Before | After |
| --- | --- | --- |
| `hot-directory` | 20,566 (20,400–20,929) | 20,797 (20,402–20,825) |
| `end-to-end` | 5,179 (5,154–5,268) | 5,428 (5,143–5,474) |
| `small-writes` | 10.33 (9.895–10.65) | 10.54 (10.48–10.98) |
| `single-task` | 1,225 (1,164–1,286) | 1,263 (1,256–1,272) |
| `frames` | 3,327 (3,039–3,406) | 3,237 (3,130–3,415) |
| `stream`, MiB written | 1,714 (1,706–1,736) | 1,796 (1,613–1,904) |
