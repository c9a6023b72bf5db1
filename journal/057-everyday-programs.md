# Everyday programs, and what the POSIX tests found

Problem: `tar -x`, `cp -a` and `rsync -a` were 20 to 40 times slower than on local disk, the worst ratios
of `bench/tools.py`. The machine was overloaded, so the profile counts log records, each a serial flush on
two nodes, for 1,000 files.

| Program | Waits per file | Records before | After |
| --- | --- | --- | --- |
| `tar -x` | `futimens`, `fchown`, `fchmod` | 3,256 | 2,192 |
| `rsync -a` | three attribute changes, `close`, `rename` | 5,246 | 4,239 |
| `cp -a` | `futimens`, `fsetxattr` | 2,320 | 2,256 |

Chosen: a `chmod` or `chown` that changes only the change time is logged but not awaited.

Not done: deferring every attribute change of a new, still open file to its `close` would leave one flush
for `tar` and `cp`. It breaks the promise that attribute changes are durable on return. `rsync` also sends 9
lookups per file, because names in a directory that has just changed get no timeout.

Other findings:

- Accepted writes were dropped at the same 95% at which `write` starts to refuse, so `close` reported
  `ENOSPC` whatever the write rate. They may now use the disk up to 99%. On 128 MiB disks
  that margin was still less than a write buffer plus 1.3 s of reporting delay, hence its 24 MiB minimum.
- A node whose home groups had been full refused writes forever after the space returned.
- pjdfstest failed only on the link count of directories. An inline directory now counts its entries.
- Punching wrote zeros up to the next 1 MiB boundary, although extents can be split at any byte.
- The kernel leaves clearing set-id bits in `fallocate` to the file system, and sends no flag for it.
- An unmount with open files left their handles, and so their locks, in place forever.
- With a peer listing in a tight loop, recreating 1,000 names took 6.7 s instead of 2.6 s. Not fixed.
- fsx's `-c` option drops the page cache of the whole machine. Do not use it on a shared one.
