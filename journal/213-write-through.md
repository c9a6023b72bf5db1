# Writable mappings before Linux 6.6

**Problem.** Writable descriptors use `FOPEN_DIRECT_IO`, so that a `write` is one request and an append is atomic. Before Linux 6.6,
`fuse_file_mmap` refuses `MAP_SHARED` on such a descriptor with `ENODEV`. Debian 12 has 6.1, where SQLite's WAL mode therefore failed.
The kernel sends no request for `mmap`, so the node must choose at `open`.

| Option | Verdict |
| --- | --- |
| Require Linux 6.6 | Excludes the supported distribution's kernel. |
| `FUSE_WRITEBACK_CACHE` | The kernel then ignores the node's size and times, so it misses a peer's changes. |
| The page cache for every writable descriptor | `fuse_fill_write_pages` ends a request at a partial page, which tears appends and adds requests to each publish. |
| Write-through, only for `O_RDWR` without `O_APPEND`, and only before 6.6 | Chosen. `O_WRONLY` cannot be mapped, and needs no change. |

## What failed

The kernel copies a `write` into the page, unlocks the page, and sends it later. A new size in between zeroes the rest of the last page, and
with it the data. Only the first write after a synchronization can be affected, and only between the new size and the end of its page. If those
bytes are all zero, the node accepts the bytes before them, and the caller writes the rest again.
