# Mapped pages that undo other changes

**Problem.** Entry 159 found three defects of shared mappings. New reproducers gave these figures on three nodes:

| Defect | Before | After |
| --- | --- | --- |
| A woken node's dirty page replaces a peer's closed write | 6 of 12 arrangements | 0 |
| A write-back undoes `O_TRUNC` | 297 in 823 races | 0 in 1,096 |
| `SIGBUS` below the size from `fstat` | 16 in 1,366 appends | 0 in 2,752 |

## A write-back replaces a peer's bytes

**The first fix was too narrow.** It compared the file's version across the fence and refused the old pages, and passed the
reproducer. But the fence was never the cause: without one, a peer's `pwrite` to another byte of a dirty page is lost in the same
way, every time. The manual called that "coherent only from close to open", as NFS does, yet the peer's `close` had succeeded.

| Option | Verdict |
| --- | --- |
| Write the pages back before the lock is released | Not built. The write-back needs that lock, and a page fault that waits for it holds a page that the invalidation needs. |
| Refuse every write-back after any change by a peer | Not built. It breaks nodes that store to different pages. |
| Compare the page's extents | Not built. A compaction rewrites a whole window, which gives false conflicts. |
| Keep a copy of each page, and write only the changed bytes | Not built. It would merge both changes, but doubles the memory of a mapping, or limits its cached part to the node's budget. |
| **Keep a checksum of each page, and refuse a conflict** | **Chosen.** 12 bytes per page, and it covers the fence too, so the first fix was removed. |

The comparison runs under the file's lock, and reads the file only if the node has given up that lock since the page was filled.

An error reply to a write-back had two faults, which the independent check found. The kernel keeps the page as clean, so a later
`open` read bytes that were never stored. It also gives the error to the next caller that flushes, even a new reader, and then
not to the mapping's `close`. The node now answers with success, drops the pages, and fails the writable handles itself.

A lost file lock now fails all writable descriptors of its file. Programs lock through one descriptor and write through another.
Forgetting the checksums at that fence was not enough: once another process had mapped the file again, the old holder stored to
the new page, and its stale counter replaced the successor's. Write-backs now stay refused until the old descriptors are closed.

A longer loop then zeroed a peer's append, in 2 of 711 stores to the last page. A page can be filled beyond the kernel's size;
a write-back zeroes that part; and another caller raises the size before the request is cut to it. Each page now records the kernel's
size at its fill, a write-back with zeros over later bytes is refused, and a raise drops the pages that it uncovers: no loss and 6 refusals
in 3,313 stores. Raising the size before the fill would deadlock, because that needs the lock of the page being filled. One window remains
in theory: a thread that applies an older size to a closed file zeroes the page's tail only after another has opened, raised and filled it.

## O_TRUNC

Without `FUSE_ATOMIC_O_TRUNC` the kernel would hold write-backs, but each rewrite would cost a request and a flush. The
truncating open now takes part in the overlay of entry 137 instead. A write-back is also cut at the file's size, because a mapping
can fault in a page of zeros before the kernel has lowered its own.

## SIGBUS

`stat` returns the size in a reply that the kernel discards. The node keeps a lower bound of the kernel's size, and raises that size
before it reports a larger one for an open file. The reply then carries the attributes from before the wait: newer ones could
need another wait for as long as the file grows. A writer's own `fstat` needs no such step.

`fstat` could also show a local append while that `write` still overrode stores to its bytes. A reply now waits for such a `write`:
52 of 12,915 stores to the last byte were lost before, and 0 of 13,175 after.

## A link count of 0

A `stat` beside a local `unlink` of a second name returned 0 links in 9 of 2,191 unlinks: the kernel applied the new count, and then
subtracted the unlink again. `link` would refuse such an inode. A reply with a lower count now waits until the unlinking thread has run.

## Cost, and a sweep of the interfaces

The checksums slow the filling and `msync` of a new 128 MiB mapping from 0.43 s (0.39 to 0.48) to 0.47 s (0.46 to 0.49), in three
alternating pairs of two runs. A sweep of 17 access patterns beside MooseFS without syncs, one run each, found two where Wutong was slower:

| 128 MiB in reads of 4 KiB | Wutong | MooseFS | Result |
| --- | --- | --- | --- |
| Opened just after a peer rewrote it | 1.2 s (0.9 to 1.7) | 0.23 s | Now 0.17 s (0.12 to 0.44). With the size raised directly, only the cost of padding speaks for bypassing the cache, so larger files use it. |
| Through an `O_RDWR` descriptor | 1.1 s | 0.25 s | Unchanged; entry 137 has the lost writes that a cached descriptor causes. |
