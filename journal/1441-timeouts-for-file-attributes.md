# Timeouts for the attributes of files

**Problem.** Since [entry 402](402-no-timeouts-for-files.md), each cached `read` and each `fstat` was a request: 26 µs, against 1 µs on MooseFS.
That entry had two counterexamples. One concerns only names. In the other, a thread that reads without a request holds the padded last page while the size grows.

**Design.** An invalidation voids an attribute reply that has not been applied, so attributes are as safe as those of directories. Before the size of a file with unknown
readers changes, the node drops its pages, and waits until each thread that could hold one has run. `KernelBoundaryTest` `QuietFile` reads zeros without that wait.

| Question | Options | Choice |
| --- | --- | --- |
| When is an open file quiet? | After 60 s, a new asset gains nothing for a minute. At once, a publish saves 3 of its 26 requests, but each follower of a log pays a grace period. | After 1 s or 64 requests. After any grace period, 60 s for a minute. |
| A first lookup | A timeout saves a GETATTR, but a peer would wait for a starved caller to create the inode. | None |
| Whom does a grace period wait for? | See below. | Running threads of processes that have the file |

**Wrong guess.** The first version waited for every running thread of the machine, which needs no knowledge of descriptors. An independent test put four `SCHED_IDLE` jobs and two
busy ones on one core. None used the mount, but a read after a peer's append took 2.3 to 2.9 s, and a local append 2.1 to 2.4 s. With a filter for the processes that have the file open, that read took 0.1 s on a loaded machine.
The filter read `/proc/TID/fd`, and missed a process that reads without a descriptor, as through one registered with io_uring. That traded a stall for wrong bytes, so it was reverted
("Omit unrelated processes from the grace period of a quiet file"). The stall is a known issue. For 60 s after a grace period, only files that are 60 s old get a timeout, which bounds how often it occurs.

**Second wrong guess.** A closed file with many pages first got timeouts too, since its eviction within that second seemed unlikely. But a lookup of its new name after a peer's rename
coincides with the eviction, and the invalidation then blocked the loop until a fence (`names_inode_eviction_fences_node.py`). Such a file gets none, and its release ends the present one.

Rejected without a trial:

- `FUSE_NOTIFY_STORE` could put the appended bytes into the held page, but it raises the size first.
- `POSIX_FADV_DONTNEED` evicts only a page that nobody holds, which would be an exact proof. It needs a descriptor, whose open breaks leases, and fails for mapped pages.

## Result

| Requests per warm call | Before | After |
| --- | --- | --- |
| Cached `pread` | 1 | 0 |
| `stat` | 2 | 1 |
| `cat` of a small file | 8, by reading the code | 4 |

On four cores of a loaded machine, in one run each, 6,000 cached texture reads took 32 ms instead of 232, and a warm `tar -c` of 1,000 files 140 ms instead of 307.

## Not done

- Names of files have no timeout, so `stat` keeps one request, and `ls -l` five per file. READDIRPLUS needs those timeouts.
- `tar -x` writes 2 log records per file as an ordinary user, and 4 as root; `cp -a` writes 3. Those are the exclusive create and one for each attribute call: the data shares
  the first, and `close` needs none. P6 makes each call durable on return, and even a `fchown` to the same owner changes the change time. So this is the floor.
