# A `stat` destroyed the pages of a later `open`

**Problem.** A peer truncates a large file that this node has cached and closed. A `stat` gets the smaller size, and its thread runs
`truncate_pagecache` without a lock. That takes about 20 ms for 512 MiB, but the node counted the reply as applied after 0.5 ms of CPU time.
The next `open` proceeded, and the truncation discarded its dirty pages or zeroed a part of its first page.

| Option | Result |
| --- | --- |
| More CPU time as the proof | Rejected: the truncation's time has no bound. |
| Drop the pages and synchronize, only if the closed file has pages | A prototype passed both scripts. Without pages, the caller still truncates, and a stalled virtual CPU also counts as CPU time. |
| **Synchronize before every reply with a new size** | Chosen. The node's own `statx` truncates, and its return is an exact proof. No separate drop is needed. |

Only a caller's own truncation now runs `truncate_pagecache`, under the inode's lock.

**Cost.** One synchronization per new size of a closed file that the kernel has. An `open` used to make the same one, and now finds the size known.
A publish and a peer's first read make none. In three alternating runs over 500 files on a busy machine, a `stat` after a peer's rewrite took
350, 268 and 256 µs, against 162, 278 and 471 µs in the release, so the noise exceeds the cost.

**Tests.** `LateCallerTest.StatOfTruncatedFileDiscardsNoPageOfLaterOpen`, on a model kernel that now truncates page by page and charges CPU time.
On Linux: `kernel_stat_discards_mapped_stores.py` and `kernel_stat_zeroes_closed_file.py`.
