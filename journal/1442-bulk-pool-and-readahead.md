# Bulk work off the event loop, and a smaller readahead

**Problem.** One mount wrote 0.8 GB/s. Its loop spent the time on `/dev/fuse` (19%), the cipher (18%), `sendmsg` (17%), a copy (13%) and two checksums (17%).
A link of 25 Gbit/s leaves 335 µs per MiB.

| Option | Result |
| --- | --- |
| Two threads per link | An earlier prototype: 1.7 times the writes, but 1,200 threads at 600 nodes, and unbounded queues. |
| A method of `EventLoop` | Every file includes that header, and the simulation would need new suspension points, which changes every seed. |
| **A `BulkExecutor` of the loop's thread, with a fixed pool** | Chosen. Without one, the same code runs inline. So only the real runtime's tests cover the new suspensions. |

- A frame's nonce is its index, so the frames of one connection are encrypted and decrypted in parallel, and only their delivery is ordered.
- No job waits: socket calls do not block, and the loop waits for readiness.
- While the loop has real-time priority, no CPU is idle. A job would wait behind the renders, or need a priority without a budget, so the loop runs it.

CPU time of the loop, in µs per MiB of eight streams. These are single runs on four cores of a loaded machine, with disks on tmpfs; the first row includes some polling.

| | Writer | Reader |
| --- | --- | --- |
| Before | 1,500 | 810 |
| Ciphers, sockets, checksums and copies in the pool | 600 | 470 |
| READ replies too | 650 | 280 |

Reading WRITE requests from `/dev/fuse` is now 53% of the writer's loop. It cannot move yet, because `QueueBarrier` relies on one ordered reader.
It also queues a small publish behind the streams' requests.

## Readahead

The kernel uses one setting for sequential reads and for the pages around a fault. These are 64 scattered faults in a mapping of 256 MiB:

| `read_ahead_kb` | Fetched, MiB | In the page cache, MiB |
| --- | --- | --- |
| 4,096 | 196 | 146 |
| 1,024 | 69 | 54 |
| 384 | 24 | 22 |
| **256** | 17 | 15 |

The node's own prefetch still runs up to 8 MiB ahead. The next frame of a sequence is not prefetched.
