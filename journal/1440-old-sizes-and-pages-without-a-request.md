# Old sizes and pages that the kernel uses without a request

**Problem.** [Entry 1370](1370-which-known-issues-have-no-fix.md) proposed untested fixes for three cases. Each was built and run against its case's test.
Figures are from one run on four cores of a loaded machine with Linux 7.3.

## Old pages behind a blocked one: kept

The watchdog's drop blocks at a page that is dirty or being filled, and nothing tells it which page that is. It now splits the range of a drop that takes over 0.3 ms
into 16 parts, breadth first, each with a thread. The first blocked page costs 11 threads, and each further one about one.

| Dirty pages in a mapping of 8,192 | Clean pages left after the fence (`mincore`) |
| --- | --- |
| 100, every second page | 0 |
| 400, every second page | 0 |
| 2,000, contiguous | 0 |
| 2,000, every second page | 2,032 |

The limit of 768 threads leaves the last case. Rejected without a trial:

- `POSIX_FADV_DONTNEED` never blocks, but skips mapped pages, and the watchdog cannot open a file while the node is paused.
- The watchdog could fail the write-backs, but that would drop stores to a file that no peer has changed.

## Old size in `sendfile`, AIO and `copy_file_range`: given up

The commit "Try a raised size and a direct descriptor against old answers" has the prototype, and the next commit reverts it.
Before the node releases the lock of a file with a readable handle, it sets the kernel's size to 2^50. Every reading call then reaches the node, which treats the real
size as a peer's truncation. Unlike a wait for the follower's refresh, this needs no message. `test_stale_size.py` passes.

| | Without | With |
| --- | --- | --- |
| `FIONREAD` at the old end, after a peer's append of 5 bytes | 0 | -5 |
| `stat --cached=always` | 5 | 1,125,899,906,842,624 |
| Median append beside a follower that polls | 2.5 ms | 107 ms |

So it replaces an old size by one that the file never had. Also, the release waits for the page drop, which waits for a READ, which waits for the release:
a timeout of 100 ms ended that 190 times in 100 appends. The other design, in which each `write` waits until all followers have refreshed, was not built.
It would let a starved reader on any node stall the writer.
With the 1 s bound of `RefreshPeers`, a `close` could do that, for one more round trip. So the case stays an open bug.

## Old pages after `umount -f`: given up

The same commit opens an `O_RDONLY` descriptor with `FOPEN_DIRECT_IO` at each readable `open`, and maps it privately after an abort. The case's test passes.

- `F_SETLEASE` with `F_WRLCK` then fails with `EAGAIN` for every file, because the node is a second reader. Samba's oplocks need that lease.
  Opening the descriptor later breaks an existing lease instead, and `mmap` refuses a descriptor without read access.
- `open` and `close` took 240 µs instead of 128, on the path of every frame's reader.
