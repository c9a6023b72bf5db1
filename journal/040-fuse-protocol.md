# Speaking the FUSE protocol directly

**Problem.** libfuse 3.14 cannot negotiate `PARALLEL_DIROPS` or `HANDLE_KILLPRIV_V2`, and cannot send `INC_EPOCH`. Without
the first, one stalled lookup blocks a whole directory; without the second, every buffered write costs a `GETXATTR`.

| Option | Result |
| --- | --- |
| libfuse's low-level API, with the INIT reply patched in a custom I/O hook | Not built. It needs raw structures anyway for INIT and the epoch, allocates a request per call, and builds each reply in its own buffer, where the lease timer cannot zero a timeout. |
| libfuse for mounting only, and `<linux/fuse.h>` | **Chosen.** The framing is about 150 lines. A request costs one `read` and one `writev`; a write of 768 KiB or more reaches the file system page-aligned and uncopied. |

The choice was made from the two interfaces, not from a timing.

## Requests per operation

Counted with the `fuse_*_requests_total` metrics on four mounts, Linux 7.3. `RELEASE` is asynchronous.

| Operation | Requests |
| --- | --- |
| Publish | 5: `LOOKUP CREATE WRITE FLUSH RELEASE` |
| Publish with a rename | 8: adds `LOOKUP LOOKUP RENAME` |
| First read of a small file | 4: `LOOKUP OPEN READ RELEASE` |
| Warm asset load with three misses | 2: `OPEN RELEASE` |
| Create, rewrite, replace and unlink, each followed by a peer's open | 37 for the four steps, 13 of them `LOOKUP`, plus batched `FORGET`s |
| Walking through a shared directory | one `GETATTR` per mount every 4 to 8 ms |

- **Wrong guess.** A `CREATE` reply first had no attribute timeout, on the belief that nothing reads a new file's
  attributes. The permission check of the same `open` does: 1,874 `GETATTR`s for 1,866 publishes. With 1 ms, 8 for 928.
- The kernel looks a name up twice when its old entry turns out to be stale. The two requests look alike, so the second
  cannot safely reuse the first answer.
- Each truncating open costs a `GETXATTR security.capability`, which the adapter answers by itself.

## Not used

| Feature | Why |
| --- | --- |
| `NO_OPEN_SUPPORT` | It would make a warm load free, but it is per mount: no direct writes, no atomic truncation, no check of the data version, and no knowledge of which files are open. |
| `READDIRPLUS` | Even its automatic mode looks up a listing's first batch, which takes inode locks away from writers for a plain `ls`. |
| Cached listings | `OPENDIR` and `RELEASEDIR` remain, and the kernel validates by mtime. A listing already costs one request per several hundred names. |
| FUSE over io_uring | It needs the system-wide module parameter `enable_uring`, which is off by default. |

None of these was measured.
