# Replies that the kernel discards

**Problem.** `fuse_change_attributes` ignores a reply if the inode's `attr_version` has advanced since the request, or while
`FUSE_I_SIZE_UNSTABLE` is set. The caller still gets the new values from `fstat`, while `fuse_permission`, `filemap_read` and page faults
use the old copy. A program could therefore map the size that `fstat` gave it and get `SIGBUS`. `filemap_read` also takes a page first and
reads the size second, so a larger size can expose the zeros that padded the old last page.

| Option | Verdict |
| --- | --- |
| Invalidate after each reply | It discards the replies of concurrent callers, and sets nothing. |
| `FUSE_NOTIFY_STORE` | It can raise the size, but can neither lower it nor set the mode. It remains for a node without `CAP_DAC_READ_SEARCH`. |
| No page cache for open files | Each read costs a request, about 30 µs instead of 1 µs. |
| Before a size grows, wait for every runnable thread of the machine | The first release. It scans `/proc`, and waits for renderers that never use the mount. |
| The node calls `statx` on the inode until it reads back the new values, and waits only for known readers | Chosen. |

An open file gets no attribute timeout for 2 s after a change, so each cached read starts with a GETATTR that names its thread. A
thread that reads only cached pages of a file that was unchanged until now is unknown, and can see the padding once. No request or
notification names it, so the manual lists the difference.

## What failed

- **Counting a reply as applied when it is written.** On Linux 7.3, a `stat` returned the old size while another thread had yet to apply the
  reply to its `fallocate`. The node now records the effect of each reply until its thread has run.
- **One `statx` without reading back.** A concurrent local change discards that reply too.
