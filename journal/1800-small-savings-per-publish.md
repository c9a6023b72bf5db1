# Small savings per publish, and the cost at 10 frames a second

**Problem.** Twice MooseFS's rate needs [about a quarter less CPU time per publish](1603-what-limits-a-publish.md). This entry looks for savings that change no protocol.
The figures are from four Xeon vCPUs of a loaded development machine with Linux 7.3, with the disks on tmpfs.

Alternating runs there differ by 10%, which hides each of these changes. So two clusters of four nodes ran at once on the same cores, each with `end-to-end --busy --rate 150`.
The ratio of their loops' CPU times is the median and range of five such runs. Two clusters can still differ by a few percent for their whole life.

| Change | Count per publish | CPU time | Verdict |
| --- | --- | --- | --- |
| **Cache each thread's process id, and verify it with `tgkill`** | Listings of `/proc/TID/task`: 3.0 to 0. System calls: 9 fewer of 245. | 0.99 (0.96-1.00); the profile had 2% | Kept. The result is exact. |
| No second `epoll_wait` after a wake-up | `epoll_wait`: 77 to 53 | 1.03 (0.96-1.06) | Not kept: it changes the order of input and timers, for nothing. |
| Move the timer later when its deadline is cancelled | Sleeps at 10 frames/s: 65 to 64 | Not measured | Not kept. The guess that most timer wake-ups are spurious was wrong. |
| The program's code on huge pages | | 1.04 (1.02-1.09) | Not kept. It also costs 10 MiB per node. |
| jemalloc's heap on huge pages | | 0.96 (0.94-0.98) | Not kept: on 16 nodes of a quiet machine, it had gained nothing. |

## What remains

A publish makes 23 FUSE requests and 8.2 remote calls, and sleeps 24 times in the loops. No function of the program has over 1% of the profile.

| Requests or calls | Why they stay |
| --- | --- |
| 8 WRITE, and one CREATE, RENAME, OPEN and READ each | The caller's own calls. Only passthrough or the kernel's write-back cache hides writes, from the node too. |
| 2 FLUSH, 2 RELEASE | The reader's FLUSH [releases its `flock`](1134-flock-released-by-close.md). |
| 4.3 LOOKUP, 4.0 GETATTR | The kernel discards a directory's attributes after each create and rename, and a file with a handle or pages gets [no entry timeout](1641-timeouts-for-file-names.md). |
| 4.9 lock calls, 2.2 block writes | Three names and an inode change their holder, and two records go to a remote replica. |

While the caches of a new cluster fill, 12% of the profile zeroes new heap pages. A run of a few seconds ends within that phase.

## At 10 frames a second

On 16 nodes, the nodes took 5.5 ms per publish, or 0.055 cores each, against 2.4 ms at full speed on four. The callers took 0.4 ms, and etcd 0.7 ms.
Nothing is batched at that rate: the loops sleep 67 times per publish, and it makes 11.4 remote calls and 5.8 flushes instead of 8.2 and 3.9.

The [sentinel](710-syncfs.md) is rebuilt for the first create after a gap of 200 ms, which then takes 1.5 instead of 0.4 ms. Keeping it for 2 s was tried again, in four alternating runs of 8 s on 16 nodes:

| | 200 ms | 2 s |
| --- | --- | --- |
| CPU time of the loops; of the other threads, ms | 4.1; 0.43 | 4.0; 0.22 |
| p50, ms | 3.2 to 5.1 | 3.4 to 3.8 |
| p99, ms | 11 to 82 | 19 to 53 |

That is 4% of the CPU time, and no measurable latency, so it was again not kept.
