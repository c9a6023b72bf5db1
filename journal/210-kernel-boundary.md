# The kernel boundary

**Problem.** The kernel answers from its copies of names and attributes, and a node must withdraw them before a peer may change
them. Attributes can be invalidated at any time. A name cannot: `fuse_reverse_inval_entry` takes the directory's lock, which a
caller can hold while it waits for that same peer. The first release had a separate mechanism for each race that tests had found. One
scanned `/proc`, and one dropped names, which detached the mounts below them.

| Option | Verdict |
| --- | --- |
| No timeouts | Each path component costs two requests. A cached `stat` five directories deep takes 4 µs, and one request about 30 µs. Each `read` would reach the event loop too. |
| Unlimited timeouts, with invalidations only | A paused node's kernel would answer after the lease. |
| Wait for the timeouts to end | The kernel starts a timeout when the caller applies the reply, which can be seconds late. |
| Invalidate each name before giving up its lock | Deadlocks on the directory's lock, and makes peers wait for starved callers. |
| A new node id for each version of an inode | A revalidation that returns another id calls `d_invalidate`, which detaches mounts. Open descriptors would keep the old inode. |
| Invalidate the directory's attributes, and withhold new ones until the name has expired | Chosen. |

With `default_permissions`, `link_path_walk` checks search permission before it uses any entry, and `fuse_permission` sends GETATTR if
the attributes are invalid. One notification that cannot block therefore makes all names of a directory unreachable. The same
argument covers a lease lapse and a fence, so neither drops a name.

## What failed

- **Ending a suspect entry when a LOOKUP returns another inode.** The kernel keeps the old entry until that caller runs, and
  other threads can still use it.
- **Always waiting for the expiry.** The waiting caller may hold the directory's lock. After 2 ms the node compares the entries with
  the directory, then makes the kernel repeat the call, and last waits for the timeout. With nine clients on the same few names,
  218 of 209,000 calls waited about 1 s. Such a directory now gets no entry timeouts for 10 s, and 75 of 223,000 calls took over 0.3 s.

## Cost

Medians and ranges of three alternating runs on a 32-core virtual machine with Linux 7.3 and 16 nodes. The commits are 40a73ee and 17fd80b.
Other tenants of the host slowed the third run of the new design.

| Case | Released design | New design |
| --- | --- | --- |
| `hot-directory`, files/s | 20,488 (18,856–21,443) | 21,886 (18,646–22,429) |
| `shots` | 9,225 (8,751–9,302) | 9,143 (6,529–9,179) |
| `end-to-end` | 5,764 (5,307–5,985) | 5,720 (5,335–6,245) |
| `assets` | 61,858 (56,193–62,782) | 44,777 (40,384–59,538) |
| `hot-directory`, all cores busy | 5,075 (4,938–5,624) | 5,170 (4,186–5,309) |
| `end-to-end`, all cores busy | 1,379 (1,213–1,452) | 1,232 (1,102–1,264) |
| Python's start, ratio to local disk | 1.34 (1.30–1.39) | 1.33 (1.32–1.41) |
| 300 USD saves, s | 8.59 (8.27–9.03) | 2.66 (2.58–2.97) |

A second series compared the release with 6d9d270, which also has encryption, the new store and the new write path. `assets` rose from
47,052 to 56,068. `end-to-end` fell from 6,153 to 5,295, and from 1,430 to 1,190 with busy cores. The cause is unknown. A publish takes the
same 25 requests and two more invalidations, and the FUSE layer's own functions use 3.5% of a node's CPU time.

Two goals were missed. The USD saves are 1.7 times as fast as on MooseFS without durability, not 2 times: each takes 42 requests and four
flushes, which P1 and P6 require. The layer was to shrink by a quarter, and grew from 6,261 to 6,660 lines: the
[checks of the kernel's decisions](212-kernel-decisions.md) and [write-through](213-write-through.md) replaced what was deleted.
